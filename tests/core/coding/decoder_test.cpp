#include "core/coding/decoder.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "core/base/random.h"

namespace emberline {
namespace {

Bytes random_bytes(Random& random, std::size_t length) {
    Bytes bytes(length);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random.next()); });
    return bytes;
}

bool pass_one_mix(Random& random, const Decoder& from, Decoder& to, std::vector<Column>& solved) {
    Combination mix;
    for (const auto& [pivot, row] : from.rows()) {
        mix.add(static_cast<Factor>(random.below(factor_max + 1)), row);
    }
    return to.add({mix.terms.data(), mix.terms.size()}, mix.symbol, solved).has_value();
}

TEST(Galois, EveryFactorHasAnInverse) {
    for (Factor factor = 1; factor <= factor_max; ++factor) {
        EXPECT_EQ(multiply(factor, inverse(factor)), 1);
    }
}

TEST(Decoder, ARelayRecodesWhatItHasNotSolved) {
    for (std::uint64_t seed = 0; seed < 100; ++seed) {
        Random random{Seed{seed}};
        const std::size_t length = symbol_bytes_min + random.below(160);
        const std::size_t count = 1 + random.below(40);
        Decoder source{length};
        Decoder relay{length};
        Decoder sink{length};
        std::vector<Column> ignored;
        std::vector<Column> solved;
        while (source.rows().size() < count) {
            const Term term{random.below(1000), 1};
            source.add({&term, 1}, random_bytes(random, 1 + random.below(length)), ignored);
        }
        std::size_t innovative = 0;
        for (std::size_t sent = 0; sent < 2 * count + 20; ++sent) {
            pass_one_mix(random, source, relay, ignored);
            innovative += pass_one_mix(random, relay, sink, solved) ? 1 : 0;
        }
        ASSERT_EQ(innovative, count);
        ASSERT_EQ(solved.size(), count);
        for (const Column column : solved) {
            ASSERT_EQ(*sink.solution(column), *source.solution(column));
        }
    }
}

TEST(Decoder, ForgettingAColumnDropsTheRowsThatNameIt) {
    Decoder decoder{symbol_bytes_min};
    std::vector<Column> solved;
    decoder.add(std::array{Term{1, 1}}, Bytes{7}, solved);
    decoder.add(std::array{Term{2, 1}, Term{3, 5}}, Bytes{9}, solved);
    EXPECT_EQ(decoder.unsolved_rows(), 1U);

    decoder.forget([](Column column) { return column == 3; });
    EXPECT_EQ(decoder.unsolved_rows(), 0U);
    EXPECT_EQ(decoder.rows().size(), 1U);
    EXPECT_EQ(decoder.solution(1)->front(), 7);
}

TEST(Decoder, AForgottenColumnIsNewsAgain) {
    Decoder decoder{symbol_bytes_min};
    std::vector<Column> solved;
    const std::array both{Term{1, 3}, Term{2, 5}};
    decoder.add(std::array{Term{1, 1}, Term{2, 1}}, Bytes{7}, solved);
    EXPECT_EQ(decoder.count_pivots(both), 1U);
    decoder.add(std::array{Term{2, 1}}, Bytes{9}, solved);
    EXPECT_EQ(decoder.count_pivots(both), 2U);
    EXPECT_FALSE(decoder.add(both, Bytes{1}, solved));

    decoder.forget([](Column column) { return column == 1; });
    EXPECT_EQ(decoder.count_pivots(both), 1U);
    EXPECT_EQ(decoder.add(both, Bytes{1}, solved), Column{1});
}

}  // namespace
}  // namespace emberline
