#pragma once

#include "core/wire/mark_list.h"

namespace emberline {

// Passes marks between ordering and frames: which are news, and which go first when room is short.
class MarkSharing {
public:
    explicit MarkSharing(OrderFeed& order) : order_(order) {}

    void hear(const Report& report, const MarkList& list);
    [[nodiscard]] float lead(Stamp newest_parcel) const;
    // What a frame sent now would tell the neighbours, on the scale of an Offer's value. Marks past the
    // newest parcel tell nothing.
    [[nodiscard]] float news_value(Stamp newest_parcel) const;
    // `base` must not be past the frontier. Without one, counts are whole.
    [[nodiscard]] MarkList choose(const Origin& origin, const Report& report, std::optional<Stamp> base,
                                  std::size_t room_bits);
    void reset();

private:
    struct Sent {
        Stamp stamp = 0;
        Slot slot = 0;
    };

    void spread(const Report& report, const MarkList& list, float share);
    std::array<double, consoles_max> clocks_around_{};
    std::array<double, voters_max> held_around_{};
    double holding_around_ = 0;
    double frontier_around_ = 0;
    OrderFeed& order_;
    std::array<Sent, consoles_max> sources_{};
    std::array<Sent, voters_max> held_{};
    std::uint64_t holding_parcels_ = 0;
};

}  // namespace emberline
