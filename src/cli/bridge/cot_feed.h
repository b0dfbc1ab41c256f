#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <set>

#include "cli/operate/node_target.h"

namespace emberline {

// Sends a console's table of units as Cursor-on-Target events. It reads nothing from their receiver.
class CotFeed {
public:
    // To "udp:HOST:PORT", or to "-" for standard output. `interface` may be empty. Throws InputError.
    CotFeed(const std::string& destination, std::string interface, std::chrono::seconds interval,
            Output& output);

    // Every unit that has a place. Throws a CommandFailure that is `unreachable` if a later try may do
    // better.
    void send_table(const NodeTarget& node);

private:
    void open_socket();
    void send(const std::string& event);

    std::chrono::seconds interval_;
    std::string interface_;
    std::set<std::string> networks_;  // all that it has seen
    Output& output_;
    boost::asio::io_context loop_{1};
    boost::asio::ip::udp::socket socket_{loop_};
    boost::asio::ip::udp::endpoint receiver_;
    std::size_t unplaced_ = 0;  // as last told
};

}  // namespace emberline
