#include "daemon/http/session.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url.hpp>
#include <sstream>

namespace emberline {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using Tcp = asio::ip::tcp;

constexpr std::chrono::seconds request_time_max{10};
constexpr std::chrono::seconds write_stall_max{60};  // a reader this slow resumes from its cursor
// Closing a socket with unread input resets it, and the client may then miss our refusal.
constexpr std::chrono::seconds linger_time{2};
constexpr std::size_t discard_bytes = 4096;
constexpr int send_buffer_bytes = 64 * 1024;  // left alone, the kernel keeps megabytes for a slow reader
constexpr unsigned http_1_1 = 11;

std::string head_of(HttpStatus status, std::string_view content_type,
                    const std::function<void(http::fields&)>& add) {
    http::response_header<> head;
    head.result(static_cast<unsigned>(status));
    head.set(http::field::content_type, std::string{content_type});
    head.set(http::field::cache_control, "no-store");
    head.set("X-Content-Type-Options", "nosniff");
    head.set("Content-Security-Policy",
             "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'");
    if (status == HttpStatus::unauthorized) {
        head.set(http::field::www_authenticate, "Bearer");
    }
    add(head);
    std::ostringstream text;
    text << head;
    return text.str();
}

// It lives for one request, and hands its socket to the next.
class Session final : public Exchange, public std::enable_shared_from_this<Session> {
public:
    Session(Tcp::socket socket, boost::beast::flat_buffer input, std::shared_ptr<Service> service)
        : socket_(std::move(socket)),
          timer_(socket_.get_executor()),
          input_(std::move(input)),
          service_(std::move(service)) {
        ++service_->connections;
        parser_.body_limit(service_->body_bytes_max);
    }
    ~Session() override { --service_->connections; }
    Session(const Session&) = delete;
    Session& operator=(const Session&) = delete;

    void start() {
        abort_after(request_time_max);
        http::async_read_header(
            socket_, input_, parser_, then([this] {
                if (boost::beast::iequals(parser_.get()[http::field::expect], "100-continue")) {
                    send("HTTP/1.1 100 Continue\r\n\r\n", [this] { read_body(); });
                } else {
                    read_body();
                }
            }));
    }

    void reply(HttpResponse response) override {
        if (!end()) {
            return;
        }
        const std::string head = head_of(response.status, response.content_type, [&](http::fields& fields) {
            fields.set(http::field::content_length, std::to_string(response.body.size()));
            fields.set(http::field::connection, keep_alive_ ? "keep-alive" : "close");
        });
        send(parser_.get().method() == http::verb::head ? head : head + response.body, [this] { pass_on(); });
    }

    void hold(std::function<void()> on_end) override {
        on_end_ = std::move(on_end);
        socket_.async_wait(Tcp::socket::wait_read, [self = shared_from_this()](error_code error) {
            // Readable with nothing to read is how a hang-up shows.
            if (!error && !self->ended_ && self->socket_.available(error) == 0) {
                self->abort();
            }
        });
    }

    void after(std::chrono::milliseconds delay, std::function<void()> action) override {
        if (!ended_) {
            set_timer(delay, std::move(action));
        }
    }

    void stream(std::string lines, std::function<void()> on_sent) override {
        if (ended_) {
            return;
        }
        if (is_chunked() && !lines.empty()) {
            lines = fmt::format("{:x}\r\n{}\r\n", lines.size(), lines);
        }
        if (!std::exchange(streaming_, true)) {
            keep_alive_ = false;
            lines.insert(0, head_of(HttpStatus::ok, "application/x-ndjson", [&](http::fields& fields) {
                             fields.set(http::field::connection, "close");
                             if (is_chunked()) {
                                 fields.set(http::field::transfer_encoding, "chunked");
                             }
                         }));
        }
        send(std::move(lines), std::move(on_sent));
    }

    void end_stream() override {
        if (end()) {
            send(is_chunked() ? "0\r\n\r\n" : "", [this] { pass_on(); });
        }
    }

    void abort() override {
        end();
        stop_timer();
        error_code ignored;
        socket_.close(ignored);
    }

private:
    [[nodiscard]] bool is_chunked() const { return parser_.get().version() >= http_1_1; }

    void set_timer(std::chrono::milliseconds delay, std::function<void()> action) {
        timer_.expires_after(delay);
        timer_.async_wait([self = shared_from_this(), action = std::move(action)](error_code error) {
            // A wait that has already fired cannot be cancelled, so look at the time too.
            if (!error && self->timer_.expiry() <= asio::steady_timer::clock_type::now()) {
                action();
            }
        });
    }

    void abort_after(std::chrono::milliseconds delay) {
        set_timer(delay, [this] { abort(); });
    }

    void stop_timer() { timer_.expires_at(asio::steady_timer::time_point::max()); }

    // False if it had ended already.
    bool end() {
        if (on_end_) {
            asio::post(socket_.get_executor(), std::exchange(on_end_, nullptr));
        }
        return !std::exchange(ended_, true);
    }

    // A completion handler that keeps the session alive, and goes on unless there was an error.
    std::function<void(error_code, std::size_t)> then(std::function<void()> next) {
        return [self = shared_from_this(), next = std::move(next)](error_code error, std::size_t) {
            error ? self->on_error(error) : next();
        };
    }

    void on_error(error_code error) {
        if (error == http::error::body_limit) {
            reply(error_response(HttpStatus::too_large, "too_large",
                                 fmt::format("a command is at most {} bytes", service_->body_bytes_max)));
        } else if (error.category() == make_error_code(http::error::bad_method).category() &&
                   error != http::error::end_of_stream) {
            reply(error_response(HttpStatus::bad_request, "invalid", "not valid HTTP: " + error.message()));
        } else {
            abort();
        }
    }

    void read_body() {
        abort_after(request_time_max);
        http::async_read(socket_, input_, parser_, then([this] { handle(); }));
    }

    void handle() {
        stop_timer();
        auto& message = parser_.get();
        keep_alive_ = message.keep_alive();
        const auto target = boost::urls::parse_origin_form(message.target());
        if (!target) {
            reply(
                error_response(HttpStatus::bad_request, "invalid", "the path and query must be URL-encoded"));
            return;
        }
        HttpRequest request{.method = message.method_string(),
                            .path = target->path(),
                            .host = message[http::field::host],
                            .origin = message[http::field::origin],
                            .authorization = message[http::field::authorization],
                            .body = std::move(message.body())};
        for (const auto& parameter : target->params()) {
            if (!parameter.key.empty()) {
                request.query.emplace(parameter.key, parameter.value);
            }
        }
        service_->handler(request, shared_from_this());
    }

    // Nearly every write fits the socket's buffer, and then costs no timer.
    void send(std::string bytes, std::function<void()> on_sent) {
        error_code error;  // any lasting one comes again below
        bytes.erase(0, socket_.write_some(asio::buffer(bytes), error));
        if (bytes.empty()) {
            asio::post(socket_.get_executor(),
                       [self = shared_from_this(), on_sent = std::move(on_sent)] { on_sent(); });
            return;
        }
        output_ = std::move(bytes);
        abort_after(write_stall_max);
        asio::async_write(socket_, asio::buffer(output_), then([this, on_sent = std::move(on_sent)] {
                              stop_timer();
                              on_sent();
                          }));
    }

    void pass_on() {
        stop_timer();
        error_code error;
        socket_.cancel(error);
        if (keep_alive_ && !error) {
            std::make_shared<Session>(std::move(socket_), std::move(input_), service_)->start();
            return;
        }
        socket_.shutdown(Tcp::socket::shutdown_send, error);
        abort_after(linger_time);
        discard_input();
    }

    void discard_input() {
        socket_.async_read_some(input_.prepare(discard_bytes), then([this] { discard_input(); }));
    }

    Tcp::socket socket_;
    asio::steady_timer timer_;
    boost::beast::flat_buffer input_;
    std::shared_ptr<Service> service_;
    http::request_parser<http::string_body> parser_;
    std::string output_;
    std::function<void()> on_end_;
    bool keep_alive_ = false;
    bool streaming_ = false;
    bool ended_ = false;
};

}  // namespace

void serve_connection(Tcp::socket socket, std::shared_ptr<Service> service) {
    error_code error;
    socket.set_option(Tcp::no_delay{true}, error);
    socket.set_option(Tcp::socket::send_buffer_size{send_buffer_bytes}, error);
    socket.non_blocking(true, error);
    if (!error) {
        std::make_shared<Session>(std::move(socket), boost::beast::flat_buffer{}, std::move(service))
            ->start();
    }
}

}  // namespace emberline
