// A view says whose clocks are waited for, and who votes. A decision ends one view and makes the next.
#pragma once

#include <optional>

#include "core/base/bits.h"
#include "core/port/config.h"
#include "core/replica/order_host.h"
#include "core/replica/watermarks.h"

namespace emberline::ordering {

using VoterSet = std::uint32_t;
constexpr std::uint64_t bit(std::size_t place) {
    return std::uint64_t{1} << place;
}

// Far past any real stamp or count, and far enough from overflow that sums of them are safe.
// A log entry has room for it.
inline constexpr Stamp stamp_max = (Stamp{1} << 56) - 1;

// A new source stamps nothing this soon (2.3 s) after its view's start. So a join delays nobody while the
// newcomer's first watermark travels, and no generation holds messages from two sources of one source index.
inline constexpr Stamp head_start = 256;

// A command waits until its stamp would be no further ahead of mesh time than this, so that the stamp tells
// its age. Stamps run ahead after a head start, further after views in quick succession, and in a burst.
inline constexpr Stamp usual_lead_max = 104;
constexpr Stamp command_lead_max(Stamp stamp, Stamp view_start) {
    constexpr Stamp catching_up = 128;
    return usual_lead_max + (stamp <= view_start + head_start + catching_up ? head_start : 0);
}

struct Member {
    NodeId node = no_node;
    BootId boot{};
    bool operator==(const Member&) const = default;
};

struct Source {
    Member member;  // no_node in a free source index
    ViewNumber admitted = 0;
    std::uint64_t count = 0;  // its messages at the view's start
    // It stamps nothing up to here, so a message there is its predecessor's, and void. 0 once a cut has
    // passed it.
    Stamp head_start_end = 0;

    [[nodiscard]] bool is(const Source& other) const {
        return member == other.member && admitted == other.admitted;
    }
};

struct View {
    ViewNumber number = 0;
    std::uint32_t name = 0;       // a hash of every decision so far
    Tally start;                  // the previous view's cut
    std::vector<Source> sources;  // by source index
    std::vector<Member> voters;   // by voter index
    SourceSet source_indexes_changed = 0;
    std::vector<Stamp> ends;  // as in the decision that made it, but not relative
    // The name of the first view that was decided. 0 before that, and in a mesh founded before disk format 4.
    std::uint32_t founding = 0;
    std::vector<Sitting> sittings;  // oldest first; none that began before disk format 5

    [[nodiscard]] bool has_source(std::size_t source_index) const {
        return source_index < sources.size() && sources[source_index].member.node != no_node;
    }
    [[nodiscard]] bool keeps_source(const View& earlier, std::size_t source_index) const {
        return has_source(source_index) && earlier.has_source(source_index) &&
               sources[source_index].is(earlier.sources[source_index]);
    }
    [[nodiscard]] Lineage lineage() const;
    [[nodiscard]] SourceSet source_indexes_in_use() const;
    [[nodiscard]] std::size_t source_count() const {
        return static_cast<std::size_t>(std::popcount(source_indexes_in_use()));
    }
    [[nodiscard]] std::optional<SourceIndex> source_index_of(NodeId console) const;
    [[nodiscard]] std::optional<VoterIndex> voter_index_of(NodeId node) const;
    [[nodiscard]] VoterIndex voter_index_count() const { return static_cast<VoterIndex>(voters.size()); }
    [[nodiscard]] VoterSet all_voters() const { return static_cast<VoterSet>(bit(voters.size()) - 1); }
    // Only view 0 may have more voters than any later one. They vote in its ballots, and confirm nothing.
    [[nodiscard]] bool has_spare_founders() const { return voters.size() > voters_max; }
    [[nodiscard]] std::size_t majority() const { return voters.size() / 2 + 1; }
};

struct Seating {
    VoterIndex voter_index = 0;  // one past the last adds a voter index
    Member member;               // no_node removes it, and the later ones move up
};

struct Change {
    SourceSet dropped = 0;
    std::vector<Member> joined;  // each takes the lowest free source index
    std::vector<Seating> seated;
};

// Everything in it is relative to the view that it ends, so that it fits one frame.
struct Decision {
    std::uint32_t parent = 0;           // that view's name
    Stamp length = 0;                   // from its start to its cut
    std::vector<std::uint64_t> counts;  // by source index: the messages in between
    Change change;
    // By source index, unless all end at the cut, which is the last of these. Only a dropped source may end
    // sooner. So a message may be void although it lies before the cut.
    std::vector<Stamp> ends;
};

[[nodiscard]] View founding_view(const NodeConfig& config);
// Nothing if the decision does not fit the view.
[[nodiscard]] std::optional<View> next_view(const View& view, const Decision& decision);
[[nodiscard]] bool fits(const View& view, const Change& change);
[[nodiscard]] Tally cut_of(const View& view, const Decision& decision);

}  // namespace emberline::ordering
