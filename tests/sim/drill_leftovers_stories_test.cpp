// After a drill, the register and every card but one are put back. That one has the drill's key or events.
#include "sim/carriers.h"
#include "sim/simulated_register.h"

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

    explicit AfterADrill(Role of_stray = Role::relay) : scenario(field_with(of_stray)) {}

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
        std::map<NodeId, SimulatedFolder> cards;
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

    KeyName key_of(NodeId unit) { return mesh.status(unit).revocation.key_name; }

    Agreement real;
    const Scenario scenario;
    Mesh mesh{scenario};
    SimulatedRegister of_drill{scenario, mesh};
    SimulatedRegister restored{scenario, mesh};
    std::vector<NodeId> base = nodes(1, 12);
    AdminSalt salt = 0;
};

TEST_P(AfterADrill, TheStraysKeyShutsNoSoundGateOut) {
    hold_drill([&] { change_key(of_drill, {gate}); });
    const KeyName key = key_of(console);
    mesh.boot(stray);
    mesh.run_for(5min);
    expect_base_on(key);
    EXPECT_THAT(mesh.status(stray).alarms, Contains(HasSubstr("another history and another key")));
}

TEST_P(AfterADrill, NorDoesItWhileTheMeshHasNoConsole) {
    hold_drill([&] { change_key(of_drill, {gate}); });
    const KeyName key = key_of(console);
    switch_off(base);
    switch_on(nodes(2, 13));
    mesh.run_for(5min);
    mesh.boot(console);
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

TEST_P(AfterADrill, ItDoesSoThoughBothKeysHaveOneNumber) {
    hold_drill([&] { change_key(of_drill); });
    change_key(restored);
    const KeyName key = key_of(console);
    empty_the_gateway_beside_the_stray();
    switch_on(nodes(1, 11));
    mesh.run_for(5min);
    expect_base_on(key);
}

INSTANTIATE_TEST_SUITE_P(Either, AfterADrill, testing::Values(Carrier::radio, Carrier::link));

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

INSTANTIATE_TEST_SUITE_P(Either, BesideAStrayConsole, testing::Values(Carrier::radio, Carrier::link));

}  // namespace
}  // namespace emberline
