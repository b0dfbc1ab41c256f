#include "core/transport/mac/slot_choice.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/mac/pocket.h"

namespace emberline {
namespace {

// Nodes that take turns at the slot game, each knowing its neighbours' latest hellos.
class Game {
public:
    Game(int count, const std::function<bool(int, int)>& are_linked)
        : near_(count), pockets_(count), said_(count) {
        for (int node = 0; node < count; ++node) {
            slots.push_back(SlotSet{1} << random_.below(cycle_slots));
            for (int other = 0; other < count; ++other) {
                if (other != node && are_linked(std::min(node, other), std::max(node, other))) {
                    near_[node].push_back(other);
                }
            }
        }
    }

    // Returns how many turns changed something.
    int play(int rounds, SlotWishes wishes = {}) {
        int changes = 0;
        for (int turn = 0; turn < rounds * std::ssize(slots); ++turn) {
            const int node = turn % static_cast<int>(slots.size());
            Neighbours neighbours{id_of(node), false};
            for (const int other : near_[node]) {
                hear_hello_from(neighbours, id_of(other), hello_of(other));
            }
            Hello own = listing_of(node);
            pockets_[node].describe(neighbours, own, 1, random_);
            said_[node] = own;
            const SlotSet chosen = choose_slots(neighbours, own, wishes, random_);
            changes += chosen != std::exchange(slots[node], chosen) ? 1 : 0;
        }
        return changes;
    }

    [[nodiscard]] SlotSet clean_at(int listener) const {
        SlotSet owned = 0;
        SlotSet spoilt = slots[listener];
        for (const int other : near_[listener]) {
            spoilt |= owned & slots[other];
            owned |= slots[other];
        }
        return owned & ~spoilt;
    }

    [[nodiscard]] auto audience_of(int sender) const {
        return std::ranges::count_if(near_[sender],
                                     [&](int listener) { return (clean_at(listener) & slots[sender]) != 0; });
    }

    std::vector<SlotSet> slots;

private:
    static NodeId id_of(int node) { return static_cast<NodeId>(node + 1); }

    // With the pocket that it found at its last turn.
    [[nodiscard]] Hello hello_of(int node) const {
        Hello hello = listing_of(node);
        hello.pocket = said_[node].pocket;
        for (std::size_t index = 0; hello.pocket && index < hello.links.size(); ++index) {
            hello.links[index].supplier = said_[node].links[index].supplier;
        }
        return hello;
    }

    [[nodiscard]] Hello listing_of(int node) const {
        Hello hello{.schedule = {.slots = slots[node]}};
        for (const int other : near_[node]) {
            Link& link = hello.links.emplace_back(strong_link(id_of(other), {.slots = slots[other]}));
            link.common = static_cast<int>(std::ranges::count_if(
                near_[node], [&](int third) { return std::ranges::binary_search(near_[other], third); }));
        }
        return hello;
    }

    Random random_{Seed{8}};
    std::vector<std::vector<int>> near_;
    std::vector<Pocket> pockets_;
    std::vector<Hello> said_;
};

constexpr int side = 8;

// Twelve neighbours each, away from the edges.
bool are_near_on_grid(int one, int other) {
    return std::abs(one % side - other % side) + std::abs(one / side - other / side) <= 2;
}

TEST(SlotChoice, EveryNodeOfAFieldEndsUpWellServedAndHeard) {
    Game game{side * side, are_near_on_grid};
    game.play(25);
    for (int node = 0; node < side * side; ++node) {
        // Slots owned at random would leave 12 at best.
        EXPECT_GE(std::popcount(game.clean_at(node)), 15) << node;
        EXPECT_GE(game.audience_of(node), 3) << node;
    }
    EXPECT_LE(game.play(2, {.inertia = 0.25F}), 2);
}

TEST(SlotChoice, ABridgeBetweenTwoGroupsGetsMoreThanAnEvenShareBothWays) {
    constexpr int group = 8;
    Game game{2 * group, [](int one, int other) {
                  return one / group == other / group || (one == 0 && other == group);
              }};
    game.play(25);
    EXPECT_GE(std::popcount(game.clean_at(0) & game.slots[group]), 5);
    EXPECT_GE(std::popcount(game.clean_at(group) & game.slots[0]), 5);
}

TEST(SlotChoice, ADeadEndLeavesTheAirToTheLinksThatFeedIt) {
    Game game{4, [](int one, int other) { return other == one + 1; }};
    game.play(25);
    EXPECT_EQ(std::popcount(game.slots[0]), 1);
    EXPECT_GE(std::popcount(game.clean_at(0)), 10);
    EXPECT_GE(std::popcount(game.clean_at(1) & game.slots[2]), 10);
}

TEST(SlotChoice, AConsoleWhoseSlotsAllCollideTakesOneOfItsNeighbours) {
    constexpr NodeId console{1};
    constexpr SlotSet hubs = 0xFF;
    const Hello own{.schedule = {.slots = 0x700}, .mobile = true};
    Neighbours neighbours{console, true};
    hear_hello_from(
        neighbours, NodeId{2},
        {.schedule = {.slots = hubs},
         .links = {strong_link(console, own.schedule), strong_link(NodeId{3}, {.slots = ~hubs})}});
    Random random{Seed{1}};
    const SlotSet chosen = choose_slots(neighbours, own, {.count_min = 3, .haste = 60, .inertia = 1}, random);
    EXPECT_EQ(std::popcount(chosen), 3);
    EXPECT_EQ(std::popcount(chosen & hubs), 1);
}

TEST(SlotChoice, ABusyConsoleGetsTheSlotsThatItNeedsAtOnce) {
    Game game{side * side, are_near_on_grid};
    game.play(1, {.count_min = 7, .inertia = 100});
    EXPECT_GE(std::popcount(game.slots[0]), 7);
}

TEST(SlotChoice, ANodeYieldsMoreSlotsToAHungryListenersSupplierThanToAPeer) {
    constexpr NodeId peer{1};
    constexpr SlotSet peers = 0xFF;
    // Half its slots collide at the hungry listener, but its other listener wants them.
    const auto slots_yielded = [&](int supplier_common) {
        Hello own{.schedule = {.slots = peers}};
        Link supplier = strong_link(NodeId{4}, {.slots = 0xFF0});
        supplier.common = supplier_common;
        Neighbours neighbours{peer, false};
        hear_hello_from(neighbours, NodeId{2},
                        {.hunger = hunger_max, .links = {strong_link(peer, own.schedule), supplier}});
        hear_hello_from(neighbours, NodeId{3}, {.links = {strong_link(peer, own.schedule)}});
        Random random{Seed{2}};
        for (int turn = 0; turn < 10; ++turn) {
            own.schedule.slots =
                choose_slots(neighbours, own, {.count_max = 8, .barred = ~SlotSet{0xFFF}}, random);
        }
        return std::popcount(peers & ~own.schedule.slots);
    };
    EXPECT_GT(slots_yielded(0), slots_yielded(6));
}

}  // namespace
}  // namespace emberline
