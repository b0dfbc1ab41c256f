// A console's part in a collection, and the hub's.
#include <gtest/gtest.h>

#include "core/transport/collect/clock_sender.h"
#include "core/transport/collect/hub.h"
#include "core/transport/collect/routed.h"
#include "core/transport/live/filled_buffer.h"
#include "core/transport/mac/reserved_slots.h"

namespace emberline {
namespace {

constexpr Stamp stamp = 641;
constexpr unsigned wait_steps = 30;
constexpr Slot wait = wait_steps * clock_step;
constexpr Target hub_target{0};
constexpr Target nearest{1, true};

// One message waits. Console 1 lies on the way to the hub, and console 2 behind this node.
class CollectionStory : public ::testing::Test {
public:
    CollectionStory() {
        decide(stamp - 10);
        arrive(stamp);
        start = plan.start_after(0).value();
    }

    void arrive(Stamp at) {
        add_message(buffer, {}, {.source_index = 2, .stamp = at, .place = places++, .body = {1}});
    }

    void decide(Stamp through) {
        here.node.known.stable = here.node.known.commit_point.through = through;
        plan.follow({{.tally = {through, 0}}, wait_steps});
    }

    void meet() { here.meet_at({}, NodeId{2}, {{{12, 5}, {6, 7}, {6, 7}}, {{6}, {4}, {5}}}); }

    // Runs `tend` in each slot, and returns the unicasts that left, each acknowledged at once.
    std::vector<UnicastFrame> run(Slot until, const std::function<void(Reminder&)>& tend) {
        std::vector<UnicastFrame> sent;
        for (; slot < until; ++slot) {
            Reminder reminder{slot};
            tend(reminder);
            if (const auto turn = unicasts.take_turn(slot)) {
                sent.push_back(turn->frame);
                std::ignore = unicasts.hear({.id = turn->frame.id}, slot, false);
            }
        }
        return sent;
    }

    Routed here;
    CodingBuffer buffer;
    CollectionPlan plan{here.node, buffer};
    AnypathForwarder unicasts{here.routes, Routed::self, Seed{1}};
    Slot slot = stamp;
    Slot start = 0;
    std::uint16_t places = 0;
};

TEST_F(CollectionStory, ACollectionStartsWhenTheOldestMessageHasWaitedAndAgainIfNoOutcomeComes) {
    EXPECT_EQ(start, step_at_or_after(stamp + wait));
    EXPECT_GT(plan.start_after(start), start + 150);
    decide(start);
    EXPECT_FALSE(plan.start_after(start));
}

TEST_F(CollectionStory, AnUrgentStampOrALullCutsTheWaitShort) {
    arrive(stamp + clock_step - 1);
    EXPECT_LT(plan.start_after(0), stamp + wait / 2);

    decide(stamp + 400);
    arrive(stamp + 4000);
    EXPECT_LT(plan.start_after(0), stamp + 4000 + wait / 2);
}

TEST_F(CollectionStory, ANodeThatTookPartLateIsInStepForTheNext) {
    arrive(start + 3);
    arrive(start + 43);
    EXPECT_EQ(plan.start_after(start), step_at_or_after(start + 3 + wait));
    EXPECT_EQ(plan.start_after(start + 24), plan.start_after(start));
}

TEST_F(CollectionStory, ASlightChangeOfTheWaitIsNotAnnounced) {
    EXPECT_EQ(plan.steadied(wait_steps + 1), wait_steps);
    EXPECT_EQ(plan.steadied(wait_steps - 5), wait_steps - 5);
}

// A relay puts off its NACKs until the outcome, so that time must not recede while it lacks rows.
TEST_F(CollectionStory, AMessageThatIsHereOnlyInPartFixesTheExpectedStart) {
    decide(start);
    here.node.known.holding.through = start;
    const Stamp next = start + 100;
    const Slot later = next + 2 * wait;
    EXPECT_EQ(plan.expected_start(later), later + wait);

    const auto fragments =
        split_message({.source_index = 2, .stamp = next, .body = Bytes(3 * symbol_bytes_max, 1)});
    std::vector<Message> solved;
    ASSERT_TRUE(buffer.add({}, fragments.back(), solved));
    ASSERT_TRUE(solved.empty());
    EXPECT_LE(plan.expected_start(later), next + wait);
    EXPECT_GT(plan.expected_start(later), next + wait - epoch_stamps);

    here.node.known.holding.through = next + epoch_stamps;  // the message came some other way
    EXPECT_EQ(plan.expected_start(later), later + wait);
}

TEST_F(CollectionStory, OnlyAFewUrgentMessagesMayFollowOneAnother) {
    Slot at = 1000 * clock_step;
    for (; plan.allows_urgent(at); at += clock_step) {
        arrive(at);
        ASSERT_LT(places, 10);
    }
    EXPECT_GT(places, 3);
    EXPECT_TRUE(plan.allows_urgent(at + slots_in(std::chrono::seconds{15})));
}

TEST_F(CollectionStory, AVoteWaitsLongerForAMessageIfSettlingWouldLeaveOutOneThatIsDue) {
    EXPECT_GT(plan.patience(stamp - 1, start), 3 * plan.patience(stamp - 1, stamp + 50));
}

class ConsoleStory : public CollectionStory {
public:
    ConsoleStory() {
        here.node.view.source_indexes[0] = Routed::self;
        meet();
    }

    std::vector<UnicastFrame> run_until(Slot until) {
        return run(until, [&](Reminder& reminder) {
            here.node.known.sources[0] = {step_at_or_before(slot), count};
            clocks.tend(reminder, 0);
        });
    }

    static ClockUnicast load_of(const std::vector<UnicastFrame>& sent, Target target) {
        EXPECT_EQ(sent.size(), 1U);
        EXPECT_EQ(sent.at(0).id.target, target);
        return std::get<ClockUnicast>(sent.at(0).unicast.value());
    }

    ClockSender clocks{here.node, here.routes, plan, unicasts, 0};
    std::uint64_t count = 0;
};

TEST_F(ConsoleStory, AConsoleSendsOneClockAtTheStartAndAgainIfNoOutcomeComes) {
    EXPECT_TRUE(run_until(start).empty());
    EXPECT_EQ(load_of(run_until(start + 100), hub_target).clocks.at(0).watermark.clock, start);
    load_of(run_until(start + 300), hub_target);
}

TEST_F(ConsoleStory, AClockThatIsHandedOverLateGoesOnAlone) {
    run_until(start + 10);
    clocks.take(ClockUnicast{{{2, {start, 1}}}});
    EXPECT_EQ(load_of(run_until(start + 30), hub_target).clocks.size(), 1U);
}

TEST_F(ConsoleStory, AYoungMessageComesWithTheWatermarkBeforeItAndAnOldOneDoesNot) {
    run_until(start - 40);
    count = 1;
    const SourceClock own = load_of(run_until(start + 100), hub_target).clocks.at(0);
    EXPECT_EQ(own.watermark, (Watermark{start, 1}));
    EXPECT_EQ(own.earlier, (Watermark{start - 48, 0}));
    EXPECT_FALSE(load_of(run_until(start + 300), hub_target).clocks.at(0).earlier);
}

TEST_F(ConsoleStory, ClocksThatItOverhearsGoAlongWithItsOwnAndNeverAlone) {
    run_until(start);
    clocks.overhear(ClockUnicast{{{2, {start, 1}}}});
    EXPECT_EQ(load_of(run_until(start + 30), hub_target).clocks.size(), 2U);
    clocks.overhear(ClockUnicast{{{1, {start, 1}}}});
    EXPECT_TRUE(run_until(start + 100).empty());
}

TEST_F(ConsoleStory, MoreClocksThanAUnicastHoldsGoInSeveral) {
    here.node.view.source_indexes.resize(consoles_max, NodeId{300});
    here.node.known.sources.resize(consoles_max);
    run_until(start);
    for (SourceIndex index = 1; index < consoles_max; ++index) {
        clocks.take(ClockUnicast{{{index, {start, 1}}}});
    }
    SourceSet sent = 0;
    for (const UnicastFrame& frame : run_until(start + 100)) {
        sent |= std::get<ClockUnicast>(frame.unicast.value()).sources();
    }
    EXPECT_EQ(std::popcount(sent), consoles_max);
}

TEST_F(ConsoleStory, ACallSendsAllTheClocksThatItHasStraightToTheHub) {
    run_until(stamp + 20);
    clocks.overhear(ClockUnicast{{{2, {stamp + 7, 1}}}});
    clocks.take(CallUnicast{0, stamp + 7}, slot);
    EXPECT_EQ(load_of(run_until(stamp + 40), hub_target).clocks.size(), 2U);
}

// This console stands among a post's worth of others.
class PostStory : public ConsoleStory {
public:
    PostStory() {
        for (int other = 1; other <= post_neighbours_min; ++other) {
            here.meet(static_cast<NodeId>(200 + other), {}, {}, true);
        }
        meet();
    }
};

TEST_F(PostStory, APostsFirstConsoleWaitsForAllTheOthersEvenInItsFirstCollection) {
    run_until(start);
    clocks.take(ClockUnicast{{{2, {start, 1}}}});
    EXPECT_TRUE(run_until(start + 12).empty());
    clocks.take(ClockUnicast{{{1, {start, 0}}}});
    EXPECT_EQ(load_of(run_until(start + 13), hub_target).clocks.size(), 3U);
}

TEST_F(PostStory, APostsFirstConsoleDoesNotWaitLongForADeadOne) {
    EXPECT_EQ(load_of(run_until(start + 40), hub_target).clocks.size(), 1U);
}

TEST_F(PostStory, TheOthersHandTheirClocksToTheFirst) {
    here.node.view.source_indexes = {NodeId{201}, Routed::self, NodeId{202}};
    meet();
    ClockSender second{here.node, here.routes, plan, unicasts, 1};
    load_of(run(start + 40,
                [&](Reminder& reminder) {
                    here.node.known.sources[1] = {step_at_or_before(slot), 0};
                    second.tend(reminder, 0);
                }),
            {0, true});
}

TEST_F(PostStory, AnotherConsolesCarrierIsNoAcknowledgement) {
    unicasts.start(nearest, ClockUnicast{{{0, {start, 0}}}}, start);
    const Duration late = unicasts.take_turn(start).value().delay_steps * delay_step;
    unicasts.note_air_time(air_time(40));
    unicasts.hear_noise(start + 1, late, air_time(40));
    EXPECT_TRUE(unicasts.next_slot());

    const ClockUnicast all{{{0, {start, 0}}, {1, {start, 0}}}};
    std::ignore = unicasts.hear({{9, hub_target}, 50, {NodeId{2}}, all}, start + 2, false);
    EXPECT_FALSE(unicasts.next_slot()) << "its clock has left for the hub";
}

class HubStory : public CollectionStory {
public:
    HubStory() {
        here.node.view.voter_indexes[0] = Routed::self;
        meet();
    }

    std::vector<UnicastFrame> run_until(Slot until) {
        return run(until, [&](Reminder& reminder) {
            if (const auto vote = hub.tend(reminder)) {
                votes.push_back(*vote);
            }
        });
    }

    void hear_clock(SourceIndex index) {
        here.node.known.sources[index].clock = slot;
        hub.take({{{index, {slot, 0}}}}, slot);
    }

    Hub hub{here.node, here.routes, plan, unicasts, 0};
    std::vector<VoteUnicast> votes;
};

TEST_F(HubStory, TheHubCallsOnlyTheConsoleThatIsLateAndNotForEver) {
    run_until(start + 10);
    hear_clock(0);
    hear_clock(2);
    const std::vector<UnicastFrame> calls = run_until(start + 5000);
    EXPECT_GT(calls.size(), 1U);
    EXPECT_LT(calls.size(), 10U);
    EXPECT_TRUE(
        std::ranges::all_of(calls, [](const UnicastFrame& call) { return call.id.target == nearest; }));
    EXPECT_TRUE(votes.empty());
}

TEST_F(HubStory, TheHubCallsNobodyWhileWatermarksRide) {
    while (slot < start + 100) {
        hub.hold_calls(slot);
        ASSERT_TRUE(run_until(slot + 1).empty());
    }
    EXPECT_FALSE(run_until(start + 200).empty());
}

TEST_F(HubStory, TheHubOpensOneVoteOnceAllClocksHaveComeAndAgainOnlyIfThatSeemsLost) {
    here.node.known.holding = {stamp - 8, 0};
    run_until(start + 10);
    EXPECT_TRUE(votes.empty());
    for (const SourceIndex index : {0, 1, 2}) {
        hear_clock(index);
    }
    here.node.known.holding = {start, 1};
    run_until(start + 50);
    ASSERT_EQ(votes.size(), 1U);
    EXPECT_EQ(votes[0].votes.tally, here.node.known.holding);
    run_until(start + 200);
    EXPECT_GT(votes.size(), 1U);
}

TEST_F(HubStory, TheHubNamesAnotherHubOnlyIfThatIsClearlyLessRemote) {
    here.node.known.holding = {stamp - 8, 0};
    run_until(start + 10);
    for (const SourceIndex index : {0, 1, 2}) {
        hear_clock(index);
    }
    here.node.known.holding = {start, 1};
    const auto named_if = [&](float remoteness) {
        here.meet_at({}, NodeId{2}, {{{12, 5}, {6, remoteness}, {6, 9}}});
        run_until(slot + 200);
        return votes.at(votes.size() - 1).next_hub;
    };
    const float own = here.routes.way_to(0).remoteness;
    EXPECT_EQ(named_if(own - 0.5F), 0);
    EXPECT_EQ(named_if(own / 2), 1);
    run_until(slot + 400);
    EXPECT_EQ(named_if(own / 2), 1) << "its votes were lost, so it has yet to give way";
    hub.stand_by(slot);
    EXPECT_EQ(named_if(own / 2), 0) << "the part has come back to it";
}

TEST_F(HubStory, ClocksOfConsolesThatStartedALittleSoonerWillDo) {
    run_until(start - 40);
    for (const SourceIndex index : {0, 1, 2}) {
        hear_clock(index);
    }
    here.node.known.holding = {slot, 1};
    EXPECT_TRUE(run_until(start + 60).empty());
    EXPECT_EQ(votes.size(), 1U);
}

TEST_F(HubStory, TheHubCallsOneConsoleAtATimeAndTheNearestFirst) {
    std::vector<UnicastFrame> calls;
    while (calls.empty()) {
        calls = run_until(slot + 1);
    }
    EXPECT_EQ(calls.at(0).id.target, nearest);
    EXPECT_TRUE(run_until(slot + 10).empty());
    EXPECT_EQ(run_until(slot + 10).at(0).id.target, (Target{2, true}));
}

TEST_F(HubStory, AnUrgentMessageThatAVoteLeftOutGetsAnotherAtOnceAndAnOrdinaryOneWaits) {
    run_until(start);
    for (const SourceIndex index : {0, 1, 2}) {
        hear_clock(index);
    }
    arrive(start - 65);
    here.node.known.holding = {start, 3};
    run_until(start + 30);
    decide(start - 80);
    run_until(start + 100);
    EXPECT_EQ(votes.size(), 1U);
    arrive(start - 64);
    run_until(start + 101);
    EXPECT_EQ(votes.size(), 2U);
}

}  // namespace
}  // namespace emberline
