// Skipped messages as the bodies of notices. The longest message needs two.
#pragma once

#include <map>

#include "core/replica/order_host.h"

namespace emberline::ordering {

[[nodiscard]] std::vector<Bytes> parts_of(const SkippedMessage& skipped);

// Collects parts, in any order.
class SalvageParts {
public:
    // False if it is malformed or known.
    bool add(ByteView body);
    // Keeps no more than the first `messages` can need, from that stamp on.
    void trim(Stamp from, std::size_t messages);
    [[nodiscard]] std::vector<SkippedMessage> whole_messages() const;

private:
    struct Place {
        Stamp stamp = 0;
        NodeId console{};
        bool is_second = false;
        auto operator<=>(const Place&) const = default;
    };
    struct Part {
        MessageKind kind = MessageKind::plain;
        bool has_more = false;
        Bytes bytes;
    };

    std::map<Place, Part> parts_;
};

}  // namespace emberline::ordering
