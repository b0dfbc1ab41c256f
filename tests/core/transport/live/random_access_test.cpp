#include "core/transport/live/random_access.h"

#include <gtest/gtest.h>

#include <set>

#include "core/transport/live/filled_buffer.h"
#include "core/wire/hello.h"

namespace emberline {
namespace {

TEST(RandomAccess, AConsoleIsUnheardOnceAMessageHasWaitedLongForTheEchoOfItsClock) {
    constexpr Generation generation = 10;
    constexpr Slot stamped = generation * generation_stamps;
    RandomAccess calls{Seed{1}};
    CodingBuffer buffer;
    EXPECT_FALSE(calls.is_unechoed(stamped, buffer));
    fill_up(buffer, Instant{}, generation, 0, 1);
    calls.hear_echo(stamped - 1);
    EXPECT_FALSE(calls.is_unechoed(stamped + cycle_slots, buffer));
    EXPECT_TRUE(calls.is_unechoed(stamped + generation_stamps, buffer));
    calls.hear_echo(stamped);
    EXPECT_FALSE(calls.is_unechoed(stamped + generation_stamps, buffer));
}

TEST(RandomAccess, AGenerationIsWithheldWhileEveryForwarderStandsShortOfWhatThisNodeHolds) {
    constexpr Generation generation = 10;
    constexpr Tally stuck{generation * generation_stamps + 5, 20};
    constexpr Tally mine{(generation + 2) * generation_stamps, 40};
    RandomAccess calls{Seed{1}};
    Slot slot = mine.through;
    const auto hear_for_a_second = [&](Tally theirs) {
        for (const Slot end = slot + generation_stamps; slot < end; ++slot) {
            calls.hear_forwarder(slot, theirs, mine);
        }
    };
    hear_for_a_second(stuck);
    EXPECT_EQ(calls.withheld(slot), generation);
    EXPECT_FALSE(calls.withheld(slot + generation_stamps)) << "nobody is heard any more";
    calls.hear_forwarder(slot, mine, mine);
    hear_for_a_second(stuck);
    EXPECT_FALSE(calls.withheld(slot)) << "one of them has it";
}

TEST(RandomAccess, TheyStartPromptlyTryEverySlotAndNeverFillASpot) {
    constexpr std::size_t neighbours = 15;
    constexpr Slot start = 1000;
    constexpr Slot span = 100'000;
    RandomAccess calls{Seed{1}};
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
