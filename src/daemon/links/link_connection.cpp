#include "daemon/links/link_connection.h"

#include <fmt/core.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>

#include "core/ip/packet.h"
#include "daemon/links/link_tls.h"
#include "modem/host_lookup.h"

namespace emberline {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::size_t length_bytes = 4;
// For each round trip before the stream opens. From then on the node watches it.
constexpr std::chrono::seconds step_patience{5};
// An honest peer's acknowledgements keep it far below this.
constexpr std::size_t waiting_bytes_max = std::size_t{1} << 20U;

void append_framed(Bytes& out, ByteView bytes) {
    out.resize(out.size() + length_bytes);
    boost::endian::store_little_u32(&out[out.size() - length_bytes],
                                    static_cast<std::uint32_t>(bytes.size()));
    out.insert(out.end(), bytes.begin(), bytes.end());
}

std::string words_for(const error_code& error) {
    if (error == asio::error::eof || error == asio::ssl::error::stream_truncated) {
        return "the peer hung up";
    }
    return error.category() == asio::error::get_ssl_category()
               ? fmt::format("TLS failed, as it does if the peer has another key: {}", error.message())
               : error.message();
}

}  // namespace

LinkConnection::LinkConnection(const Host& host, ip::StreamId id, Watcher watcher)
    : host_(host),
      id_(id),
      watcher_(std::move(watcher)),
      stream_(host.node.loop(), host.tls),
      patience_(host.node.loop()) {}

auto LinkConnection::then(auto next) {
    return
        [self = shared_from_this(), next = std::move(next)](const error_code& error, const auto&... results) {
            if (error) {
                self->end(words_for(error));
            } else if (!self->has_ended_) {
                next(results...);
            }
        };
}

void LinkConnection::expect_progress() {
    patience_.expires_after(step_patience);
    patience_.async_wait([self = shared_from_this()](const error_code& error) {
        if (!error && !self->has_opened_) {
            self->end("no answer came in time");
        }
    });
}

void LinkConnection::read_framed(auto& stream, std::size_t bytes_max, Step next) {
    incoming_.resize(length_bytes);
    const auto read_rest = [this, &stream, bytes_max, next](std::size_t) {
        const std::size_t length = boost::endian::load_little_u32(incoming_.data());
        if (length > bytes_max) {
            host_.counters.malformed += is_open_ ? 1 : 0;
            end(is_open_ ? "the peer sent a packet that is too long" : "it is not the link port of a node");
            return;
        }
        incoming_.resize(length);
        const auto bytes_to_go = [this, length](const error_code& error, std::size_t read) {
            if (!error && is_open_ && read > 0 && read < length) {
                host_.node.soon([id = id_](Node& node, Instant now) { node.on_part_of_packet(now, id); });
            }
            return error ? 0 : length - read;
        };
        asio::async_read(stream, asio::buffer(incoming_), bytes_to_go,
                         then([this, next](std::size_t) { (this->*next)(); }));
    };
    asio::async_read(stream, asio::buffer(incoming_), then(read_rest));
}

void LinkConnection::write_greeting(const ip::Greeting& greeting, Step next) {
    leaving_.clear();
    append_framed(leaving_, ip::encode_greeting(greeting));
    asio::async_write(stream_.next_layer(), asio::buffer(leaving_),
                      then([this, next](std::size_t) { (this->*next)(); }));
}

void LinkConnection::read_greeting(Step next) {
    expect_progress();
    read_framed(stream_.next_layer(), ip::greeting_bytes_max, next);
}

bool LinkConnection::take_greeting() {
    const std::optional<ip::Greeting> theirs = ip::decode_greeting(incoming_);
    if (theirs) {
        theirs_ = *theirs;
    } else {
        end("it is not a node with this wire format");
    }
    return theirs.has_value();
}

void LinkConnection::take_keys() {
    error_code ignored;
    std::ignore = stream_.next_layer().set_option(tcp::no_delay{true}, ignored);
    keys_ = host_.node.node().mesh_keys();
    ours_ = host_.node.node().greeting();
}

void LinkConnection::tell_of_refusal() {
    host_.node.soon([theirs = theirs_, has_dialled = session_.has_dialled](Node& node, Instant now) {
        node.on_link_refused(now, theirs, has_dialled);
    });
}

void LinkConnection::dial(const HostPort& place, std::optional<KeyNumber> after) {
    address_ = to_string(place);
    after_ = after;
    session_.has_dialled = true;
    const auto call = [this](const auto& /*endpoint*/) {
        take_keys();
        write_greeting(ours_, &LinkConnection::await_answer);
    };
    const auto connect = [this, call](const Endpoints& endpoints) {
        expect_progress();
        asio::async_connect(stream_.next_layer(), endpoints,
                            [handler = then(call)](const error_code& error, const tcp::endpoint& endpoint) {
                                handler(error, endpoint);
                            });
    };
    // The system limits a lookup's time, and may need all of it to reach a second name server.
    look_up(stream_.get_executor(), place, then(connect));
}

void LinkConnection::answer(tcp::socket socket) {
    error_code gone;
    const tcp::endpoint remote = socket.remote_endpoint(gone);
    address_ = to_string({remote.address().to_string(), remote.port()});
    stream_.next_layer() = std::move(socket);
    read_greeting(&LinkConnection::hear_call);
}

void LinkConnection::hear_answer() {
    if (take_greeting()) {
        choose_key();
    }
}

void LinkConnection::hear_call() {
    if (take_greeting()) {
        take_keys();
        // A stranger learns only that it is one.
        write_greeting(theirs_.mesh == ours_.mesh ? ours_ : ip::Greeting{{}, theirs_.node, {0}},
                       &LinkConnection::choose_key);
    }
}

void LinkConnection::choose_key() {
    const std::optional<KeyNumber> key = ip::common_key(ours_, theirs_);
    if (const std::optional<std::string_view> obstacle = ip::obstacle(ours_, theirs_)) {
        end(std::string{*obstacle});
    } else if (!key) {
        // The end that has missed a change gets its wrap, as it would by radio. The next connection then
        // opens.
        write_greeting(host_.node.node().second_greeting(theirs_), &LinkConnection::await_wrap);
    } else if (key <= after_) {
        end("the peer does not have the next key yet");
    } else {
        session_ = {theirs_.node, *key, keys_.at(*key), session_.has_dialled, ours_.history};
        shared_key_ = session_.has_dialled ? ip::shared_key(session_.key, ours_, theirs_)
                                           : ip::shared_key(session_.key, theirs_, ours_);
        use_shared_key(stream_.native_handle(), shared_key_);
        expect_progress();
        stream_.async_handshake(
            session_.has_dialled ? asio::ssl::stream_base::client : asio::ssl::stream_base::server,
            [this, handler = then([this] { open(); })](const error_code& error) {
                if (error && !has_ended_) {  // a drill and the mesh may each have a key of that number
                    tell_of_refusal();
                }
                handler(error);
            });
    }
}

void LinkConnection::hear_wrap() {
    if (!take_greeting()) {
        return;
    }
    tell_of_refusal();
    const bool is_ahead = keys_.begin()->first > theirs_.keys.front();
    if (ours_.history != theirs_.history) {
        end("the peer is in another history");
    } else if ((is_ahead ? host_.node.node().second_greeting(theirs_) : theirs_).wrap) {
        end("one end had missed a change of the mesh's key");
    } else {
        end(is_ahead ? "the peer has an old key, and may have been revoked"
                     : "the peer has a later key and none for this node, which may have been revoked");
    }
}

void LinkConnection::open() {
    if (!has_proven_key(stream_.native_handle())) {
        end("the peer has not proven that it has the mesh's key");
        return;
    }
    patience_.cancel();
    leaving_.clear();
    is_open_ = has_opened_ = true;
    host_.node.soon(
        [id = id_, session = session_](Node& node, Instant now) { node.on_stream_opened(now, id, session); });
    watcher_(*this, {});
    read_packet();
}

void LinkConnection::read_packet() {
    read_framed(stream_, ip::packet_bytes_max, &LinkConnection::hear_packet);
}

// It reads no further until the node has taken this one.
void LinkConnection::hear_packet() {
    host_.counters.bytes_received += length_bytes + incoming_.size();
    host_.node.soon([self = shared_from_this()](Node& node, Instant now) {
        if (self->is_open_) {
            node.on_packet(now, self->id_, self->incoming_);
            self->read_packet();
        }
    });
}

void LinkConnection::send(ByteView packet) {
    append_framed(waiting_, packet);
    host_.counters.bytes_sent += length_bytes + packet.size();
    waiting_.size() > waiting_bytes_max ? end("the peer takes nothing") : write_waiting();
}

void LinkConnection::write_waiting() {
    if (leaving_.empty() && !waiting_.empty()) {
        std::swap(leaving_, waiting_);
        asio::async_write(stream_, asio::buffer(leaving_), then([this](std::size_t) {
                              leaving_.clear();
                              write_waiting();
                          }));
    }
}

// Packets carry their lengths, so a cut cannot pass for an end, and TLS needs no farewell.
void LinkConnection::end(const std::string& fault) {
    if (std::exchange(has_ended_, true)) {
        return;
    }
    const std::shared_ptr<LinkConnection> alive = shared_from_this();
    error_code ignored;
    std::ignore = stream_.next_layer().close(ignored);
    patience_.cancel();
    if (std::exchange(is_open_, false)) {
        host_.node.soon([id = id_](Node& node, Instant now) { node.on_stream_closed(now, id); });
    }
    watcher_(*this, fault);
}

}  // namespace emberline
