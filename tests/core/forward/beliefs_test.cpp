#include "core/forward/beliefs.h"

#include <gtest/gtest.h>

#include "core/forward/hearing.h"
#include "core/stock/stocked.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId self{1};
constexpr Batch older = 10;
constexpr Batch newer = 11;
constexpr int width = 20;
constexpr Duty own_duty{.forwarder = true, .slots = 0b11};

// This node has two whole batches, and owns slots 0 and 1.
struct BeliefsTest : testing::Test {
    BeliefsTest() {
        stock_up(stock, now, older, 0, width);
        stock_up(stock, now, newer, 0, width);
    }

    // It also hears three other forwarders, which own `other_slots`, unless that is empty.
    NeighbourIndex add_neighbour(SlotSet other_slots = 0b100) {
        Hello hello{.links = {strong_link(self, own_duty)}};
        for (int other = 0; other < 3 && other_slots != 0; ++other) {
            hello.links.push_back(strong_link(static_cast<NodeId>(100 + other), {true, other_slots}));
        }
        return hear_hello_from(neighbours, static_cast<NodeId>(2 + neighbours.count()), hello);
    }

    void report(NeighbourIndex neighbour, Batch first_open, int rank) {
        const Tally holding{first_open * batch_stamps - 1, 0};
        beliefs.hear_report(now, neighbour, {holding, holding, {{first_open, rank}}}, {}, stock, heavy);
    }

    Offer offer(Slot slot = 0) {
        return beliefs.best_offer(now, neighbours, stock,
                                  {.volunteers = true, .heavy = heavy, .slot = slot, .first_open = newer + 1},
                                  random);
    }

    int offers_in_a_hundred(Batch batch, Slot slot = 0) {
        int count = 0;
        for (int turn = 0; turn < 100; ++turn) {
            const auto batches = offer(slot).batches;
            count += batches && batches->first == batch && batches->last == batch ? 1 : 0;
        }
        return count;
    }

    Instant now{};
    bool heavy = false;
    Random random{Seed{4}};
    Neighbours neighbours{self, false};
    Stock stock;
    Beliefs beliefs;
};

TEST_F(BeliefsTest, UnderLightLoadOneSymbolCoversEveryLack) {
    report(add_neighbour(), older, width - 1);
    const auto batches = offer().batches;
    ASSERT_TRUE(batches);
    EXPECT_EQ(batches.value_or(BatchRange{}).first, older);
    EXPECT_EQ(batches.value_or(BatchRange{}).last, newer);
}

TEST_F(BeliefsTest, SendingUsesUpALackUntilAReportRenewsIt) {
    const NeighbourIndex neighbour = add_neighbour();
    report(neighbour, newer, width - 1);
    const float first = offer().value;
    EXPECT_GT(first, 0.5F);
    beliefs.expect_mine_heard(neighbours, {newer, newer}, stock, std::nullopt);
    EXPECT_LT(offer().value, first / 2);
    report(neighbour, newer, width - 1);
    EXPECT_EQ(offer().value, first);
    report(neighbour, newer, width);
    EXPECT_FALSE(offer().batches);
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

TEST_F(BeliefsTest, UnderHeavyLoadAFreshLackOfAnOldBatchGoesFirstButSoonGoesStale) {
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
                        {.holding = {older * batch_stamps - 1, 0}, .ranks = {{older, 5}, {newer, width}}}, {},
                        stock, heavy);
    EXPECT_GT(offers_in_a_hundred(newer, 0), 85);
    EXPECT_GT(offers_in_a_hundred(older, 1), 85);
}

TEST_F(BeliefsTest, ABatchThatAnUnheardNeighbourMayStillLackIsNeverQuiteStarved) {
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

TEST_F(BeliefsTest, AStragglerIsOneThatStillLacksWhatWasDeliveredAWhileAgo) {
    const NeighbourIndex neighbour = add_neighbour();
    stock.retire(now, newer * batch_stamps);
    report(neighbour, older, width);
    EXPECT_FALSE(beliefs.has_straggler(now));
    now += 1s;
    report(neighbour, newer, 1);
    EXPECT_FALSE(beliefs.has_straggler(now));
    report(neighbour, older, width);
    EXPECT_TRUE(beliefs.has_straggler(now));
    EXPECT_FALSE(beliefs.has_straggler(now + 2s));
}

// A neighbour that has long been cut off, and whose holding is stuck at the older batch.
struct SurveyTest : BeliefsTest {
    static constexpr Batch far = 50;

    void hear_survey(Slot slot = 0) {
        Report survey{.holding = stuck_at, .plea = plea_max, .survey = older};
        for (const auto& [batch, shelf] : theirs.shelves()) {
            survey.ranks.push_back({batch, shelf.rank, theirs.outline(batch, slot)});
        }
        beliefs.hear_report(now, neighbour, survey, {}, stock, heavy);
        beliefs.compare_outlines(neighbour, survey, slot, stock,
                                 {.through = far * batch_stamps + 1, .parcels = 1});
    }

    std::optional<std::pair<Batch, Batch>> offered() {
        const auto batches = offer().batches;
        return batches ? std::optional{std::pair{batches->first, batches->last}} : std::nullopt;
    }

    NeighbourIndex neighbour = add_neighbour();
    Tally stuck_at{older * batch_stamps - 1, 0};
    Stock theirs = stock;
};

TEST_F(SurveyTest, EqualRowsDrawNoAnswer) {
    hear_survey();
    EXPECT_FALSE(offered());
}

TEST_F(SurveyTest, EqualRanksWithDifferentRowsAreFoundInAnyBatch) {
    stock_up(stock, now, far, 0, 1);
    stock_up(theirs, now, far, 1, 1);
    hear_survey();
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(SurveyTest, VoidRowsDoNotHideALack) {
    stock_up(stock, now, far, 0, 1);
    stock_up(theirs, now, far, 1, 4);
    hear_survey();
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(SurveyTest, LacksFarApartAreServedOneAfterTheOther) {
    stock_up(stock, now, newer, 1, 1);
    stock_up(stock, now, far, 0, 1);
    hear_survey();
    EXPECT_EQ(offered(), std::pair(newer, newer));
}

TEST_F(SurveyTest, ABatchThatItNeverHeardOfIsNotTakenForSolved) {
    stock_up(stock, now, far, 0, 1);
    hear_survey();
    beliefs.hear_report(now, neighbour, {.holding = stuck_at, .survey = far + 1}, {}, stock, heavy);
    EXPECT_EQ(offered(), std::pair(far, far));
}

TEST_F(BeliefsTest, ABatchIsUnsharedUntilSomeNeighbourHasAllOfIt) {
    const NeighbourIndex neighbour = add_neighbour();
    report(neighbour, older, width - 2);
    EXPECT_EQ(beliefs.oldest_unshared(now, neighbours, stock), older);
    report(neighbour, newer, width);
    EXPECT_FALSE(beliefs.oldest_unshared(now, neighbours, stock));
}

TEST_F(BeliefsTest, ABatchIsUnsharedWhileOnlyANeighbourThatDoesNotForwardHasIt) {
    report(add_neighbour(), newer, width);
    report(hear_hello_from(neighbours, NodeId{9}, {.duty = {.forwarder = true}}), older, width - 1);
    EXPECT_EQ(beliefs.oldest_unshared(now, neighbours, stock), older);
}

TEST_F(BeliefsTest, NeighboursThatAllLackTheSameRowFallSilent) {
    constexpr Batch unsolved = newer + 1;
    const auto term = [](int place) {
        return Term{split_parcel(parcel_of(unsolved, 0, place)).front().column, 1};
    };
    const std::array first_row{term(0), term(2)};
    const std::array second_row{term(1), term(2)};
    std::vector<Parcel> ignored;
    stock.add(now, first_row, Bytes{1}, ignored);
    stock.add(now, second_row, Bytes{2}, ignored);
    const NeighbourIndex neighbour = add_neighbour(0);
    now += 10s;
    // Its recipe had room for only one of the rows.
    const Tally holding{unsolved * batch_stamps - 1, 0};
    beliefs.hear_report(now, neighbour, {holding, holding, {{unsolved, 2}}}, first_row, stock, heavy);
    EXPECT_FALSE(offer().batches);
}

TEST_F(BeliefsTest, EqualRanksOfABatchThatStandsUnsolvedAreWorthASymbol) {
    constexpr Batch unsolved = newer + 1;
    std::vector<Parcel> ignored;
    stock.add(now, parcel_of(unsolved, 0, 1), ignored);
    const NeighbourIndex neighbour = add_neighbour(0);
    report(neighbour, unsolved, 1);
    EXPECT_FALSE(offer().batches);
    now += 1s;
    report(neighbour, unsolved, 1);
    EXPECT_EQ(offer().batches.value_or(BatchRange{}).first, unsolved);
}

}  // namespace
}  // namespace emberline
