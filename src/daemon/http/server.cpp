#include "daemon/http/server.h"

#include <fmt/format.h>
#include <poll.h>

#include <boost/asio/post.hpp>

#include "core/base/require.h"
#include "daemon/http/keepalive.h"

namespace emberline {
namespace {

namespace ip = boost::asio::ip;
using boost::system::error_code;

// Out of descriptors or places, accepting again at once would spin. New clients wait in the kernel's queue.
constexpr std::chrono::milliseconds accept_pause{50};
// A new connection has this long to send its request, however many others wait.
constexpr std::chrono::seconds idle_time_min{1};
constexpr std::chrono::milliseconds look_period{100};

ip::tcp::acceptor listen_at(boost::asio::io_context& loop, const HostPort& place) {
    try {
        return {loop, *ip::tcp::resolver{loop}.resolve(place.host, std::to_string(place.port)).begin()};
    } catch (const boost::system::system_error& error) {
        throw InputError(fmt::format("cannot listen on {}: {}", to_string(place), error.code().message()));
    }
}

}  // namespace

HttpServer::HttpServer(boost::asio::io_context& loop, const HostPort& place)
    : acceptor_(listen_at(loop, place)), pause_(loop), turns_(loop.get_executor()), look_timer_(loop) {}

void HttpServer::serve(ApiAuthority authority, std::vector<std::string> host_names,
                       std::size_t body_bytes_max, HttpHandler handler) {
    service_ = std::make_shared<Service>(
        Service{std::move(handler), {std::move(authority), std::move(host_names)}, body_bytes_max, &turns_});
    accept();
}

bool HttpServer::is_empty() {
    pollfd queue{.fd = acceptor_.native_handle(), .events = POLLIN, .revents = 0};
    return ::poll(&queue, 1, 0) == 0;
}

// Asio may have taken input whose handler has yet to run. So a look counts only if it still holds once the
// handlers that were waiting have run.
void HttpServer::keep_looking() {
    const auto for_each_inlet = [this](const auto& visit) {
        visit(*this);
        std::ranges::for_each(service_->inlets, [&](Inlet* inlet) { visit(*inlet); });
    };
    const WallTime looked = WallClock::now();
    for_each_inlet([](Inlet& inlet) {
        inlet.seems_empty = inlet.is_empty();
        if (!inlet.seems_empty && inlet.begun_by <= inlet.empty_at) {
            inlet.begun_by = WallClock::now();
        }
    });
    boost::asio::post(acceptor_.get_executor(), [for_each_inlet, looked] {
        for_each_inlet([&](Inlet& inlet) {
            if (inlet.seems_empty && inlet.is_empty()) {
                inlet.empty_at = std::max(inlet.empty_at, looked);
            }
        });
    });
    look_timer_.expires_after(look_period);
    look_timer_.async_wait([this](error_code error) {
        if (!error) {
            keep_looking();
        }
    });
}

std::string HttpServer::url() const {
    const ip::tcp::endpoint local = acceptor_.local_endpoint();
    const std::string loopback = local.address().is_v6() ? "::1" : "127.0.0.1";
    return "http://" + to_string({local.address().is_unspecified() ? loopback : local.address().to_string(),
                                  local.port()});
}

void HttpServer::accept() {
    acceptor_.async_accept([this](error_code error, ip::tcp::socket socket) {
        if (!error) {
            probe_silent_peer(socket.native_handle());
            serve_connection(std::move(socket), empty_at, service_);
            note_if_empty();
        }
        if (!error && make_room()) {
            accept();
        } else if (error != boost::asio::error::operation_aborted) {
            accept_later();
        }
    });
}

// Or whoever can reach the port could keep every client out.
bool HttpServer::make_room() const {
    if (service_->connections < connections_max) {
        return true;
    }
    const auto oldest = service_->idle.begin();
    if (oldest == service_->idle.end() || oldest->first + idle_time_min > std::chrono::steady_clock::now()) {
        return false;
    }
    oldest->second->abort();
    return true;
}

void HttpServer::accept_later() {
    pause_.expires_after(accept_pause);
    pause_.async_wait([this](error_code error) {
        if (!error) {
            make_room() ? accept() : accept_later();
        }
    });
}

}  // namespace emberline
