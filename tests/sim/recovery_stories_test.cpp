// Voters with old disks, cards that lose their last seconds, and voters that die while nobody watches.
#include "scenario/provisioning.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Contains;

void restart(Mesh& mesh, const std::vector<NodeId>& victims, const std::vector<NodeId>& dead = {}) {
    for (const NodeId victim : victims) {
        mesh.crash(victim);
    }
    mesh.run_for(2s);
    for (const NodeId victim : victims) {
        if (std::ranges::count(dead, victim) == 0) {
            mesh.boot(victim);
        }
    }
}

TEST(RecoveryStory, ThreeVotersRestoredFromBackupsDoNotForkTheLog) {
    Mesh mesh{field(yard_of(11), 2)};
    warm_up(mesh);
    const std::vector<NodeId> voters = mesh.status(node(1)).voters;
    const std::vector<NodeId> restored{voters.begin() + 2, voters.begin() + 5};
    std::vector<NodeId> far_side{voters.begin() + 5, voters.end()};
    far_side.push_back(node(2));
    for (const NodeId voter : restored) {
        mesh.act(ActionKind::copy_disk, voter);
    }
    mesh.cut(FaultKind::partition, far_side);
    const Mesh::Label close = mesh.submit(node(1), "close gate 7");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(close).accepted_at.has_value(); }, 20s));

    for (const NodeId voter : restored) {
        mesh.crash(voter);
        mesh.act(ActionKind::restore_disk, voter);
        far_side.push_back(voter);
    }
    mesh.heal();
    mesh.cut(FaultKind::partition, far_side);
    for (const NodeId voter : restored) {
        mesh.boot(voter);
    }
    mesh.submit(node(2), "open gate 7");
    mesh.run_for(60s);
    EXPECT_THAT(mesh.delivered(voters.back()), IsEmpty());

    mesh.heal();
    mesh.run_for(60s);
    EXPECT_THAT(mesh.delivered(voters.back()), ElementsAre("close gate 7", "open gate 7"));
}

SEEDED_STORY(RecoveryStory, EveryRelayLosesItsLastSecondsInAPowerCutAndNothingIsLost) {
    Scenario scenario = field(grid_of(36), 4);
    add_load(scenario, nodes(1, 4), 8, 0s, 30s);
    add_fault(scenario, FaultKind::rollback, nodes(5, 36), 10s, 15s, 3s);
    if (story_seed() % 4 != 0) {  // or else the consoles have batteries
        add_fault(scenario, FaultKind::crash, nodes(1, 4), 10s, 15s);
    }
    figure("stall_s", play(scenario, 60s).stall);
}

TEST(RecoveryStory, TheRelaysLoseTheSecondsThatBothConsolesHadLeaptOverAndNothingIsLost) {
    std::size_t gaps_in_every_log = 0;
    // Few seeds bring that about, so it goes on until one has.
    for (std::uint64_t seed = 1; seed <= (gaps_in_every_log > 0 ? 8 : 64); ++seed) {
        Scenario scenario = field(grid_of(16), 2);
        scenario.seed = seed;
        add_load(scenario, nodes(1, 2), 8, 0s, 11s);
        add_fault(scenario, FaultKind::crash, nodes(1, 2), 10s + 50ms, 10s + 500ms);
        Mesh rehearsal{scenario};
        const auto has_gap = [](Mesh& mesh, NodeId id) { return mesh.status(id).entries_missing > 0; };
        warm_up(rehearsal);
        rehearsal.run_for(10s + 600ms);
        while (!has_gap(rehearsal, node(1)) && !has_gap(rehearsal, node(2)) && rehearsal.now() < 14s) {
            rehearsal.run_for(5ms);
        }

        const TrueTime cut = rehearsal.now() + 100ms;
        // Relays that return late find the messages posted already.
        const TrueTime back = cut + (seed % 2 == 0 ? 5s : 60s);
        add_fault(scenario, FaultKind::rollback, nodes(3, 16), cut, back, 3s);
        add_fault(scenario, FaultKind::crash, nodes(1, 2), cut, cut + 5s);
        Mesh mesh{scenario};
        warm_up(mesh);
        mesh.run_for(back + 12s);
        gaps_in_every_log +=
            std::ranges::all_of(nodes(1, 16), [&](NodeId id) { return has_gap(mesh, id); }) ? 1 : 0;
        EXPECT_TRUE(makes_progress(mesh, 60s)) << seed;
    }
    EXPECT_GT(gaps_in_every_log, 0U);
}

TEST(RecoveryStory, AnyNumberOfVotersMayRestartWhileOneIsLost) {
    for (std::ptrdiff_t restarted = 1; restarted <= 8; ++restarted) {
        Mesh mesh{field(yard_of(11), 2)};
        warm_up(mesh);
        const std::vector<NodeId> voters = mesh.status(node(1)).voters;
        restart(mesh, {voters.begin(), voters.begin() + restarted + 1}, {voters.front()});
        EXPECT_TRUE(makes_progress(mesh, 60s)) << restarted;
    }
}

TEST(RecoveryStory, WithTwoVotersDeadAfterAPowerCutTheStatusSaysThatNoQuorumRemains) {
    Mesh mesh{field(grid_of(16), 2)};
    warm_up(mesh);
    const std::vector<NodeId> voters = mesh.status(node(1)).voters;
    restart(mesh, mesh.nodes(), {voters.begin(), voters.begin() + 2});
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(60s);
    const NodeStatus status = mesh.status(node(1));
    ASSERT_TRUE(status.pause);
    EXPECT_EQ(status.pause->cause, PauseCause::voters);
    EXPECT_EQ(status.voters_to_spare, -1);
    EXPECT_THAT(status.voters_missing, testing::ElementsAre(voters[0], voters[1]));

    mesh.boot(voters.front());
    mesh.run_for(60s);
    EXPECT_THAT(mesh.delivered(voters.back()), Contains("close gate 7"));
}

TEST(RecoveryStory, ASmallMeshResumesAfterAPowerCutThoughAVoterStartedAtThePresent) {
    Scenario scenario = field(yard_of(6), 1);
    add_load(scenario, {node(1)}, 5, 0s, 10s);
    Mesh mesh{scenario};
    mesh.run_for(15s - mesh.now());
    mesh.crash(node(5));
    mesh.act(ActionKind::wipe_disk, node(5));
    mesh.boot(node(5));
    mesh.call(node(5), [](Node& relay, Instant now) { relay.start_at_present(now); });
    mesh.run_for(30s);
    ASSERT_GT(mesh.status(node(5)).first_index, 1U);
    for (int cut = 0; cut < 2; ++cut) {
        restart(mesh, mesh.nodes(), {});
        const Mesh::Label command = mesh.submit(node(1), "after cut " + std::to_string(cut));
        EXPECT_TRUE(
            mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 60s));
        mesh.run_for(10s);
        EXPECT_EQ(mesh.status(node(1)).voters_to_spare, 1);
    }
}

TEST(RecoveryStory, VotersThatDieWhileNoConsoleIsOnAreReplaced) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up(mesh);
    mesh.crash(node(1));
    mesh.crash(node(2));
    const std::vector<NodeId> voters = mesh.status(node(3)).voters;
    for (const NodeId voter : std::span{voters}.first(5)) {
        mesh.crash(voter);
        mesh.run_for(3min);
    }
    mesh.boot(node(1));
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(RecoveryStory, AMeshIsFoundedThoughItsFirstFiveFoundersAreDeadOnArrival) {
    Scenario scenario = incident_field();
    const std::vector<Founder> founders = provision_run(scenario).front().founders;
    for (const Founder& founder : std::span{founders}.first(5)) {
        add_fault(scenario, FaultKind::crash, {founder.node}, -scenario.warmup);
    }
    Mesh mesh{scenario};
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh));
    EXPECT_EQ(mesh.status(node(1)).voters_to_spare, 4);
}

// A fifth of a wide field is lost at once, where it takes most voters.
TEST(RecoveryStory, NoBlastTakesAMajorityOfTheVoters) {
    Scenario scenario = field(grid_of(400), 2);
    scenario.warmup = 120s;
    Mesh mesh{scenario};
    warm_up(mesh);
    const std::vector<NodeId> voters = mesh.status(node(1)).voters;
    const auto voters_in = [&](const std::vector<NodeId>& lost) {
        return std::ranges::count_if(lost, [&](NodeId id) { return std::ranges::count(voters, id) > 0; });
    };
    std::vector<NodeId> worst;
    for (const ScenarioNode& centre : scenario.nodes) {
        worst =
            std::max(worst, relays_near(scenario, centre.place, 80),
                     [&](const auto& one, const auto& other) { return voters_in(one) < voters_in(other); });
    }
    EXPECT_LE(voters_in(worst), 4);
}

SEEDED_STORY(RecoveryStory, AConsoleWithASlowCardDelaysOnlyItsOwnCommands) {
    Scenario scenario = field(grid_of(25), 4);
    add_load(scenario, nodes(1, 4), 8, 0s, 30s);
    scenario.faults.push_back({.at = -5s, .kind = FaultKind::slow_disk, .nodes = {node(1)}, .sync_time = 2s});
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(45s);
    for (const auto& [label, command] : mesh.submitted()) {
        figure(command.console == node(1) ? "own_wait_s" : "others_wait_s",
               to_seconds(command.accepted_at.value() - command.at));
    }
}

}  // namespace
}  // namespace emberline
