// Consoles that all want a census, while commands make each one slow.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId waiter = node(1);

UnitState long_state_of(NodeId unit) {
    return {50, "the rather long state of no. " + std::to_string(static_cast<unsigned>(unit))};
}

TEST(CensusStory, ConsolesThatWatchDoNotEndASlowCensus) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(5, 12), 10, TrueTime{}, TrueTime{600s});
    Mesh mesh{scenario};
    warm_up(mesh);
    for (const NodeId unit : mesh.nodes()) {
        mesh.call(unit, [&](Node& at, Instant) { at.report_state(long_state_of(unit)); });
    }
    mesh.call(waiter, [](Node& at, Instant now) { at.want_census(now, true); });
    mesh.run_for(10s);
    bool waits = true;
    for (; waits && mesh.now() < TrueTime{150s}; mesh.run_for(2s)) {
        for (const NodeId watcher : nodes(2, 12)) {
            mesh.call(watcher, [](Node& at, Instant now) { at.want_census(now, false); });
        }
        mesh.call(waiter, [&](Node& at, Instant) { waits = at.awaits_census(); });
    }
    ASSERT_FALSE(waits);
    mesh.call(waiter, [&](Node& at, Instant now) {
        for (const NodeId unit : mesh.nodes()) {
            EXPECT_EQ(at.unit(now, unit).heard, true);
            EXPECT_EQ(at.unit(now, unit).state, long_state_of(unit));
        }
    });
}

// A change of key waits for it, and should come after about 90 s even on a larger field.
SEEDED_STORY(OpenBug, ACensusUnderLoadEndsInTimeForAChangeOfKey) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(5, 12), 20, TrueTime{}, TrueTime{120s});
    Mesh mesh{scenario};
    warm_up(mesh);
    for (const NodeId unit : mesh.nodes()) {
        mesh.call(unit, [&](Node& at, Instant) { at.report_state(long_state_of(unit)); });
    }
    mesh.run_for(20s);
    bool waits = true;
    mesh.call(waiter, [](Node& at, Instant now) { at.want_census(now, true); });
    figure("census_s", seconds_until(mesh, [&] {
               mesh.call(waiter, [&](Node& at, Instant) { waits = at.awaits_census(); });
               return !waits;
           }));
}

LinkSurvey survey_links(Mesh& mesh) {
    LinkSurvey survey;
    mesh.call(waiter, [](Node& at, Instant now) { at.want_links(now); });
    seconds_until(mesh, [&] {
        mesh.call(waiter, [&](Node& at, Instant now) { survey = at.links(now); });
        return !survey.is_under_way;
    });
    EXPECT_TRUE(survey.age);
    return survey;
}

TEST(CensusStory, ACensusOfLinksFindsTheOneRelayThatJoinsTwoYards) {
    Mesh mesh{field(bridge_between(8), 1)};
    warm_up(mesh);
    const LinkSurvey survey = survey_links(mesh);
    EXPECT_THAT(survey.map.single_points, ElementsAre(testing::Pair(node(17), 7)));
    EXPECT_THAT(survey.map.apart, IsEmpty());
}

TEST(CensusStory, ACensusOfLinksLeavesTheTableAsItWasAndBlamesNobodyInASoundField) {
    Mesh mesh{field(grid_of(49), 2)};
    warm_up(mesh);
    mesh.call(node(20), [](Node& at, Instant) { at.report_state({50, "open"}); });
    const LinkSurvey survey = survey_links(mesh);
    EXPECT_THAT(survey.map.single_points, IsEmpty());
    EXPECT_THAT(survey.map.apart, IsEmpty());
    EXPECT_LT(20 * survey.map.weak.size(), survey.map.sound.size());
    mesh.call(waiter, [](Node& at, Instant now) { EXPECT_EQ(at.unit(now, node(20)).state.text, "open"); });
}

TEST(CensusStory, EveryAnswerCrossesAFieldThatIsFarLongerThanItIsWide) {
    Mesh mesh{field(ribbon_of(150), 1)};
    warm_up(mesh);
    for (const NodeId unit : mesh.nodes()) {
        mesh.call(unit, [&](Node& at, Instant) { at.report_state(long_state_of(unit)); });
    }
    // One that only watches gets no second call.
    mesh.call(waiter, [](Node& at, Instant now) { at.want_census(now, false); });
    for (bool waits = true; waits && mesh.now() < TrueTime{11min}; mesh.run_for(2s)) {
        mesh.call(waiter, [&](Node& at, Instant) { waits = at.awaits_census(); });
    }
    mesh.call(waiter, [&](Node& at, Instant now) {
        EXPECT_EQ(std::ranges::count_if(mesh.nodes(),
                                        [&](NodeId unit) { return at.unit(now, unit).heard != true; }),
                  0);
    });
}

}  // namespace
}  // namespace emberline
