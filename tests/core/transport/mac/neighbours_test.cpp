#include "core/transport/mac/neighbours.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId self{1};
constexpr NodeId other{2};

// How long the table keeps a neighbour that falls silent after this hello.
Duration lease_of(const Hello& hello, bool mobile = false, bool congested = false, float signal_db = 30) {
    Neighbours neighbours{self, mobile};
    neighbours.hear_hello(neighbours.hear(Instant{}, {other, BootId{1}}, 0, signal_db).index, hello);
    neighbours.set_congested(Instant{}, congested);
    Instant now;
    while (neighbours.count() > 0) {
        neighbours.review(now += 1s);
    }
    return now - Instant{} - 1s;
}

TEST(Neighbours, ALeaseIsEightOfTheHellosThatANeighbourKeepsTo) {
    EXPECT_EQ(lease_of({}), 8 * 36s);
    EXPECT_EQ(lease_of({.mobile = true}), 8 * 8s);
    EXPECT_EQ(lease_of({.hearing = Hearing::swamped}), 8 * 8s);
    EXPECT_EQ(lease_of({.restless = true}), 8 * 1500ms);
}

TEST(Neighbours, HeavyLoadShortensAConsolesLeasesOnlyWhereAllUseTheirSlots) {
    EXPECT_EQ(lease_of({}, true, true), 12s);
    EXPECT_EQ(lease_of({}, true, true, 8), lease_of({}, true, false, 8));
    EXPECT_EQ(lease_of({}, false, true), lease_of({}));
}

TEST(Neighbours, UnderHeavyLoadASilentRelayIsSoonGoneUnlessALiveOneDrownsItOut) {
    constexpr NodeId live{7};
    constexpr NodeId drowned{8};
    constexpr NodeId burnt{9};
    constexpr NodeId burnt_beside_it{10};
    Neighbours neighbours{self, false};
    hear_hello_from(neighbours, live, {.schedule = {.slots = 0b011}});
    hear_hello_from(neighbours, drowned, {.schedule = {.slots = 0b001}});
    hear_hello_from(neighbours, burnt, {.schedule = {.slots = 0b110}});
    hear_hello_from(neighbours, burnt_beside_it, {.schedule = {.slots = 0b100}});
    neighbours.set_congested(Instant{}, true);
    for (unsigned second = 1; second <= 13; ++second) {
        EXPECT_EQ(neighbours.count(), 4);
        const Instant now = Instant{} + second * 1s;
        neighbours.hear(now, {live, BootId{1}}, second, 30);
        neighbours.review(now);
    }
    EXPECT_EQ(neighbours.count(), 2);
    EXPECT_NE(neighbours.find(drowned), nullptr);
}

TEST(Neighbours, AFullTableKeepsItsForwardersAndClaimantsThroughAnyCrowd) {
    Neighbours neighbours{self, false};
    hear_hello_from(neighbours, NodeId{2}, {.schedule = {true, 1}, .crowded = true});
    hear_hello_from(neighbours, NodeId{3}, {.hearing = Hearing::swamped});
    for (int id = 4; id < 600; ++id) {
        hear_hello_from(neighbours, static_cast<NodeId>(id), {.crowded = true});
    }
    EXPECT_TRUE(neighbours.is_crowded());
    EXPECT_EQ(neighbours.count(), neighbours_max);
    EXPECT_NE(neighbours.find(NodeId{2}), nullptr);
    EXPECT_NE(neighbours.find(NodeId{3}), nullptr);
}

TEST(Neighbours, ATableFullOfThoseLeftBehindIsNoCrowd) {
    Neighbours neighbours{self, true};
    for (int id = 2; id < 200; ++id) {
        neighbours.hear(Instant{id * 5s}, {static_cast<NodeId>(id), BootId{1}}, 0, 30);
    }
    EXPECT_FALSE(neighbours.is_crowded());
    EXPECT_NE(neighbours.find(NodeId{199}), nullptr);
}

TEST(Neighbours, ASupplierIsListedAsANeckForAWhile) {
    Neighbours neighbours{NodeId{1}, false};
    const Hello hello{.schedule = {.slots = 1},
                      .links = {strong_link(self, {}), strong_link(NodeId{3}, {.slots = 2})}};
    const NeighbourIndex supplier = hear_hello_from(neighbours, NodeId{2}, hello);
    hear_hello_from(neighbours, NodeId{3}, {});
    neighbours.note_supplier(supplier);
    neighbours.review(Instant{});
    EXPECT_EQ(neighbours.links(Instant{}).front().common, 0);
    for (int review = 0; review < 100; ++review) {
        neighbours.review(Instant{});
    }
    EXPECT_EQ(neighbours.links(Instant{}).front().common, 1);
}

TEST(Neighbours, AGuestInCommonIsNoSecondPath) {
    Neighbours neighbours{self, false};
    hear_hello_from(neighbours, other,
                    {.schedule = {true, 1}, .links = {strong_link(self, {}), strong_link(NodeId{3}, {})}});
    hear_hello_from(neighbours, NodeId{3}, {});
    EXPECT_EQ(neighbours.links(Instant{}).front().common, 0);
}

TEST(Reach, ASenderWithNoNeighbourInCommonIsTheOnlyPathWhateverLiesBeyond) {
    const auto dependence = [](int common) {
        Neighbours neighbours{self, false};
        Link mine = strong_link(self, {true, 1});
        mine.common = common;
        const NeighbourIndex index =
            hear_hello_from(neighbours, other, {.links = {mine, strong_link(NodeId{3}, {true, 2})}});
        return neighbours.reach().missed_without_me[index];
    };
    EXPECT_EQ(dependence(0), 1);
    EXPECT_NEAR(dependence(1), 0.3, 0.01);
}

}  // namespace
}  // namespace emberline
