#include "core/transport/collect/receipt_forwarder.h"

#include <gmock/gmock.h>

#include "core/transport/collect/routed.h"

namespace emberline {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId console{200};
constexpr NodeId ahead{2};
constexpr NodeId behind{3};
const TargetReceipt receipt{
    .index = 7, .place = 1, .word = TargetReceipt::Word::failed, .mac = ReceiptMac{0x12345678}};
constexpr Level further = 60;
constexpr Level nearer = 20;

// A relay some ten frames from the console.
class ReceiptForwarderStory : public ::testing::Test {
public:
    ReceiptForwarderStory() {
        best = here.meet_at({}, ahead, {.consoles = {{9}}});
        from = here.meet_at({}, behind, {.consoles = {{12}}});
        forwarder.tend(0, false);
    }

    static ReceiptItem named(Level level = further) { return {0, receipt, level, {Routed::self}, 12}; }
    static ReceiptItem overheard(Level level, float distance, int repeats = 0) {
        return {0, receipt, level, {NodeId{9}}, distance, repeats};
    }

    void hear(Slot slot, ReceiptItems items, const ReceiptAcks& acks = {}) {
        for (ReceiptItem& item : items) {
            item.end = item.end > 0 ? item.end : receipt_end(slot);
        }
        BitWriter out;
        write_receipts(out, items, {slot}, 3);
        write_acks(out, acks);
        Incoming frame{.origin = {.node = behind, .slot = slot}, .body = BitReader{out.bytes()}};
        frame.heard.index = from;
        forwarder.hear_list(frame);
        EXPECT_TRUE(frame.body.ok());
    }

    ReceiptAcks ride(Slot slot) {
        BitWriter out;
        forwarder.write(slot, Piggyback::items_in_a_frame_max, out);
        forwarder.on_ridden(slot, Piggyback::items_in_a_frame_max);
        BitReader in{out.bytes()};
        return read_acks(in);
    }

    // What it sends in frames of its own, if it owns every slot and no data frame leaves.
    std::vector<ReceiptItem> run(Slot first, Slot last = 5000, std::uint64_t deafened = 0) {
        std::vector<ReceiptItem> sent;
        for (Slot slot = first; slot <= last; ++slot) {
            forwarder.tend(slot, false);
            if (BitWriter out; forwarder.next_slot().value_or(slot + 1) <= slot &&
                               forwarder.write_list(slot, deafened, bytes_max, out)) {
                EXPECT_LE(out.bytes().size(), bytes_max);
                ++frames;
                BitReader in{out.bytes()};
                std::ranges::copy(read_receipts(in, {slot}, 3), std::back_inserter(sent));
                std::ranges::copy(read_acks(in), std::back_inserter(acks_sent));
            }
        }
        return sent;
    }

    static constexpr std::size_t bytes_max = 220;
    int frames = 0;
    std::vector<ReceiptAck> acks_sent;
    Routed here;
    NeighbourIndex best = 0;
    NeighbourIndex from = 0;
    ReceiptForwarder forwarder{here.node.context({}), here.routes, Seed{1}};
};

TEST_F(ReceiptForwarderStory, ANextHopSendsItOnAtOnceAndNoMoreOnceItHasGoneFurther) {
    hear(100, {named()});
    const std::vector<ReceiptItem> sent = run(101, 101);
    ASSERT_EQ(sent.size(), 1U);
    EXPECT_EQ(sent[0].receipt, receipt);
    EXPECT_LT(sent[0].level, further);
    EXPECT_EQ(sent[0].next_hops[0], ahead);
    hear(105, {overheard(nearer, 9)});
    EXPECT_THAT(run(106), IsEmpty());
    EXPECT_EQ(frames, 1);
}

TEST_F(ReceiptForwarderStory, OnlyAnAcknowledgementOfThatReceiptFromFurtherOnEndsItsTries) {
    hear(100, {named()});
    hear(100, {}, {{name_of(receipt), further}, {1, nearer}});
    EXPECT_TRUE(forwarder.next_slot());
    hear(100, {}, {{name_of(receipt), nearer}});
    EXPECT_FALSE(forwarder.next_slot());
}

TEST_F(ReceiptForwarderStory, ItsAcknowledgementRidesTwiceAndAnswersARepeatWithNoFrameIfItCan) {
    hear(100, {named()});
    hear(101, {overheard(nearer, 9)});
    for (const Slot slot : {102, 103}) {
        EXPECT_THAT(ride(slot), ElementsAre(ReceiptAck{name_of(receipt), nearer}));
    }
    EXPECT_THAT(ride(104), IsEmpty());
    hear(120, {named()});
    EXPECT_EQ(ride(121).size(), 1U);
    EXPECT_FALSE(forwarder.next_slot());
    hear(140, {named()});
    EXPECT_THAT(run(141), IsEmpty());
    EXPECT_EQ(acks_sent.size(), 1U);
}

TEST_F(ReceiptForwarderStory, ANodeThatIsNotNamedTakesItIfItIsNearerOrTheHolderHasOftenFailed) {
    const float own = here.routes.to_console(console).way.distance;
    hear(100, {overheard(further, own + 0.5F)});
    EXPECT_FALSE(forwarder.next_slot());
    hear(120, {overheard(further, own + 0.5F, 3)});
    EXPECT_GT(forwarder.next_slot(), 123) << "after those that are named";
}

TEST_F(ReceiptForwarderStory, ItNamesThoseThatCanHearThisSlot) {
    const NodeId other{4};
    here.meet_at({}, other, {.consoles = {{9.5F}}});
    ASSERT_TRUE(forwarder.start(console, receipt, 100));
    EXPECT_EQ(run(100, 100, std::uint64_t{1} << best).at(0).next_hops[0], other);
}

TEST_F(ReceiptForwarderStory, WithNoProgressItTriesOtherSlotsTooAndThenStops) {
    ASSERT_TRUE(forwarder.start(console, receipt, 100));
    Slot slot = 100;
    for (; !forwarder.borrows_at() && slot < 300; ++slot) {
        run(slot, slot);
    }
    EXPECT_EQ(frames, 3);
    EXPECT_EQ(run(slot).back().repeats, receipt_tries_max - 1);
    EXPECT_EQ(frames, receipt_tries_max);
}

TEST_F(ReceiptForwarderStory, ATryThatFoundTheCarrierBusyGoesInTheNextSlot) {
    ASSERT_TRUE(forwarder.start(console, receipt, 100));
    run(100, 100);
    forwarder.on_send_skipped();
    EXPECT_EQ(forwarder.next_slot(), 101);
}

TEST_F(ReceiptForwarderStory, NoCopyCanCircleOrPassForTheConsolesAnswer) {
    for (Level level = 4; level > 1; level -= 2) {
        hear(100, {named(level)});
        EXPECT_EQ(run(101, 101).at(0).level, level - 1);
    }
    hear(102, {named(1)});
    EXPECT_THAT(run(103), ::testing::Each(::testing::Field(&ReceiptItem::level, 1)));
}

TEST_F(ReceiptForwarderStory, AConsoleTakesItOnceThoughItIsNotNamedAndSaysSoToEachRepeat) {
    here.node.view.source_indexes[0] = Routed::self;
    for (const Slot slot : {100, 120}) {
        hear(slot, {overheard(nearer, 2)});
        EXPECT_THAT(run(slot + 1, slot + 1), IsEmpty());
    }
    const ReceiptAck arrived{name_of(receipt), 0};
    EXPECT_THAT(acks_sent, ElementsAre(arrived, arrived));
    EXPECT_EQ(here.node.receipts, std::vector{receipt});
}

TEST_F(ReceiptForwarderStory, ACopyEndsWhenTheFirstDoesHoweverLateItComes) {
    ReceiptItem late = named();
    late.end = receipt_end(100);
    hear(late.end - 10, {late});
    EXPECT_THAT(run(late.end - 9), ElementsAre(::testing::Field(&ReceiptItem::end, late.end)));
}

TEST_F(ReceiptForwarderStory, NoNumberOfOthersMakesItTakeACopyForNew) {
    hear(100, {overheard(nearer, 9)});
    for (LogIndex index = 1000; index < 3000; ++index) {
        hear(102, {{0, {.index = index}, nearer, {}, 5}});
    }
    hear(103, {named()});
    EXPECT_THAT(run(104), IsEmpty());
}

TEST_F(ReceiptForwarderStory, ItRefusesWhatItHasNoWayOrNoRoomForAndHasRoomAgainLater) {
    EXPECT_FALSE(forwarder.start(NodeId{201}, {.index = 100'000}, 100));
    EXPECT_FALSE(forwarder.start(NodeId{77}, {.index = 100'001}, 100));
    LogIndex index = 1;
    while (forwarder.start(console, {.index = index}, 100)) {
        ASSERT_LT(++index, 1000U);
    }
    EXPECT_GE(run(100).size(), index - 1);
    EXPECT_LT(frames, 200) << "its frames are rationed";
    EXPECT_TRUE(forwarder.start(console, {.index = index}, 5000));
}

}  // namespace
}  // namespace emberline
