// A TCP connection that may have TLS on it, as a stream for Asio and Beast.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <optional>

#include "modem/wall_clock.h"

namespace emberline {

class HttpConnection {
public:
    using Socket = boost::asio::ip::tcp::socket;
    using Tls = boost::asio::ssl::stream<Socket&>;
    using executor_type = Socket::executor_type;

    explicit HttpConnection(Socket socket) : socket_(std::move(socket)) {}
    HttpConnection(const HttpConnection&) = delete;
    HttpConnection& operator=(const HttpConnection&) = delete;
    ~HttpConnection() = default;

    [[nodiscard]] Socket& socket() { return socket_; }
    [[nodiscard]] Tls* tls() { return tls_ ? &*tls_ : nullptr; }
    // The caller makes the handshake.
    Tls& start_tls(std::shared_ptr<boost::asio::ssl::context> context) {
        context_ = std::move(context);
        return tls_.emplace(socket_, *context_);
    }

    [[nodiscard]] bool has_unread_input() {
        boost::system::error_code ignored;
        SSL* const ssl = tls_ ? tls_->native_handle() : nullptr;
        return socket_.available(ignored) > 0 ||
               (ssl != nullptr && (SSL_has_pending(ssl) != 0 || BIO_ctrl_pending(SSL_get_rbio(ssl)) > 0));
    }

    // Its requests came one after another, though the kernel dates them only to within a tick.
    [[nodiscard]] WallTime date_request(WallTime came_by) {
        last_request_ = std::max(came_by, last_request_);
        return last_request_;
    }

    executor_type get_executor() { return socket_.get_executor(); }

    template <typename Buffers, typename Handler>
    void async_read_some(const Buffers& buffers, Handler&& handler) {
        if (tls_) {
            tls_->async_read_some(buffers, std::forward<Handler>(handler));
        } else {
            socket_.async_read_some(buffers, std::forward<Handler>(handler));
        }
    }

    template <typename Buffers, typename Handler>
    void async_write_some(const Buffers& buffers, Handler&& handler) {
        if (tls_) {
            tls_->async_write_some(buffers, std::forward<Handler>(handler));
        } else {
            socket_.async_write_some(buffers, std::forward<Handler>(handler));
        }
    }

private:
    Socket socket_;
    std::shared_ptr<boost::asio::ssl::context> context_;
    std::optional<Tls> tls_;
    WallTime last_request_;
};

}  // namespace emberline
