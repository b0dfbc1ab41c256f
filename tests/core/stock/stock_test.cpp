#include <gtest/gtest.h>

#include "core/stock/stocked.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Batch batch = 50;
constexpr std::size_t roomy = 230;

struct StockTest : testing::Test {
    // Sends one mix, as a frame would carry it. True if it was news.
    bool pass(const Stock& from, Stock& to, std::size_t room_bits = roomy,
              BatchRange batches = {batch, batch}) {
        ++origin.slot;
        const Combination mixed = from.mix(origin, batches, room_bits, random);
        if (mixed.terms.empty()) {
            return false;
        }
        BitWriter out;
        write_recipe(out, origin, {mixed.terms.data(), mixed.terms.size()});
        EXPECT_LE(out.bit_count(), room_bits);
        BitReader in{out.bytes()};
        const RecipeTerms terms = read_recipe(in, origin);
        return to.add(now, {terms.data(), terms.size()}, mixed.symbol, completed);
    }

    void fill(const Stock& from, Stock& to, int rank, std::size_t room_bits = roomy) {
        for (int tries = 0; tries < 2000 && to.rank(batch) < rank; ++tries) {
            pass(from, to, room_bits);
        }
        ASSERT_EQ(to.rank(batch), rank);
    }

    Instant now{};
    Origin origin{NodeId{1}, BootId{5}, batch* batch_stamps, 1};
    Random random{Seed{3}};
    Stock source;
    Stock relay;
    Stock sink;
    std::vector<Parcel> completed;
};

TEST_F(StockTest, ALongParcelArrivesWholeAndOnce) {
    const Parcel parcel = parcel_of(batch, 3, 0, command_bytes_max);
    const int pieces = source.add(now, parcel, completed);
    EXPECT_EQ(source.add(now, parcel, completed), 0);
    completed.clear();
    fill(source, sink, pieces);
    EXPECT_FALSE(pass(source, sink));
    EXPECT_EQ(completed, std::vector{parcel});
}

TEST_F(StockTest, ARelayFarShortOfAPeakBatchStillPassesOnAllItHas) {
    for (Lane lane = 0; lane < 12; ++lane) {
        stock_up(source, now, batch, lane, 1 + 10 / (lane + 1));
    }
    fill(source, relay, 12);
    EXPECT_EQ(relay.width_after(batch - 1), source.rank(batch));
    EXPECT_TRUE(completed.empty());
    for (int frame = 0; frame < 16; ++frame) {
        pass(relay, sink);
    }
    EXPECT_EQ(sink.rank(batch), 12);
}

TEST_F(StockTest, ABatchTooWideForOneRecipeArrivesInParts) {
    for (Lane lane = 0; lane < consoles_max; ++lane) {
        stock_up(source, now, batch, lane, 2);
    }
    fill(source, sink, 2 * consoles_max, 90);
    EXPECT_EQ(completed.size(), 2 * consoles_max);
}

TEST_F(StockTest, ABatchOfFullRankIsSolvedWhateverTheNextOneLacks) {
    stock_up(source, now, batch, 0, 3);
    stock_up(source, now, batch + 1, 0, 5);
    pass(source, sink, roomy, {batch, batch + 1});
    fill(source, sink, 3);
    EXPECT_EQ(completed.size(), 3);
    EXPECT_EQ(sink.rank(batch + 1), 1);
}

TEST_F(StockTest, ARowThatWaitsForABatchThatWasLeaptOverNoLongerCounts) {
    stock_up(source, now, batch - 1, 0, 3);
    stock_up(source, now, batch, 0, 2);
    pass(source, sink, roomy, {batch - 1, batch});
    for (int frame = 0; frame < 20 && sink.rank(batch) < 2; ++frame) {
        pass(source, sink);
        sink.retire(now, batch * batch_stamps - 1);
    }
    EXPECT_EQ(completed.size(), 2);
}

TEST_F(StockTest, ANodeThatHasLeaptStillSolvesTheMixesThatAreMeantForThoseWhoHaveNot) {
    stock_up(source, now, batch - 1, 0, 3);
    stock_up(source, now, batch, 0, 2);
    for (int frame = 0; frame < 10; ++frame) {
        pass(source, sink, roomy, {batch - 1, batch});
        sink.retire(now, batch * batch_stamps - 1);
    }
    EXPECT_EQ(completed.size(), 5);
    EXPECT_EQ(sink.rank(batch), 2);
}

TEST_F(StockTest, ABatchStaysOnOfferUntilWellAfterTheFrontierHasPassedIt) {
    stock_up(source, now, batch, 0, 3);
    const Stamp end = (batch + 1) * batch_stamps - 1;
    source.retire(now, end - 1);
    source.retire(now + 1h, end);
    source.retire(now + 1h + 2s, end);
    EXPECT_EQ(source.rank(batch), 3);

    source.retire(now + 1h + 20s, end);
    stock_up(source, now, batch, 0, 3);
    EXPECT_EQ(source.rank(batch), 0);
}

TEST_F(StockTest, ALanesNextSourceCanReuseTheNamesOfVoidParcels) {
    stock_up(source, now, batch, 0, 2);
    stock_up(source, now, batch, 1, 3);
    source.void_lanes(1U << 1U, batch * batch_stamps - 1);
    EXPECT_EQ(source.rank(batch), 2);
    EXPECT_EQ(source.width_after(batch - 1), 2);

    const Parcel successor = parcel_of(batch, 1, 0, 9);
    source.add(now, successor, completed);
    completed.clear();
    fill(source, sink, 3);
    EXPECT_EQ(std::ranges::count(completed, successor), 1);
}

}  // namespace
}  // namespace emberline
