// The small, fast-changing numbers that ride on other traffic. All merge by maximum.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/types.h"

namespace emberline {

// A source has stamped exactly `count` parcels up to `clock`, and will stamp no more there.
struct Mark {
    Stamp clock = 0;
    std::uint64_t count = 0;
    bool operator==(const Mark&) const = default;
};

// Since founding, the order has exactly `parcels` parcels up to `through`. Whoever has that many holds
// through it. True only in the view in which it was said, since a later cut may void some of them.
struct Tally {
    Stamp through = 0;
    std::uint64_t parcels = 0;
    bool operator==(const Tally&) const = default;
};

template <class Index>
std::optional<Index> place_in(const std::vector<NodeId>& nodes, NodeId node) {
    const auto found = std::ranges::find(nodes, node);
    return found == nodes.end() ? std::nullopt : std::optional{static_cast<Index>(found - nodes.begin())};
}

// The part of the newest decided view that a transport needs.
struct Lineup {
    ViewNumber number = 0;
    Stamp start = 0;                  // the previous view's cut
    std::vector<NodeId> lanes;        // each lane's console, or no_node; the last is in use
    std::vector<NodeId> seats;        // the voters
    std::uint32_t lanes_changed = 0;  // a bit for each lane that lost or gained a source at `start`

    [[nodiscard]] std::optional<Lane> lane_of(NodeId node) const { return place_in<Lane>(lanes, node); }
    [[nodiscard]] std::optional<Seat> seat_of(NodeId node) const { return place_in<Seat>(seats, node); }
};

// What a node knows, and may publish, in its newest decided view.
struct Marks {
    std::vector<Mark> sources;  // by lane: the newest heard; at least {start, the count there}
    std::vector<Stamp> held;    // by seat; at least start. Rounding one down keeps it true.
    Stamp stable = 0;           // a majority of voters hold through this
    Tally holding;              // this node has every parcel through here
    Tally frontier;             // and has put them in order through here: the lesser of holding and stable
};

}  // namespace emberline
