#include "core/transport/live/post_pool.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

constexpr int consoles = 12;

// Twelve consoles that all hear each other.
struct PostPoolTest : testing::Test {
    PostPoolTest() {
        for (int id = 1; id <= consoles; ++id) {
            view.source_indexes.push_back(static_cast<NodeId>(id));
            Neighbours& own = tables.emplace_back(static_cast<NodeId>(id), true);
            for (int other = 1; other <= consoles; ++other) {
                if (other != id) {
                    hear_hello_from(own, static_cast<NodeId>(other), {.mobile = true});
                }
            }
        }
    }

    // Of a hundred slots from `first` on, by source index.
    [[nodiscard]] std::array<int, consoles> wins(Slot first) const {
        std::array<int, consoles> won{};
        for (Slot slot = first; slot < first + 100; ++slot) {
            int winners = 0;
            for (std::size_t index = 0; index < tables.size(); ++index) {
                const int one = pool.wins(slot, view, tables[index]) ? 1 : 0;
                won.at(index) += one;
                winners += one;
            }
            EXPECT_EQ(winners, 1) << slot;
        }
        return won;
    }

    Membership view;
    std::vector<Neighbours> tables;
    PostPool pool;
};

TEST_F(PostPoolTest, SlotsGoByDemand) {
    pool.note_demand(0, 3, 12);
    pool.note_demand(0, 7, 4);
    EXPECT_NEAR(wins(0)[3], 70, 12);
    EXPECT_NEAR(wins(0)[7], 24, 12);
}

TEST_F(PostPoolTest, TheDemandOfAConsoleThatHasFallenSilentLapses) {
    pool.note_demand(0, 3, 12);
    EXPECT_LT(wins(1000)[3], 20);
}

}  // namespace
}  // namespace emberline
