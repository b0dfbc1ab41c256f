#include "core/wire/watermark_list.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

// Of any magnitude up to years of slots.
Stamp any_gap(Random& random) {
    return static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(33)));
}

WatermarkList random_list(Random& random, const Origin& origin, const Membership& membership) {
    WatermarkList list{.base = static_cast<CountBase>(random.below(3))};
    const auto any_stamp = [&] {
        const Stamp stamp = origin.slot + any_gap(random) - any_gap(random);
        return random.chance(0.5) ? stamp : step_at_or_before(stamp);
    };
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

TEST(WatermarkList, WatermarksOfAnyAgeComeBackExactly) {
    Random random{Seed{1}};
    const Origin origin{.slot = Slot{1} << 34U};
    for (int round = 0; round < 2000; ++round) {
        const Membership membership{.source_indexes = std::vector<NodeId>(random.below(consoles_max + 1)),
                                    .voter_indexes = std::vector<NodeId>(1 + random.below(voters_max))};
        const Report report{.commit_point = {origin.slot - any_gap(random), 0}};
        const WatermarkList list = random_list(random, origin, membership);
        BitWriter out;
        write_watermarks(out, origin, report, list);

        BitReader in{out.bytes()};
        const WatermarkList read = read_watermarks(in, origin, report, membership);
        ASSERT_TRUE(in.ok());
        ASSERT_EQ(std::tie(read.sources, read.held), std::tie(list.sources, list.held));
        ASSERT_TRUE(read.base == list.base || out.bit_count() == 1);
    }
}

TEST(WatermarkList, AFewClocksOnTheirStepsTakeLittleRoomInTheLargestView) {
    const Origin origin{.slot = 1000};
    const Report report{.commit_point = {800, 0}, .holding = {800, 0}};
    WatermarkList list;
    list.sources.resize(consoles_max);
    list.held.resize(voters_max);
    list.sources[3] = Watermark{960, 2};
    list.sources[20] = Watermark{904, 0};
    BitWriter out;
    write_watermarks(out, origin, report, list);
    EXPECT_LE(out.bit_count(), 36);
}

TEST(WatermarkList, AClockFromBeforeTimeBeganIsMalformed) {
    BitWriter out;
    write_watermarks(out, {.slot = 1000}, {.holding = {1001, 0}}, {.sources = {Watermark{10, 1}}});
    BitReader in{out.bytes()};
    std::ignore = read_watermarks(in, {.slot = 500}, {.holding = {501, 0}}, {.source_indexes = {NodeId{1}}});
    EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace emberline
