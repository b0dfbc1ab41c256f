// Power cuts, and disks that are empty, old, full or damaged.
#include "core/replica/log/log_records.h"
#include "sim/gate_story.h"
#include "sim/simulated_register.h"
#include "sim/swarm/simulated_gate.h"

namespace emberline {
namespace {

SEEDED_STORY(DiskStory, ARelayThatRebootsEveryTwentySecondsMissesNothingAndDelaysNobody) {
    Scenario scenario = field(grid_of(25), 3);
    add_load(scenario, nodes(1, 3), 2, 0s, 200s);
    Mesh rehearsal{scenario};
    warm_up(rehearsal);
    const NodeId voter = rehearsal.status(node(1)).voters.back();
    for (TrueTime at = 10s; at < 200s; at += 20s) {
        add_fault(scenario, FaultKind::crash, {voter}, at, at + 1s);
    }
    figure("stall_s", play(scenario, 230s).stall);
}

SEEDED_STORY(DiskStory, AfterABlackoutWithStaleDisksDeliveryResumesWithinThirtySeconds) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 3, 0s, 70s);
    Mesh rehearsal{scenario};
    rehearsal.run_for(80s);
    const std::vector<NodeId> voters = rehearsal.status(node(1)).voters;
    add_fault(scenario, FaultKind::crash, nodes(1, 100), 20s, 30s);
    add_fault(scenario, FaultKind::wipe, {node(2), voters.at(0)}, 20s, 30s);
    add_fault(scenario, FaultKind::rollback, {node(1), voters.at(1)}, 20s, 30s, 10s);
    figure("resumed_s", play(scenario, 100s).resumes.at(0).took);
}

TEST(DiskStory, AVoterThatTheOrderWaitsForIsRefilledAtFullSpeed) {
    Scenario scenario = field(yard_of(3), 1);
    add_load(scenario, {node(1)}, 10, 0s, 70s);
    add_fault(scenario, FaultKind::crash, {node(2)}, 1s, 70s);
    add_fault(scenario, FaultKind::crash, {node(3)}, 60s, 70s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(71s);
    EXPECT_TRUE(makes_progress(mesh, 90s));
}

TEST(DiskStory, AWipedRelayGetsTheSameCommandsAtTheSameIndexes) {
    Mesh mesh{field(line_of(5), 1)};
    warm_up(mesh);
    mesh.submit(node(1), "open gate 7");
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(10s);
    mesh.crash(node(5));
    mesh.act(ActionKind::wipe_disk, node(5));
    EXPECT_THAT(mesh.delivered(node(5)), IsEmpty());
    mesh.boot(node(5));
    mesh.run_for(30s);
    EXPECT_THAT(mesh.delivered(node(5)), ElementsAre("open gate 7", "close gate 7"));
}

TEST(DiskStory, AnAcceptedCommandOutlivesItsConsoleAndAPowerCut) {
    Mesh mesh{field(grid_of(16), 2)};
    warm_up(mesh);
    const Mesh::Label command = mesh.submit(node(1), "evacuate sector 4");
    while (!mesh.submitted().at(command).accepted_at && mesh.now() < 10s) {
        mesh.run_for(100us);
    }
    for (const NodeId victim : mesh.nodes()) {
        mesh.crash(victim);
    }
    for (const NodeId survivor : nodes(2, 16)) {
        mesh.boot(survivor);
    }
    mesh.run_for(30s);
    EXPECT_THAT(mesh.delivered(node(16)), ElementsAre("evacuate sector 4"));
}

TEST(DiskStory, ARolledBackConsoleRepeatsNothing) {
    Mesh mesh{field(grid_of(16), 2)};
    warm_up(mesh);
    mesh.submit(node(1), "sound the siren once");
    mesh.run_for(6ms);
    mesh.act(ActionKind::copy_disk, node(1));
    mesh.run_for(10s);
    mesh.submit(node(1), "all clear");
    mesh.run_for(10s);
    mesh.crash(node(1));
    mesh.act(ActionKind::restore_disk, node(1));
    mesh.boot(node(1));
    mesh.run_for(30s);
    EXPECT_THAT(mesh.delivered(node(1)), ElementsAre("sound the siren once", "all clear"));
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(DiskStory, NoCommandOfARolledBackConsoleFollowsTheUrgentOneThatCameAfterIt) {
    for (const NodeId second : {node(1), node(2)}) {
        Mesh mesh{field(yard_of(12), 2)};
        mesh.cut(FaultKind::partition, {node(1)});
        warm_up(mesh);
        mesh.submit(node(1), to_gate("open", node(7)));
        mesh.run_for(1s);
        mesh.act(ActionKind::copy_disk, node(1));
        mesh.submit(second, to_gate("close", node(7), true));
        if (second == node(1)) {
            mesh.heal();
        }
        mesh.run_for(30s);

        mesh.crash(node(1));
        mesh.act(ActionKind::restore_disk, node(1));
        mesh.boot(node(1));
        mesh.heal();
        mesh.run_for(30s);
        EXPECT_THAT(moves_of(mesh, node(7)), ElementsAre("close"));
    }
}

// The console sees what it would see after a plain restart with no "close", so it sends the "open". But its
// age has no bound.
TEST(DiskStory, NoGateOpensForARolledBackConsoleThoughTheUrgentCloseWasOnNoOtherDisk) {
    for (const bool is_rolled_back : {false, true}) {
        Mesh mesh{field(yard_of(12), 2)};
        SimulatedGate gate{mesh, node(7)};
        const auto run_for = [&](Duration time) {
            for (const TrueTime end = mesh.now() + time; mesh.now() < end; mesh.run_for(200ms)) {
                gate.step();
            }
        };
        warm_up(mesh);
        mesh.cut(FaultKind::partition, {node(1)});
        run_for(30s);
        mesh.submit(node(1), to_gate("open", node(7)));
        run_for(1s);
        if (is_rolled_back) {
            mesh.act(ActionKind::copy_disk, node(1));
            mesh.submit(node(1), to_gate("close", node(7), true));
            run_for(1s);
            mesh.crash(node(1));
            mesh.act(ActionKind::restore_disk, node(1));
            mesh.boot(node(1));
        }
        mesh.heal();
        run_for(60s);
        EXPECT_THAT(moves_of(mesh, node(7)), ElementsAre("open"));
        EXPECT_EQ(gate.moves().size(), is_rolled_back ? 0U : 1U);
    }
}

TEST(DiskStory, NothingIsAcceptedWhileMostVotersCannotSave) {
    Mesh mesh{field(yard_of(5), 1)};
    warm_up(mesh);
    for (const NodeId voter : nodes(3, 5)) {
        mesh.act(ActionKind::fill_disk, voter);
    }
    const Mesh::Label command = mesh.submit(node(1), "close gate 7");
    mesh.run_for(30s);
    EXPECT_FALSE(mesh.submitted().at(command).accepted_at);
    EXPECT_TRUE(mesh.status(node(3)).disk_failing);

    for (const NodeId voter : nodes(3, 5)) {
        mesh.act(ActionKind::free_disk, voter);
    }
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(DiskStory, ARelayWithAFullDiskSaysSoAndKeepsForwarding) {
    Mesh mesh{field(bridge_between(6), 1)};
    warm_up(mesh);
    const NodeId bridge = node(13);
    mesh.act(ActionKind::fill_disk, bridge);
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(15s);
    EXPECT_THAT(mesh.delivered(node(2)), ElementsAre("close gate 7"));
    EXPECT_THAT(mesh.delivered(bridge), IsEmpty());
    EXPECT_THAT(mesh.status(bridge).summary, testing::HasSubstr("no space left"));
}

TEST(DiskStory, DamageIsReportedAndRefilledFromNeighbours) {
    Scenario scenario = field(grid_of(16), 2);
    add_load(scenario, nodes(1, 2), 2, 0s, 10s);
    Mesh mesh{scenario};
    mesh.run_for(80s);
    ASSERT_TRUE(mesh.host(node(7)).disk().damage_entry());
    mesh.crash(node(8));
    ASSERT_TRUE(mesh.host(node(8)).disk().damage_record());
    mesh.boot(node(8));
    EXPECT_THAT(mesh.status(node(8)).alarms, testing::Not(IsEmpty()));
    EXPECT_TRUE(makes_progress(mesh));
    EXPECT_GT(mesh.status(node(7)).entries_refilled, 0);
}

TEST(DiskStory, AnOrderToStartAtThePresentDoesNotOutlastCatchingUp) {
    Mesh mesh{field(grid_of(16), 2)};
    warm_up(mesh);
    mesh.crash(node(16));
    mesh.boot(node(16));
    mesh.call(node(16), [](Node& relay, Instant now) { relay.start_at_present(now); });
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(16)).caught_up; }, 60s));
    mesh.run_for(2s);
    mesh.crash(node(16));
    EXPECT_FALSE(mesh.host(node(16)).disk().folder.records.contains(log_late_start_key));
}

TEST(DiskStory, OnlyANeighbourThatHasBeenInTheMeshSpendsAnOrderToStartAtThePresent) {
    for (const bool is_in_mesh : {true, false}) {
        Mesh mesh{field(yard_of(12), 1)};
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        for (const NodeId off : {node(1), node(11), node(12)}) {
            mesh.crash(off);
        }
        if (!is_in_mesh) {
            mesh.cut(FaultKind::partition, {node(11), node(12)});
        }
        mesh.run_for(20s);
        mesh.boot(node(11));
        mesh.boot(node(12));
        mesh.call(node(12), [](Node& relay, Instant now) { relay.start_at_present(now); });
        mesh.run_for(30s);
        EXPECT_NE(mesh.host(node(12)).disk().folder.records.contains(log_late_start_key), is_in_mesh);
    }
}

TEST(DiskStory, ANodeTellsOfNoKeyThatItHasNotSaved) {
    const Scenario scenario = field(yard_of(12), 1);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    warm_up(mesh);
    mesh.run_for(5s);
    mesh.host(node(12)).disk().full = true;
    office.sign({.revoked = {node(11)}});
    ASSERT_TRUE(office.hand_to(node(1)));
    ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(1)); }, 60s));
    mesh.run_for(30s);
    EXPECT_EQ(mesh.status(node(12)).revocation.key, 0);
    mesh.host(node(12)).disk().full = false;
    EXPECT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(12)); }, 60s));
}

TEST(DiskStory, AReplacementThatStartsAtThePresentSaysWhere) {
    Scenario scenario = field(grid_of(16), 2);
    add_load(scenario, nodes(1, 2), 3, 0s, 20s);
    add_fault(scenario, FaultKind::wipe, {node(16)}, 0s, 30s);
    Mesh mesh{scenario};
    mesh.run_for(90s);
    mesh.call(node(16), [](Node& relay, Instant now) { relay.start_at_present(now); });
    mesh.run_for(20s);
    EXPECT_TRUE(makes_progress(mesh));
    EXPECT_EQ(mesh.status(node(16)).first_index, scenario.commands.size() + 1);
}

}  // namespace
}  // namespace emberline
