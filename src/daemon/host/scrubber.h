#pragma once

#include "daemon/host/chore_timer.h"

namespace emberline {

// Reads the whole log slowly, again and again, so that a damaged entry is refilled while other copies exist
// and before an application needs it.
class Scrubber {
public:
    Scrubber(boost::asio::io_context& loop, NodeHost& host);

private:
    void step(Node& node, Instant now);

    NodeHost& host_;
    ChoreTimer timer_;
    LogIndex next_ = 1;
};

}  // namespace emberline
