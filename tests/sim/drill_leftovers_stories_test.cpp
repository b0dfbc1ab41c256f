// After a drill, the register and every card but one are put back. That one has the drill's key or events.
#include "core/wire/key_answer.h"
#include "sim/carriers.h"
#include "sim/simulated_register.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

class AfterADrill : public testing::TestWithParam<Carrier> {
protected:
    static constexpr NodeId console = node(1);
    static constexpr NodeId gate = node(3);
    static constexpr NodeId gateway = node(12);
    static constexpr NodeId stray = node(13);

    explicit AfterADrill(Role of_stray = Role::relay, MeshOptions options = {})
        : scenario(field_with(of_stray)), mesh(scenario, std::move(options)) {}

    static Scenario field_with(Role of_stray) {
        Scenario made = base_and_valley(GetParam(), 12, 1, 1h, 2h);
        made.nodes.back().role = of_stray;
        return made;
    }

    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(5s);
    }

    void switch_off(const std::vector<NodeId>& units) {
        std::ranges::for_each(units, [&](NodeId one) { mesh.crash(one); });
    }

    void switch_on(const std::vector<NodeId>& units) {
        std::ranges::for_each(units, [&](NodeId one) { mesh.boot(one); });
    }

    void hold_drill(const std::function<void()>& drill) {
        switch_off(mesh.nodes());
        const Agreement before = mesh.host(console).agreement();
        std::ranges::for_each(base, [&](NodeId one) { cards[one] = mesh.host(one).disk().folder; });
        switch_on(mesh.nodes());
        mesh.run_for(1min);
        drill();
        switch_off(mesh.running());
        real = before;
        for (const NodeId one : base) {
            mesh.host(one).disk().folder = cards.at(one);
            mesh.host(one).answer_to(real);
        }
        switch_on(base);
        mesh.run_for(1min);
    }

    void change_key(SimulatedRegister& office, std::vector<NodeId> revoked = {}) {
        office.sign({.revoked = std::move(revoked), .new_key = true, .salt = ++salt});
        ASSERT_TRUE(office.hand_to(console));
        const NodeId farthest = mesh.running().back();
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(farthest); }, 3min));
        mesh.run_for(10s);
    }

    // Most voters are switched off, and on again once the rest have gone on without them.
    void go_on(SimulatedRegister& office) {
        std::vector<NodeId> gone = mesh.status(console).voters;
        std::erase_if(gone, [](NodeId one) { return one == console || one >= gateway; });
        switch_off(gone);
        mesh.run_for(30s);
        std::vector<NodeId> named = mesh.status(console).voters;
        std::erase_if(named, [&](NodeId one) { return mesh.host(one).is_up(); });
        ASSERT_TRUE(office.go_on(console, named, mesh.nodes().size()));
        switch_on(gone);
        mesh.run_for(1min);
        ASSERT_EQ(mesh.status(console).voters.size(), voters_max);
    }

    void empty_the_gateway_beside_the_stray() {
        switch_off(base);
        mesh.boot(stray);
        mesh.act(ActionKind::wipe_disk, gateway);
        mesh.boot(gateway);
        ASSERT_TRUE(
            mesh.run_until([&] { return mesh.status(gateway).view == mesh.status(stray).view; }, 2min));
    }

    void expect_base_on(const KeyName& key) {
        for (const NodeId one : base) {
            ASSERT_EQ(key_of(one), key);
        }
        EXPECT_EQ(demand_progress(mesh, base, 90s, {}), std::nullopt);
    }

    void expect_lost_voters_to_follow(const std::function<void()>& meanwhile) {
        const std::vector<NodeId> lost = nodes(2, 11);
        switch_off(lost);
        mesh.run_for(30s);
        std::vector<NodeId> named = mesh.status(console).voters;
        std::erase_if(named, [&](NodeId one) { return mesh.host(one).is_up(); });
        const ViewNumber ended = mesh.status(console).view;
        ASSERT_TRUE(restored.go_on(console, named, mesh.nodes().size()));
        mesh.run_for(20s);
        mesh.cut(FaultKind::partition, lost);
        switch_on(lost);
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).view > ended; }, 5min));
        meanwhile();
        mesh.run_for(2min);
        mesh.heal();
        EXPECT_TRUE(makes_progress(mesh, 1min));
    }

    void raise(NodeId unit, const std::string& text) {
        mesh.call(unit, [&](Node& at, Instant now) { ASSERT_TRUE(at.raise_event(now, text)); });
        mesh.run_for(25s);
    }

    std::vector<std::string> events_at(NodeId unit) {
        std::vector<std::string> texts;
        mesh.call(unit, [&](Node& at, Instant now) {
            std::ranges::transform(at.events(now), std::back_inserter(texts), &HeardEvent::text);
        });
        return texts;
    }

    bool has_gone_on(NodeId unit) { return mesh.status(unit).history.own.name != 0; }
    KeyName key_of(NodeId unit) { return mesh.status(unit).revocation.key_name; }

    Agreement real;
    const Scenario scenario;
    Mesh mesh;
    SimulatedRegister of_drill{scenario, mesh};
    SimulatedRegister restored{scenario, mesh};
    std::vector<NodeId> base = nodes(1, 12);
    std::map<NodeId, SimulatedFolder> cards;  // from before the drill
    AdminSalt salt = 0;
};

TEST_P(AfterADrill, TheStraysKeyShutsNoSoundGateOut) {
    hold_drill([&] { change_key(of_drill, {gate}); });
    const KeyName key = key_of(console);
    mesh.boot(stray);
    mesh.run_for(5min);
    expect_base_on(key);
    EXPECT_THAT(mesh.status(stray).alarms, Contains(HasSubstr("another log and another key")));
}

TEST_P(AfterADrill, TheStraysKeyShutsNoSoundGateOutWhileTheMeshHasNoConsole) {
    hold_drill([&] { change_key(of_drill, {gate}); });
    const KeyName key = key_of(console);
    switch_off(base);
    switch_on(nodes(2, 13));
    mesh.run_for(5min);
    mesh.boot(console);
    expect_base_on(key);
}

TEST_P(AfterADrill, TheStraysKeyShutsNoSoundGateOutIfTheDrillHadAnOrderToGoOn) {
    hold_drill([&] {
        go_on(of_drill);
        change_key(of_drill, {gate});
    });
    const KeyName key = key_of(console);
    mesh.boot(stray);
    mesh.run_for(5min);
    expect_base_on(key);
    switch_off(base);
    switch_on(base);
    mesh.run_for(5min);
    expect_base_on(key);
}

TEST_P(AfterADrill, AMeshThatHasLoggedNothingSinceDoesNotFollowTheDrillsOrderToGoOn) {
    hold_drill([&] { go_on(of_drill); });
    mesh.boot(stray);
    EXPECT_FALSE(mesh.run_until([&] { return has_gone_on(gateway); }, 5min));
}

TEST_P(AfterADrill, LostVotersThatHaveResumedByThemselvesStillFollowATrueOrder) {
    expect_lost_voters_to_follow([] {});
}

TEST_P(AfterADrill, LostVotersFollowATrueOrderIfTheSurvivorsHaveChangedTheKey) {
    expect_lost_voters_to_follow([&] { change_key(restored); });
}

TEST_P(AfterADrill, AUnitThatIsPutBackLateFollowsTheMeshAndNotTheStraysKey) {
    hold_drill([&] { change_key(of_drill); });
    const KeyName key = key_of(console);
    mesh.boot(stray);
    for (int tries = 0; tries < 4; ++tries) {
        mesh.crash(gateway);
        mesh.run_for(47s);
        mesh.host(gateway).disk().folder = cards.at(gateway);
        mesh.cut(FaultKind::partition, {gateway, stray});
        mesh.boot(gateway);
        mesh.run_for(tries * 1s);
        mesh.heal();
        ASSERT_FALSE(mesh.run_until([&] { return key_of(gateway) != key; }, 2min));
    }
    expect_base_on(key);
}

TEST_P(AfterADrill, TheStraysKeyLetsNoRevokedUnitBackIn) {
    hold_drill([&] {
        change_key(of_drill);
        change_key(of_drill);
    });
    change_key(restored, {gate});
    std::erase(base, gate);
    const KeyName key = key_of(console);
    const LogIndex read = mesh.status(gate).delivered;
    mesh.boot(stray);
    mesh.run_for(5min);
    expect_base_on(key);
    EXPECT_EQ(mesh.status(gate).delivered, read);
}

TEST_P(AfterADrill, AStrayWhoseLogLeadsIntoTheMeshsIsGivenItsNewKey) {
    hold_drill([] {});
    change_key(restored);
    mesh.host(stray).answer_to(real);
    mesh.boot(stray);
    EXPECT_TRUE(mesh.run_until([&] { return key_of(stray) == key_of(console); }, 4min));
}

TEST_P(AfterADrill, AnEmptiedUnitGivesTheStraysKeyUpForTheMeshs) {
    hold_drill([&] { change_key(of_drill); });
    const KeyName key = key_of(console);
    empty_the_gateway_beside_the_stray();
    switch_on(nodes(1, 11));
    mesh.run_for(5min);
    expect_base_on(key);
}

TEST_P(AfterADrill, AnEmptiedUnitGivesTheStraysKeyUpThoughBothKeysHaveOneNumber) {
    hold_drill([&] { change_key(of_drill); });
    change_key(restored);
    const KeyName key = key_of(console);
    empty_the_gateway_beside_the_stray();
    switch_on(nodes(1, 11));
    mesh.run_for(5min);
    expect_base_on(key);
}

INSTANTIATE_TEST_SUITE_P(Either, AfterADrill, testing::Values(Carrier::radio, Carrier::link));

class BesideAForger : public AfterADrill {
protected:
    BesideAForger() : AfterADrill(Role::relay, {.spares = {{stray, {0, 0}}}}) {}
};

TEST_P(BesideAForger, AStraysAnswerThatIsAlteredMovesNobody) {
    hold_drill([&] { change_key(of_drill); });
    const KeyName key = key_of(console);
    KeyAnswer recorded;
    mesh.on_air = [&](const AirRecord& air) { recorded = read_key_answer(air.frame).value_or(recorded); };
    mesh.boot(stray);
    ASSERT_TRUE(mesh.run_until([&] { return recorded.wraps.contains(gateway); }, 2min));
    mesh.on_air = {};
    recorded.wraps.at(gateway).sitting = SittingName::unknown;
    recorded.order_works = true;
    for (int tries = 0; tries < 10; ++tries) {
        mesh.transmit(spare_node(0), write_key_answer(recorded));
        mesh.run_for(1s);
    }
    expect_base_on(key);
}

INSTANTIATE_TEST_SUITE_P(OnAir, BesideAForger, testing::Values(Carrier::radio));

class BesideAStrayConsole : public AfterADrill {
protected:
    BesideAStrayConsole() : AfterADrill(Role::console) {}
};

TEST_P(BesideAStrayConsole, AnEmptiedUnitBringsTheMeshItsOwnEventAndNotTheDrills) {
    hold_drill([&] { ASSERT_TRUE(makes_progress(mesh)); });
    empty_the_gateway_beside_the_stray();
    raise(gateway, "real");
    raise(stray, "drill");
    ASSERT_THAT(events_at(stray), Contains("real"));
    switch_on(nodes(1, 11));
    mesh.run_for(4min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("real"));
}

TEST_P(BesideAStrayConsole, AMeshThatHasGoneOnListsNoEventOfTheDrill) {
    hold_drill([&] {
        ASSERT_TRUE(makes_progress(mesh));
        raise(stray, "drill");
    });
    go_on(restored);
    mesh.boot(stray);
    mesh.run_for(1min);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(stray).halted; }, 2min));
    raise(stray, "raised now");
    mesh.run_for(2min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("raised now"));
}

TEST_P(BesideAStrayConsole, AnEventThatItRaisesBeforeItHaltsReachesTheMesh) {
    hold_drill([&] { ASSERT_TRUE(makes_progress(mesh)); });
    go_on(restored);
    mesh.boot(stray);
    raise(stray, "raised now");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(stray).halted; }, 3min));
    mesh.run_for(2min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("raised now"));
}

// The guarantees' limit: nothing tells it from a true event that has waited at a cut-off unit, which must
// come.
TEST_P(AfterADrill, AnEventThatStillWaitsAtTheForgottenUnitIsListedLikeACutOffUnits) {
    hold_drill([&] {
        switch_off(base);
        raise(stray, "drill");
    });
    go_on(restored);
    mesh.boot(stray);
    mesh.run_for(3min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("drill"));
}

TEST_P(AfterADrill, AnEventThatHasWaitedAtACutOffUnitThroughAnOrderToGoOnIsListed) {
    switch_off(base);
    raise(stray, "fire");
    mesh.crash(stray);
    switch_on(base);
    mesh.run_for(1min);
    go_on(restored);
    mesh.boot(stray);
    mesh.run_for(3min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("fire"));
}

TEST_P(BesideAStrayConsole, AnEmptiedUnitBringsTheMeshNoEventOfTheDrill) {
    hold_drill([&] {
        ASSERT_TRUE(makes_progress(mesh));
        raise(stray, "drill");
    });
    go_on(restored);
    empty_the_gateway_beside_the_stray();
    raise(gateway, "real");
    switch_on(nodes(1, 11));
    mesh.run_for(4min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("real"));
}

TEST_P(BesideAStrayConsole, NoEventOfADrillThatHadGoneOnIsListed) {
    hold_drill([&] { go_on(of_drill); });
    mesh.boot(stray);
    mesh.run_for(1min);
    raise(stray, "drill");
    mesh.run_for(2min);
    EXPECT_THAT(events_at(console), IsEmpty());
}

TEST_P(BesideAStrayConsole, AnUnusedMeshDoesNotFollowOneThatWentOnAlone) {
    hold_drill([&] {
        switch_off(base);
        std::vector<NodeId> named = mesh.status(stray).voters;
        std::erase(named, stray);
        ASSERT_TRUE(of_drill.go_on(stray, named));
        mesh.run_for(10s);
    });
    mesh.boot(stray);
    EXPECT_FALSE(mesh.run_until([&] { return has_gone_on(gate); }, 5min));
    EXPECT_FALSE(has_gone_on(stray));
}

TEST_P(BesideAStrayConsole, AUnitThatAnOrderToGoOnLeftBehindHaltsAndItsEventReachesBothConsoles) {
    const LogIndex kept = mesh.delivered_count(console);
    mesh.crash(console);
    ASSERT_TRUE(makes_progress(mesh, 1min));
    switch_off(mesh.running());
    mesh.act(ActionKind::wipe_disk, gateway);
    real = mesh.host(console).agreement();
    real.give_up_after(kept);
    for (const NodeId one : {console, gateway}) {
        mesh.host(one).answer_to(real);
        mesh.boot(one);
    }
    mesh.run_for(30s);
    std::vector<NodeId> named = mesh.status(console).voters;
    std::erase(named, console);
    ASSERT_TRUE(restored.go_on(console, named, mesh.nodes().size()));
    ASSERT_TRUE(makes_progress(mesh, 3min));
    mesh.boot(stray);
    mesh.run_for(1min);
    raise(stray, "real");
    ASSERT_TRUE(mesh.status(stray).halted);
    EXPECT_THAT(events_at(stray), testing::ElementsAre("real"));
    mesh.run_for(1min);
    EXPECT_THAT(events_at(console), testing::ElementsAre("real"));
}

INSTANTIATE_TEST_SUITE_P(Either, BesideAStrayConsole, testing::Values(Carrier::radio, Carrier::link));

}  // namespace
}  // namespace emberline
