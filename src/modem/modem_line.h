#pragma once

#include <termios.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>

#include "modem/host_port.h"
#include "modem/modem.h"

namespace emberline {

// The stream of bytes to a modem, over a serial device or TCP. It is opened again whenever it is lost,
// or another program has changed the device's settings.
class ModemLine {
public:
    // `place` is a path with a slash in it, or HOST:PORT. Throws InputError.
    ModemLine(boost::asio::io_context& loop, std::string place, unsigned baud);

    void start(std::function<void()> on_open, std::function<void(ByteView)> on_bytes);
    [[nodiscard]] const std::string& fault() const { return fault_; }  // empty while it is open
    // Never waits, and leaves no queue to go on the air out of its time. False if not all was taken.
    bool write(ByteView bytes);

private:
    void open();
    void open_device();
    void watch_settings(const termios& chosen);
    void connect(const HostPort& host);
    void adopt(int descriptor);
    void read();
    void fail(boost::system::error_code error);
    void fail(std::string_view cause);

    std::string place_;
    std::optional<HostPort> host_;
    unsigned baud_;
    boost::asio::ip::tcp::socket connecting_;
    boost::asio::posix::stream_descriptor stream_;
    boost::asio::steady_timer timer_;
    std::function<void()> on_open_;
    std::function<void(ByteView)> on_bytes_;
    std::string fault_;
    std::array<std::uint8_t, 1024> heard_{};
};

}  // namespace emberline
