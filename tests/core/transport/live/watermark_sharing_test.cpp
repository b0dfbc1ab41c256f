#include "core/transport/live/watermark_sharing.h"

#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

constexpr Stamp base = 900;
constexpr Origin origin{.slot = 1000};
constexpr std::size_t ample_bits = 4000;

// A node in the largest view, whose sources have each stamped 40 messages through its commit point.
struct Sharer {
    Sharer() {
        node.view = {.source_indexes = std::vector(consoles_max, NodeId{2}),
                     .voter_indexes = std::vector(voters_max, NodeId{3})};
        node.known = {std::vector(consoles_max, Watermark{base, 40}), std::vector(voters_max, base), base,
                      report.commit_point, report.commit_point};
        node.counts = {{base - epoch_stamps / 2, 38}, {base, 40}};
    }

    Report report{.commit_point = {base, 40 * consoles_max}};
    testing::FakeNode node{NodeId{1}};
    WatermarkSharing sharing{node};
};

TEST(WatermarkSharing, ACountArrivesExactlyWithOrWithoutABase) {
    for (const CountBase from : {CountBase::commit_point, CountBase::earlier, CountBase::none}) {
        Sharer sender;
        Sharer hearer;
        sender.node.known.sources[5] = {990, 43};
        sender.node.known.held[2] = 950;
        hearer.sharing.hear(sender.report, sender.sharing.choose(origin, sender.report, from, ample_bits));
        EXPECT_EQ(hearer.node.known.sources, sender.node.known.sources);
        EXPECT_EQ(hearer.node.known.held, sender.node.known.held);
    }
}

TEST(WatermarkSharing, AVoteThatIsWithheldShowsOnlyWhatIsStable) {
    Sharer sender;
    sender.node.known.held[2] = 950;
    sender.sharing.withhold_votes(true);
    EXPECT_EQ(sender.sharing.choose(origin, sender.report, CountBase::none, ample_bits).held.at(2), base);
}

TEST(WatermarkSharing, NoVoteIsWithheldInAViewWithNoSource) {
    Sharer sender;
    sender.node.view.source_indexes.clear();
    sender.node.known.sources.clear();
    sender.node.known.held[2] = 950;
    sender.sharing.withhold_votes(true);
    EXPECT_EQ(sender.sharing.choose(origin, sender.report, CountBase::none, ample_bits).held.at(2), 950);
}

TEST(WatermarkSharing, ANodeThatCannotCountToTheBaseSkipsTheWatermarkRatherThanGuess) {
    Sharer sender;
    Sharer behind;
    behind.node.counts.clear();
    sender.node.known.sources[5] = {990, 43};
    sender.node.known.held[2] = 950;
    behind.sharing.hear(sender.report,
                        sender.sharing.choose(origin, sender.report, CountBase::commit_point, ample_bits));
    EXPECT_EQ(behind.node.known.sources[5], (Watermark{base, 40}));
    EXPECT_EQ(behind.node.known.held[2], 950);
}

TEST(WatermarkSharing, WhenRoomIsShortEveryWatermarkGetsItsTurn) {
    constexpr std::size_t room_bits = 100;
    Sharer sender;
    Sharer hearer;
    std::ranges::fill(sender.node.known.sources, Watermark{992, 41});
    std::ranges::fill(sender.node.known.held, 952);
    for (Origin frame = origin; frame.slot < origin.slot + 12; ++frame.slot) {
        const WatermarkList list =
            sender.sharing.choose(frame, sender.report, CountBase::commit_point, room_bits);
        BitWriter out;
        write_watermarks(out, frame, sender.report, list);
        EXPECT_LE(out.bit_count(), room_bits);
        hearer.sharing.hear(sender.report, list);
    }
    EXPECT_EQ(hearer.node.known.sources, sender.node.known.sources);
    EXPECT_EQ(hearer.node.known.held, sender.node.known.held);
}

TEST(WatermarkSharing, WhatTheNeighboursHaveJustSentGivesWayToWhatTheyHaveNot) {
    Sharer sender;
    Sharer neighbour;
    sender.node.known.sources[7].clock = 992;
    neighbour.node.known.sources[9].clock = 992;
    for (int frame = 0; frame < 10; ++frame) {
        sender.sharing.hear(neighbour.report, neighbour.sharing.choose(origin, neighbour.report,
                                                                       CountBase::commit_point, ample_bits));
    }
    const WatermarkList list = sender.sharing.choose(origin, sender.report, CountBase::commit_point, 24);
    EXPECT_TRUE(list.sources[7]);
    EXPECT_FALSE(list.sources[9]);
}

TEST(WatermarkSharing, AClockIsNewsOnlyUntilItHasBeenSentPastTheNewestMessage) {
    constexpr Stamp newest_message = 960;
    Sharer sender;
    sender.report.holding = sender.report.commit_point;
    const auto send_until_all_have_heard = [&] {
        for (int frame = 0; frame < 12; ++frame) {
            std::ignore = sender.sharing.choose(origin, sender.report, CountBase::commit_point, ample_bits);
        }
    };
    send_until_all_have_heard();
    EXPECT_NEAR(sender.sharing.news_value(newest_message), 0, 0.001);

    sender.node.known.sources[5].clock = 970;
    EXPECT_GT(sender.sharing.news_value(newest_message), 0.5);
    send_until_all_have_heard();
    sender.node.known.sources[5].clock = 999;
    EXPECT_NEAR(sender.sharing.news_value(newest_message), 0, 0.001);
}

}  // namespace
}  // namespace emberline
