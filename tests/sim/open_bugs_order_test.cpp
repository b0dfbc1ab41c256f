// The known issues in which the order stops or stalls. Each story states the promise, and is
// expected to miss it.
#include "core/base/require.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

// In seconds, among the commands of every console but node 1.
double longest_wait_of_the_others(const Mesh& mesh) {
    Duration longest{};
    for (const auto& [label, command] : mesh.submitted()) {
        if (command.console != node(1)) {
            longest = std::max(longest, command.accepted_at.value_or(mesh.now()) - command.at);
        }
    }
    return to_seconds(longest);
}

// They are relays, so that every console stays on.
std::vector<NodeId> some_voters(Mesh& mesh, std::size_t count) {
    std::vector<NodeId> voters = mesh.status(node(1)).voters;
    std::erase_if(voters, [&](NodeId id) { return mesh.host(id).config().role == Role::console; });
    require(voters.size() >= count, "the story's field has enough relays that vote");
    voters.resize(count);
    return voters;
}

TEST(OpenBug, TheOrderGoesOnWhenFiveVotersBurnAtOnce) {
    Mesh mesh{field(yard_of(20), 2)};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    std::ranges::for_each(some_voters(mesh, 5), [&](NodeId id) { mesh.crash(id); });
    expect_open_bug([&] { EXPECT_TRUE(makes_progress(mesh, 5min)); });  // known issue: voters-lost
}

TEST(OpenBug, SixOfNineVotersGoOnAfterAPowerCut) {
    Mesh mesh{field(yard_of(20), 2)};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    const std::vector<NodeId> dead = some_voters(mesh, 3);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(5s);
    for (const NodeId id : mesh.nodes()) {
        if (std::ranges::count(dead, id) == 0) {
            mesh.boot(id);
        }
    }
    expect_open_bug([&] { EXPECT_TRUE(makes_progress(mesh, 5min)); });  // known issue: voters-lost
}

// In seconds, from the power's return until a relay has caught up.
double wait_after_a_power_cut(const std::vector<NodeId>& stay_off) {
    Mesh mesh{field(yard_of(20), 2)};
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh));
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(5s);
    for (const NodeId id : mesh.nodes()) {
        if (std::ranges::count(stay_off, id) == 0) {
            mesh.boot(id);
        }
    }
    const TrueTime returned = mesh.now();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(node(20)).caught_up; }, 3min));
    return to_seconds(mesh.now() - returned);
}

SEEDED_STORY(OpenBug, TheOrderResumesInFiveSecondsAfterAPowerCut) {
    figure("resumed_s", wait_after_a_power_cut({}));
    figure("without_a_console_s", wait_after_a_power_cut({node(2)}));
}

SEEDED_STORY(OpenBug, APowerCutTakesNoLongerIfNoConsoleReturns) {
    const double usual = wait_after_a_power_cut({node(2)});
    const double with_none = wait_after_a_power_cut({node(1), node(2)});
    figure("added_s", with_none - usual);
}

TEST(OpenBug, TheOrderResumesIfTheRelaysCardsLoseAllOfAShortBoot) {
    Mesh mesh{field(yard_of(10), 1)};
    warm_up(mesh);
    for (const ActionKind kind : {ActionKind::copy_disk, ActionKind::restore_disk}) {
        ASSERT_TRUE(makes_progress(mesh, 1min));
        std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
        std::ranges::for_each(nodes(2, 10), [&](NodeId relay) { mesh.act(kind, relay); });
        std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.boot(id); });
    }
    expect_open_bug([&] { EXPECT_TRUE(makes_progress(mesh, 5min)); });  // known issue: short-boot-lost
}

TEST(OpenBug, AMeshOfSixBeginsThoughOneUnitIsDeadOnArrival) {
    Scenario scenario = field(yard_of(6), 1);
    add_fault(scenario, FaultKind::crash, {node(6)}, -scenario.warmup);
    Mesh mesh{scenario};
    warm_up(mesh);
    expect_open_bug([&] { EXPECT_TRUE(makes_progress(mesh, 5min)); });  // known issue: founder-missing
}

SEEDED_STORY(OpenBug, AConsoleThatCrashesDelaysNobodyElse) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 3, 0s, 90s);
    for (TrueTime at = 10s; at < 90s; at += 30s) {
        add_fault(scenario, FaultKind::crash, {node(1)}, at, at + 20s);
    }
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(100s);
    figure("others_wait_s", longest_wait_of_the_others(mesh));
}

}  // namespace
}  // namespace emberline
