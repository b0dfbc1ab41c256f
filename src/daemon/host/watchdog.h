#pragma once

#include "daemon/host/chore_timer.h"

namespace emberline {

// Tells systemd that the node has started, and then that it still takes events. Elsewhere it does nothing.
// A failed disk or radio does not stop it: the node goes on without them, and a restart would mend neither.
class Watchdog {
public:
    Watchdog(boost::asio::io_context& loop, NodeHost& host);

private:
    void feed();

    std::chrono::seconds interval_{};
    ChoreTimer timer_;
};

}  // namespace emberline
