// The bytes of ordering's records, on disk and in notices. Each type has one code(), as in two_way.h. A
// reader's value must be a fresh one.
#pragma once

#include "core/base/two_way.h"
#include "core/replica/view/ballot.h"
#include "core/replica/view/committed_state.h"

namespace emberline::ordering {

using namespace two_way;

// A control message is a plan, or else a pulse.
struct Plan {
    ViewNumber view = 0;
    Change change;
};

inline constexpr unsigned view_name_bits = 32;
inline constexpr unsigned saved_stamp_order = 10;

void code(auto& io, Is<bool> auto& field) {
    flag(io, field);
}

void code(auto& io, Is<std::uint64_t> auto& count) {
    number(io, count, {.most = stamp_max, .order = 2});
}

void code(auto& io, Is<Stamp> auto& stamp) {
    number(io, stamp, {stamp_max, saved_stamp_order});
}

void code(auto& io, Is<ViewNumber> auto& view) {
    number(io, view);
}

void code(auto& io, Is<NodeId, BootId> auto& id) {
    bits(io, id, 8 * sizeof id);
}

void code(auto& io, Is<CommandId> auto& id) {
    code_command_id(io, id, saved_stamp_order);
}

void code(auto& io, Is<Tally> auto& tally) {
    code(io, tally.through);
    code(io, tally.messages);
}

void code(auto& io, Is<LogPosition> auto& position) {
    code(io, position.index);
    bits(io, position.hash, hash_bits);
}

void code(auto& io, Is<Message> auto& message) {
    number(io, message.source_index, {consoles_max - 1});
    code(io, message.stamp);
    number(io, message.place);
    number(io, message.kind, {static_cast<std::uint64_t>(message_kind_max)});
    blob(io, message.body);
}

template <class T>
concept Optional = Is<T, std::optional<typename T::value_type>>;

void code(auto& io, Optional auto& field) {
    maybe(io, field, [&](auto& held) { code(io, held); });
}

void code(auto& io, std::ranges::range auto& field, std::uint64_t size_max = consoles_max) {
    list(io, field, {size_max}, [&](auto& item) { code(io, item); });
}

void code_all(auto& io, auto&&... fields) {
    (code(io, fields), ...);
}

// Ends are rare. They stand before a list by source index, and are announced by a length that no such list
// has, so a record without them keeps the bytes, and a view the name, that it has in every disk format.
inline constexpr std::uint64_t ends_follow = 33;
// Likewise. Only disk format 5 and those before it have the first.
inline constexpr std::uint64_t goes_on_mark = ends_follow + 1;
inline constexpr std::uint64_t founding_follows = goes_on_mark + 1;

inline bool code_mark(BitWriter& out, std::uint64_t mark, bool is_there) {
    if (is_there) {
        out.number(mark);
    }
    return is_there;
}

inline bool code_mark(BitReader& in, std::uint64_t mark, bool /*is_there*/) {
    return BitReader{in}.number() == mark && in.number() == mark;
}

// The length of a list by source index skips the marks.
void code_by_source(auto& io, auto& ends, auto& field) {
    constexpr std::uint64_t marks = founding_follows - ends_follow + 1;
    if (code_mark(io, ends_follow, !ends.empty())) {
        code(io, ends);
    }
    const std::uint64_t length =
        number(io, field.size() + (field.size() < ends_follow ? 0 : marks), {consoles_max + marks});
    check(io, length < ends_follow || length > founding_follows);
    items(io, field, length < ends_follow ? length : length - marks, [&](auto& item) { code(io, item); });
}

// It goes in halves, and the bit above the lower says that the upper follows.
void code_source_set(auto& io, auto& sources) {
    constexpr unsigned half_bits = 32;
    constexpr SourceSet half_max = bit(half_bits) - 1;
    const SourceSet lower =
        number(io, (sources & half_max) | (sources > half_max ? bit(half_bits) : 0), {2 * half_max + 1});
    const SourceSet upper = bits(io, sources >> half_bits, lower > half_max ? half_bits : 0);
    set(io, sources, (lower & half_max) | upper << half_bits);
}

void code(auto& io, Is<Member> auto& member) {
    code_all(io, member.node, member.boot);
}

void code(auto& io, Is<Source> auto& source) {
    code(io, source.member.node);
    if (source.member.node != no_node) {
        code_all(io, source.member.boot, source.admitted, source.count, source.head_start_end);
    }
}

// In those formats a view listed the orders to go on that it had passed.
void skip_resumptions(auto& io) {
    constexpr std::uint64_t resumptions_max = 8;
    for (int left = code_mark(io, goes_on_mark, false) ? number(io, 0, {resumptions_max}) : 0; left > 0;
         --left) {
        code_all(io, ViewNumber{}, ViewNumber{}, ViewNumber{}, std::vector<Stamp>{}, LogPosition{});
    }
}

void code(auto& io, Is<View> auto& view) {
    bits(io, view.name, view_name_bits);
    code_all(io, view.number, view.start);
    if (code_mark(io, founding_follows, view.founding != 0 || !view.sittings.empty())) {
        bits(io, view.founding, view_name_bits);
    }
    // A mark of their own would change the bytes of long lists.
    if (code_mark(io, founding_follows, !view.sittings.empty())) {
        list(io, view.sittings, {sittings_max}, [&](auto& sitting) {
            code(io, sitting.since);
            bits(io, sitting.name, sitting_name_bits);
        });
    }
    skip_resumptions(io);
    code_by_source(io, view.ends, view.sources);
    code_source_set(io, view.source_indexes_changed);
    code(io, view.voters, view.number == 0 ? founders_max : voters_max);
    check(io, !view.voters.empty());
}

void code(auto& io, Is<Seating> auto& seating) {
    number(io, seating.voter_index, {voters_max - 1});
    code(io, seating.member);
}

void code(auto& io, Is<Change> auto& change) {
    code_source_set(io, change.dropped);
    code(io, change.joined);
    code(io, change.seated, voters_max);
}

void code(auto& io, Is<Decision> auto& decision) {
    bits(io, decision.parent, view_name_bits);
    code(io, decision.length);
    if (code_mark(io, goes_on_mark, false)) {
        set(io, decision.parent, 0U);  // it was left unfinished, and ends no view now
    }
    code_by_source(io, decision.ends, decision.counts);
    code(io, decision.change);
}

void code(auto& io, Is<Plan> auto& plan) {
    code_all(io, plan.view, plan.change);
}

void code(auto& io, Is<Ballot> auto& ballot) {
    code_all(io, ballot.round, ballot.leader);
}

void code(auto& io, Is<Proposal> auto& proposal) {
    code_all(io, proposal.ballot, proposal.decision);
}

void code(auto& io, Is<Vote> auto& vote) {
    code_all(io, vote.view, vote.held, vote.promised, vote.accepted);
}

void code(auto& io, Is<CommitPoint::SourceEnd> auto& end) {
    code_all(io, end.count, end.last_command);
}

void code(auto& io, Is<CommitPoint> auto& commit_point) {
    code_all(io, commit_point.tally, commit_point.source_indexes);
}

void code(auto& io, Is<LastCommand> auto& last) {
    code_all(io, last.console, last.id);
}

void code(auto& io, Is<Checkpoint> auto& checkpoint) {
    auto& state = checkpoint.committed_state;
    code_all(io, state.view, state.commit_point, checkpoint.decision);
    code(io, state.past_last, Range{}.most);
    code(io, checkpoint.position);
    check(io, state.is_consistent());
}

[[nodiscard]] Bytes encode(const auto&... fields) {
    BitWriter out;
    code_all(out, fields...);
    return std::move(out).take();
}

template <class T>
[[nodiscard]] std::optional<T> decode(ByteView bytes) {
    BitReader in{bytes};
    T field{};
    code(in, field);
    return in.ok() ? std::optional{std::move(field)} : std::nullopt;
}

}  // namespace emberline::ordering
