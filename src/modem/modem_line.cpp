#include "modem/modem_line.h"

#include <fmt/core.h>
#include <sys/file.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/serial_port.hpp>

#include "core/base/require.h"
#include "modem/host_lookup.h"
#include "table/text.h"

namespace emberline {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// A host that is switched off says nothing, and TCP by itself would try for a quarter of an hour.
constexpr std::chrono::milliseconds host_patience{5000};
constexpr int queued_bytes_max = 600;  // two frames

error_code last_error() {
    return {errno, boost::system::system_category()};
}

// The speed is among the control modes.
termios settings_of(int descriptor) {
    termios settings{};
    tcgetattr(descriptor, &settings);
    return settings;
}

}  // namespace

ModemLine::ModemLine(boost::asio::io_context& loop, std::string place, unsigned baud)
    : place_(std::move(place)),
      baud_(baud),
      connecting_(loop),
      stream_(loop),
      timer_(loop),
      fault_(printable(place_) + ": not open yet") {
    if (place_.find('/') == std::string::npos) {
        host_ = parse_host_port(place_);
        if (!host_) {
            throw InputError(
                fmt::format("{} is neither a device such as /dev/ttyUSB0 nor HOST:PORT", in_quotes(place_)));
        }
    }
    termios settings{};
    error_code error;
    if (baud == 0 || boost::asio::serial_port::baud_rate{baud}.store(settings, error)) {
        throw InputError(fmt::format("{} baud is no speed of a serial line", baud));
    }
}

void ModemLine::start(std::function<void()> on_open, std::function<void(ByteView)> on_bytes) {
    on_open_ = std::move(on_open);
    on_bytes_ = std::move(on_bytes);
    open();
}

bool ModemLine::write(ByteView bytes) {
    int queued = 0;
    if (!stream_.is_open() ||
        (ioctl(stream_.native_handle(), TIOCOUTQ, &queued) == 0 && queued > queued_bytes_max)) {
        return false;
    }
    error_code error;
    const std::size_t taken = stream_.write_some(boost::asio::buffer(bytes.data(), bytes.size()), error);
    if (error && error != boost::asio::error::would_block) {
        fail(error);
    }
    return taken == bytes.size();
}

void ModemLine::open() {
    if (host_) {
        connect(*host_);
    } else {
        open_device();
    }
}

void ModemLine::open_device() {
    boost::asio::serial_port port{stream_.get_executor()};
    error_code error;
    if (port.open(place_, error)) {
        return fail(error);
    }
    // Two readers would each get half of every frame.
    if (flock(port.native_handle(), LOCK_EX | LOCK_NB) != 0) {
        return fail(make_error_code(boost::system::errc::device_or_resource_busy));
    }
    if (port.set_option(boost::asio::serial_port::baud_rate{baud_}, error) ||
        port.set_option(boost::asio::serial_port::stop_bits{}, error) ||
        port.set_option(boost::asio::serial_port::flow_control{}, error)) {
        return fail(error);
    }
    tcflush(port.native_handle(), TCIOFLUSH);
    watch_settings(settings_of(port.native_handle()));
    adopt(port.native_handle());
}

// The lock binds only programs that ask for it, and a login prompt or a probe for a GPS receiver does not.
void ModemLine::watch_settings(const termios& chosen) {
    timer_.expires_after(reopen_period);
    timer_.async_wait([this, chosen](error_code cancelled) {
        if (cancelled || !stream_.is_open()) {
            return;
        }
        ioctl(stream_.native_handle(), TCXONC, TCOON);  // no setting shows that its output was stopped
        const termios found = settings_of(stream_.native_handle());
        const auto modes = [](const termios& line) {
            return std::tuple{line.c_iflag, line.c_oflag,    line.c_cflag,
                              line.c_lflag, line.c_cc[VMIN], line.c_cc[VTIME]};
        };
        modes(found) == modes(chosen) ? watch_settings(chosen) : fail("another program changed its settings");
    });
}

void ModemLine::connect(const HostPort& host) {
    const auto on_connect = [this](error_code error, const tcp::endpoint& /*peer*/) {
        if (error || connecting_.set_option(tcp::no_delay{true}, error)) {
            return fail(error);
        }
        adopt(connecting_.native_handle());
        connecting_.close(error);
    };
    const auto on_found = [this, on_connect](error_code error, const Endpoints& found) {
        if (error) {
            return fail(error);
        }
        boost::asio::async_connect(connecting_, found, on_connect);
        timer_.expires_after(host_patience);
        timer_.async_wait([this](error_code cancelled) {
            if (!cancelled) {
                connecting_.close(cancelled);
            }
        });
    };
    look_up(timer_.get_executor(), host, on_found);
}

void ModemLine::adopt(int descriptor) {
    const int copy = fcntl(descriptor, F_DUPFD_CLOEXEC, 0);
    const auto patience_ms = static_cast<unsigned>(host_patience.count());
    if (copy < 0) {
        return fail(last_error());
    }
    if (host_) {
        setsockopt(copy, IPPROTO_TCP, TCP_USER_TIMEOUT, &patience_ms, sizeof patience_ms);
    }
    stream_.assign(copy);
    stream_.non_blocking(true);
    fault_.clear();
    read();
    on_open_();
}

void ModemLine::read() {
    stream_.async_read_some(boost::asio::buffer(heard_), [this](error_code error, std::size_t count) {
        if (!stream_.is_open()) {
            return;
        }
        if (error) {
            return fail(error);
        }
        on_bytes_(ByteView{heard_}.first(count));
        if (stream_.is_open()) {  // a write in there may have failed
            read();
        }
    });
}

void ModemLine::fail(error_code error) {
    if (error == boost::asio::error::operation_aborted) {
        error = boost::asio::error::timed_out;
    }
    fail(error == boost::asio::error::eof ? "it hung up" : error.message());
}

void ModemLine::fail(std::string_view cause) {
    fault_ = fmt::format("{}: {}", printable(place_), cause);
    if (stream_.is_open()) {
        tcflush(stream_.native_handle(), TCOFLUSH);  // or closing would wait for a stuck device
    }
    error_code ignored;
    stream_.close(ignored);
    timer_.expires_after(reopen_period);
    timer_.async_wait([this](error_code cancelled) {
        if (!cancelled) {
            open();
        }
    });
}

}  // namespace emberline
