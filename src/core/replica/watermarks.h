// The small, fast-changing numbers that ride on other traffic. All merge by maximum.
#pragma once

#include <algorithm>
#include <optional>

#include "core/base/lineage.h"
#include "core/base/sitting.h"
#include "core/base/types.h"

namespace emberline {

// A source has stamped exactly `count` messages up to `clock`, and will stamp no more there.
struct Watermark {
    Stamp clock = 0;
    std::uint64_t count = 0;
    bool operator==(const Watermark&) const = default;
};

// Since founding, the order has exactly `messages` messages up to `through`. Whoever has that many holds
// through it. True only in the view in which it was said, since a later cut may void some of them.
struct Tally {
    Stamp through = 0;
    std::uint64_t messages = 0;
    bool operator==(const Tally&) const = default;
};

template <class Index>
std::optional<Index> place_in(const std::vector<NodeId>& nodes, NodeId node) {
    const auto found = std::ranges::find(nodes, node);
    return found == nodes.end() ? std::nullopt : std::optional{static_cast<Index>(found - nodes.begin())};
}

// The part of the newest decided view that a transport needs.
struct Membership {
    ViewNumber number = 0;
    Stamp start = 0;                       // the previous view's cut
    std::vector<NodeId> source_indexes;    // each source index's console, or no_node; the last is in use
    std::vector<NodeId> voter_indexes;     // the voters
    SourceSet source_indexes_changed = 0;  // those that lost or gained a source at `start`
    std::vector<BootId> voter_boots;       // by voter index
    Lineage lineage;
    std::vector<Sitting> sittings;

    [[nodiscard]] std::optional<SourceIndex> source_index_of(NodeId node) const {
        return place_in<SourceIndex>(source_indexes, node);
    }
    [[nodiscard]] std::optional<VoterIndex> voter_index_of(NodeId node) const {
        return place_in<VoterIndex>(voter_indexes, node);
    }
};

// What a node knows, and may publish, in its newest decided view.
struct Watermarks {
    std::vector<Watermark> sources;  // by source index: the newest heard; at least {start, the count there}
    std::vector<Stamp> held;         // by voter index; at least start. Rounding one down keeps it true.
    Stamp stable = 0;                // a majority of voters hold through this
    Tally holding;                   // this node has every message through here
    Tally commit_point;  // and has put them in order through here: the lesser of holding and stable
};

}  // namespace emberline
