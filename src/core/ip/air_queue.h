#pragma once

#include "core/ip/recent_messages.h"
#include "core/transport/transport.h"

namespace emberline::ip {

// The messages that came by link, until the radio has taken them or has heard them itself.
class AirQueue {
public:
    explicit AirQueue(const RecentMessages& recent) : recent_(recent) {}

    void add(Instant now, const Message& message, const Transport& radio, bool is_near_by_radio);
    // True if the radio has taken any.
    bool feed(Instant now, Transport& radio);

private:
    const RecentMessages& recent_;
    std::multimap<Instant, MessageName> waiting_;  // from that time on
};

}  // namespace emberline::ip
