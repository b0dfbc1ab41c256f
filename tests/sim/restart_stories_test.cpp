// A node cannot tell an old disk from its own, nor a restart from a power cut. Until it has proof of the
// present, it must claim neither a whole log nor an age.
#include "sim/stories.h"

namespace emberline {
namespace {

std::vector<NodeId> non_voters(Mesh& mesh) {
    std::vector<NodeId> relays = mesh.nodes();
    std::erase_if(relays, [&](NodeId id) { return mesh.status(id).voter || mesh.status(id).source; });
    return relays;
}

// The simulator holds each such reading against the truth.
Freshness freshness_at(Mesh& mesh, NodeId reader, LogIndex index) {
    Freshness freshness;
    mesh.call(reader, [&](Node& at, Instant now) {
        const Agreement& agreement = mesh.host(reader).agreement();
        ASSERT_GE(at.status(now).delivered, index);
        freshness = at.freshness(now, *agreement.entry_of_all_histories(index));
        agreement.aged(*agreement.entry_of_all_histories(index), freshness, mesh.now());
    });
    return freshness;
}

bool a_day_may_have_passed(Mesh& mesh, NodeId reader, LogIndex index) {
    return freshness_at(mesh, reader, index).age_max.value_or(25h) > 24h;
}

// Whenever it first says so, it has that many entries.
testing::AssertionResult catches_up_with(Mesh& mesh, NodeId id, LogIndex entries, Duration limit = 60s) {
    if (!mesh.run_until([&] { return mesh.status(id).caught_up; }, limit)) {
        return testing::AssertionFailure() << mesh.status(id).summary;
    }
    const LogIndex delivered = mesh.status(id).delivered;
    return delivered >= entries ? testing::AssertionSuccess()
                                : testing::AssertionFailure() << "only " << delivered;
}

TEST(RestartStory, OldDisksThatHearOnlyEachOtherNeverClaimToHaveCaughtUp) {
    Mesh mesh{field(yard_of(14), 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    const std::vector<NodeId> island{spare.at(0), spare.at(1), spare.at(2)};
    // Each goes off at another time, so some have a later commit point than the others' time.
    for (const NodeId id : island) {
        mesh.submit(node(1), "close gate " + std::to_string(static_cast<int>(id)));
        mesh.run_for(20s);
        mesh.crash(id);
    }
    mesh.submit(node(1), "open the gates");
    mesh.run_for(20s);

    mesh.cut(FaultKind::partition, island);
    mesh.boot(island[0]);
    mesh.boot(island[1]);
    mesh.run_for(60s);
    mesh.boot(island[2]);
    mesh.run_for(3min);
    for (const NodeId id : island) {
        EXPECT_EQ(mesh.status(id).delivered, 3);
        EXPECT_FALSE(mesh.status(id).caught_up);
        EXPECT_EQ(mesh.status(id).pause.value().cause, PauseCause::catching_up);
    }
    mesh.heal();
    for (const NodeId id : island) {
        EXPECT_TRUE(catches_up_with(mesh, id, 4));
    }
}

TEST(RestartStory, ANeighbourThatIsItselfCutOffProvesNothing) {
    Mesh mesh{field(yard_of(14), 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    mesh.crash(spare.at(0));
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(20s);
    mesh.cut(FaultKind::partition, {spare.at(0), spare.at(1)});
    mesh.submit(node(1), "open gate 7");
    mesh.run_for(20s);

    mesh.boot(spare.at(0));
    mesh.run_for(2min);
    EXPECT_THAT(mesh.delivered(spare.at(0)), ElementsAre("close gate 7"));
    EXPECT_FALSE(mesh.status(spare.at(0)).caught_up);
}

TEST(RestartStory, ANodeThatFollowsLiveTrafficHasNotCaughtUpWhileItRefills) {
    Scenario scenario = field(yard_of(14), 2);
    add_load(scenario, nodes(1, 2), 10, 0s, 200s);
    Mesh mesh{scenario};
    warm_up(mesh);
    const NodeId relay = non_voters(mesh).front();
    mesh.crash(relay);
    mesh.run_for(100s);
    const LogIndex before_its_boot = mesh.status(node(1)).delivered;
    mesh.boot(relay);
    EXPECT_TRUE(catches_up_with(mesh, relay, before_its_boot, 3min));
}

// A new source's commands are stamped, and accepted, ahead of mesh time.
TEST(RestartStory, ANodeThatBootsDuringAHeadStartOwesWhatWasAcceptedInIt) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        Scenario scenario = field(yard_of(14), 2);
        scenario.seed = seed;
        scenario.radio.loss_min = scenario.radio.loss_max = 0;
        Mesh mesh{scenario};
        warm_up(mesh);
        const std::vector<NodeId> island = non_voters(mesh);
        mesh.crash(island.front());
        mesh.call(node(1), [](Node& console, Instant now) { console.sign_off(now); });
        mesh.run_for(20s);
        mesh.call(node(1), [](Node& console, Instant now) { console.sign_on(now); });
        mesh.submit(node(1), "open gate 7");
        ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(island.back()) == 1; }, 60s));

        mesh.cut(FaultKind::partition, island);
        const Mesh::Label close = mesh.submit(node(1), "close gate 7");
        ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(close).accepted_at.has_value(); }, 60s));
        mesh.boot(island.front());
        mesh.run_for(10s);
        EXPECT_FALSE(mesh.status(island.front()).caught_up);
        mesh.heal();
        EXPECT_TRUE(catches_up_with(mesh, island.front(), 2));
    }
}

TEST(RestartStory, EveryNodeOfAnIdleFieldCatchesUpAfterAPowerCut) {
    Mesh mesh{incident_field()};
    warm_up(mesh);
    mesh.submit(node(1), "evening");
    mesh.run_for(3min);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(1h);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.boot(id); });
    ASSERT_TRUE(catches_up_with(mesh, node(1), 1));
    mesh.run_for(25s);
    for (const NodeId id : mesh.nodes()) {
        EXPECT_TRUE(catches_up_with(mesh, id, 1, 0s));
    }
}

// The simulator fails on a frame that is too long.
TEST(RestartStory, AHelloHasRoomForOffersOfTimeBesideACensusAndTheWaysToThirtyTwoConsoles) {
    Mesh mesh{field(yard_of(64), 32)};
    warm_up(mesh);
    mesh.run_for(60s);
    std::vector<NodeId> spare = non_voters(mesh);
    std::erase_if(spare, [](NodeId id) { return id <= node(32); });
    for (const NodeId id : mesh.nodes()) {
        mesh.call(id, [](Node& at, Instant) { at.report_state({50, std::string(32, 'x')}); });
    }
    mesh.call(node(1), [](Node& console, Instant now) { console.want_census(now, true); });
    std::ranges::for_each(spare, [&](NodeId id) { mesh.crash(id); });
    std::ranges::for_each(spare, [&](NodeId id) { mesh.boot(id); });
    for (const NodeId id : spare) {
        EXPECT_TRUE(catches_up_with(mesh, id, 0));
    }
}

// The voters' last saved time is well before the command's stamp, and an hour is missing after it.
TEST(AgeStory, ACommandFromBeforeAPowerCutIsNeverYoung) {
    int delivered = 0;
    for (std::uint64_t seed = 1; seed <= 12; ++seed) {
        Scenario scenario = field(grid_of(12), 3);
        scenario.seed = seed;
        Mesh mesh{scenario};
        warm_up(mesh);
        std::vector<NodeId> first = mesh.status(node(1)).voters;
        std::erase(first, node(1));
        first.resize(5);
        std::ranges::for_each(first, [&](NodeId id) { mesh.crash(id); });
        mesh.run_for(15s);
        mesh.submit(node(1), Submission{.payload = {'o', 'p', 'e', 'n'}});
        const TrueTime sent = mesh.now();
        mesh.run_for(5s);
        std::ranges::for_each(mesh.running(), [&](NodeId id) { mesh.crash(id); });
        mesh.run_for(1h);
        // Those that never saw the command may have the air to themselves at first.
        std::ranges::for_each(first, [&](NodeId id) { mesh.boot(id); });
        mesh.run_for(4s * (seed - 1));
        for (const NodeId id : mesh.nodes()) {
            if (!mesh.host(id).is_up()) {
                mesh.boot(id);
            }
        }
        mesh.run_for(60s);
        for (const NodeId id : mesh.nodes()) {
            if (mesh.status(id).delivered > 0) {
                ++delivered;
                const Freshness freshness = freshness_at(mesh, id, 1);
                EXPECT_GE(freshness.age.value_or(Duration::max()), mesh.now() - sent) << seed;
                EXPECT_TRUE(freshness.catch_up);
            }
        }
        mesh.submit(node(1), "morning");
        mesh.run_for(5s);
        EXPECT_THAT(freshness_at(mesh, first[0], mesh.status(node(1)).delivered).age,
                    testing::Optional(testing::Lt(10s)));
    }
    EXPECT_GT(delivered, 0);
}

TEST(AgeStory, ARestartedNodeKnowsTheAgesOfLaterCommandsOnly) {
    Mesh mesh{field(yard_of(14), 2)};
    warm_up(mesh);
    const NodeId gate = non_voters(mesh).front();
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(5s);
    mesh.crash(gate);
    mesh.boot(gate);
    mesh.run_for(3s);  // a stamp within a head start of the boot may have been made before it
    ASSERT_TRUE(catches_up_with(mesh, gate, 1));
    mesh.run_for(3s);
    mesh.submit(node(1), "open gate 7");
    mesh.run_for(20s);
    EXPECT_EQ(freshness_at(mesh, gate, 1).age, std::nullopt);
    EXPECT_THAT(freshness_at(mesh, gate, 2).age,
                testing::Optional(testing::AllOf(testing::Ge(20s), testing::Le(22s))));
}

// Its saved stamps lead mesh time, and a leap to them would look as if the field had been off.
TEST(AgeStory, AConsoleThatRestartsJustAfterItSignsOnExpiresNoEarlierCommand) {
    Mesh mesh{field(yard_of(12), 2)};
    warm_up(mesh);
    mesh.submit(node(1), {.payload = {1}, .expiry = 1h, .expiry_travels = true});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(12)) == 1; }, 30s));
    const auto reads_expired = [&] {
        bool is_expired = false;
        mesh.call(node(12), [&](Node& relay, Instant now) {
            const Entry entry = relay.entry(1).value();
            is_expired = relay.freshness(now, entry).expiry != Expiry::live;
        });
        return is_expired;
    };
    ASSERT_FALSE(reads_expired());
    for (int round = 0; round < 10 && !reads_expired(); ++round) {
        mesh.call(node(2), [](Node& console, Instant now) { console.sign_off(now); });
        mesh.run_for(40s);
        mesh.call(node(2), [](Node& console, Instant now) { console.sign_on(now); });
        mesh.submit(node(2), "again " + std::to_string(round));
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).pending > 0; }, 60s));
        mesh.run_for(100ms);
        mesh.crash(node(2));
        mesh.boot(node(2));
        mesh.run_for(20s);
    }
    EXPECT_FALSE(reads_expired());
}

// The view that admits it can come before any neighbour has told it the name of the clock.
TEST(AgeStory, ARestartedConsoleThatHasCaughtUpCallsNoLiveCommandExpired) {
    Scenario scenario = field(grid_of(9), 3);
    scenario.radio.loss_min = scenario.radio.loss_max = 0.3;
    add_load(scenario, nodes(2, 2), 4, 0s, 1h);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.run_for(10s);
    const LogIndex earlier = mesh.status(node(3)).delivered;
    ASSERT_GT(earlier, 0);
    for (int round = 0; round < 200; ++round) {
        mesh.crash(node(3));
        mesh.run_for(1s);
        mesh.boot(node(3));
        ASSERT_TRUE(catches_up_with(mesh, node(3), earlier));
        ASSERT_FALSE(a_day_may_have_passed(mesh, node(3), earlier)) << round;
        mesh.run_for(5s);
    }
}

TEST(AgeStory, AfterAPowerCutToTheWholeFieldNoEarlierCommandHasAnUpperBound) {
    Mesh mesh{field(grid_of(16), 2)};
    warm_up(mesh);
    mesh.submit(node(1), "open gate 7");
    mesh.run_for(10s);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(1h);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.boot(id); });
    ASSERT_TRUE(catches_up_with(mesh, node(1), 1));
    mesh.run_for(30s);
    for (const NodeId id : mesh.nodes()) {
        EXPECT_TRUE(a_day_may_have_passed(mesh, id, 1));
    }
}

// All but one relay are off for a while. That one has the later time, and is still cut off.
void outlast_the_field(Mesh& mesh, NodeId on_battery, Duration outage = 5min) {
    std::vector<NodeId> others = mesh.nodes();
    std::erase(others, on_battery);
    mesh.cut(FaultKind::partition, {on_battery});
    std::ranges::for_each(others, [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(outage);
    std::ranges::for_each(others, [&](NodeId id) { mesh.boot(id); });
    mesh.run_for(60s);
}

TEST(AgeStory, AConsoleThatMissedALeapVoidsNoLaterAgeWhenItReturns) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    outlast_the_field(mesh, spare.at(0));
    mesh.heal();
    mesh.cut(FaultKind::partition, {node(2)});
    mesh.run_for(5min);
    mesh.submit(node(1), "open gate 7");
    mesh.run_for(5s);
    ASSERT_NE(freshness_at(mesh, spare.at(1), 1).age, std::nullopt);
    mesh.run_for(6min);
    mesh.heal();
    mesh.run_for(60s);
    EXPECT_NE(freshness_at(mesh, spare.at(1), 1).age, std::nullopt);
}

TEST(AgeStory, EveryNodeKnowsTheLengthOfAStepEvenWithAnEmptyDisk) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    const auto [on_battery, wiped] = std::array{spare.at(0), spare.at(1)};
    outlast_the_field(mesh, on_battery, 10min);
    mesh.submit(node(1), {.payload = {1}, .expiry = 5min, .expiry_travels = true});
    const TrueTime sent = mesh.now();
    mesh.run_for(5s);
    mesh.heal();
    EXPECT_FALSE(mesh.run_until([&] { return freshness_at(mesh, wiped, 1).expiry != Expiry::live; }, 2min));
    mesh.crash(wiped);
    mesh.act(ActionKind::wipe_disk, wiped);
    mesh.boot(wiped);
    ASSERT_TRUE(catches_up_with(mesh, wiped, 1));
    for (const Expiry expiry : {Expiry::live, Expiry::expired}) {
        for (const NodeId id : mesh.nodes()) {
            const Freshness freshness = freshness_at(mesh, id, 1);
            EXPECT_EQ(freshness.expiry, expiry);
            EXPECT_GT(freshness.age_min, mesh.now() - sent - 2s);
            EXPECT_LT(freshness.age_max.value(), mesh.now() - sent + 4s);
        }
        mesh.run_for(3min);
    }
}

// Console 2 has kept its time out of range. It is given one command before the gate is swapped, and one
// after.
NodeId swap_a_gate_between_two_waiting_commands(Mesh& mesh) {
    warm_up(mesh);
    outlast_the_field(mesh, node(2), 2min);
    const NodeId gate = non_voters(mesh).back();
    const auto send = [&] { mesh.submit(node(2), {.payload = {1}, .expiry = 10min, .targets = {gate}}); };
    send();
    mesh.run_for(20s);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    mesh.run_for(30s);
    EXPECT_TRUE(mesh.status(gate).installed);
    send();
    mesh.run_for(10s);
    return gate;
}

TEST(AgeStory, ACommandThatWaitedThroughALeapIsOlderThanAUnitInstalledMeanwhile) {
    Mesh mesh{field(yard_of(16), 2)};
    const NodeId gate = swap_a_gate_between_two_waiting_commands(mesh);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 2; }, 1min));
    for (int boot = 0; boot < 2; ++boot) {
        EXPECT_TRUE(freshness_at(mesh, gate, 1).before_installation);
        EXPECT_EQ(freshness_at(mesh, gate, 1).is_surely_before_installation, boot == 0);
        EXPECT_FALSE(freshness_at(mesh, gate, 2).before_installation);
        mesh.crash(gate);
        mesh.boot(gate);
    }
}

TEST(AgeStory, ACommandThatWaitedIsOlderThanANewUnitIfTimeLeapsAsTheFieldBoots) {
    Mesh mesh{field(yard_of(16), 2)};
    const NodeId gate = swap_a_gate_between_two_waiting_commands(mesh);
    std::vector<NodeId> others = mesh.nodes();
    std::erase(others, node(2));
    std::ranges::for_each(others, [&](NodeId id) { mesh.crash(id); });
    mesh.heal();
    mesh.run_for(1s);
    std::ranges::for_each(others, [&](NodeId id) { mesh.boot(id); });
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 2; }, 1min));
    for (int boot = 0; boot < 12; ++boot) {  // more than a folder keeps apart
        EXPECT_TRUE(freshness_at(mesh, gate, 1).before_installation) << boot;
        mesh.crash(gate);
        mesh.run_for(2s);
        mesh.boot(gate);
        mesh.run_for(5s);
    }
    mesh.submit(node(2), {.payload = {1}, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 3; }, 1min));
    EXPECT_FALSE(freshness_at(mesh, gate, 3).before_installation);
}

TEST(AgeStory, ACommandThatWaitedIsOlderThanANewUnitThatIsCutOffUntilItsTimeHasPassedTheStamp) {
    Mesh mesh{field(yard_of(16), 2)};
    const NodeId gate = swap_a_gate_between_two_waiting_commands(mesh);
    mesh.heal();
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(5min);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 2; }, 1min));
    EXPECT_TRUE(freshness_at(mesh, gate, 1).before_installation);
    EXPECT_FALSE(freshness_at(mesh, gate, 2).before_installation);
}

TEST(AgeStory, ACommandOfAFoldersFirstSecondsIsNotOlderThanIt) {
    Mesh mesh{field(yard_of(12), 2)};
    warm_up(mesh);
    const NodeId gate = non_voters(mesh).back();
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    mesh.run_for(500ms);
    mesh.submit(node(1), {.payload = {1}, .targets = {gate}});
    ASSERT_TRUE(catches_up_with(mesh, gate, 1));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).installed.has_value(); }, 1min));
    const Freshness freshness = freshness_at(mesh, gate, 1);
    EXPECT_FALSE(freshness.is_surely_before_installation);
    EXPECT_FALSE(freshness.before_installation);
}

struct BreakPlot {
    Duration outage = 5min;
    Duration out_of_range = 40s;
    Duration afterwards = 7min;  // in which the field's time passes the break
};

// Console 1 leaps out of range, and is switched off there. Gives its last time.
Stamp leave_a_break_on_one_disk(Mesh& mesh, const BreakPlot& plot = {}) {
    warm_up(mesh);
    outlast_the_field(mesh, node(2), plot.outage);
    mesh.heal();
    mesh.cut(FaultKind::partition, {node(1), node(2)});
    mesh.run_for(plot.out_of_range);
    mesh.submit(node(1), "sent out of range");
    mesh.run_for(3s);
    const Stamp last = mesh.status(node(1)).mesh_time.value();
    mesh.crash(node(1));
    mesh.crash(node(2));
    mesh.submit(node(3), "close gate 7");
    mesh.run_for(plot.afterwards);
    return last;
}

TEST(AgeStory, ALeapThatOnlyOneDiskKnewOfExpiresNoLaterCommand) {
    Mesh mesh{field(yard_of(16), 3)};
    leave_a_break_on_one_disk(mesh);
    mesh.submit(node(3), "open gate 7");
    mesh.run_for(10s);
    const LogIndex live = mesh.status(node(16)).delivered;
    ASSERT_FALSE(a_day_may_have_passed(mesh, node(16), live));
    mesh.heal();
    mesh.boot(node(1));
    mesh.run_for(3min);
    EXPECT_FALSE(a_day_may_have_passed(mesh, node(16), live));
    const NodeId restarted = node(15);
    mesh.crash(restarted);
    mesh.boot(restarted);
    mesh.run_for(60s);
    EXPECT_FALSE(a_day_may_have_passed(mesh, restarted, live));
}

// The disk's time is still ahead, so the field leaps to it, and no node can vouch for the time before.
void leap_to_a_disks_time(Mesh& mesh) {
    leave_a_break_on_one_disk(mesh, {.afterwards = 1min});
    ASSERT_FALSE(a_day_may_have_passed(mesh, node(16), 1));
    const Stamp before = mesh.status(node(16)).mesh_time.value();
    mesh.heal();
    mesh.boot(node(1));
    mesh.run_for(2min);
    ASSERT_GT(mesh.status(node(16)).mesh_time, before + 3min / stamp_tick);
}

TEST(AgeStory, ALeapToOneDisksTimeExpiresNothingThatWasInOrderAlready) {
    Mesh mesh{field(yard_of(16), 3)};
    leap_to_a_disks_time(mesh);
    EXPECT_FALSE(a_day_may_have_passed(mesh, node(16), 1));
}

TEST(AgeStory, ALeapToOneDisksTimeExpiresNothingAtANodeThatRestartsAfterIt) {
    Mesh mesh{field(yard_of(16), 3)};
    leap_to_a_disks_time(mesh);
    mesh.crash(node(16));
    mesh.boot(node(16));
    ASSERT_TRUE(catches_up_with(mesh, node(16), 1));
    mesh.run_for(1min);
    EXPECT_FALSE(a_day_may_have_passed(mesh, node(16), 1));
}

TEST(AgeStory, ALeapToOneDisksTimeExpiresNothingOnceEveryNodeHasRestartedInTurn) {
    Mesh mesh{field(yard_of(16), 3)};
    leap_to_a_disks_time(mesh);
    for (const NodeId id : mesh.running()) {
        mesh.crash(id);
        mesh.boot(id);
        ASSERT_TRUE(catches_up_with(mesh, id, 1));
        EXPECT_FALSE(a_day_may_have_passed(mesh, id, 1)) << static_cast<int>(id);
    }
}

// The field's time has passed that disk's, and only a source knows yet that the order runs on by it.
void just_pass_a_break_on_one_disk(Mesh& mesh) {
    const Stamp last =
        leave_a_break_on_one_disk(mesh, {.outage = 30s, .out_of_range = 10s, .afterwards = 10s});
    ASSERT_LT(mesh.status(node(3)).mesh_time, last);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(3)).mesh_time > last; }, 10min));
    mesh.submit(node(3), "open gate 7");
    mesh.run_for(3s);
}

TEST(AgeStory, ABreakThatTheFieldHasOnlyJustPassedExpiresNothing) {
    Mesh mesh{field(yard_of(16), 3)};
    just_pass_a_break_on_one_disk(mesh);
    const LogIndex live = mesh.status(node(16)).delivered;
    ASSERT_FALSE(a_day_may_have_passed(mesh, node(16), live));
    mesh.heal();
    mesh.boot(node(1));
    EXPECT_FALSE(mesh.run_until([&] { return a_day_may_have_passed(mesh, node(16), live); }, 75s));
    EXPECT_FALSE(a_day_may_have_passed(mesh, node(16), live));
}

// That disk takes no node's time away, nor does a relay that was absent when it came.
void expect_a_relay_to_catch_up_after_the_disk_returns(Mesh& mesh) {
    std::vector<NodeId> spare = mesh.running();
    std::erase_if(spare, [&](NodeId id) { return mesh.status(id).voter || id == node(3); });
    const auto [absent, restarted] = std::array{spare.at(0), spare.at(1)};
    mesh.heal();
    mesh.cut(FaultKind::partition, {absent});
    mesh.boot(node(1));
    ASSERT_FALSE(mesh.run_until([&] { return !mesh.status(restarted).mesh_time; }, 60s));
    mesh.run_for(2min);
    mesh.heal();
    mesh.run_for(2min);
    ASSERT_TRUE(mesh.status(restarted).mesh_time);

    mesh.crash(restarted);
    mesh.boot(restarted);
    EXPECT_TRUE(catches_up_with(mesh, restarted, 1));
    EXPECT_TRUE(mesh.status(restarted).mesh_time);
}

TEST(RestartStory, ARelayCatchesUpAfterALeapThatOnlyOneDiskKnewOf) {
    Mesh mesh{field(yard_of(16), 3)};
    just_pass_a_break_on_one_disk(mesh);
    expect_a_relay_to_catch_up_after_the_disk_returns(mesh);
}

TEST(RestartStory, ARelayCatchesUpIfTheFieldPassedOneDisksLeapMinutesAgo) {
    Mesh mesh{field(yard_of(16), 3)};
    leave_a_break_on_one_disk(mesh);
    expect_a_relay_to_catch_up_after_the_disk_returns(mesh);
}

// No time can lag before that.
void warm_up_through_a_power_cut(Mesh& mesh) {
    warm_up(mesh);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.boot(id); });
    mesh.run_for(1min);
}

TEST(RestartStory, ALinkThatBootsAfterMinutesHoldsUpNoReaderBehindIt) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up_through_a_power_cut(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    const auto [link, gate] = std::array{spare.at(0), spare.at(1)};
    mesh.crash(link);
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(2min);
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(10s);
    mesh.heal();
    mesh.boot(link);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 1; }, 1min));
    EXPECT_FALSE(mesh.run_until([&] { return a_day_may_have_passed(mesh, gate, 1); }, 20s));
    EXPECT_FALSE(a_day_may_have_passed(mesh, gate, 1));
}

TEST(RestartStory, ARelayThatBootsInALongPauseGetsTheTimeAndCatchesUpSoonAfterIt) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up_through_a_power_cut(mesh);
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(10s);
    const NodeId gate = non_voters(mesh).back();
    std::vector<NodeId> lost = mesh.status(node(1)).voters;
    std::erase_if(lost, [&](NodeId id) { return mesh.status(id).source; });
    lost.resize(5);
    std::ranges::for_each(lost, [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(3min);
    mesh.crash(gate);
    mesh.boot(gate);
    mesh.run_for(1min);
    EXPECT_FALSE(a_day_may_have_passed(mesh, gate, 1));
    std::ranges::for_each(lost, [&](NodeId id) { mesh.boot(id); });
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).evidence_age < 20s; }, 2min));
    EXPECT_TRUE(catches_up_with(mesh, gate, 1, 30s));
    ASSERT_TRUE(makes_progress(mesh));
    for (const NodeId id : mesh.nodes()) {
        EXPECT_FALSE(a_day_may_have_passed(mesh, id, 1));
    }
}

enum class Memory : std::uint8_t { of_the_leap, none };  // on the newer disk
enum class Lag : std::uint8_t { of_minutes, of_seconds };

// The mesh's time leaps while one node is cut off. An old disk boots beside that node, and `delay` later a
// newer one, just as their time has passed its own. Both lack the last command.
bool catches_up_on_a_lagging_time(Duration delay, bool brings_a_command = false,
                                  Memory memory = Memory::of_the_leap, Lag lag = Lag::of_minutes) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    const auto [on_battery, lagging, older, newer] =
        std::array{spare.at(0), spare.at(1), spare.at(2), spare.at(3)};
    outlast_the_field(mesh, on_battery, lag == Lag::of_minutes ? 5min : 45s);
    mesh.crash(older);
    mesh.heal();
    mesh.cut(FaultKind::partition, {lagging, older});
    mesh.run_for(lag == Lag::of_minutes ? 60s : 20s);
    if (brings_a_command) {
        mesh.submit(node(1), "open gate 7");
    } else if (lag == Lag::of_seconds) {  // no pulse may move the commit point so soon
        mesh.call(node(2), [](Node& console, Instant now) { console.sign_off(now); });
    }
    mesh.run_for(1s);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(newer).evidence_age < 3s; }, 2min));
    mesh.run_for(3s);
    const Stamp saved = mesh.status(newer).mesh_time.value();
    mesh.crash(newer);
    if (memory == Memory::none) {
        mesh.host(newer).disk().folder.records.erase("time");
    }
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(10s);
    mesh.heal();
    mesh.cut(FaultKind::partition, {lagging, older, newer});
    const auto await = [&](Duration past) {
        EXPECT_TRUE(mesh.run_until([&] { return mesh.status(lagging).mesh_time > saved + past / stamp_tick; },
                                   10min));
    };
    await(-delay);
    mesh.boot(older);
    await(1s);
    mesh.boot(newer);
    return mesh.run_until([&] { return mesh.status(older).caught_up; }, 2min);
}

TEST(RestartStory, ACommitPointFromADiskProvesNothingToANodeWhoseTimeLags) {
    EXPECT_FALSE(catches_up_on_a_lagging_time(2min));
    EXPECT_FALSE(catches_up_on_a_lagging_time(2min, false, Memory::none));
    EXPECT_FALSE(catches_up_on_a_lagging_time(40s, false, Memory::none, Lag::of_seconds));
}

TEST(RestartStory, ACommitPointFromADiskProvesNothingAtTheWorstMoment) {
    EXPECT_FALSE(catches_up_on_a_lagging_time(20s));
}

TEST(RestartStory, ACommitPointFromADiskThatKnowsNothingOfTheLeapProvesNothingAtTheWorstMoment) {
    EXPECT_FALSE(catches_up_on_a_lagging_time(20s, false, Memory::none));
}

TEST(RestartStory, ACommitPointFromADiskProvesNothingIfTheLagIsSoShortThatTheCutDoesNotShowYet) {
    EXPECT_FALSE(catches_up_on_a_lagging_time(20s, false, Memory::none, Lag::of_seconds));
}

TEST(RestartStory, ANodeWhoseTimeLagsBySecondsGivesNoAgeToACommandFromSuchADisk) {
    EXPECT_NO_THROW(catches_up_on_a_lagging_time(20s, true, Memory::none, Lag::of_seconds));
}

TEST(RestartStory, ANodeThatHasJustTakenALaggingTimeGivesNoAgeToACommandFromSuchADisk) {
    EXPECT_NO_THROW(catches_up_on_a_lagging_time(7s, true, Memory::none));
}

TEST(RestartStory, ANodeWhoseTimeLagsGivesNoAgeToACommandFromADisk) {
    EXPECT_NO_THROW(catches_up_on_a_lagging_time(2min, true));
}

// It is the same to a node that loses every hello which tells of the leap.
TEST(RestartStory, ALaggingNodeGivesNoAgeToACommandFromADiskThatKnowsNothingOfTheLeap) {
    EXPECT_NO_THROW(catches_up_on_a_lagging_time(2min, true, Memory::none));
}

// The gate hears only the link, and both miss the leap. The disk boots on the link's other side.
Freshness freshness_beyond_a_disks_hellos(Lag lag) {
    std::vector<Point> places = yard_of(16);
    places.push_back({0.8, 0});
    places.push_back({1.6, 0});
    constexpr NodeId link = node(17);
    constexpr NodeId gate = node(18);
    Mesh mesh{field(places, 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    const auto [on_battery, disk] = std::array{spare.at(0), spare.at(1)};
    outlast_the_field(mesh, on_battery, lag == Lag::of_minutes ? 5min : 20s);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(gate).evidence_age.value_or(1h) < 5s; }, 2min));
    mesh.heal();
    mesh.cut(FaultKind::partition, {link, gate});
    mesh.run_for(30s);
    mesh.submit(node(1), "open gate 7");
    mesh.run_for(5s);
    const Stamp saved = mesh.status(disk).mesh_time.value();
    mesh.crash(disk);
    mesh.host(disk).disk().folder.records.erase("time");
    mesh.heal();
    mesh.cut(FaultKind::partition, {link, gate, disk});
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(gate).mesh_time > saved; }, 10min));
    mesh.boot(disk);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 1; }, 1min));
    EXPECT_EQ(mesh.status(gate).transport.neighbours, 1);
    mesh.run_for(3min);
    return freshness_at(mesh, gate, 1);
}

TEST(RestartStory, ALaggingNodeGivesNoAgeToACommandFromADiskThatItCannotHear) {
    const Freshness freshness = freshness_beyond_a_disks_hellos(Lag::of_minutes);
    EXPECT_EQ(freshness.age, std::nullopt);
    EXPECT_EQ(freshness.age_max, std::nullopt);
}

// To the gate, that is an idle mesh that has just been given a command.
TEST(RestartStory, ALaggingNodeGivesNoAgeIfItsOwnOrderHasStoodForLessThanTwoPulses) {
    EXPECT_NO_THROW(freshness_beyond_a_disks_hellos(Lag::of_seconds));
}

enum class Leap : std::uint8_t { in_a_running_field, as_the_field_boots };

// The relay's time has not stood, but the command was stamped by one that was two minutes ahead. Gives the
// least that any node says has passed since.
Duration since_stamp_after_a_relay_that_missed_a_leap_returns(Leap leap) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up(mesh);
    const std::vector<NodeId> spare = non_voters(mesh);
    const auto [on_battery, away, gate] = std::array{spare.at(0), spare.at(1), spare.at(2)};
    outlast_the_field(mesh, on_battery, 2min);
    mesh.heal();
    mesh.cut(FaultKind::partition, {away});
    if (leap == Leap::as_the_field_boots) {
        std::vector<NodeId> others = mesh.nodes();
        std::erase_if(others, [&](NodeId id) { return id == on_battery || id == away; });
        std::ranges::for_each(others, [&](NodeId id) { mesh.crash(id); });
        std::ranges::for_each(others, [&](NodeId id) { mesh.boot(id); });
    }
    mesh.run_for(30s);
    mesh.submit(node(1), "open gate 7");
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 1; }, 1min));
    mesh.run_for(5s);
    outlast_the_field(mesh, away, 3min);
    mesh.heal();
    Duration least = Duration::max();
    for (Duration left = 30s; left > 0s; left -= 100ms) {
        for (const NodeId id : mesh.nodes()) {
            if (mesh.status(id).delivered > 0) {
                least = std::min(least, freshness_at(mesh, id, 1).age_max.value_or(1h) + left);
            }
        }
        mesh.run_for(100ms);
    }
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(5s);
    for (const NodeId id : mesh.nodes()) {
        EXPECT_THAT(freshness_at(mesh, id, 2).age, testing::Optional(testing::Lt(10s)));
    }
    return least;
}

TEST(RestartStory, ARelayThatMissedALeapHidesNoLaterPowerCutWhenItReturns) {
    EXPECT_GE(since_stamp_after_a_relay_that_missed_a_leap_returns(Leap::in_a_running_field), 270s);
}

TEST(RestartStory, ARelayThatMissedALeapAsTheFieldBootedHidesNoLaterPowerCut) {
    const Duration least = since_stamp_after_a_relay_that_missed_a_leap_returns(Leap::as_the_field_boots);
    EXPECT_GE(least, 270s);
}

// The gate hears only two links. One restarts with a command on its disk, and dies before it has the time.
TEST(AgeStory, ALinkThatRestartsAndDiesTakesNoAgeFromTheGateBehindIt) {
    std::vector<Point> places = yard_of(16);
    places.insert(places.end(), {{0.8, 0}, {0.8, 0.05}, {1.6, 0}});
    constexpr NodeId dying = node(17);
    constexpr NodeId gate = node(19);
    for (std::uint64_t seed = 115; seed <= 119; ++seed) {
        Scenario scenario = field(places, 2);
        scenario.seed = seed;
        Mesh mesh{scenario};
        warm_up(mesh);
        mesh.run_for(30s);
        mesh.cut(FaultKind::partition, {gate});
        mesh.submit(node(1), "survey");
        mesh.run_for(16s);
        mesh.crash(dying);
        mesh.heal();
        mesh.cut(FaultKind::partition, {dying, gate});
        mesh.submit(node(1), "open gate 7");
        mesh.run_for(2s);
        mesh.boot(dying);
        mesh.run_until([&] { return mesh.status(gate).delivered > 0; }, 10s);
        mesh.crash(dying);
        mesh.heal();
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 2; }, 1min));
        EXPECT_NE(freshness_at(mesh, gate, 2).age, std::nullopt) << seed;
    }
}

TEST(AgeStory, AfterALongPauseAgesAreSoonKnownAgain) {
    Mesh mesh{field(grid_of(25), 2)};
    warm_up_through_a_power_cut(mesh);
    const NodeId gate = non_voters(mesh).back();
    std::vector<NodeId> lost = mesh.status(node(1)).voters;
    std::erase_if(lost, [&](NodeId id) { return mesh.status(id).source; });
    lost.resize(5);
    mesh.cut(FaultKind::partition, lost);
    mesh.run_for(3min);
    mesh.submit(node(1), "open gate 7");
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 1; }, 2min));
    EXPECT_TRUE(mesh.run_until([&] { return freshness_at(mesh, gate, 1).age.has_value(); }, 15s));
}

TEST(RestartStory, WithNoConsoleOnARelayCatchesUpOnlyByTheWordOfMostVoters) {
    Mesh mesh{field(yard_of(16), 1)};
    warm_up(mesh);
    mesh.crash(node(1));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).sources.empty(); }, 10min));
    mesh.run_for(5min);
    std::vector<NodeId> island = mesh.status(node(2)).voters;
    const NodeId gate = *std::ranges::find_if(mesh.nodes().begin() + 1, mesh.nodes().end(),
                                              [&](NodeId id) { return !mesh.status(id).voter; });
    island.resize(4);
    island.push_back(gate);
    std::ranges::sort(island);
    for (int round = 0; round < 2; ++round) {  // in the second, the answers to the first are still about
        mesh.crash(gate);
        mesh.cut(FaultKind::partition, island);
        mesh.boot(gate);
        EXPECT_FALSE(catches_up_with(mesh, gate, 0, 20s));
        mesh.heal();
        EXPECT_TRUE(catches_up_with(mesh, gate, 0));
    }
}

TEST(AgeStory, AMeshWithNoConsoleOnDoesNotPassForPaused) {
    Mesh mesh{field(grid_of(16), 1)};
    warm_up_through_a_power_cut(mesh);
    const NodeId gate = non_voters(mesh).back();
    mesh.crash(node(1));
    for (LogIndex index = 1; index <= 4; ++index) {
        mesh.run_for(5min + index * 15s);
        mesh.boot(node(1));
        mesh.submit(node(1), "open gate 7");
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == index; }, 1min));
        EXPECT_NE(freshness_at(mesh, gate, index).age, std::nullopt) << index;
        mesh.crash(node(1));
    }
}

}  // namespace
}  // namespace emberline
