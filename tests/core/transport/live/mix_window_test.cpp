#include "core/transport/live/mix_window.h"

#include <gtest/gtest.h>

#include "core/transport/live/filled_buffer.h"

namespace emberline {
namespace {

constexpr Generation oldest = 10;

constexpr Generation after(int epochs) {
    return oldest + epochs * epoch_generations;
}

// There are two neighbours.
struct MixWindow : testing::Test {
    void need(Generation generation, int rows, float first_chance, float second_chance) {
        fill_up(buffer, Instant{}, generation, 0, rows);
        needs.push_back({generation, {first_chance, second_chance}});
    }
    [[nodiscard]] std::optional<GenerationRange> best() const {
        return best_window(needs, std::array{1.F, 1.F}, buffer);
    }
    [[nodiscard]] GenerationRange window() const { return best().value_or(GenerationRange{}); }

    CodingBuffer buffer;
    std::vector<GenerationNeed> needs;
};

TEST_F(MixWindow, IsEmptyIfNothingHelps) {
    EXPECT_FALSE(best());
    need(oldest, 1, 0, 0);
    EXPECT_FALSE(best());
}

TEST_F(MixWindow, SpansSmallGenerationsThatDifferentNeighboursLack) {
    need(oldest, 2, 1, 0);
    need(after(1), 2, 0, 1);
    EXPECT_EQ(window().first, oldest);
    EXPECT_EQ(window().last, after(1));
}

TEST_F(MixWindow, KeepsToTheOldestIfThatIsNewsToAll) {
    for (int epochs = 0; epochs < 4; ++epochs) {
        need(after(epochs), 8, 1, 1);
    }
    EXPECT_EQ(window().first, oldest);
    EXPECT_EQ(window().last, oldest);
}

TEST_F(MixWindow, SkipsALongGenerationThatIsHardlyNeeded) {
    need(oldest, 8, 0.8F, 0);
    need(oldest + 1, 1, 0.05F, 0);
    need(after(1), 8, 0, 0.8F);
    EXPECT_EQ(window().last, after(1));
    EXPECT_TRUE(window().skips_long);
}

TEST_F(MixWindow, ReachesAFarGenerationWithoutThoseBetween) {
    need(oldest, 8, 1, 0);
    for (int epochs = 1; epochs < 9; ++epochs) {
        fill_up(buffer, Instant{}, after(epochs), 0, 12);
    }
    need(after(9), 8, 0, 1);
    EXPECT_EQ(window().last, oldest);
    EXPECT_EQ(window().second, after(9));
}

}  // namespace
}  // namespace emberline
