#include "core/wire/coding_vector.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/wire/report.h"

namespace emberline {
namespace {

constexpr Generation this_generation = 1000;
constexpr Origin origin{NodeId{7}, BootId{99}, first_stamp_of(this_generation) + 5, 1};

// A generation with so many fragments from each source index, as a node that has solved it would mix them.
std::vector<Term> solved_generation(Generation generation, const std::vector<int>& source_indexes) {
    std::vector<Term> terms;
    for (SourceIndex source_index = 0; source_index < source_indexes.size(); ++source_index) {
        for (int place = 0; place < source_indexes[source_index]; ++place) {
            const Column column =
                FragmentName{generation, source_index, static_cast<std::uint16_t>(place)}.column();
            terms.push_back({column, implied_factor(origin, column)});
        }
    }
    return terms;
}

std::size_t bits_after_round_trip(const std::vector<Term>& terms) {
    BitWriter out;
    write_coding_vector(out, origin, terms);
    BitReader in{out.bytes()};
    EXPECT_TRUE(std::ranges::equal(read_coding_vector(in, origin), terms));
    EXPECT_TRUE(in.ok());
    EXPECT_LT(in.bits_left(), 8U);
    return out.bit_count();
}

const std::vector<int> peak_source_indexes{11, 5, 4, 3, 2, 2, 2, 1, 1, 1, 1, 1};

TEST(CodingVector, AnySparseMixOfSeveralGenerationsSurvivesTheAir) {
    Random random{Seed{1}};
    for (int round = 0; round < 300; ++round) {
        std::vector<Term> terms;
        for (const Generation generation : {this_generation - 40, this_generation - 1, this_generation + 2}) {
            for (Term term : solved_generation(generation, peak_source_indexes)) {
                term.factor = random.chance(0.3) ? 1 + random.below(factor_max) : term.factor;
                if (terms.empty() || random.chance(0.6)) {
                    terms.push_back(term);
                }
            }
        }
        bits_after_round_trip(terms);
    }
}

TEST(CodingVector, ASolvedGenerationCostsFarLessThanItsFactors) {
    const auto terms = solved_generation(this_generation, peak_source_indexes);
    EXPECT_LT(bits_after_round_trip(terms), factor_bits * terms.size() / 2);
}

TEST(CodingVector, EachMissingRowCostsLittleMoreThanItsFactor) {
    auto terms = solved_generation(this_generation, peak_source_indexes);
    const std::size_t solved_bits = bits_after_round_trip(terms);
    constexpr std::size_t missing = 25;
    for (Term& term : std::span{terms}.last(missing)) {
        term.factor = term.factor % factor_max + 1;
    }
    EXPECT_LT(bits_after_round_trip(terms), solved_bits + (factor_bits + 1) * missing);
}

TEST(CodingVector, NoiseIsRefusedOrReadAsRisingColumns) {
    Random random{Seed{2}};
    int refused = 0;
    for (int round = 0; round < 5000; ++round) {
        Bytes noise(1 + random.below(40));
        std::ranges::generate(noise, [&] { return static_cast<std::uint8_t>(random.next()); });
        BitReader in{noise};
        const CodingVectorTerms terms = read_coding_vector(in, origin);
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
    Report read = read_report(in, origin, report.commit_point.messages);
    EXPECT_TRUE(in.ok());
    return read;
}

TEST(Report, KeepsTalliesAndRanksExactlyAndRoundsTheBacklogDown) {
    const Report sent{.commit_point = {origin.slot - 300, 70'000},
                      .holding = {origin.slot - 150, 70'031},
                      .ranks = {{this_generation - 2, 34}, {this_generation, 1}},
                      .backlog = 10 * backlog_step + 1};
    const Report read = after_round_trip(sent);
    EXPECT_EQ(read.commit_point, sent.commit_point);
    EXPECT_EQ(read.holding, sent.holding);
    EXPECT_EQ(read.ranks, sent.ranks);
    EXPECT_EQ(read.backlog, 10 * backlog_step);
    EXPECT_FALSE(read.is_full());
}

TEST(Report, AFullReportListsMoreGenerationsFromFurtherOn) {
    Report sent{.nack = 1, .full_report = this_generation - 20};
    while (!sent.is_full()) {
        sent.ranks.push_back({*sent.full_report + std::ssize(sent.ranks), 3});
    }
    const Report read = after_round_trip(sent);
    EXPECT_EQ(read.first_listed(), this_generation - 20);
    EXPECT_EQ(read.ranks, sent.ranks);
    EXPECT_GT(read.ranks.size(), ranks_max);
}

TEST(Report, AFullReportWithoutANackIsFullAtTheUsualLength) {
    const Report read = after_round_trip({.ranks = {{this_generation - 5, 2},
                                                    {this_generation - 4, 7},
                                                    {this_generation - 2, 1},
                                                    {this_generation, 3},
                                                    {this_generation + 1, 1}},
                                          .full_report = this_generation - 5});
    EXPECT_EQ(read.first_listed(), this_generation - 5);
    EXPECT_TRUE(read.is_full());
}

}  // namespace
}  // namespace emberline
