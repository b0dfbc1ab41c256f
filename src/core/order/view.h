// A view says whose clocks are waited for, and who votes. A decision ends one view and makes the next.
#pragma once

#include <optional>

#include "core/base/bits.h"
#include "core/order/marks.h"
#include "core/port/config.h"

namespace emberline::ordering {

using LaneSet = std::uint32_t;
using SeatSet = std::uint32_t;
constexpr std::uint32_t bit(std::size_t place) {
    return std::uint32_t{1} << place;
}

// Far past any real stamp or count, and far enough from overflow that sums of them are safe.
inline constexpr Stamp stamp_max = Stamp{1} << 56;

// A new source stamps nothing this soon (2.3 s) after its view's start. So a join delays nobody while the
// newcomer's first mark travels, and no batch holds parcels from two sources of one lane.
inline constexpr Stamp head_start = 256;

struct Member {
    NodeId node = no_node;
    BootId boot{};
    bool operator==(const Member&) const = default;
};

struct Source {
    Member member;  // no_node in a free lane
    ViewNumber admitted = 0;
    std::uint64_t count = 0;  // its parcels at the view's start
    // It stamps nothing up to here, so a parcel there is its predecessor's, and void. 0 once a cut has passed
    // it.
    Stamp head_start_end = 0;

    [[nodiscard]] bool is(const Source& other) const {
        return member == other.member && admitted == other.admitted;
    }
};

struct View {
    ViewNumber number = 0;
    std::uint32_t name = 0;       // a hash of every decision so far
    Tally start;                  // the previous view's cut
    std::vector<Source> sources;  // by lane
    std::vector<Member> voters;   // by seat
    LaneSet lanes_changed = 0;

    [[nodiscard]] bool has_source(std::size_t lane) const {
        return lane < sources.size() && sources[lane].member.node != no_node;
    }
    [[nodiscard]] bool keeps_source(const View& earlier, std::size_t lane) const {
        return has_source(lane) && earlier.has_source(lane) && sources[lane].is(earlier.sources[lane]);
    }
    [[nodiscard]] std::size_t source_count() const;
    [[nodiscard]] std::optional<Lane> lane_of(NodeId console) const;
    [[nodiscard]] std::optional<Seat> seat_of(NodeId node) const;
    [[nodiscard]] Seat seat_count() const { return static_cast<Seat>(voters.size()); }
    [[nodiscard]] std::size_t majority() const { return voters.size() / 2 + 1; }
};

struct Seating {
    Seat seat = 0;  // one past the last adds a seat
    Member member;
};

struct Change {
    LaneSet dropped = 0;
    std::vector<Member> joined;  // each takes the lowest free lane
    std::vector<Seating> seated;
};

// Everything in it is relative to the view that it ends, so that it fits one frame.
struct Decision {
    std::uint32_t parent = 0;           // that view's name
    Stamp length = 0;                   // from its start to its cut
    std::vector<std::uint64_t> counts;  // by lane: the parcels in between
    Change change;
};

[[nodiscard]] View founding_view(const NodeConfig& config);
// Nothing if the decision does not fit the view.
[[nodiscard]] std::optional<View> next_view(const View& view, const Decision& decision);
[[nodiscard]] bool fits(const View& view, const Change& change);
[[nodiscard]] Tally cut_of(const View& view, const Decision& decision);

}  // namespace emberline::ordering
