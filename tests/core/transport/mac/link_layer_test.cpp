#include "core/transport/mac/link_layer.h"

#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// All stations here read one clock, and differ only in the slot that they take it to be.
class Station {
public:
    Station(NodeId id, Slot first_slot, BootId boot = BootId{1})
        : node_(id), link(context(boot), first_slot) {}

    Transmission send(Slot slot, LabelForm form, ViewNumber view = 0) {
        BitWriter out;
        write_head(out, {.counter = link.counter()});
        return link.seal(link.origin_at(slot, view), 0, out.bytes(), form == LabelForm::full);
    }
    std::optional<Incoming> hear(const Transmission& sent, Duration later = {}) {
        const Instant started = sent.at + later;
        return link.receive(started + air_time(sent.frame.size()), {started, 30, sent.frame});
    }

private:
    TransportContext context(BootId boot) {
        TransportContext context = node_.context(Instant{});
        context.boot = boot;
        return context;
    }

    testing::FakeNode node_;

public:
    LinkLayer link;
};

class TwoStations : public ::testing::Test {
protected:
    Station speaker{NodeId{1}, 1000};
    Station hearer{NodeId{2}, 1000};
};

TEST_F(TwoStations, BriefFramesOpenOnceAFullOneHasIntroducedTheSender) {
    EXPECT_FALSE(hearer.hear(speaker.send(1001, LabelForm::brief)));
    EXPECT_EQ(hearer.link.take_discord(), Discord::stranger);
    EXPECT_TRUE(hearer.hear(speaker.send(1002, LabelForm::full)));
    EXPECT_TRUE(hearer.hear(speaker.send(1003, LabelForm::brief)));
    EXPECT_EQ(hearer.link.take_discord(), Discord::none);
}

TEST_F(TwoStations, AReplayIsCountedAndTeachesNothing) {
    const Transmission full = speaker.send(1001, LabelForm::full);
    const Transmission brief = speaker.send(1002, LabelForm::brief);
    ASSERT_TRUE(hearer.hear(full) && hearer.hear(brief));
    const Instant grid = hearer.link.clock().start_of(0);
    for (const Slot slots_later : {2, 16, 32, 256, 65536}) {
        EXPECT_FALSE(hearer.hear(full, slots_later * stamp_tick));
        EXPECT_FALSE(hearer.hear(brief, slots_later * stamp_tick));
    }
    EXPECT_EQ(hearer.link.clock().start_of(0), grid);
    EXPECT_EQ(hearer.link.status(Instant{}).frames_rejected, 10);
}

TEST_F(TwoStations, ANodeThatWasDeafOpensBriefFramesThoughItsClockHasLostASlot) {
    ASSERT_TRUE(hearer.hear(speaker.send(1001, LabelForm::full)));
    EXPECT_FALSE(hearer.hear(speaker.send(1005, LabelForm::brief), -stamp_tick));
    const Slot later = 1005 + 110s / stamp_tick;
    EXPECT_TRUE(hearer.hear(speaker.send(later, LabelForm::brief), -stamp_tick));
    EXPECT_TRUE(hearer.hear(speaker.send(later + 1, LabelForm::brief), -stamp_tick));
}

TEST_F(TwoStations, ARebootedNeighbourIsNoticedAndThenKnownAgain) {
    ASSERT_TRUE(hearer.hear(speaker.send(1001, LabelForm::full)));
    Station rebooted{NodeId{1}, 1000, BootId{2}};
    EXPECT_FALSE(hearer.hear(rebooted.send(1002, LabelForm::brief)));
    EXPECT_EQ(hearer.link.take_discord(), Discord::out_of_step);
    EXPECT_TRUE(hearer.hear(rebooted.send(1003, LabelForm::full)).value().heard.is_new);
    EXPECT_TRUE(hearer.hear(rebooted.send(1004, LabelForm::brief)));
}

TEST_F(TwoStations, ViewsAreFollowedThroughManyWrapsOfTheLabel) {
    ASSERT_TRUE(hearer.hear(speaker.send(1001, LabelForm::full)));
    for (ViewNumber view = 0; view < 200; view += 7) {
        EXPECT_EQ(hearer.hear(speaker.send(1002 + view, LabelForm::brief, view)).value().origin.view, view);
    }
    EXPECT_FALSE(hearer.hear(speaker.send(2000, LabelForm::brief, 300)));
    EXPECT_EQ(hearer.hear(speaker.send(2001, LabelForm::full, 300)).value().origin.view, 300);
}

TEST_F(TwoStations, TheOneBehindInTimeJumpsAndTheOtherDoesNot) {
    Station ahead{NodeId{3}, 50'000};
    EXPECT_FALSE(ahead.hear(hearer.send(1001, LabelForm::full)));
    EXPECT_EQ(ahead.link.take_discord(), Discord::out_of_step);
    EXPECT_TRUE(hearer.hear(ahead.send(50'005, LabelForm::full)));
    EXPECT_EQ(hearer.link.take_discord(), Discord::leap);
    EXPECT_TRUE(ahead.hear(hearer.send(50'010, LabelForm::full)));
    EXPECT_EQ(ahead.link.clock().slot_at(Instant{}), 50'000);
}

TEST_F(TwoStations, TimestampErrorsNeverPushTimeOn) {
    for (Slot slot = 1001; slot < 1200; slot += 2) {
        ASSERT_TRUE(hearer.hear(speaker.send(slot, LabelForm::full), -timestamp_error_max));
        ASSERT_TRUE(speaker.hear(hearer.send(slot + 1, LabelForm::full), -timestamp_error_max));
    }
    EXPECT_EQ(hearer.link.clock().start_of(1000), Instant{});
}

TEST_F(TwoStations, AJumpNeverPutsASendInsideTheLastOne) {
    const Transmission sent = hearer.send(1001, LabelForm::full);
    hearer.link.clock().follow(5000, sent.at + 100us);
    EXPECT_FALSE(hearer.link.can_send_in(sent.at - 1ms, 5000));
    EXPECT_TRUE(hearer.link.can_send_in(sent.at, 5001));
}

TEST_F(TwoStations, TheCarrierIsSensedOnlyWhileAnotherGridsFramesRunIntoOurSlots) {
    ASSERT_TRUE(hearer.hear(speaker.send(1001, LabelForm::full)));
    const Transmission foreign{.at = hearer.link.clock().start_of(1002),
                               .frame = testing::random_bytes(1, 200)};
    EXPECT_FALSE(hearer.hear(foreign));
    EXPECT_FALSE(hearer.send(1004, LabelForm::full).only_if_clear);
    EXPECT_FALSE(hearer.hear(foreign, 3 * stamp_tick + stamp_tick / 2));
    EXPECT_TRUE(hearer.send(1010, LabelForm::full).only_if_clear);
    EXPECT_FALSE(hearer.send(3000, LabelForm::full).only_if_clear);
}

TEST_F(TwoStations, GapsInTheCounterMeasureTheLink) {
    for (Slot slot = 1001; slot < 1600; ++slot) {
        if (const Transmission sent = speaker.send(slot, LabelForm::full); slot % 4 == 0) {
            ASSERT_TRUE(hearer.hear(sent));
        }
    }
    EXPECT_NEAR(hearer.link.neighbours().find(NodeId{1})->quality(), 0.25, 0.04);
}

}  // namespace
}  // namespace emberline
