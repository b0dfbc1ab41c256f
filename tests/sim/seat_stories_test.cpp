// Small meshes in which every vote counts: units sign off, are retired and die, and the status tells the
// truth.
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::UnorderedElementsAreArray;

testing::AssertionResult accepts(Mesh& mesh, Duration limit = 60s) {
    const Mesh::Label label = mesh.submit(node(1), "close gate " + std::to_string(mesh.submitted().size()));
    if (mesh.run_until([&] { return mesh.submitted().at(label).accepted_at.has_value(); }, limit)) {
        return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << mesh.status(node(1)).summary;
}

void switch_off(Mesh& mesh, const std::vector<NodeId>& units) {
    std::ranges::for_each(units, [&](NodeId unit) { mesh.crash(unit); });
}

void restart(Mesh& mesh, const std::vector<NodeId>& units) {
    switch_off(mesh, units);
    std::ranges::for_each(units, [&](NodeId unit) { mesh.boot(unit); });
}

// Whether it is then told that it may be switched off.
bool signs_off(Mesh& mesh, NodeId console) {
    mesh.call(console, [](Node& unit, Instant now) { unit.sign_off(now); });
    EXPECT_TRUE(mesh.run_until([&] { return !mesh.status(console).source; }, 60s));
    return !mesh.status(console).vote_needed;
}

struct Yard {
    explicit Yard(std::size_t units, std::size_t consoles = 1) : scenario(field(yard_of(units), consoles)) {
        warm_up(mesh);
    }

    void carry_orders() {
        ASSERT_TRUE(office.hand_to(node(1)));
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(1)); }, 60s));
        office.confirm();
    }
    void retire(const std::vector<NodeId>& units) {
        office.retire(units);
        carry_orders();
    }

    Scenario scenario;
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
};

TEST(SeatStory, AChangeOfKeyWaitsUntilRetiredVotersHaveLeft) {
    Yard yard{6};
    yard.retire(nodes(4, 6));
    yard.office.sign({.new_key = true});
    yard.carry_orders();
    EXPECT_THAT(yard.mesh.status(node(1)).voters, UnorderedElementsAreArray(nodes(1, 3)));
    EXPECT_TRUE(accepts(yard.mesh));
}

TEST(SeatStory, AfterAPowerCutNobodyWaitsForARetiredUnit) {
    Yard yard{6};
    yard.mesh.crash(node(6));
    yard.retire({node(6)});
    yard.mesh.run_for(4min);
    restart(yard.mesh, nodes(1, 5));
    EXPECT_TRUE(accepts(yard.mesh, 3min));
}

// Release 3.0.0 left it its seat for good, and an upgrade restarts every unit.
TEST(OpenBug, NobodyWaitsForARetiredUnitThatStillHadItsSeatAtAPowerCut) {
    Yard yard{6};
    yard.mesh.crash(node(6));
    yard.office.retire({node(6)});
    ASSERT_TRUE(yard.office.hand_to(node(1)));
    yard.mesh.run_for(5s);
    restart(yard.mesh, nodes(1, 5));
    expect_open_bug([&] { EXPECT_TRUE(accepts(yard.mesh, 3min)); });  // known issue: retired-voter
}

// The model: the barred lose their seats, and so do as few of the dead as leave the living a majority.
void expect_model_of_leaving(const std::function<void(Yard&, const std::vector<NodeId>&)>& bar) {
    for (std::size_t units = 2; units <= 6; ++units) {
        for (std::size_t dead = 0; 2 * dead < units; ++dead) {
            for (std::size_t kept = dead + 1; kept < units; ++kept) {
                SCOPED_TRACE(testing::Message()
                             << units << " units, " << kept << " kept, " << dead << " dead");
                Yard yard{units};
                Mesh& mesh = yard.mesh;
                switch_off(mesh, nodes(2, dead + 1));
                bar(yard, nodes(kept + 1, units));
                EXPECT_EQ(mesh.status(node(1)).voters.size(), std::min(kept, 2 * (kept - dead) - 1));
                switch_off(mesh, nodes(kept + 1, units));
                EXPECT_TRUE(accepts(mesh));

                std::ranges::for_each(nodes(2, dead + 1), [&](NodeId unit) { mesh.boot(unit); });
                mesh.run_for(1min);
                EXPECT_THAT(mesh.status(node(1)).voters, UnorderedElementsAreArray(nodes(1, kept)));
                EXPECT_TRUE(makes_progress(mesh));
            }
        }
    }
}

TEST(SeatStory, RetiredVotersLeaveAQuorumBehind) {
    expect_model_of_leaving([](Yard& yard, const std::vector<NodeId>& units) {
        yard.retire(units);
        yard.mesh.run_for(45s);
    });
}

TEST(SeatStory, RevokedVotersLoseTheKeyAndLeaveAQuorumBehind) {
    expect_model_of_leaving([](Yard& yard, const std::vector<NodeId>& units) {
        yard.office.sign({.revoked = units});
        ASSERT_TRUE(yard.office.hand_to(node(1)));
        yard.mesh.run_for(45s);
        EXPECT_TRUE(yard.office.has_taken_effect(node(1)));
    });
}

TEST(SeatStory, AConsoleThatHasSignedOffMayStillGoWhenAVoterIsBarred) {
    for (const bool is_revoked : {false, true}) {
        SCOPED_TRACE(is_revoked);
        Yard yard{3, 2};
        Mesh& mesh = yard.mesh;
        ASSERT_TRUE(signs_off(mesh, node(2)));
        if (is_revoked) {
            yard.office.sign({.revoked = {node(3)}});
            yard.carry_orders();
        } else {
            yard.retire({node(3)});
        }
        mesh.run_for(2min);
        EXPECT_TRUE(mesh.status(node(1)).vote_needed);
        switch_off(mesh, nodes(2, 3));
        EXPECT_TRUE(accepts(mesh));

        mesh.boot(node(2));
        mesh.run_for(2min);
        EXPECT_THAT(mesh.status(node(1)).voters, UnorderedElementsAreArray(nodes(1, 2)));
    }
}

// The console is barred by the record, and the relay only once the wraps follow.
TEST(SeatStory, NoSeatIsGivenUpOnTheWordOfAVoterThatIsRevokedTooOrHasGoneSince) {
    for (const bool is_relay_revoked : {false, true}) {
        SCOPED_TRACE(is_relay_revoked);
        Yard yard{3, 2};
        Mesh& mesh = yard.mesh;
        ASSERT_TRUE(signs_off(mesh, node(2)));
        if (!is_relay_revoked) {
            mesh.crash(node(3));
        }
        yard.office.sign({.revoked = nodes(2, is_relay_revoked ? 3 : 2)});
        mesh.call(node(1), [&](Node& console, Instant now) {
            ASSERT_FALSE(console.carry_orders(now, yard.office.history().orders));
        });
        if (is_relay_revoked) {
            mesh.run_for(40s);
            mesh.crash(node(3));
        }
        mesh.run_for(40s);
        EXPECT_TRUE(accepts(mesh));
        yard.carry_orders();
    }
}

TEST(SeatStory, AChangeOfKeyWaitsForNoSeatWhoseVoterIsAway) {
    for (const auto& [units, consoles] : {std::pair<std::size_t, std::size_t>{3, 2}, {4, 3}, {5, 3}}) {
        SCOPED_TRACE(units);
        Yard yard{units, consoles};
        for (const NodeId console : nodes(2, consoles)) {
            signs_off(yard.mesh, console);
        }
        switch_off(yard.mesh, nodes(units, units));
        yard.office.sign({.revoked = nodes(units, units)});
        yard.carry_orders();
        restart(yard.mesh, nodes(1, units - 1));
        EXPECT_TRUE(accepts(yard.mesh, 3min));
    }
}

// A voter answers no roll call while it remembers a twin, and only its answer lets the others' seats go.
TEST(SeatStory, OpenBugTheKeyChangesAtOnceThoughTheLastVoterHasJustHadATwin) {
    const Scenario scenario = field(yard_of(3), 1);
    Mesh mesh{scenario, {.spares = {{node(1), {}}}}};
    SimulatedRegister office{scenario, mesh};
    warm_up(mesh);
    mesh.boot_twin(spare_node(0), false);
    ASSERT_TRUE(mesh.run_until([&] { return !mesh.status(node(1)).twins.empty(); }, 30s));
    mesh.crash(spare_node(0));
    office.sign({.revoked = nodes(2, 3)});
    ASSERT_TRUE(office.hand_to(node(1)));
    const auto has_new_key = [&] { return office.has_taken_effect(node(1)); };
    expect_open_bug([&] { EXPECT_TRUE(mesh.run_until(has_new_key, 90s)); });  // known issue: slow-revoke
    EXPECT_TRUE(mesh.run_until(has_new_key, 4min));
}

TEST(SeatStory, ThreeOfFourVotersResumeIfTheFourthDiesDuringAnOrderToGoOn) {
    for (const Duration life : {0s, 3s, 6s}) {
        for (const Duration cut : {1s, 10s, 40s}) {
            SCOPED_TRACE(testing::Message() << to_seconds(life) << " s, then " << to_seconds(cut));
            Yard yard{4};
            Mesh& mesh = yard.mesh;
            mesh.cut(FaultKind::partition, nodes(3, 4));
            yard.office.order_to_go_on(node(1), nodes(3, 4));
            mesh.run_for(life);
            mesh.crash(node(2));
            mesh.run_for(cut);
            mesh.heal();
            mesh.run_for(1min);
            EXPECT_TRUE(accepts(mesh, 3min));
        }
    }
}

TEST(SeatStory, ARelayWithTheIdOfAFormerConsoleVotesLikeAnyOther) {
    for (const bool was_retired : {false, true}) {
        SCOPED_TRACE(was_retired);
        Yard yard{3, 2};
        Mesh& mesh = yard.mesh;
        mesh.crash(node(2));
        if (was_retired) {
            yard.retire({node(2)});
            mesh.run_for(1min);
        }
        mesh.host(node(2)).install(yard.office.enrol(node(2), Role::relay));
        mesh.host(node(2)).disk().folder = {};
        mesh.boot(node(2));
        mesh.run_for(2min);
        EXPECT_THAT(mesh.status(node(1)).voters, UnorderedElementsAreArray(nodes(1, 3)));
        EXPECT_FALSE(mesh.status(node(3)).vote_needed);

        yard.office.sign({.new_key = true});
        yard.carry_orders();
        mesh.run_for(30s);
        mesh.crash(node(3));
        EXPECT_TRUE(accepts(mesh));
    }
}

// The model: a console may go exactly if most voters run without it.
TEST(SeatStory, AConsoleThatSignsOffKnowsWhetherItsVoteIsNeededInAMeshOfAnySize) {
    for (std::size_t units = 3; units <= voters_max; ++units) {
        for (const std::size_t dead : {(units - 1) / 2 - 1, (units - 1) / 2}) {
            SCOPED_TRACE(testing::Message() << units << " units, " << dead << " dead");
            Mesh mesh{field(yard_of(units), 2)};
            warm_up(mesh);
            switch_off(mesh, nodes(units - dead + 1, units));
            EXPECT_EQ(signs_off(mesh, node(2)), 2 * (units - dead - 1) > units);
        }
    }
}

TEST(SeatStory, AConsoleThatMayBeSwitchedOffTakesNoSeat) {
    for (Duration shift = 0s; shift <= 24s; shift += 1s) {
        SCOPED_TRACE(to_seconds(shift));
        Scenario scenario = field(yard_of(2), 2);
        Mesh mesh{scenario};
        for (const NodeId unit : mesh.nodes()) {
            NodeConfig config = mesh.host(unit).config();
            std::erase_if(config.founders, [](const Founder& founder) { return founder.node == node(2); });
            mesh.host(unit).install(config);
        }
        mesh.on_action = [&](const Action& action) { return action.station != mesh.station_of(node(2)); };
        warm_up(mesh);
        ASSERT_TRUE(accepts(mesh, 3min));
        mesh.boot(node(2));
        mesh.run_for(shift);
        if (signs_off(mesh, node(2))) {
            mesh.run_for(45s);
            mesh.crash(node(2));
        }
        EXPECT_TRUE(accepts(mesh));
    }
}

TEST(SeatStory, AVoterThatStartsAtThePresentWhileItRunsStillMakesUpAQuorum) {
    Scenario scenario = field(yard_of(3), 1);
    add_load(scenario, {node(1)}, 20, 1s, 60s);
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(3)});
    mesh.run_for(70s);
    mesh.heal();
    // It froze in the cut, so its return ends the view. One that ended later would seat it anew.
    const ViewNumber view = mesh.status(node(3)).view + 1;
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(3)).view == view; }, 60s));
    mesh.call(node(3), [](Node& relay, Instant now) { relay.start_at_present(now); });
    mesh.run_for(10s);
    ASSERT_TRUE(mesh.status(node(3)).is_late_start);
    ASSERT_EQ(mesh.status(node(3)).view, view);
    restart(mesh, {node(1)});
    EXPECT_TRUE(accepts(mesh, 3min));
}

TEST(SeatStory, UnitsThatStartAtThePresentLeaveTheirSeatsAndGetThemBackOnceEmptied) {
    Yard yard{5};
    Mesh& mesh = yard.mesh;
    const auto empty = [&](NodeId unit) {
        mesh.crash(unit);
        mesh.act(ActionKind::wipe_disk, unit);
        mesh.boot(unit);
    };
    for (const NodeId unit : nodes(3, 5)) {
        ASSERT_TRUE(accepts(mesh));
        empty(unit);
        mesh.call(unit, [](Node& relay, Instant now) { relay.start_at_present(now); });
        mesh.run_for(2min);
        ASSERT_TRUE(mesh.status(unit).is_late_start);
    }
    EXPECT_THAT(mesh.status(node(1)).voters, UnorderedElementsAreArray(nodes(1, 2)));
    restart(mesh, nodes(1, 5));
    ASSERT_TRUE(accepts(mesh, 3min));
    std::ranges::for_each(nodes(3, 5), empty);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).voters_to_spare == 2; }, 3min));
}

// The fifth is one more than nine voters can spare.
TEST(SeatStory, FourEmptiedVotersAndOneThatStartsAtThePresentPauseTheOrderAndForkNothing) {
    Yard yard{12};
    Mesh& mesh = yard.mesh;
    ASSERT_TRUE(accepts(mesh));
    ASSERT_TRUE(makes_progress(mesh));
    const std::vector<std::string> before = mesh.delivered(node(1));
    std::vector<NodeId> emptied = mesh.status(node(1)).voters;
    std::erase(emptied, node(1));
    emptied.resize(5);
    switch_off(mesh, emptied);
    for (const NodeId voter : emptied) {
        mesh.act(ActionKind::wipe_disk, voter);
        mesh.boot(voter);
    }
    mesh.call(emptied.back(), [](Node& gate, Instant now) { gate.start_at_present(now); });

    EXPECT_FALSE(accepts(mesh, 5min));
    EXPECT_EQ(mesh.delivered(node(1)), before);
    for (const NodeId unit : mesh.nodes()) {
        const NodeStatus status = mesh.status(unit);
        EXPECT_TRUE(status.pause && !status.halted) << status.summary;
        EXPECT_LE(status.newest_index, before.size());
    }
    ASSERT_TRUE(yard.office.go_on(node(1), emptied));
    EXPECT_TRUE(makes_progress(mesh, 3min));
}

TEST(SeatStory, AConsoleThatRestartsCountsNoDeadVoterAsSpare) {
    Mesh mesh{field(yard_of(9), 1)};
    warm_up(mesh);
    switch_off(mesh, nodes(7, 9));
    mesh.run_for(5min);
    restart(mesh, {node(1)});
    const auto counts_the_dead = [&] {
        const NodeStatus status = mesh.status(node(1));
        return !status.pause && status.voters_to_spare > 1;
    };
    EXPECT_FALSE(mesh.run_until(counts_the_dead, 200s)) << mesh.status(node(1)).summary;
    EXPECT_EQ(mesh.status(node(1)).voters_to_spare, 1);
}

TEST(SeatStory, DeadVotersShowWhileNoConsoleIsAdmittedAndSoDoesTheirReturn) {
    Mesh mesh{field(yard_of(5), 1)};
    warm_up(mesh);
    ASSERT_TRUE(signs_off(mesh, node(1)));
    switch_off(mesh, nodes(4, 5));
    mesh.run_for(3min);
    for (const NodeId unit : nodes(1, 3)) {
        EXPECT_EQ(mesh.status(unit).voters_to_spare, 0);
        EXPECT_THAT(mesh.status(unit).voters_missing, UnorderedElementsAreArray(nodes(4, 5)));
    }
    mesh.boot(node(4));
    mesh.boot(node(5));
    mesh.run_for(1min);
    EXPECT_EQ(mesh.status(node(2)).voters_to_spare, 2);
}

// In seconds, at the worst, while no console is admitted.
double time_for_a_death_to_show() {
    Duration longest{};
    for (Duration idle = 0s; idle < 5min; idle += 23s) {
        Mesh mesh{field(yard_of(5), 1)};
        warm_up(mesh);
        EXPECT_TRUE(signs_off(mesh, node(1)));
        mesh.run_for(idle);
        mesh.crash(node(5));
        const TrueTime died = mesh.now();
        EXPECT_TRUE(mesh.run_until([&] { return !mesh.status(node(2)).voters_missing.empty(); }, 3min));
        longest = std::max<Duration>(longest, mesh.now() - died);
    }
    return to_seconds(longest);
}

TEST(SeatStory, DeadVotersShowIn80SecondsWheneverTheyDie) {
    EXPECT_LE(time_for_a_death_to_show(), 80);
}

TEST(OpenBug, ADeadVoterShowsInAMinuteWhileNoConsoleIsAdmitted) {
    const double longest = time_for_a_death_to_show();
    expect_open_bug([&] { EXPECT_LE(longest, 60); });  // known issue: dead-voter-late
}

TEST(SeatStory, YetAFieldWithNoConsoleKeepsItsVotersAndTheIdleBound) {
    constexpr std::size_t units = 100;
    Mesh mesh{field(grid_of(units), 1)};
    warm_up(mesh);
    ASSERT_TRUE(signs_off(mesh, node(1)));
    mesh.crash(node(1));
    mesh.run_for(10min);
    const ViewNumber view = mesh.status(node(2)).view;
    double frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    mesh.run_for(10min);
    EXPECT_LE(frames / units / to_seconds(10min), 0.1);
    EXPECT_EQ(mesh.status(node(2)).view, view);
}

}  // namespace
}  // namespace emberline
