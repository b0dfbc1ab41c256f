#include "daemon/client/api_client.h"

#include <fmt/format.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "bundle/api_certificate.h"
#include "core/base/require.h"
#include "daemon/client/far_clock.h"
#include "daemon/http/connection.h"
#include "daemon/http/exchange.h"
#include "daemon/http/keepalive.h"
#include "daemon/http/same_machine.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using Tcp = asio::ip::tcp;

constexpr std::size_t read_bytes = 16 * 1024;
constexpr std::chrono::milliseconds clock_doubt_max{500};

std::shared_ptr<asio::ssl::context> context_trusting(const std::string& certificate) {
    auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
    context->set_options(asio::ssl::context::no_tlsv1 | asio::ssl::context::no_tlsv1_1);
    context->set_verify_mode(asio::ssl::verify_peer);
    error_code error;
    if (certificate.empty()) {
        context->set_default_verify_paths(error);
    } else {
        context->add_certificate_authority(asio::buffer(certificate), error);
    }
    if (error) {
        throw InputError("cannot read the node's certificate as PEM: " + error.message());
    }
    return context;
}

class Call : public std::enable_shared_from_this<Call> {
public:
    Call(asio::io_context& context, std::string url, ReplyHandler on_reply, LineHandler on_line)
        : resolver_(context),
          connection_(Tcp::socket{context}),
          timer_(context),
          url_(std::move(url)),
          on_reply_(std::move(on_reply)),
          on_line_(std::move(on_line)) {
        parser_.body_limit(std::numeric_limits<std::uint64_t>::max());  // a followed log has no end
        input_.reserve(read_bytes);                                     // Beast reads as much as fits
    }

    void start(const NodeAddress& node, ApiRequest request) {
        const HostPort peer = parse_url(url_);
        host_ = peer.host;
        certificate_ = node.certificate;
        clock_ = node.clock;
        request_.method_string(request.method);
        request_.target(request.target);
        request_.set(http::field::host, to_string(peer));
        request_.set(http::field::authorization, "Bearer " + node.token);
        request_.keep_alive(false);
        request_.body() = std::move(request.body);
        request_.prepare_payload();
        silence_max_ = request.follows ? std::nullopt : request.patience;
        if (request.patience) {
            give_up_after(*request.patience, std::move(request.more_patience));
        }
        resolver_.async_resolve(peer.host, std::to_string(peer.port), then(&Call::connect));
    }

private:
    void give_up_after(std::chrono::milliseconds patience, std::function<std::chrono::milliseconds()> more) {
        timer_.expires_after(patience);
        timer_.async_wait([self = shared_from_this(), more = std::move(more)](error_code error) {
            if (error || self->timer_.expiry() > asio::steady_timer::clock_type::now()) {
                return;
            }
            if (self->reply_.status != 0 && self->socket_.available(error) > 0) {
                self->watch_silence();  // it was this process that stood still
            } else if (more && self->socket_.is_open()) {
                self->give_up_after(more(), {});
            } else {
                self->socket_.close(error);
            }
        });
    }

    void watch_silence() {
        if (silence_max_) {
            give_up_after(*silence_max_, {});
        } else {
            timer_.expires_at(asio::steady_timer::time_point::max());
        }
    }

    // A completion handler that ends the call on an error, and otherwise takes the next step.
    template <typename Result>
    std::function<void(error_code, const Result&)> then(void (Call::*step)(const Result&)) {
        return [self = shared_from_this(), step](error_code error, const Result& result) {
            if (error && error != http::error::need_buffer) {
                self->fail(error);
            } else {
                std::invoke(step, *self, result);
            }
        };
    }

    void connect(const Tcp::resolver::results_type& endpoints) {
        asio::async_connect(socket_, endpoints, then(&Call::secure));
    }

    void secure(const Tcp::endpoint& /*peer*/) {
        probe_silent_peer(socket_.native_handle());
        error_code ignored;
        socket_.set_option(Tcp::no_delay{true}, ignored);
        if (!is_https(url_) && locate_peer(socket_.native_handle()) == Peer::this_machine) {
            return write();
        }
        HttpConnection::Tls& tls = connection_.start_tls(context_trusting(certificate_));
        error_code is_name;
        asio::ip::make_address(host_, is_name);
        if (is_name) {  // a proxy chooses its certificate by this
            SSL_ctrl(tls.native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
                     host_.data());
        }
        tls.set_verify_callback([host = host_](bool is_trusted, asio::ssl::verify_context& chain) {
            return asio::ssl::host_name_verification{host}(is_trusted, chain) ||
                   asio::ssl::host_name_verification{std::string{any_node_name}}(is_trusted, chain);
        });
        tls.async_handshake(HttpConnection::Tls::client, [self = shared_from_this()](error_code error) {
            error ? self->fail(error) : self->write();
        });
    }

    void write() {
        reply_.connected = true;
        asked_ = WallClock::now();
        http::async_write(connection_, request_, then(&Call::read));
    }

    void read(const std::size_t& /*bytes*/) {
        parser_.get().body().data = piece_.data();
        parser_.get().body().size = piece_.size();
        http::async_read_some(connection_, input_, parser_, then(&Call::take_piece));
    }

    void take_piece(const std::size_t& bytes) {
        if (parser_.is_header_done()) {
            reply_.status = parser_.get().result_int();
            // A proxy answers for a node that it has lost, and knows nothing of the request's fate.
            const std::optional<BootReading> reading = parse_reading(parser_.get()[clock_header]);
            const std::string_view type = parser_.get()[http::field::content_type];
            const bool is_plain_read = request_.method() == http::verb::get &&
                                       reply_.status == static_cast<unsigned>(HttpStatus::ok) &&
                                       (type.starts_with(json_type) || type.starts_with(json_lines_type));
            if (!reading && !is_plain_read) {
                return disown();
            }
            if (reading && clock_) {
                std::exchange(clock_, nullptr)->hear(*reading, asked_, WallClock::now());
            }
        }
        reply_.body.append(piece_.data(), piece_.size() - parser_.get().body().size);
        const bool wanted = !on_line_ || !reply_.ok() || hand_over_lines();
        if (wanted && !parser_.is_done()) {
            if (reply_.status != 0) {
                watch_silence();
            }
            read(bytes);
        } else {
            finish();
        }
    }

    bool hand_over_lines() {
        std::string_view rest = reply_.body;
        for (auto end = rest.find('\n'); end != std::string_view::npos; end = rest.find('\n')) {
            if (!on_line_(rest.substr(0, end))) {
                return false;
            }
            rest.remove_prefix(end + 1);
        }
        reply_.body.erase(0, reply_.body.size() - rest.size());
        return true;
    }

    void fail(error_code error) {
        reply_.failure =
            fmt::format("{} {}: {}", reply_.status == 0 ? "no answer from" : "lost the connection to", url_,
                        error == asio::error::operation_aborted ? "timed out" : error.message());
        if (!reply_.connected && error.category() == asio::error::get_ssl_category()) {
            reply_.failure += fmt::format("; the token was not sent. Give this node's {} as --cert-file",
                                          bundle_certificate_file);
        }
        finish();
    }

    void disown() {
        reply_.failure = fmt::format(
            "no answer from the node at {}: something else answered, with HTTP status {} and no header {}",
            url_, reply_.status, clock_header);
        finish();
    }

    void finish() {
        timer_.cancel();
        error_code ignored;
        socket_.close(ignored);
        on_reply_(std::move(reply_));
    }

    Tcp::resolver resolver_;
    HttpConnection connection_;
    Tcp::socket& socket_ = connection_.socket();
    asio::steady_timer timer_;
    std::string url_;
    std::string host_;
    std::string certificate_;
    ReplyHandler on_reply_;
    LineHandler on_line_;
    http::request<http::string_body> request_;
    std::optional<std::chrono::milliseconds> silence_max_;
    WallTime asked_;
    std::shared_ptr<FarClock> clock_;
    boost::beast::flat_buffer input_;
    http::response_parser<http::buffer_body> parser_;
    std::array<char, read_bytes> piece_{};
    ApiReply reply_;
};

}  // namespace

std::string ApiReply::problem() const {
    if (!failure.empty()) {
        return failure;
    }
    const auto answer = nlohmann::json::parse(body, nullptr, false);
    const std::string fallback = fmt::format("the answer was HTTP status {}", status);
    return answer.is_object() ? answer.value("message", fallback) : fallback;
}

bool ApiReply::is_refusal(std::string_view error) const {
    const auto answer = nlohmann::json::parse(body, nullptr, false);
    return answer.is_object() && answer.contains("error") && answer.at("error") == error;
}

void start_call(asio::io_context& context, const NodeAddress& node, ApiRequest request, ReplyHandler on_reply,
                LineHandler on_line) {
    std::make_shared<Call>(context, node.url, std::move(on_reply), std::move(on_line))
        ->start(node, std::move(request));
}

ApiReply call_node(const NodeAddress& node, ApiRequest request, LineHandler on_line) {
    asio::io_context context;
    ApiReply result;
    start_call(
        context, node, std::move(request), [&](ApiReply reply) { result = std::move(reply); },
        std::move(on_line));
    context.run();
    return result;
}

ApiReply submit_to_node(NodeAddress node, const ApiRequest& request, const Given& given) {
    node.clock = node.clock ? node.clock : std::make_shared<FarClock>();
    // A node that was frozen reads its clock again, or the command would seem to span the freeze.
    for (int asked = 0; asked < 2 && node.clock->doubt_at(WallClock::now()) > clock_doubt_max; ++asked) {
        ApiReply reply = call_node(node, {.target = "/v1/status", .patience = request.patience});
        if (node.clock->doubt_at(given.end) == WallDuration::max()) {
            return {.failure = !reply.failure.empty() ? reply.failure
                                                      : fmt::format("the answer from {} lacks its header {}",
                                                                    node.url, clock_header)};
        }
    }
    const auto try_once = [&] {
        ApiRequest dated = request;
        dated.target += "&given=" + url_encoded(node.clock->readings_around(given));
        return call_node(node, std::move(dated));
    };
    const ApiReply reply = try_once();
    return reply.is_refusal("other_clock") ? try_once() : reply;  // the refusal has brought a reading
}

}  // namespace emberline
