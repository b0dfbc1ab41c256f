#include "core/wire/mark_list.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

// Of any magnitude up to years of slots.
Stamp any_gap(Random& random) {
    return static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(33)));
}

MarkList random_list(Random& random, const Origin& origin, const Report& report, const Lineup& lineup) {
    MarkList list;
    if (random.chance(0.5)) {
        list.base = report.frontier.through - any_gap(random);
    }
    const auto any_stamp = [&] { return origin.slot + any_gap(random) - any_gap(random); };
    list.sources.resize(lineup.lanes.size());
    for (auto& mark : list.sources) {
        mark = random.chance(0.7) ? std::optional{Mark{any_stamp(), random.below(100'000)}} : std::nullopt;
    }
    list.held.resize(lineup.seats.size());
    for (auto& held : list.held) {
        held = random.chance(0.7) ? std::optional{any_stamp()} : std::nullopt;
    }
    return list;
}

std::size_t foretold_bits(const MarkList& list, const Origin& origin, const Report& report) {
    std::size_t bits = empty_list_bits(list, report);
    for (const auto& mark : list.sources) {
        bits += mark ? mark_bits(list, origin, *mark) : 0;
    }
    for (const auto& held : list.held) {
        bits += held ? held_bits(report, *held) : 0;
    }
    return bits;
}

TEST(MarkList, MarksOfAnyAgeComeBackExactlyInTheRoomForetold) {
    Random random{Seed{1}};
    const Origin origin{.slot = Slot{1} << 34U};
    for (int round = 0; round < 2000; ++round) {
        const Lineup lineup{.lanes = std::vector<NodeId>(random.below(consoles_max + 1)),
                            .seats = std::vector<NodeId>(1 + random.below(voters_max))};
        const Report report{.frontier = {origin.slot - any_gap(random), 0}};
        const MarkList list = random_list(random, origin, report, lineup);
        BitWriter out;
        write_marks(out, origin, report, list);
        ASSERT_EQ(out.bit_count(), foretold_bits(list, origin, report));

        BitReader in{out.bytes()};
        const MarkList read = read_marks(in, origin, report, lineup);
        ASSERT_TRUE(in.ok());
        ASSERT_EQ(std::tie(read.base, read.sources, read.held), std::tie(list.base, list.sources, list.held));
    }
}

TEST(MarkList, AClockFromBeforeTimeBeganIsMalformed) {
    BitWriter out;
    write_marks(out, {.slot = 1000}, {}, {.sources = {Mark{10, 1}}});
    BitReader in{out.bytes()};
    std::ignore = read_marks(in, {.slot = 500}, {}, {.lanes = {NodeId{1}}});
    EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace emberline
