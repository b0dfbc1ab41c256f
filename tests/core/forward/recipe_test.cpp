#include "core/wire/recipe.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/wire/report.h"

namespace emberline {
namespace {

constexpr Batch this_batch = 1000;
constexpr Origin origin{NodeId{7}, BootId{99}, this_batch* batch_stamps + 5, 1};

// A batch with so many pieces from each lane, as a node that has solved it would mix them.
std::vector<Term> solved_batch(Batch batch, const std::vector<int>& lanes) {
    std::vector<Term> terms;
    for (Lane lane = 0; lane < lanes.size(); ++lane) {
        for (int place = 0; place < lanes[lane]; ++place) {
            const Column column = PieceName{batch, lane, static_cast<std::uint16_t>(place)}.column();
            terms.push_back({column, implied_factor(origin, column)});
        }
    }
    return terms;
}

std::size_t bits_after_round_trip(const std::vector<Term>& terms) {
    BitWriter out;
    write_recipe(out, origin, terms);
    BitReader in{out.bytes()};
    EXPECT_TRUE(std::ranges::equal(read_recipe(in, origin), terms));
    EXPECT_TRUE(in.ok());
    EXPECT_LT(in.bits_left(), 8U);
    return out.bit_count();
}

const std::vector<int> peak_lanes{11, 5, 4, 3, 2, 2, 2, 1, 1, 1, 1, 1};

TEST(Recipe, AnySparseMixOfSeveralBatchesSurvivesTheAir) {
    Random random{Seed{1}};
    for (int round = 0; round < 300; ++round) {
        std::vector<Term> terms;
        for (const Batch batch : {this_batch - 40, this_batch - 1, this_batch + 2}) {
            for (Term term : solved_batch(batch, peak_lanes)) {
                term.factor = random.chance(0.3) ? 1 + random.below(factor_max) : term.factor;
                if (terms.empty() || random.chance(0.6)) {
                    terms.push_back(term);
                }
            }
        }
        bits_after_round_trip(terms);
    }
}

TEST(Recipe, ASolvedBatchCostsFarLessThanItsFactors) {
    const auto terms = solved_batch(this_batch, peak_lanes);
    EXPECT_LT(bits_after_round_trip(terms), factor_bits * terms.size() / 2);
}

TEST(Recipe, EachMissingRowCostsLittleMoreThanItsFactor) {
    auto terms = solved_batch(this_batch, peak_lanes);
    const std::size_t solved_bits = bits_after_round_trip(terms);
    constexpr std::size_t missing = 25;
    for (Term& term : std::span{terms}.last(missing)) {
        term.factor = term.factor % factor_max + 1;
    }
    EXPECT_LT(bits_after_round_trip(terms), solved_bits + (factor_bits + 1) * missing);
}

TEST(Recipe, NoiseIsRefusedOrReadAsRisingColumns) {
    Random random{Seed{2}};
    int refused = 0;
    for (int round = 0; round < 5000; ++round) {
        Bytes noise(1 + random.below(40));
        std::ranges::generate(noise, [&] { return static_cast<std::uint8_t>(random.next()); });
        BitReader in{noise};
        const RecipeTerms terms = read_recipe(in, origin);
        refused += in.ok() ? 0 : 1;
        if (in.ok()) {
            EXPECT_EQ(std::ranges::adjacent_find(terms, std::greater_equal{}, &Term::column), terms.end());
        }
    }
    EXPECT_GT(refused, 0);
}

Report after_round_trip(const Report& report) {
    BitWriter out;
    write_report(out, origin, report);
    BitReader in{out.bytes()};
    Report read = read_report(in, origin, report.frontier.parcels);
    EXPECT_TRUE(in.ok());
    return read;
}

TEST(Report, KeepsTalliesAndRanksExactlyAndRoundsTheBacklogDown) {
    const Report sent{.frontier = {origin.slot - 300, 70'000},
                      .holding = {origin.slot - 150, 70'031},
                      .ranks = {{this_batch - 2, 34}, {this_batch, 1}},
                      .backlog = 10 * backlog_step + 1};
    const Report read = after_round_trip(sent);
    EXPECT_EQ(read.frontier, sent.frontier);
    EXPECT_EQ(read.holding, sent.holding);
    EXPECT_EQ(read.ranks, sent.ranks);
    EXPECT_EQ(read.backlog, 10 * backlog_step);
    EXPECT_FALSE(read.is_full());
}

TEST(Report, ASurveyListsMoreBatchesFromFurtherOn) {
    Report sent{.plea = 1, .survey = this_batch - 20};
    while (!sent.is_full()) {
        sent.ranks.push_back({*sent.survey + std::ssize(sent.ranks), 3});
    }
    const Report read = after_round_trip(sent);
    EXPECT_EQ(read.first_listed(), this_batch - 20);
    EXPECT_EQ(read.ranks, sent.ranks);
    EXPECT_GT(read.ranks.size(), ranks_max);
}

TEST(Report, ASurveyWithoutAPleaIsFullAtTheUsualLength) {
    const Report read = after_round_trip(
        {.ranks = {{this_batch - 5, 2}, {this_batch - 4, 7}, {this_batch - 2, 1}}, .survey = this_batch - 5});
    EXPECT_EQ(read.first_listed(), this_batch - 5);
    EXPECT_TRUE(read.is_full());
}

}  // namespace
}  // namespace emberline
