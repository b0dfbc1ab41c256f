#include "core/replica/view/codec.h"

#include <limits>

namespace emberline::ordering {

namespace {
constexpr unsigned name_bits = 32;
constexpr unsigned count_order = 2;
constexpr unsigned stamp_order = 10;

// Ends are rare. They stand before a list by source index, and are announced by a length that no such list
// has, so a record without them keeps the bytes, and a view the name, that it has in every disk format.
constexpr std::uint64_t ends_follow = 33;
// Likewise.
constexpr std::uint64_t goes_on_mark = ends_follow + 1;
constexpr std::uint64_t founding_follows = goes_on_mark + 1;
constexpr std::uint64_t marks = 3;

// A set of sources is written in halves, and this bit of the lower says that the upper follows.
constexpr unsigned half_bits = 32;
constexpr SourceSet upper_half_follows = bit(half_bits);
constexpr SourceSet half_max = upper_half_follows - 1;

// The length of a list by source index skips the marks.
void write_by_source(BitWriter& out, const auto& list) {
    out.number(list.size() + (list.size() < ends_follow ? 0 : marks));
    for (const auto& item : list) {
        write(out, item);
    }
}

void read_by_source(BitReader& in, auto& list) {
    const std::uint64_t length = in.number_up_to(consoles_max + marks);
    if (length >= ends_follow && length < ends_follow + marks) {
        in.fail();
    }
    list.resize(length < ends_follow ? length : length - marks);
    for (auto& item : list) {
        read(in, item);
    }
}

bool take_mark(BitReader& in, std::uint64_t mark) {
    BitReader ahead = in;
    const bool is_there = ahead.number() == mark;
    if (is_there) {
        in = ahead;
    }
    return is_there;
}

// They follow the founding, under its mark again. A mark of their own would change the bytes of long lists.
void write_sittings(BitWriter& out, const std::vector<Sitting>& sittings) {
    if (!sittings.empty()) {
        out.number(founding_follows);
        out.number(sittings.size());
    }
    for (const Sitting& sitting : sittings) {
        write(out, sitting.since);
        out.bits(static_cast<std::uint64_t>(sitting.name), sitting_name_bits);
    }
}

void read_sittings(BitReader& in, std::vector<Sitting>& sittings) {
    sittings.resize(take_mark(in, founding_follows) ? in.number_up_to(sittings_max) : 0);
    for (Sitting& sitting : sittings) {
        read(in, sitting.since);
        sitting.name = static_cast<SittingName>(in.bits(sitting_name_bits));
    }
}

// Up to disk format 5, a view listed the orders to go on that it had passed.
void skip_resumptions(BitReader& in) {
    constexpr std::uint64_t resumptions_max = 8;
    for (auto left = take_mark(in, goes_on_mark) ? in.number_up_to(resumptions_max) : 0; left > 0; --left) {
        std::array<ViewNumber, 3> views{};
        std::vector<Stamp> ends;
        LogIndex index = 0;
        read_all(in, views[0], views[1], views[2], ends, index);
        std::ignore = in.bits(hash_bits);
    }
}

void write_ends(BitWriter& out, const std::vector<Stamp>& ends) {
    if (!ends.empty()) {
        out.number(ends_follow);
        write(out, ends);
    }
}

void read_ends(BitReader& in, std::vector<Stamp>& ends) {
    if (take_mark(in, ends_follow)) {
        read(in, ends);
    }
}
}  // namespace

void write_source_set(BitWriter& out, SourceSet sources) {
    out.number(sources > half_max ? (sources & half_max) | upper_half_follows : sources);
    if (sources > half_max) {
        out.bits(sources >> half_bits, half_bits);
    }
}

SourceSet read_source_set(BitReader& in) {
    const SourceSet lower = in.number_up_to(half_max | upper_half_follows);
    return lower > half_max ? (lower & half_max) | in.bits(half_bits) << half_bits : lower;
}

void write(BitWriter& out, std::uint64_t number) {
    out.number(number, count_order);
}

void read(BitReader& in, std::uint64_t& number) {
    number = in.number_up_to(stamp_max, count_order);
}

void write(BitWriter& out, Stamp stamp) {
    out.number(static_cast<std::uint64_t>(stamp), stamp_order);
}

void read(BitReader& in, Stamp& stamp) {
    stamp = static_cast<Stamp>(in.number_up_to(stamp_max, stamp_order));
}

void write(BitWriter& out, ViewNumber number) {
    out.number(number);
}

void read(BitReader& in, ViewNumber& number) {
    number = static_cast<ViewNumber>(in.number_up_to(std::numeric_limits<ViewNumber>::max()));
}

void write(BitWriter& out, NodeId node) {
    out.bits(static_cast<std::uint64_t>(node), node_bits);
}

void read(BitReader& in, NodeId& node) {
    node = static_cast<NodeId>(in.bits(node_bits));
}

void write(BitWriter& out, BootId boot) {
    out.bits(static_cast<std::uint64_t>(boot), boot_bits);
}

void read(BitReader& in, BootId& boot) {
    boot = BootId{in.bits(boot_bits)};
}

void write(BitWriter& out, const CommandId& id) {
    write_command_id(out, id, stamp_order);
}

void read(BitReader& in, CommandId& id) {
    id = read_command_id(in, stamp_order);
}

void write(BitWriter& out, const Tally& tally) {
    write_all(out, tally.through, tally.messages);
}

void read(BitReader& in, Tally& tally) {
    read_all(in, tally.through, tally.messages);
}

void write(BitWriter& out, const Message& message) {
    out.number(message.source_index);
    write(out, message.stamp);
    out.number(message.place);
    out.number(static_cast<std::uint64_t>(message.kind));
    out.blob(message.body);
}

void read(BitReader& in, Message& message) {
    message.source_index = static_cast<SourceIndex>(in.number_up_to(consoles_max - 1));
    read(in, message.stamp);
    message.place = static_cast<std::uint16_t>(in.number_up_to(std::numeric_limits<std::uint16_t>::max()));
    message.kind = static_cast<MessageKind>(in.number_up_to(static_cast<std::uint64_t>(message_kind_max)));
    const ByteView body = in.blob();
    message.body.assign(body.begin(), body.end());
}

void write(BitWriter& out, const Member& member) {
    write_all(out, member.node, member.boot);
}

void read(BitReader& in, Member& member) {
    read_all(in, member.node, member.boot);
}

void write(BitWriter& out, const Source& source) {
    write(out, source.member.node);
    if (source.member.node != no_node) {
        write_all(out, source.member.boot, source.admitted, source.count, source.head_start_end);
    }
}

void read(BitReader& in, Source& source) {
    read(in, source.member.node);
    if (source.member.node != no_node) {
        read_all(in, source.member.boot, source.admitted, source.count, source.head_start_end);
    }
}

void write(BitWriter& out, const View& view) {
    out.bits(view.name, name_bits);
    write_all(out, view.number, view.start);
    if (view.founding != 0 || !view.sittings.empty()) {
        out.number(founding_follows);
        out.bits(view.founding, name_bits);
    }
    write_sittings(out, view.sittings);
    write_ends(out, view.ends);
    write_by_source(out, view.sources);
    write_source_set(out, view.source_indexes_changed);
    write(out, view.voters);
}

void read(BitReader& in, View& view) {
    view.name = static_cast<std::uint32_t>(in.bits(name_bits));
    read_all(in, view.number, view.start);
    view.founding = take_mark(in, founding_follows) ? static_cast<std::uint32_t>(in.bits(name_bits)) : 0;
    read_sittings(in, view.sittings);
    skip_resumptions(in);
    read_ends(in, view.ends);
    read_by_source(in, view.sources);
    view.source_indexes_changed = read_source_set(in);
    read(in, view.voters, view.number == 0 ? founders_max : voters_max);
    if (view.voters.empty()) {
        in.fail();
    }
}

void write(BitWriter& out, const Seating& seating) {
    out.number(seating.voter_index);
    write(out, seating.member);
}

void read(BitReader& in, Seating& seating) {
    seating.voter_index = static_cast<VoterIndex>(in.number_up_to(voters_max - 1));
    read(in, seating.member);
}

void write(BitWriter& out, const Change& change) {
    write_source_set(out, change.dropped);
    write_all(out, change.joined, change.seated);
}

void read(BitReader& in, Change& change) {
    change.dropped = read_source_set(in);
    read(in, change.joined);
    read(in, change.seated, voters_max);
}

void write(BitWriter& out, const Decision& decision) {
    out.bits(decision.parent, name_bits);
    write(out, decision.length);
    write_ends(out, decision.ends);
    write_by_source(out, decision.counts);
    write(out, decision.change);
}

void read(BitReader& in, Decision& decision) {
    decision.parent = static_cast<std::uint32_t>(in.bits(name_bits));
    read(in, decision.length);
    if (take_mark(in, goes_on_mark)) {
        decision.parent = 0;  // an earlier release left it unfinished, and it ends no view now
    }
    read_ends(in, decision.ends);
    read_by_source(in, decision.counts);
    read(in, decision.change);
}

void write(BitWriter& out, const Plan& plan) {
    write_all(out, plan.view, plan.change);
}

void read(BitReader& in, Plan& plan) {
    read_all(in, plan.view, plan.change);
}

}  // namespace emberline::ordering
