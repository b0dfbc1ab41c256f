// A console's part in a collection, and the hub's.
#include <gtest/gtest.h>

#include "core/transport/collect/clock_sender.h"
#include "core/transport/collect/hub.h"
#include "core/transport/collect/routed.h"
#include "core/transport/live/filled_buffer.h"

namespace emberline {
namespace {

constexpr Generation generation = 5 * epoch_generations;
constexpr Stamp stamp = first_stamp_of(generation);
constexpr Target hub_target{0};
constexpr Target parent{1, true};

// One message waits. Console 1 lies on the way to the hub, and console 2 behind this node.
class CollectionStory : public ::testing::Test {
public:
    CollectionStory() {
        plan.follow(0, {{.tally = {stamp - 10, 0}}, 20});
        fill_up(buffer, {}, generation, 2, 1);
        start = plan.start().value();
    }

    void meet() { here.meet_at({}, NodeId{2}, {{{12, 5}, {6, 7}, {6, 7}}, {{6, 12}, {4, 8}, {5, 17}}}); }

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
};

TEST_F(CollectionStory, ItStartsAfterTheAnnouncedWaitAndNeverBeforeTheLastOutcomeIsKnown) {
    EXPECT_EQ(start, stamp + 20 * clock_step);
    plan.follow(start + 500, {{.tally = {stamp - 1, 0}}, 20});
    EXPECT_GT(plan.start(), start + 500);
    plan.follow(start + 600, {{.tally = {stamp, 1}}, 20});
    EXPECT_FALSE(plan.start());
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
            clocks.tend(reminder, 0, 0);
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

TEST_F(ConsoleStory, ItSendsOneClockAtTheStartAndRepeatsItToTheHubIfNoOutcomeComes) {
    EXPECT_TRUE(run_until(start).empty());
    EXPECT_GE(load_of(run_until(start + 100), parent).clocks.at(0).watermark.clock, start);
    load_of(run_until(start + 300), hub_target);
}

TEST_F(ConsoleStory, AClockThatCameLateGoesOnAloneAndIsWaitedForNextTime) {
    run_until(start + 10);
    clocks.take(ClockUnicast{{{2, {start, 1}}}}, slot);
    EXPECT_EQ(load_of(run_until(start + 30), hub_target).clocks.size(), 1U);

    plan.follow(slot, {{.tally = {start, 1}}, 20});
    fill_up(buffer, {}, generation + 2 * epoch_generations, 2, 1);
    const Slot next = plan.start().value();
    EXPECT_TRUE(run_until(next + 10).empty());
    clocks.take(ClockUnicast{{{2, {next, 2}}}}, slot);
    EXPECT_EQ(load_of(run_until(next + 11), parent).clocks.size(), 2U);
}

TEST_F(ConsoleStory, MoreClocksThanAUnicastHoldsAreLeftForTheHubToCall) {
    run_until(start);
    for (std::size_t clock = 0; clock < 2 * merged_clocks_max; ++clock) {
        clocks.take(ClockUnicast{{{2, {start, 1}}}}, slot);
    }
    EXPECT_EQ(load_of(run_until(start + 100), hub_target).clocks.back().source_index, 0);
}

TEST_F(ConsoleStory, AYoungMessageOfItsOwnComesWithTheClockFromJustBeforeIt) {
    run_until(start - 20);
    count = 1;
    const ClockUnicast load = load_of(run_until(start + 100), parent);
    ASSERT_EQ(load.clocks.size(), 2U);
    EXPECT_EQ(load.clocks[1].watermark, (Watermark{step_at_or_before(start - 21), 0}));
}

TEST_F(ConsoleStory, ACallOrAnUrgentMessageSendsItsClockStraightToTheHub) {
    run_until(stamp + 10);
    clocks.take(CallUnicast{0, stamp}, slot);
    EXPECT_FALSE(load_of(run_until(stamp + 30), hub_target).urgent);
    clocks.hurry();
    EXPECT_TRUE(run_until(stamp + 40).empty());
    count = 1;
    EXPECT_TRUE(load_of(run_until(stamp + 50), hub_target).urgent);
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

    void hear_clock(SourceIndex index, bool urgent = false) {
        here.node.known.sources[index].clock = slot;
        hub.take({{{index, {slot, 0}}}, 0, urgent}, slot);
    }

    CollectionWait wait{600};
    Hub hub{here.node, here.routes, plan, unicasts, wait, 0};
    std::vector<VoteUnicast> votes;
};

TEST_F(HubStory, ItCallsOnlyTheConsoleThatIsLateAndNotForEver) {
    run_until(start + 10);
    hear_clock(0);
    hear_clock(2);
    const std::vector<UnicastFrame> calls = run_until(start + 5000);
    EXPECT_GT(calls.size(), 1U);
    EXPECT_LT(calls.size(), 10U);
    EXPECT_TRUE(
        std::ranges::all_of(calls, [](const UnicastFrame& call) { return call.id.target == parent; }));
    EXPECT_TRUE(votes.empty());
}

TEST_F(HubStory, ItOpensOneVoteOnceAllClocksHaveComeAndAgainOnlyIfThatSeemsLost) {
    here.node.known.holding = {stamp + 8, 1};
    run_until(start + 10);
    EXPECT_TRUE(votes.empty());
    for (const SourceIndex index : {0, 1, 2}) {
        hear_clock(index);
    }
    run_until(start + 50);
    ASSERT_EQ(votes.size(), 1U);
    EXPECT_EQ(votes[0].votes.tally, here.node.known.holding);
    EXPECT_GT(votes[0].wait_steps, 0U);
    run_until(start + 200);
    EXPECT_GT(votes.size(), 1U);
}

TEST_F(HubStory, ItNamesAnotherHubOnlyIfThatIsClearlyLessRemote) {
    here.node.known.holding = {stamp + 8, 1};
    run_until(start + 10);
    for (const SourceIndex index : {0, 1, 2}) {
        hear_clock(index);
    }
    const auto named_if = [&](float remoteness) {
        here.meet_at({}, NodeId{2}, {{{12, 5}, {6, remoteness}, {6, 9}}});
        run_until(slot + 200);
        return votes.at(votes.size() - 1).next_hub;
    };
    const float own = here.routes.way_to(0).remoteness;
    EXPECT_EQ(named_if(own - 0.5F), 0);
    EXPECT_EQ(named_if(own / 2), 1);
}

TEST_F(HubStory, AnUrgentClockStartsACollectionAtOnceButOnlyAFewTimesRunning) {
    buffer = {};
    int hurried = 0;
    for (int urgent = 0; urgent < 20; ++urgent) {
        hear_clock(0, true);
        hurried += run_until(slot + 10).empty() ? 0 : 1;
        plan.follow(slot, {{.tally = {slot, 0}}, 20});
        run_until(slot + 20);
    }
    EXPECT_GE(hurried, 2);
    EXPECT_LE(hurried, 5);
}

}  // namespace
}  // namespace emberline
