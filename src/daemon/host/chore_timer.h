#pragma once

#include <boost/asio/steady_timer.hpp>

#include "daemon/host/node_host.h"

namespace emberline {

// Runs a chore with the node after a delay on the wall's clock, unless it is destroyed first.
class ChoreTimer {
public:
    ChoreTimer(boost::asio::io_context& loop, NodeHost& host, std::function<void(Node&, Instant)> chore)
        : host_(host), timer_(loop), chore_(std::move(chore)) {}

    void run_after(std::chrono::seconds delay) {
        timer_.expires_after(delay);
        timer_.async_wait([this](boost::system::error_code error) {
            if (!error) {
                host_.soon(chore_);
            }
        });
    }

private:
    NodeHost& host_;
    boost::asio::steady_timer timer_;
    std::function<void(Node&, Instant)> chore_;
};

}  // namespace emberline
