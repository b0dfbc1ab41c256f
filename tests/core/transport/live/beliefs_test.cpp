#include "core/transport/live/beliefs.h"

#include <gtest/gtest.h>

#include "core/transport/live/filled_buffer.h"
#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId self{1};
constexpr Generation older = 10;
constexpr Generation newer = older + epoch_generations;
constexpr int width = 20;
constexpr Schedule own_schedule{.forwarder = true, .slots = 0b11};

// This node has two whole generations, and owns slots 0 and 1.
struct BeliefsTest : testing::Test {
    BeliefsTest() {
        fill_up(buffer, now, older, 0, width);
        fill_up(buffer, now, newer, 0, width);
    }

    // It also hears three other forwarders, which own `other_slots`, unless that is empty.
    NeighbourIndex add_neighbour(SlotSet other_slots = 0b100) {
        Hello hello{.links = {strong_link(self, own_schedule)}};
        for (int other = 0; other < 3 && other_slots != 0; ++other) {
            hello.links.push_back(
                strong_link(static_cast<NodeId>(100 + 3 * neighbours.count() + other), {true, other_slots}));
        }
        return hear_hello_from(neighbours, static_cast<NodeId>(2 + neighbours.count()), hello);
    }

    void report(NeighbourIndex neighbour, Generation first_open, int rank) {
        const Tally holding{first_stamp_of(first_open) - 1, 0};
        beliefs.hear_report(now, neighbour, {holding, holding, {{first_open, rank}}}, {}, buffer, heavy);
    }

    Offer offer(Slot slot = 0) {
        return beliefs.best_offer(
            now, neighbours, buffer,
            {.volunteers = true, .heavy = heavy, .slot = slot, .first_open = newer + epoch_generations},
            random);
    }

    int offers_in_a_hundred(Generation generation, Slot slot = 0) {
        int count = 0;
        for (int turn = 0; turn < 100; ++turn) {
            const auto generations = offer(slot).generations;
            count +=
                generations && generations->first == generation && generations->last == generation ? 1 : 0;
        }
        return count;
    }

    Instant now{};
    bool heavy = false;
    Random random{Seed{4}};
    Neighbours neighbours{self, false};
    CodingBuffer buffer;
    Beliefs beliefs;
};

TEST_F(BeliefsTest, UnderLightLoadOneSymbolCoversEveryLack) {
    report(add_neighbour(), older, width - 1);
    const auto generations = offer().generations;
    ASSERT_TRUE(generations);
    EXPECT_EQ(generations.value_or(GenerationRange{}).first, older);
    EXPECT_EQ(generations.value_or(GenerationRange{}).last, newer);
}

TEST_F(BeliefsTest, OfMoreGenerationsThanItCanListItRemembersTheOldest) {
    const NeighbourIndex neighbour = add_neighbour();
    const Tally holding{first_stamp_of(older) - 1, 0};
    for (Generation later = newer + epoch_generations; later < 3000; ++later) {
        report(neighbour, later, 1);
    }
    beliefs.hear_report(now, neighbour, {holding, holding, {{older, width}, {newer, width - 1}}}, {}, buffer,
                        heavy);
    beliefs.retire(0);
    EXPECT_EQ(offer().generations.value_or(GenerationRange{}).first, newer);
}

TEST_F(BeliefsTest, SendingUsesUpALackUntilAReportRenewsIt) {
    const NeighbourIndex neighbour = add_neighbour();
    report(neighbour, newer, width - 1);
    const float first = offer().value;
    EXPECT_GT(first, 0.5F);
    beliefs.expect_mine_heard(neighbours, std::array{Term{FragmentName{newer}.column(), 1}}, buffer, 0,
                              heavy);
    EXPECT_LT(offer().value, first / 2);
    report(neighbour, newer, width - 1);
    EXPECT_EQ(offer().value, first);
    report(neighbour, newer, width);
    EXPECT_FALSE(offer().generations);
}

TEST_F(BeliefsTest, ANeighbourWithNoOtherForwarderIsWorthSeveralThatHaveSome) {
    const NeighbourIndex well_served = add_neighbour();
    const NeighbourIndex dependent = add_neighbour(0);
    report(well_served, newer, 1);
    report(dependent, newer, width);
    const float usual = offer().value;
    report(well_served, newer, width);
    report(dependent, newer, 1);
    EXPECT_GT(offer().value, 4 * usual);
}

TEST_F(BeliefsTest, UnderHeavyLoadAFreshLackOfAnOldGenerationGoesFirstButSoonGoesStale) {
    heavy = true;
    const NeighbourIndex behind = add_neighbour();
    const NeighbourIndex ahead = add_neighbour();
    report(behind, older, width - 1);
    report(ahead, newer, width);
    EXPECT_GT(offers_in_a_hundred(older), 85);

    now += 300ms;
    report(ahead, newer, 5);
    EXPECT_GT(offers_in_a_hundred(newer), 85);
}

struct PausedOrderTest : BeliefsTest {
    // Of a hundred, to a neighbour that lacks rows of these two generations only.
    int offers_of_the_first(Generation first, Generation second) {
        const Tally holding{first_stamp_of(newer) - 1, 0};
        fill_up(buffer, now, first, 0, width);
        fill_up(buffer, now, second, 0, width);
        beliefs.hear_report(now, add_neighbour(),
                            {holding, holding, {{newer, width}, {first, width - 1}, {second, width - 5}}}, {},
                            buffer, true);
        int count = 0;
        for (int turn = 0; turn < 100; ++turn) {
            const Offer offer =
                beliefs.best_offer(now, neighbours, buffer,
                                   {.volunteers = true, .heavy = true, .first_open = first_open}, random);
            count += offer.generations && offer.generations->first == first ? 1 : 0;
        }
        return count;
    }

    Generation first_open = newer;
};

TEST_F(PausedOrderTest, UnderHeavyLoadALackIsServedHoweverFarPastTheHoldingItLies) {
    EXPECT_GT(offers_of_the_first(newer + 8 * epoch_generations, newer + 9 * epoch_generations), 85);
}

TEST_F(PausedOrderTest, AfterAPowerCutTheOldestLackStillGoesFirst) {
    first_open = newer + epoch_generations;
    EXPECT_GT(offers_of_the_first(newer + 40 * epoch_generations, newer + 41 * epoch_generations), 85);
}

TEST_F(BeliefsTest, UnderHeavyLoadALackThatIsReportedAgainAndAgainStaysFresh) {
    heavy = true;
    const NeighbourIndex behind = add_neighbour();
    report(behind, older, width - 1);
    now += 1s;
    report(behind, older, width - 1);
    now += 300ms;
    EXPECT_GT(offers_in_a_hundred(older), 85);
}

TEST_F(BeliefsTest, UnderHeavyLoadASymbolIsChosenForThoseWhoCanHearThatSlot) {
    heavy = true;
    report(add_neighbour(0b01), older, 5);
    report(add_neighbour(), newer, 5);
    beliefs.hear_report(now, 0,
                        {.holding = {first_stamp_of(older) - 1, 0}, .ranks = {{older, 5}, {newer, width}}},
                        {}, buffer, heavy);
    EXPECT_GT(offers_in_a_hundred(newer, 0), 85);
    EXPECT_GT(offers_in_a_hundred(older, 1), 85);
}

TEST_F(BeliefsTest, TwoGenerationsShareASymbolOnlyIfDifferentNeighboursLackThem) {
    heavy = true;
    const auto report_ranks = [&](NeighbourIndex neighbour, int of_older, int of_newer) {
        const Tally holding{first_stamp_of(older) - 1, 0};
        beliefs.hear_report(now, neighbour, {holding, holding, {{older, of_older}, {newer, of_newer}}}, {},
                            buffer, heavy);
    };
    const auto pairs_in_a_hundred = [&] {
        int pairs = 0;
        for (int turn = 0; turn < 100; ++turn) {
            pairs += offer().generations.value_or(GenerationRange{}).second ? 1 : 0;
        }
        return pairs;
    };
    const NeighbourIndex left = add_neighbour();
    report_ranks(add_neighbour(), width, width - 3);
    report_ranks(left, width - 3, width);
    EXPECT_GT(pairs_in_a_hundred(), 85);

    report_ranks(left, width - 3, width - 3);
    EXPECT_EQ(pairs_in_a_hundred(), 0);
}

TEST_F(BeliefsTest, ASoleSuppliersFrameIsWorthMuchHoweverPoorItsLink) {
    Link poor = strong_link(self, own_schedule);
    poor.quality = 0.1F;
    report(hear_hello_from(neighbours, NodeId{2}, {.links = {poor}}), newer, 1);
    EXPECT_GT(offer().value, 10);
}

TEST_F(BeliefsTest, AGenerationThatAnUnheardNeighbourMayStillLackIsNeverQuiteStarved) {
    heavy = true;
    report(add_neighbour(), older, width);
    now += 4s;
    report(add_neighbour(), newer, 5);
    int offers = 0;
    for (int round = 0; round < 10; ++round) {
        offers += offers_in_a_hundred(older);
    }
    EXPECT_GT(offers, 2);
    EXPECT_LT(offers, 100);
}

// A neighbour that has long been cut off, and whose holding is stuck at the older generation.
struct FullReportTest : BeliefsTest {
    static constexpr Generation far = 50;

    void hear_full_report(Slot slot = 0) {
        Report full_report{.holding = stuck_at, .nack = nack_max, .full_report = older};
        for (const auto& [generation, kept] : theirs.kept_generations()) {
            full_report.ranks.push_back({generation, kept.rank, theirs.outline(generation, slot)});
        }
        beliefs.hear_report(now, neighbour, full_report, {}, buffer, heavy);
        beliefs.compare_outlines(neighbour, full_report, slot, buffer,
                                 {.through = first_stamp_of(far) + 1, .messages = 1}, asks_in_vain);
    }

    std::optional<std::pair<Generation, Generation>> offered() {
        const auto generations = offer().generations;
        return generations ? std::optional{std::pair{generations->first, generations->last}} : std::nullopt;
    }

    NeighbourIndex neighbour = add_neighbour();
    Tally stuck_at{first_stamp_of(older) - 1, 0};
    CodingBuffer theirs = buffer;
    bool asks_in_vain = false;
};

TEST_F(FullReportTest, EqualRowsDrawNoAnswer) {
    hear_full_report();
    EXPECT_FALSE(offered());
}

TEST_F(FullReportTest, EqualRanksWithDifferentRowsAreFoundInAnyGeneration) {
    fill_up(buffer, now, far, 0, 1);
    fill_up(theirs, now, far, 1, 1);
    hear_full_report();
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(FullReportTest, VoidRowsDoNotHideALack) {
    fill_up(buffer, now, far, 0, 1);
    fill_up(theirs, now, far, 1, 4);
    hear_full_report();
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(FullReportTest, RowsThatNeverComeDoNotHideALackEither) {
    stuck_at.messages = 1;
    fill_up(buffer, now, far, 0, 1);
    fill_up(theirs, now, far, 1, 4);
    hear_full_report();
    EXPECT_FALSE(offered());
    asks_in_vain = true;
    hear_full_report();
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(FullReportTest, LacksFarApartAreServedOneAfterTheOther) {
    fill_up(buffer, now, newer, 1, 1);
    fill_up(buffer, now, far, 0, 1);
    hear_full_report();
    EXPECT_EQ(offered(), std::pair(newer, newer));
}

TEST_F(FullReportTest, AGenerationThatItNeverHeardOfIsNotTakenForSolved) {
    fill_up(buffer, now, far, 0, 1);
    hear_full_report();
    beliefs.hear_report(now, neighbour, {.holding = stuck_at, .full_report = far + 1}, {}, buffer, heavy);
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(BeliefsTest, AGenerationIsUnsharedUntilSomeNeighbourHasAllOfIt) {
    const NeighbourIndex neighbour = add_neighbour();
    report(neighbour, older, width - 2);
    EXPECT_EQ(beliefs.oldest_unshared(now, neighbours, buffer, heavy), older);
    report(neighbour, newer, width);
    EXPECT_FALSE(beliefs.oldest_unshared(now, neighbours, buffer, heavy));
}

TEST_F(BeliefsTest, AGenerationIsUnsharedWhileOnlyANeighbourThatDoesNotForwardHasIt) {
    report(add_neighbour(), newer, width);
    report(hear_hello_from(neighbours, NodeId{9}, {.schedule = {.forwarder = true}}), older, width - 1);
    EXPECT_EQ(beliefs.oldest_unshared(now, neighbours, buffer, heavy), older);
    heavy = true;
    EXPECT_FALSE(beliefs.oldest_unshared(now, neighbours, buffer, heavy));
}

TEST_F(BeliefsTest, NeighboursThatAllLackTheSameRowFallSilent) {
    constexpr Generation unsolved = newer + epoch_generations;
    const auto term = [](int place) {
        return Term{split_message(message_of(unsolved, 0, place)).front().column, 1};
    };
    const std::array first_row{term(0), term(2)};
    const std::array second_row{term(1), term(2)};
    std::vector<Message> ignored;
    buffer.add(now, first_row, Bytes{1}, ignored);
    buffer.add(now, second_row, Bytes{2}, ignored);
    const NeighbourIndex neighbour = add_neighbour(0);
    now += 10s;
    // Its coding vector had room for only one of the rows.
    const Tally holding{first_stamp_of(unsolved) - 1, 0};
    beliefs.hear_report(now, neighbour, {holding, holding, {{unsolved, 2}}}, first_row, buffer, heavy);
    EXPECT_FALSE(offer().generations);
}

TEST_F(BeliefsTest, RowsThatANeighboursSymbolLeftOutStayInArrearsUntilItsRankHasGrown) {
    const NeighbourIndex neighbour = add_neighbour();
    std::vector<Term> theirs;
    for (int place = 0; place < width; ++place) {
        theirs.push_back({FragmentName{newer, 1, static_cast<std::uint16_t>(place)}.column(), 1});
    }
    const auto arrears_at = [&](int rank, std::span<const Term> terms) {
        const Tally holding{first_stamp_of(newer) - 1, 0};
        const Report told{holding, holding, {{newer, rank}}};
        beliefs.hear_report(now, neighbour, told, terms, buffer, true);
        return beliefs.arrears(now, neighbour, told, buffer);
    };
    EXPECT_EQ(arrears_at(width, {}), 0);
    EXPECT_EQ(arrears_at(width, theirs), width);
    EXPECT_EQ(arrears_at(width + 5, {}), width - 5);
    EXPECT_EQ(arrears_at(2 * width, {}), 0);
}

TEST_F(BeliefsTest, EqualRanksOfAGenerationThatStandsUnsolvedAreWorthAFewSymbols) {
    constexpr Generation unsolved = newer + epoch_generations;
    add_message(buffer, now, message_of(unsolved, 0, 1));
    const NeighbourIndex neighbour = add_neighbour(0);
    report(neighbour, unsolved, 1);
    EXPECT_FALSE(offer().generations);
    now += 1s;
    report(neighbour, unsolved, 1);
    EXPECT_EQ(offer().generations.value_or(GenerationRange{}).first, unsolved);
    for (int symbol = 0; symbol < 12; ++symbol) {
        buffer.note_sent({unsolved, unsolved});
    }
    EXPECT_FALSE(offer().generations);
}

TEST_F(BeliefsTest, AFloodOfShortFragmentsLeavesTheLongOnesOutUnlessSomebodyLacksThem) {
    const NeighbourIndex neighbour = add_neighbour();
    report(neighbour, newer, width - 1);
    EXPECT_FALSE(offer().generations.value_or(GenerationRange{}).contains(newer + 1));
    EXPECT_TRUE(offer().generations.value_or(GenerationRange{}).skips_long);
    fill_up(buffer, now, newer + 1, 0, 1);
    EXPECT_TRUE(offer().generations.value_or(GenerationRange{}).contains(newer + 1));
}

TEST_F(BeliefsTest, ABareFramesRanksCountAndSayNothingOfLaterGenerations) {
    const NeighbourIndex neighbour = add_neighbour();
    const Tally holding{first_stamp_of(older) - 1, 0};
    beliefs.hear_report(now, neighbour, {holding, holding, {{older, 3}, {newer, width}}}, {}, buffer, heavy);
    EXPECT_TRUE(offer().generations);
    beliefs.hear_report(now, neighbour, {.ranks = {{older, width}}, .full_report = older, .is_bare = true},
                        {}, buffer, heavy);
    EXPECT_FALSE(offer().generations);
}

TEST_F(BeliefsTest, AForwarderBehindANeckIsSentMoreUntilItIsHeard) {
    const NeighbourIndex beyond = hear_hello_from(
        neighbours, NodeId{2}, {.schedule = {.forwarder = true}, .links = {strong_link(self, own_schedule)}});
    report(beyond, newer, width);
    now += 100ms;
    fill_up(buffer, now, newer, 1, 1);
    for (int symbol = 0; symbol < 6; ++symbol) {
        beliefs.expect_mine_heard(neighbours, std::array{Term{FragmentName{newer}.column(), 1}}, buffer, 0,
                                  heavy);
        buffer.note_sent(GenerationRange::of(newer));
    }
    EXPECT_GT(offer().value, 4);
    report(beyond, newer, width + 1);
    EXPECT_FALSE(offer().generations);
}

}  // namespace
}  // namespace emberline
