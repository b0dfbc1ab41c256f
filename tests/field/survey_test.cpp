#include "field/survey.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "field/layouts.h"
#include "scenario/geometry.h"
#include "support/refusal.h"

namespace emberline {
namespace {

using testing::ElementsAre;

constexpr double range_m = 100;

Roster relays_at(const std::vector<Point>& places) {
    Roster site;
    for (const Point place : places) {
        site.units.push_back({.id = static_cast<NodeId>(site.units.size() + 1), .place = place});
    }
    return site;
}

// The slow, obvious way.
std::map<NodeId, std::size_t> hops_from(const Unit& start, const Roster& site, NodeId lost = no_node) {
    std::map<NodeId, std::size_t> hops{{start.id, 0}};
    std::vector<Unit> queue{start};
    for (std::size_t next = 0; next < queue.size(); ++next) {
        const Unit from = queue[next];
        for (const Unit& to : site.units) {
            if (to.id != lost && !hops.contains(to.id) && distance_m(*from.place, *to.place) <= range_m) {
                hops[to.id] = hops[from.id] + 1;
                queue.push_back(to);
            }
        }
    }
    return hops;
}

std::size_t largest_piece(const Roster& site, NodeId lost = no_node) {
    std::size_t largest = 0;
    for (const Unit& unit : site.units) {
        largest = std::max(largest, unit.id == lost ? 0 : hops_from(unit, site, lost).size());
    }
    return largest;
}

Roster without(Roster site, NodeId lost) {
    std::erase_if(site.units, [&](const Unit& unit) { return unit.id == lost; });
    return site;
}

RC_GTEST_PROP(Survey, FindsTheWorstNeckThatTryingEveryTwoLossesDoes, ()) {
    Roster site{.units = generate_field({.layout = Layout::scatter,
                                         .nodes = *rc::gen::inRange<std::size_t>(1, 14),
                                         .consoles = 0,
                                         .area_km2 = *rc::gen::inRange(1, 6) / 100.0,
                                         .drift_m = 0,
                                         .seed = *rc::gen::arbitrary<std::uint64_t>()})};
    const Survey survey = survey_site(site, range_m);
    std::erase_if(site.units,
                  [&](const Unit& unit) { return std::ranges::binary_search(survey.cut_off, unit.id); });
    const auto is_sound = [&](const Unit& unit) {
        return largest_piece(site, unit.id) + 1 == site.units.size();
    };
    const auto behind = [&](NodeId one, NodeId other) {
        return site.units.size() - 2 - largest_piece(without(site, one), other);
    };
    std::size_t worst = 0;
    for (const Unit& one : site.units) {
        for (const Unit& other : site.units) {
            worst = std::max(
                worst, one.id < other.id && is_sound(one) && is_sound(other) ? behind(one.id, other.id) : 0);
        }
    }
    const std::vector<Neck> necks = survey.necks.value();
    RC_ASSERT((necks.empty() ? 0 : necks.front().behind) == worst);
    for (const Neck& neck : necks) {
        RC_ASSERT(neck.behind == behind(neck.nodes[0], neck.nodes[1]));
    }
}

TEST(Survey, NecksAreLookedForUpToTheLimit) {
    std::vector<Point> places{{0, 0}, {80, 10}, {80, -10}, {160, 0}};
    while (places.size() < neck_search_nodes_max) {
        places.push_back({1000.0 * static_cast<double>(places.size()), 0});
    }
    const std::vector<Neck> necks = survey_site(relays_at(places), range_m).necks.value();
    ASSERT_EQ(necks.size(), 1);
    EXPECT_THAT(necks.front().nodes, ElementsAre(NodeId{2}, NodeId{3}));

    places.push_back({-1000, 0});
    EXPECT_FALSE(survey_site(relays_at(places), range_m).necks);
}

RC_GTEST_PROP(Survey, AgreesWithTryingEveryPairAndEveryLoss, ()) {
    Roster site{.units = generate_field({.layout = Layout::scatter,
                                         .nodes = *rc::gen::inRange<std::size_t>(1, 25),
                                         .consoles = 0,
                                         .area_km2 = *rc::gen::inRange(1, 20) / 100.0,
                                         .drift_m = 0,
                                         .seed = *rc::gen::arbitrary<std::uint64_t>()})};
    const Survey survey = survey_site(site, range_m);
    RC_ASSERT(survey.cut_off.size() == site.units.size() - largest_piece(site));

    std::erase_if(site.units,
                  [&](const Unit& unit) { return std::ranges::binary_search(survey.cut_off, unit.id); });
    std::size_t hops_wide = 0;
    for (const Unit& unit : site.units) {
        for (const auto& [other, hops] : hops_from(unit, site)) {
            hops_wide = std::max(hops_wide, hops);
        }
        const auto weak = std::ranges::find(survey.weak_points, unit.id, &WeakPoint::node);
        const std::size_t cuts_off = weak == survey.weak_points.end() ? 0 : weak->cuts_off;
        RC_ASSERT(cuts_off == site.units.size() - 1 - largest_piece(site, unit.id));
    }
    RC_ASSERT(survey.hops_wide == hops_wide);
}

TEST(Survey, AConsoleThatBridgesTwoSidesIsPointedOut) {
    Roster site = relays_at({{0, 0}, {100, 0}, {200, 0}, {300, 0}, {900, 0}});
    site.units[2].role = Role::console;
    const Survey survey = survey_site(site, range_m);

    EXPECT_THAT(survey.cut_off, ElementsAre(NodeId{5}));
    EXPECT_THAT(survey.rely_on_consoles, ElementsAre(NodeId{4}));
    EXPECT_EQ(survey.hops_wide, 3);
}

TEST(Survey, OnlyAConsoleMayLackAPlace) {
    Roster site = relays_at({{0, 0}, {50, 0}});
    site.units[1].place.reset();
    EXPECT_THAT([&] { (void)survey_site(site, range_m); },
                is_refused_with("node 2 is a relay with no place"));

    site.units[1].role = Role::console;
    EXPECT_THAT(survey_site(site, range_m).unplaced_consoles, ElementsAre(NodeId{2}));
}

TEST(Survey, APlanWithTooManyLinksIsRefused) {
    EXPECT_THAT([] { (void)survey_site(relays_at(std::vector<Point>(65'535)), range_m); },
                is_refused_with("check the range"));
}

TEST(Layouts, EachGivesAboutTwelveNeighboursAtTheStandardDensity) {
    for (const Layout layout : {Layout::hex, Layout::lines, Layout::scatter}) {
        const Roster site{.units = generate_field({.layout = layout})};
        EXPECT_EQ(site.units.size(), 600);
        EXPECT_EQ(std::ranges::count(site.units, Role::console, &Unit::role), 12);
        EXPECT_NEAR(survey_site(site, 520).mean_neighbours(), 12, 1.5);
    }
}

}  // namespace
}  // namespace emberline
