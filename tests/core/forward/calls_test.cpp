#include "core/forward/calls.h"

#include <gtest/gtest.h>

#include <set>

#include "core/stock/stocked.h"
#include "core/wire/hello.h"

namespace emberline {
namespace {

TEST(Calls, AConsoleIsUnheardOnceAParcelHasWaitedLongForTheEchoOfItsClock) {
    constexpr Batch batch = 10;
    constexpr Slot stamped = batch * batch_stamps;
    Calls calls{Seed{1}};
    Stock stock;
    EXPECT_FALSE(calls.is_unechoed(stamped, stock));
    stock_up(stock, Instant{}, batch, 0, 1);
    calls.hear_echo(stamped - 1);
    EXPECT_FALSE(calls.is_unechoed(stamped + cycle_slots, stock));
    EXPECT_TRUE(calls.is_unechoed(stamped + batch_stamps, stock));
    calls.hear_echo(stamped);
    EXPECT_FALSE(calls.is_unechoed(stamped + batch_stamps, stock));
}

TEST(Calls, ABatchIsWithheldWhileEveryForwarderStandsShortOfWhatThisNodeHolds) {
    constexpr Batch batch = 10;
    constexpr Tally stuck{batch * batch_stamps + 5, 20};
    constexpr Tally mine{(batch + 2) * batch_stamps, 40};
    Calls calls{Seed{1}};
    Slot slot = mine.through;
    const auto hear_for_a_second = [&](Tally theirs) {
        for (const Slot end = slot + batch_stamps; slot < end; ++slot) {
            calls.hear_forwarder(slot, theirs, mine);
        }
    };
    hear_for_a_second(stuck);
    EXPECT_EQ(calls.withheld(slot), batch);
    EXPECT_FALSE(calls.withheld(slot + batch_stamps)) << "nobody is heard any more";
    calls.hear_forwarder(slot, mine, mine);
    hear_for_a_second(stuck);
    EXPECT_FALSE(calls.withheld(slot)) << "one of them has it";
}

TEST(Calls, TheyStartPromptlyTryEverySlotAndNeverFillASpot) {
    constexpr std::size_t neighbours = 15;
    constexpr Slot start = 1000;
    constexpr Slot span = 100'000;
    Calls calls{Seed{1}};
    std::vector<Slot> called;
    std::set<Slot> places;
    for (Slot slot = start; slot < start + span; ++slot) {
        if (calls.take_due(slot)) {
            called.push_back(slot);
            places.insert(slot % cycle_slots);
        }
        calls.plan(slot, 0, neighbours);
    }
    EXPECT_LT(called.at(2) - start, 2 * cycle_slots);
    EXPECT_EQ(places.size(), cycle_slots);
    EXPECT_LT((1 + neighbours) * called.size(), span / 6);
}

}  // namespace
}  // namespace emberline
