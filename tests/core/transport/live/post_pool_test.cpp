#include "core/transport/live/post_pool.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/mac/reserved_slots.h"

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

TEST(LargePost, EachTurnHasOneOwnerThoughNoTableHoldsEveryConsole) {
    Membership view;
    for (std::size_t id = 1; id <= consoles_max; ++id) {
        view.source_indexes.push_back(static_cast<NodeId>(id));
    }
    std::vector<Neighbours> tables;
    for (std::size_t own = 0; own < consoles_max; ++own) {
        Neighbours& table = tables.emplace_back(view.source_indexes[own], true);
        for (std::size_t step = 1; step < consoles_max; ++step) {
            hear_hello_from(table, view.source_indexes[(own + step) % consoles_max], {.mobile = true});
        }
    }
    for (Slot slot = 0; slot < 200; ++slot) {
        const auto wins = [&](const Neighbours& table) { return PostPool{}.wins(slot, view, table); };
        const auto owns = [&](const Neighbours& table) {
            const ReservedSlots reserved = reserved_slots_around(view, table);
            return has_slot(reserved.own, slot) && !reserved.is_lent(slot);
        };
        ASSERT_EQ(std::ranges::count_if(tables, wins), 1) << slot;
        ASSERT_LE(std::ranges::count_if(tables, owns), 1) << slot;
    }
}

}  // namespace
}  // namespace emberline
