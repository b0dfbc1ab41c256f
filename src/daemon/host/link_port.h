// What a node's host needs of whatever keeps its IP links.
#pragma once

#include "core/ip/stream.h"

namespace emberline {

// Counted since this boot. The bytes are the packets', without those of TLS, TCP and IP.
struct LinkCounters {
    std::uint64_t bytes_sent = 0;
    std::uint64_t bytes_received = 0;
    std::uint64_t opened = 0;
    std::uint64_t refused = 0;  // callers that never proved that they have the key
    std::uint64_t malformed = 0;
};

class LinkPort {
public:
    virtual ~LinkPort() = default;
    virtual void carry_out(ip::StreamEffects effects) = 0;
    // Completes the node's own list.
    virtual void describe(std::vector<ip::LinkStatus>& links) const = 0;
    [[nodiscard]] virtual LinkCounters counters() const = 0;
};

}  // namespace emberline
