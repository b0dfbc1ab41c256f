#include "radio/script.h"

#include <fmt/core.h>

#include "radio/bench_air.h"

namespace emberline {
namespace {

using testing::ElementsAre;

Fault fault(FaultKind kind, TrueTime at, TrueTime until, Duration age = {}) {
    return {at, until, kind, {NodeId{1}}, age};
}

// One console's actions, with its first boot at some time before -10 s shown as "first".
std::vector<std::string> story_of(std::vector<Fault> faults, const std::vector<TrueTime>& offers = {}) {
    Scenario scenario = stations_at({0});
    scenario.warmup = 20s;
    scenario.faults = std::move(faults);
    for (const TrueTime at : offers) {
        scenario.commands.push_back({at, NodeId{1}, 10});
    }
    std::vector<std::string> story;
    for (const Action& action : script_of(scenario)) {
        story.push_back(fmt::format(
            "{} {}{}{}", action.at == first_boot_time(scenario, 0) ? "first" : std::to_string(action.at / 1s),
            action_kind_names.at(static_cast<std::size_t>(action.kind)), action.install ? " install" : "",
            action.disk_full ? " full" : ""));
    }
    return story;
}

TEST(Script, NodesBootAllOverTheFirstTenSeconds) {
    Scenario scenario = stations_at(std::vector<double>(100, 0));
    scenario.warmup = 120s;
    const std::vector<Action> script = script_of(scenario);
    ASSERT_EQ(script.size(), 100);
    EXPECT_NEAR(to_seconds(script.front().at), -119.5, 0.5);
    EXPECT_NEAR(to_seconds(script.back().at), -110.5, 0.5);
}

TEST(Script, OverlappingAndAdjoiningPowerCutsAreOneOutage) {
    EXPECT_THAT(story_of({fault(FaultKind::crash, 10s, 30s), fault(FaultKind::wipe, 20s, 25s),
                          fault(FaultKind::crash, 30s, 40s)}),
                ElementsAre("first boot install", "10 power_off", "20 wipe_disk", "40 boot"));
}

TEST(Script, APauseAndAFullDiskOutlastARestart) {
    EXPECT_THAT(story_of({fault(FaultKind::pause, 5s, 30s), fault(FaultKind::disk_full, 6s, 31s),
                          fault(FaultKind::crash, 10s, 20s)}),
                ElementsAre("first boot install", "5 pause", "6 fill_disk", "10 power_off", "20 boot full",
                            "20 pause", "30 resume", "31 free_disk"));
}

TEST(Script, TheSlowestOfOverlappingSlowDisksApplies) {
    Scenario scenario = stations_at({0});
    scenario.faults = {{10s, 40s, FaultKind::slow_disk, {NodeId{1}}, {}, 100ms},
                       {20s, 30s, FaultKind::slow_disk, {NodeId{1}}, {}, 2s}};
    std::vector<std::pair<TrueTime, Duration>> paces;
    for (const Action& action : script_of(scenario)) {
        if (action.kind == ActionKind::pace_disk) {
            paces.emplace_back(action.at, action.sync_time);
        }
    }
    using testing::Pair;
    EXPECT_THAT(paces, ElementsAre(Pair(10s, 100ms), Pair(20s, 2s), Pair(30s, 100ms), Pair(40s, 0s)));
}

TEST(Script, ARollbackRestoresACopyOrAnEmptyFolder) {
    EXPECT_THAT(
        story_of({fault(FaultKind::rollback, 10s, 20s, 7s), fault(FaultKind::rollback, 30s, forever, 60s)}),
        ElementsAre("first boot install", "3 copy_disk", "10 power_off", "10 restore_disk", "20 boot",
                    "30 power_off", "30 wipe_disk"));
}

TEST(Script, OnlyAWipeTakesTheFoundersEntryFromANodeThatHasNotBooted) {
    EXPECT_THAT(story_of({fault(FaultKind::crash, -20s, 5s)}), ElementsAre("5 boot install"));
    EXPECT_THAT(story_of({fault(FaultKind::wipe, -20s, 5s)}), ElementsAre("-20 wipe_disk", "5 boot"));
}

TEST(Script, ACommandOfferedToAConsoleThatIsDownOrPausedIsNotSubmitted) {
    EXPECT_THAT(
        story_of({fault(FaultKind::crash, 10s, 20s), fault(FaultKind::pause, 30s, forever)},
                 {9s, 10s, 20s, 30s}),
        ElementsAre("first boot install", "9 submit", "10 power_off", "20 boot", "20 submit", "30 pause"));
}

}  // namespace
}  // namespace emberline
