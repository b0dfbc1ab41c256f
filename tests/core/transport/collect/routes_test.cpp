#include <gtest/gtest.h>

#include "core/transport/collect/routed.h"

namespace emberline {
namespace {

constexpr NodeId near{2};
constexpr NodeId spare{3};
constexpr NodeId far{4};

TEST(Routes, ANodeThatHasHeardNothingKnowsNoWay) {
    Routed here;
    EXPECT_FALSE(here.routes.refresh());
    EXPECT_FALSE(here.routes.hub());
    EXPECT_EQ(here.routes.to_voter(0).next_hops, NextHops{});
    EXPECT_FALSE(here.routes.siting().hops_to_voters.at(0));
}

TEST(Routes, ASecondNextHopShortensTheWayAndOneThatLiesBehindIsNotAsked) {
    Routed here;
    here.meet(near, {{4}});
    here.routes.refresh();
    const float alone = here.routes.way_to(0).distance;
    EXPECT_GT(alone, 5);

    here.meet(far, {{9}}, {near, spare});
    here.meet(spare, {{4.5F}}, {near});
    here.routes.refresh();
    EXPECT_EQ(here.routes.to_voter(0).next_hops, (NextHops{near, spare}));
    EXPECT_LT(here.routes.way_to(0).distance, alone);
}

TEST(Routes, InAWideFieldADistanceRisesOnlyOnceNoNeighbourIsNearer) {
    Routed here;
    here.node.width = 2 * wide_hops;
    const auto distance_behind = [&](float theirs) {
        here.meet_at(Instant{}, near, {.voters = {{theirs}}});
        return here.routes.way_to(0).distance;
    };
    const float first = distance_behind(90.2F);
    ASSERT_LT(rounded_distance(first), first);
    EXPECT_EQ(distance_behind(91), first);
    // Two that tell each other the same distance must not hold each other down.
    EXPECT_GT(distance_behind(rounded_distance(first)), first + 1);
    EXPECT_LT(distance_behind(80), 82);
}

TEST(Routes, NextHopsThatCannotHearEachOtherAreNamedOnlyOneAtATime) {
    Routed here;
    const NeighbourIndex best = here.meet(near, {{4}});
    here.meet(spare, {{4.5F}});
    EXPECT_EQ(here.routes.to_voter(0).next_hops, NextHops{near});
    EXPECT_EQ(here.routes.to_voter(0, 1U << best).next_hops, NextHops{spare});
}

TEST(Routes, NoUnicastIsHandedToAPassingConsoleOrOverAOneWayLink) {
    Routed here;
    here.meet(near, {{2}}, {}, true);
    here.routes.hear(hear_hello_from(here.neighbours, spare, {}), {.voters = {{3}}});
    here.meet(far, {{9}});
    EXPECT_EQ(here.routes.to_voter(0).next_hops, NextHops{far});
}

TEST(Routes, TheHubIsTheFirstVoterOrAfterAFailureTheLeastRemoteAndAVoteGoesOnToTheNearest) {
    Routed here;
    here.meet(near, {{2, 9}, {12, 5}, {6, 7}});
    here.routes.refresh();
    EXPECT_EQ(here.routes.hub(), 0);
    here.routes.name_hub(std::nullopt);
    EXPECT_EQ(here.routes.hub(), 1);
    EXPECT_EQ(here.routes.nearest_outside(0b000), 0);
    EXPECT_EQ(here.routes.nearest_outside(0b001), 2);
    EXPECT_FALSE(here.routes.nearest_outside(0b111));
}

TEST(Routes, ANamedHubStandsWhileItIsAVoterWithinReach) {
    Routed here;
    here.meet(near, {{2, 9}, {12, 5}, {6, 7}});
    here.routes.refresh();
    here.routes.name_hub(2);
    EXPECT_EQ(here.routes.hub(), 2);
    EXPECT_EQ(here.routes.siting().middle_voter, 1);
    here.node.view.voter_indexes[2] = NodeId{103};
    here.routes.refresh();
    EXPECT_EQ(here.routes.hub(), 1);
}

TEST(Routes, AWayFollowsItsVoterToAnotherVoterIndexAndANewVoterInheritsNone) {
    Routed here;
    here.meet(near, {{2}, {}, {}});
    here.node.view.voter_indexes = {NodeId{200}, NodeId{100}, NodeId{101}};
    EXPECT_EQ(here.routes.to_voter(0).next_hops, NextHops{});
    EXPECT_EQ(here.routes.to_voter(1).next_hops, NextHops{near});
}

TEST(Routes, OnlyAMuchShorterWayIsWorthAHello) {
    Routed here;
    const auto is_news = [&](float distance) {
        here.meet(near, {{distance, 5}});
        const bool news = here.routes.refresh();
        std::ignore = here.routes.announce();
        return news;
    };
    EXPECT_TRUE(is_news(20));
    EXPECT_FALSE(is_news(19.75F));
    EXPECT_FALSE(is_news(40));
    EXPECT_TRUE(is_news(4));
}

TEST(Routes, FreshNewsOfAConsoleBeatsOldNewsThatItWasNearer) {
    using namespace std::chrono_literals;
    const NodeId console{200};
    Routed here;
    here.meet_at({}, near, {.consoles = {{3}}});
    here.meet_at({}, far, {.consoles = {{6}}});
    EXPECT_EQ(here.routes.to_console(console).next_hops, NextHops{near});
    const NeighbourIndex fresh = here.meet_at(Instant{2min}, far, {.consoles = {{6}}});
    EXPECT_EQ(here.routes.to_console(console).next_hops, NextHops{far});

    here.routes.hear_distance(fresh, console, 20);
    EXPECT_EQ(here.routes.to_console(console).next_hops, NextHops{near});
}

TEST(Routes, TheFirstWayToAConsoleIsWorthAHello) {
    Routed here;
    const NeighbourIndex index = here.meet_at({}, near, {});
    here.routes.hear(index, {.consoles = {{30}}});
    EXPECT_TRUE(here.routes.refresh());
    std::ignore = here.routes.announce();
    here.routes.hear(index, {.consoles = {{10}}});
    EXPECT_FALSE(here.routes.refresh());
}

}  // namespace
}  // namespace emberline
