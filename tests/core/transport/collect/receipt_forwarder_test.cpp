#include "core/transport/collect/receipt_forwarder.h"

#include <gtest/gtest.h>

#include "core/transport/collect/routed.h"

namespace emberline {
namespace {

constexpr NodeId console{200};
const TargetReceipt receipt{7, 1, TargetReceipt::Word::failed, InstallationNonce{5}, BootTag{99}};
constexpr std::uint8_t further = 40;
constexpr std::uint8_t nearer = 12;

// A forwarder under load, some ten frames from the console.
class ReceiptForwarderStory : public ::testing::Test {
public:
    ReceiptForwarderStory() {
        here.meet_at({}, NodeId{2}, {.consoles = {{9}}});
        forwarder.set_role({.forwarder = true, .sends_data = true});
    }

    void hear(Slot slot, ReceiptItem item) {
        item.end = item.end > 0 ? item.end : receipt_end(slot);
        BitWriter out;
        write_receipts(out, {item}, {slot}, 3);
        Incoming frame{.origin = {.node = NodeId{2}, .slot = slot}, .body = BitReader{out.bytes()}};
        forwarder.hear(frame);
        EXPECT_TRUE(frame.body.ok());
    }

    static ReceiptItems items_in(const BitWriter& out, Slot slot) {
        BitReader in{out.bytes()};
        return read_receipts(in, {slot}, 3);
    }

    ReceiptItems ride(Slot slot) {
        BitWriter out;
        forwarder.write(slot, Piggyback::items_in_a_frame_max, out);
        forwarder.on_ridden(slot, Piggyback::items_in_a_frame_max);
        return items_in(out, slot);
    }

    // What it sends in frames of its own, if no data frame leaves.
    std::vector<ReceiptItem> sent_alone() {
        std::vector<ReceiptItem> sent;
        for (Slot slot = 100; slot < 5000; ++slot) {
            if (BitWriter out; forwarder.is_due(slot)) {
                forwarder.compose(slot, bytes_max, out);
                EXPECT_LE(out.bytes().size(), bytes_max);
                ++frames_alone;
                std::ranges::copy(items_in(out, slot), std::back_inserter(sent));
            }
        }
        return sent;
    }

    static constexpr std::size_t bytes_max = 220;
    int frames_alone = 0;
    Routed here;
    ReceiptForwarder forwarder{here.node.context({}), here.routes};
};

TEST_F(ReceiptForwarderStory, WhatComesFromFurtherAwayRidesOnAndCostsNoFrameOnceItHasGoneOn) {
    hear(100, {0, receipt, further});
    EXPECT_FALSE(forwarder.is_due(105));
    const ReceiptItems items = ride(105);
    ASSERT_EQ(items.size(), 1U);
    EXPECT_EQ(items[0].receipt, receipt);
    EXPECT_LT(items[0].distance, further);
    hear(110, {0, receipt, nearer});
    EXPECT_TRUE(ride(200).empty());
    EXPECT_TRUE(sent_alone().empty());
}

TEST_F(ReceiptForwarderStory, ItDoesNotRunUphillNorThroughALeafThatIsNotNeeded) {
    hear(100, {0, receipt, nearer});
    forwarder.set_role({.sends_data = true});
    hear(100, {0, {.index = 8}, further});
    EXPECT_TRUE(ride(105).empty());
    hear(110, {0, {.index = 8}, further, true});
    EXPECT_EQ(ride(115).size(), 1U);
}

TEST_F(ReceiptForwarderStory, WithNoRideAndNoProgressItSearchesEverWiderAndThenStops) {
    ASSERT_TRUE(forwarder.start(console, receipt, 100));
    const std::vector<ReceiptItem> sent = sent_alone();
    ASSERT_GT(sent.size(), 3U);
    EXPECT_LT(sent.size(), 10U);
    EXPECT_TRUE(sent.back().is_repeat);
    EXPECT_GT(sent.back().distance, sent.front().distance);
}

TEST_F(ReceiptForwarderStory, ItTakesAReceiptBackFromADeadEndButOnlyOnce) {
    hear(100, {0, receipt, nearer});
    hear(150, {0, receipt, further, true});
    EXPECT_EQ(sent_alone().size(), 3U);
    hear(160, {0, receipt, nearer});
    hear(170, {0, receipt, further, true});
    EXPECT_TRUE(sent_alone().empty());
}

TEST_F(ReceiptForwarderStory, WhereRoomIsScarceOneThatMayBeLostRidesFirst) {
    forwarder.set_role({.forwarder = true, .sends_data = true, .is_heavy = true});
    hear(100, {0, receipt, further});
    hear(101, {0, receipt, nearer});
    hear(102, {0, {.index = 8}, further});
    EXPECT_EQ(ride(105).at(0).receipt.index, 8U);
}

TEST_F(ReceiptForwarderStory, AConsoleTakesItOnceAndSaysSoToEachRepeat) {
    here.node.view.source_indexes[0] = Routed::self;
    hear(100, {0, receipt, nearer});
    EXPECT_EQ(ride(101).at(0).distance, 0);
    hear(120, {0, receipt, nearer, true});
    EXPECT_EQ(sent_alone().size(), 1U);
    EXPECT_EQ(here.node.receipts, std::vector{receipt});
}

TEST_F(ReceiptForwarderStory, ACopyEndsWhenTheFirstDoesHoweverLateItComes) {
    const Slot end = receipt_end(100);
    hear(end - 10, {.receipt = receipt, .distance = further, .end = end});
    EXPECT_EQ(ride(end - 5).at(0).end, end);
    EXPECT_TRUE(ride(end + 20).empty());
}

TEST_F(ReceiptForwarderStory, NoNumberOfOthersMakesItTakeACopyForNew) {
    hear(100, {0, receipt, further});
    EXPECT_EQ(ride(101).size(), 1U);
    hear(102, {0, receipt, nearer});
    for (LogIndex index = 1000; index < 3000; ++index) {
        hear(102, {0, {.index = index}, nearer});
    }
    hear(103, {0, receipt, further});
    EXPECT_TRUE(ride(105).empty());
}

TEST_F(ReceiptForwarderStory, ItRefusesWhatItHasNoWayOrNoRoomForAndHasRoomAgainLater) {
    EXPECT_FALSE(forwarder.start(NodeId{201}, {.index = 100'000}, 100));
    EXPECT_FALSE(forwarder.start(NodeId{77}, {.index = 100'001}, 100));
    LogIndex index = 1;
    while (forwarder.start(console, {.index = index}, 100)) {
        ASSERT_LT(++index, 1000U);
    }
    EXPECT_GE(sent_alone().size(), index - 1);
    EXPECT_LT(frames_alone, 40) << "its own frames are rationed";
    EXPECT_TRUE(forwarder.start(console, {.index = index}, 5000));
}

}  // namespace
}  // namespace emberline
