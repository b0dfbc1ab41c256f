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

// A console that hears twelve others, each of which hears the nearest `reach` on either side in their ring.
bool is_at_post_in_ring(int reach) {
    constexpr int ring = 12;
    const auto id_at = [](int place) { return static_cast<NodeId>(2 + (place + ring) % ring); };
    Neighbours table{NodeId{1}, true};
    table.set_many_sources(true);
    for (int place = 0; place < ring; ++place) {
        Hello hello{.mobile = true, .links = {strong_link(table.self(), {})}};
        for (int step = 1; step <= reach; ++step) {
            hello.links.push_back(strong_link(id_at(place - step), {}));
            hello.links.push_back(strong_link(id_at(place + step), {}));
        }
        std::ranges::sort(hello.links, {}, &Link::from);
        hear_hello_from(table, id_at(place), hello);
    }
    table.review(Instant{});
    return table.is_at_post();
}

TEST(Post, AmongManyConsolesOnlyThoseThatHearNearlyAllOfEachOtherAreOne) {
    EXPECT_TRUE(is_at_post_in_ring(5));
    EXPECT_FALSE(is_at_post_in_ring(3));
}

}  // namespace
}  // namespace emberline
