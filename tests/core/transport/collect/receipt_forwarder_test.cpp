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

TargetReceipt of_member(std::uint16_t id) {
    return {.index = 7, .place = id, .mac = ReceiptMac{id}, .is_of_crowd = true};
}

auto is(const TargetReceipt& which) {
    return ::testing::Truly([which](const auto& item) { return item.receipt == which; });
}

// A relay some ten frames from the console.
class ReceiptForwarderStory : public ::testing::Test {
public:
    ReceiptForwarderStory() {
        best = here.meet_at({}, ahead, {.consoles = {{9}}});
        from = here.meet_at({}, behind, {.consoles = {{12}}});
        forwarder.tend(0, ReceiptForwarder::Air::free);
    }

    // One receipt of a parcel.
    struct Item {
        TargetReceipt receipt;
        Level level = 0;
        NextHops next_hops{};
        float distance = 0;
        int repeats = 0;
        Slot wave = 100;
    };

    static Item named(Level level = further, const TargetReceipt& which = receipt) {
        return {which, level, {Routed::self}, 12};
    }
    static Item overheard(Level level, float distance, int repeats = 0,
                          const TargetReceipt& which = receipt) {
        return {which, level, {NodeId{9}}, distance, repeats};
    }
    static Parcel parcel_of(const Item& item) {
        return {0, item.next_hops, item.distance, item.repeats, {{item.receipt, item.wave, item.level}}};
    }
    static ReceiptAck ack_of(const Item& item, bool has_arrived = false) {
        return {ReceiptProgress::name_of(parcel_of(item)), has_arrived};
    }

    void hear(Slot slot, const std::vector<Item>& items, const ReceiptAcks& acks = {}) {
        std::vector<Parcel> parcels;
        std::ranges::transform(items, std::back_inserter(parcels), parcel_of);
        BitWriter out;
        write_parcels(out, parcels, {slot}, 3);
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
    std::vector<Item> run(Slot first, Slot last = 5000, std::uint64_t deafened = 0) {
        std::vector<Item> sent;
        for (Slot slot = first; slot <= last; ++slot) {
            forwarder.tend(slot, ReceiptForwarder::Air::free);
            if (BitWriter out; forwarder.next_slot().value_or(slot + 1) <= slot &&
                               forwarder.write_list(slot, deafened, bytes_max, out)) {
                EXPECT_LE(out.bytes().size(), bytes_max);
                ++frames;
                BitReader in{out.bytes()};
                for (const Parcel& parcel : read_parcels(in, {slot}, 3)) {
                    for (const auto& [carried, wave, level] : parcel.receipts) {
                        sent.push_back(
                            {carried, level, parcel.next_hops, parcel.distance, parcel.repeats, wave});
                    }
                }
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
    ReceiptForwarder forwarder{here.node.context({}), here.neighbours, here.routes, Seed{1}};
};

TEST_F(ReceiptForwarderStory, ANextHopSendsItOnAtOnceAndNoMoreOnceItHasGoneFurther) {
    hear(100, {named()});
    const std::vector<Item> sent = run(101, 101);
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
    hear(100, {}, {ack_of(named(further + 1)), ack_of(named(further, of_member(2)))});
    EXPECT_TRUE(forwarder.next_slot());
    hear(100, {}, {ack_of(named())});
    EXPECT_FALSE(forwarder.next_slot());
}

TEST_F(ReceiptForwarderStory, AForwardersAcknowledgementRidesFourTimesAndAnswersARepeatWithNoFrameIfItCan) {
    hear(100, {named()});
    hear(101, {overheard(nearer, 9)});
    for (const Slot slot : {102, 103, 104, 105}) {
        EXPECT_THAT(ride(slot), ::testing::Contains(ack_of(named())));
    }
    EXPECT_THAT(ride(106), IsEmpty());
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

TEST_F(ReceiptForwarderStory, AForwarderNamesThoseThatCanHearThisSlot) {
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
    EXPECT_THAT(run(103), ::testing::Each(::testing::Field(&Item::level, 1)));
}

TEST_F(ReceiptForwarderStory, AConsoleTakesItOnceThoughItIsNotNamedAndSaysSoToEachRepeat) {
    here.node.view.source_indexes[0] = Routed::self;
    for (const Slot slot : {100, 120}) {
        hear(slot, {overheard(nearer, 2)});
        EXPECT_THAT(run(slot + 1, slot + 1), IsEmpty());
    }
    const ReceiptAck arrived = ack_of(overheard(nearer, 2), true);
    EXPECT_THAT(acks_sent, ElementsAre(arrived, arrived));
    EXPECT_EQ(here.node.receipts, std::vector{receipt});
}

TEST_F(ReceiptForwarderStory, ACopyEndsWhenTheFirstDoesHoweverLateItComes) {
    const Slot end = 100 + receipt_life;
    hear(end - 10, {named()});
    EXPECT_THAT(run(end - 9), ElementsAre(::testing::Field(&Item::wave, 100)));
}

TEST_F(ReceiptForwarderStory, NoNumberOfOthersMakesItTakeACopyForNew) {
    hear(100, {overheard(nearer, 9)});
    for (LogIndex index = 1000; index < 1000 + 2 * ReceiptProgress::receipts_max; ++index) {
        hear(102, {{{.index = index}, nearer, {}, 5}});
    }
    hear(103, {named()});
    EXPECT_THAT(run(104), IsEmpty());
}

TEST_F(ReceiptForwarderStory, AMemberWaitsForItsTurnAndTakesAlongWhatItHasHeardFromBehind) {
    ASSERT_TRUE(forwarder.start(console, of_member(1), 100));
    const Slot turn = forwarder.next_slot().value();
    EXPECT_GT(turn, 110);
    hear(105, {named(further, of_member(2)), overheard(further, 12, 0, of_member(3)),
               overheard(nearer, 5, 0, of_member(4))});
    EXPECT_THAT(run(106, turn), ElementsAre(is(of_member(1)), is(of_member(2)), is(of_member(3))));
    EXPECT_EQ(frames, 1);
}

TEST_F(ReceiptForwarderStory, NoFailedTryBringsACrowdMoreHoldersOrSlots) {
    hear(100, {overheard(further, 20, receipt_tries_max - 1, of_member(2))});
    EXPECT_FALSE(forwarder.next_slot());
    ASSERT_TRUE(forwarder.start(console, of_member(1), 100));
    for (Slot slot = 100; slot < 1000; ++slot) {
        run(slot, slot);
        ASSERT_FALSE(forwarder.borrows_at());
    }
    EXPECT_EQ(frames, receipt_tries_max);
}

TEST_F(ReceiptForwarderStory, ANewerReceiptTakesThePlaceOfThoseThatItCovers) {
    TargetReceipt newer = of_member(2);
    for (; newer.index < 30; newer.earlier.insert(newer.earlier.begin(), newer.index++)) {
        hear(100, {named(further, newer)});
    }
    TargetReceipt of_twin = newer;
    of_twin.installation = InstallationNonce{5};
    hear(100, {named(further, of_twin)});
    const std::vector<Item> sent = run(101, 140);
    ASSERT_EQ(sent.size(), 2U);
    EXPECT_EQ(std::pair(sent[0].receipt.index, sent[1].receipt), std::pair(LogIndex{29}, of_twin));
}

TEST_F(ReceiptForwarderStory, AForwarderKeepsWhatItHasSentThoughOthersAcknowledgeTheHopBefore) {
    hear(100, {named(4)});
    EXPECT_EQ(run(101, 101).at(0).level, 3);
    hear(102, {}, {ack_of(named(4))});
    EXPECT_TRUE(forwarder.next_slot());
    hear(103, {}, {ack_of(named(4), true)});
    EXPECT_FALSE(forwarder.next_slot());
}

TEST_F(ReceiptForwarderStory, AReceiptThatHasLostItsWayUsesUpNoOthersLevels) {
    hear(100, {named(3, of_member(2)), named(further, of_member(3))});
    EXPECT_GT(run(101, 140).at(1).level, 30);
}

TEST_F(ReceiptForwarderStory, AForwarderRefusesWhatItHasNoWayOrNoRoomForAndHasRoomAgainLater) {
    EXPECT_FALSE(forwarder.start(NodeId{201}, {.index = 100'000}, 100));
    EXPECT_FALSE(forwarder.start(NodeId{77}, {.index = 100'001}, 100));
    LogIndex index = 1;
    while (forwarder.start(console, {.index = index}, 100)) {
        ASSERT_LE(++index, 1025U);
    }
    EXPECT_GE(run(100).size(), index - 1);
    EXPECT_LT(frames, 200) << "its frames are rationed";
    EXPECT_TRUE(forwarder.start(console, {.index = index}, 5000));
}

}  // namespace
}  // namespace emberline
