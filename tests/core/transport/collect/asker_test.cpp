#include "core/transport/collect/asker.h"

#include <gtest/gtest.h>

#include "core/transport/collect/routed.h"
#include "core/transport/live/filled_buffer.h"

namespace emberline {
namespace {

constexpr Slot now = 10 * epoch_stamps;
constexpr NodeId neighbour{2};

class AskerStory : public ::testing::Test {
public:
    // Asks whenever it wants to, for a minute. `after_ask` plays the neighbours.
    int asks(const std::function<void(Slot)>& after_ask = [](Slot) {}) {
        int count = 0;
        for (Slot slot = now; slot < now + 7000; ++slot) {
            if (asker.asks_at().value_or(slot + 1) <= slot) {
                EXPECT_EQ(asker.ask(slot).answerers, NextHops{neighbour});
                ++count;
                after_ask(slot);
            }
        }
        return count;
    }

    Routed here;
    NeighbourIndex index = here.meet(neighbour, {});
    CodingBuffer buffer;
    Asker asker{here.node, here.neighbours, buffer, Seed{1}};
};

TEST_F(AskerStory, ALostFlashIsAskedForUntilSilenceShowsThatThereIsNone) {
    asker.hear_lost_flash(now, 0);
    const int unanswered = asks();
    EXPECT_GT(unanswered, 0);

    Asker answered_in_vain{here.node, here.neighbours, buffer, Seed{1}};
    answered_in_vain.hear_lost_flash(now, 0);
    int tries = 0;
    while (const auto slot = answered_in_vain.asks_at()) {
        std::ignore = answered_in_vain.ask(*slot);
        answered_in_vain.hear_long_carrier(*slot + 1);
        ASSERT_LT(++tries, 100);
    }
    EXPECT_GT(tries, 2 * unanswered);
}

TEST_F(AskerStory, ALostFlashIsAskedForMoreOftenWhileAnOldMessageWaits) {
    fill_up(buffer, {}, 2 * epoch_generations, 0, 1);
    asker.hear_lost_flash(now, 0);
    EXPECT_GT(asks(), 4);
}

TEST_F(AskerStory, TheEchoOfAFlashThatItHasIsNoReasonToAsk) {
    asker.hear_lost_flash(now - 2, 0);
    asker.hear_flash(now);
    asker.hear_lost_flash(now + 5, 0);
    EXPECT_EQ(asks(), 0);
}

TEST_F(AskerStory, ANodeAsksWhileANeighbourIsAhead) {
    asker.hear_committed(now, index, 3);
    EXPECT_EQ(asks([&](Slot slot) {
                  here.node.advance_to(3);
                  asker.follow(slot + 1, Asker::Lack::none);
              }),
              1);
}

TEST_F(AskerStory, ANodeAsksForAMessageAndMoreOftenIfACollectionWaitsForIt) {
    asker.follow(now, Asker::Lack::own);
    const int for_itself = asks();
    EXPECT_GT(for_itself, 0);

    Asker hubs{here.node, here.neighbours, buffer, Seed{1}};
    hubs.follow(now, Asker::Lack::holds_up_all);
    int for_all = 0;
    for (; hubs.asks_at() && for_all < 100; ++for_all) {
        std::ignore = hubs.ask(hubs.asks_at().value());
    }
    EXPECT_GT(for_all, 2 * for_itself);
}

TEST_F(AskerStory, ANodeThatStaysStarvedAsksAboutOnceASecond) {
    std::uint64_t theirs = 1;
    asker.hear_committed(now, index, theirs);
    EXPECT_LT(asks([&](Slot slot) {
                  here.node.advance_to(theirs++);
                  asker.follow(slot, Asker::Lack::none);
                  asker.hear_committed(slot, index, theirs);
              }),
              100);
}

TEST_F(AskerStory, ANamedNodeAnswersInItsTurnWithWhatIsLackingUnlessAnotherHas) {
    fill_up(buffer, {}, 8 * epoch_generations, 0, 2);
    fill_up(buffer, {}, 9 * epoch_generations, 0, 1);
    const Ask ask{.answerers = {neighbour, Routed::self}, .first = 8, .solved = {1, 1}};
    asker.hear_ask(now, ask, false);
    ASSERT_TRUE(asker.answer());
    EXPECT_EQ(asker.answer()->due, now + 2);
    EXPECT_EQ(asker.answer()->generations.value().last, long_generation_of(8 * epoch_stamps));
    asker.hear_long_carrier(now + 1);
    EXPECT_FALSE(asker.answer());
}

TEST_F(AskerStory, ANodeThatIsNotNamedOrHasNothingStaysSilent) {
    asker.hear_ask(now, {.answerers = {neighbour}}, true);
    asker.hear_ask(now, {.answerers = {Routed::self}}, false);
    EXPECT_FALSE(asker.answer());
    asker.hear_ask(now, {.answerers = {Routed::self}}, true);
    EXPECT_FALSE(asker.answer().value().generations);
}

TEST(Ask, AnAskComesBackExactly) {
    const Origin origin{.slot = 5'000'000};
    const Ask ask{{NodeId{65535}, NodeId{2}}, 4'999'000, epoch_of(origin.slot) - 2, {0, 300, 1}};
    BitWriter out;
    write_ask(out, origin, ask);
    BitReader in{out.bytes()};
    EXPECT_EQ(read_ask(in, origin), ask);
    EXPECT_TRUE(in.ok());
}

}  // namespace
}  // namespace emberline
