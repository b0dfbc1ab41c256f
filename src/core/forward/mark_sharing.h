#pragma once

#include "core/forward/mark_lead.h"

namespace emberline {

// Passes marks between ordering and frames: which are news, and which go first when room is short.
class MarkSharing {
public:
    explicit MarkSharing(OrderFeed& order) : order_(order) {}

    void hear(const Report& report, const MarkList& list);
    // What a frame sent now would tell the neighbours, on the scale of an Offer's value.
    [[nodiscard]] float news_value(Stamp newest_parcel) const {
        return lead_.value(order_.marks(), newest_parcel);
    }
    // `base` must not be past the frontier. Without one, counts are whole.
    [[nodiscard]] MarkList choose(const Origin& origin, const Report& report, std::optional<Stamp> base,
                                  std::size_t room_bits);
    void reset();

private:
    struct Sent {
        Stamp stamp = 0;
        Slot slot = 0;
    };

    OrderFeed& order_;
    std::array<Sent, consoles_max> sources_{};
    std::array<Sent, voters_max> held_{};
    MarkLead lead_;
};

}  // namespace emberline
