#pragma once

#include "daemon/host/chore_timer.h"

namespace emberline {

// Writes lasting pauses and new alarms to the process's log, for whoever was not watching at the time.
class StatusLog {
public:
    StatusLog(boost::asio::io_context& loop, NodeHost& host);

private:
    void look(Node& node, Instant now);

    NodeHost& host_;
    ChoreTimer timer_;
    std::optional<PauseCause> cause_;
    std::vector<std::string> alarms_;
};

}  // namespace emberline
