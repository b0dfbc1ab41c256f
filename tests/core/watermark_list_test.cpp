#include "core/wire/watermark_list.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

// Of any magnitude up to years of slots.
Stamp any_gap(Random& random) {
    return static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(33)));
}

WatermarkList random_list(Random& random, const Origin& origin, const Report& report,
                          const Membership& membership) {
    WatermarkList list;
    if (random.chance(0.5)) {
        list.base = report.commit_point.through - any_gap(random);
    }
    const auto any_stamp = [&] { return origin.slot + any_gap(random) - any_gap(random); };
    list.sources.resize(membership.source_indexes.size());
    for (auto& watermark : list.sources) {
        watermark =
            random.chance(0.7) ? std::optional{Watermark{any_stamp(), random.below(100'000)}} : std::nullopt;
    }
    list.held.resize(membership.voter_indexes.size());
    for (auto& held : list.held) {
        held = random.chance(0.7) ? std::optional{any_stamp()} : std::nullopt;
    }
    return list;
}

std::size_t foretold_bits(const WatermarkList& list, const Origin& origin, const Report& report) {
    std::size_t bits = empty_list_bits(list, report);
    for (const auto& watermark : list.sources) {
        bits += watermark ? watermark_bits(list, origin, report, *watermark) : 0;
    }
    for (const auto& held : list.held) {
        bits += held ? held_bits(origin, report, *held) : 0;
    }
    return bits;
}

TEST(WatermarkList, WatermarksOfAnyAgeComeBackExactlyInTheRoomForetold) {
    Random random{Seed{1}};
    const Origin origin{.slot = Slot{1} << 34U};
    for (int round = 0; round < 2000; ++round) {
        const Membership membership{.source_indexes = std::vector<NodeId>(random.below(consoles_max + 1)),
                                    .voter_indexes = std::vector<NodeId>(1 + random.below(voters_max))};
        const Report report{.commit_point = {origin.slot - any_gap(random), 0}};
        const WatermarkList list = random_list(random, origin, report, membership);
        BitWriter out;
        write_watermarks(out, origin, report, list);
        ASSERT_EQ(out.bit_count(), foretold_bits(list, origin, report));

        BitReader in{out.bytes()};
        const WatermarkList read = read_watermarks(in, origin, report, membership);
        ASSERT_TRUE(in.ok());
        ASSERT_EQ(std::tie(read.base, read.sources, read.held), std::tie(list.base, list.sources, list.held));
    }
}

TEST(WatermarkList, AClockFromBeforeTimeBeganIsMalformed) {
    BitWriter out;
    write_watermarks(out, {.slot = 1000}, {}, {.sources = {Watermark{10, 1}}});
    BitReader in{out.bytes()};
    std::ignore = read_watermarks(in, {.slot = 500}, {}, {.source_indexes = {NodeId{1}}});
    EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace emberline
