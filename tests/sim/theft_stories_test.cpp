// Units are stolen and revoked, and stay on.
#include "sim/simulated_register.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

enum class Return : std::uint8_t { after_being_off, emptied };

// Console 2 and five voters are gone, and the rest go on without them. The flag says whether most of the
// roster answers `go-on`.
class Theft : public testing::TestWithParam<std::tuple<Return, bool>> {
protected:
    static constexpr std::size_t units = 16;

    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(5s);
        const std::vector<NodeId> voters = mesh.status(node(1)).voters;
        for (const NodeId relay : nodes(3, units)) {
            (std::ranges::count(voters, relay) > 0 && stolen.size() < 6 ? stolen : honest).push_back(relay);
        }
        gate = honest.back();
        theirs = mesh.host(node(1)).agreement();
        std::ranges::for_each(stolen, [&](NodeId one) { mesh.host(one).answer_to(theirs); });
        mesh.cut(FaultKind::partition, stolen);
        const auto [how, do_most_answer] = GetParam();
        if (how == Return::after_being_off) {
            mesh.crash(gate);
        }
        mesh.run_for(1min);
        office.sign({.revoked = {stolen.begin(), stolen.end()}});
        ASSERT_TRUE(office.go_on(node(1), voters, do_most_answer ? 9 : 4));
        ASSERT_TRUE(accepts(node(1)));
        mesh.run_for(1min);
        if (how == Return::emptied) {
            mesh.crash(gate);
            mesh.act(ActionKind::wipe_disk, gate);
        }
    }

    bool accepts(NodeId console) {
        const Mesh::Label label = mesh.submit(console, "close " + std::to_string(mesh.submitted().size()));
        return mesh.run_until([&] { return mesh.submitted().at(label).accepted_at.has_value(); }, 2min);
    }
    void let_the_thief_send_for(int seconds) {
        for (int second = 0; second < seconds; ++second) {
            mesh.submit(node(2), "open " + std::to_string(mesh.submitted().size()));
            mesh.run_for(1s);
        }
    }

    Agreement theirs;
    const Scenario scenario = field(yard_of(units), 2);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    std::vector<NodeId> stolen{node(2)};
    std::vector<NodeId> honest{node(1)};
    NodeId gate{};
};

TEST_P(Theft, AGateThatStartsInRangeOfBothObeysOnlyTheTrueMesh) {
    mesh.heal();
    let_the_thief_send_for(100);
    mesh.boot(gate);
    let_the_thief_send_for(60);
    EXPECT_EQ(demand_progress(mesh, honest, 1min, {}), std::nullopt);
    EXPECT_EQ(mesh.status(gate).tip, mesh.status(node(1)).tip);
}

TEST_P(Theft, AUnitThatHasObeyedTheRevokedHaltsAndTheTrueMeshDoesNot) {
    stolen.push_back(gate);
    mesh.heal();
    mesh.cut(FaultKind::partition, stolen);
    mesh.host(gate).answer_to(theirs);
    mesh.boot(gate);
    let_the_thief_send_for(60);
    ASSERT_GT(mesh.status(gate).delivered, mesh.status(node(1)).delivered);
    mesh.heal();
    let_the_thief_send_for(120);
    EXPECT_TRUE(mesh.status(gate).halted);
    honest.pop_back();
    EXPECT_EQ(demand_progress(mesh, honest, 1min, {}), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Any, Theft,
                         testing::Combine(testing::Values(Return::after_being_off, Return::emptied),
                                          testing::Bool()));

// Console 2 is off while the sensor is revoked.
class StolenSensor : public testing::Test {
protected:
    static constexpr NodeId sensor = node(9);

    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        raise("before the theft");
        mesh.run_for(3min);
        mesh.crash(node(2));
    }
    void raise(const std::string& text) {
        mesh.call(sensor, [&](Node& at, Instant now) { ASSERT_TRUE(at.raise_event(now, text)); });
    }
    void revoke() {
        office.sign({.revoked = {sensor}});
        ASSERT_TRUE(office.hand_to(node(1)));
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(3)); }, 2min));
        mesh.run_for(10s);
    }
    std::vector<std::string> events_at(NodeId console) {
        std::vector<std::string> texts;
        mesh.call(console, [&](Node& at, Instant now) {
            std::ranges::transform(at.events(now), std::back_inserter(texts), &HeardEvent::text);
        });
        return texts;
    }

    const Scenario scenario = field(yard_of(9), 2);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
};

TEST_F(StolenSensor, ItsEventIsListedNowhereOnceTheConsoleThatTookItIsBack) {
    mesh.crash(sensor);
    revoke();
    mesh.cut(FaultKind::partition, {node(2), sensor});
    mesh.boot(sensor);
    mesh.boot(node(2));
    raise("by the thief");
    ASSERT_TRUE(mesh.run_until([&] { return events_at(node(2)).size() == 2; }, 2min));
    mesh.run_for(5s);
    mesh.crash(sensor);
    mesh.heal();
    EXPECT_FALSE(mesh.run_until([&] { return events_at(node(1)).size() != 1; }, 3min));
    EXPECT_THAT(events_at(node(2)), ElementsAre("before the theft"));
}

TEST_F(StolenSensor, AConsoleThatSawTheOrderWorkKeepsAnEarlierEventThroughARestart) {
    mesh.boot(node(2));
    raise("fire");
    ASSERT_TRUE(mesh.run_until([&] { return events_at(node(2)).size() == 2; }, 2min));
    mesh.run_for(10s);
    const Mesh::Label label = mesh.submit(node(2), "close");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.submitted().at(label).accepted_at.has_value(); }, 1min));
    mesh.run_for(10s);
    mesh.crash(node(2));
    mesh.crash(sensor);
    revoke();
    mesh.run_for(5min);
    mesh.boot(node(2));
    mesh.run_for(1min);
    EXPECT_THAT(events_at(node(2)), ElementsAre("before the theft", "fire"));
}

TEST_F(StolenSensor, TheOnlyCopyOfAnEventOutlivesARestartIfItsUnitIsJustRetired) {
    mesh.cut(FaultKind::partition, {node(2), sensor});
    mesh.boot(node(2));
    raise("fire");
    ASSERT_TRUE(mesh.run_until([&] { return events_at(node(2)).size() == 2; }, 2min));
    mesh.run_for(10s);
    mesh.crash(sensor);
    mesh.crash(node(2));
    office.retire({sensor});
    ASSERT_TRUE(office.hand_to(node(1)));
    mesh.run_for(5min);
    mesh.heal();
    mesh.boot(node(2));
    mesh.run_for(2min);
    for (const NodeId console : nodes(1, 2)) {
        EXPECT_THAT(events_at(console), ElementsAre("before the theft", "fire"));
    }
}

// known issue: revoked-event
TEST_F(StolenSensor, TheOnlyCopyOfAnEventFromBeforeItsRevocationOutlivesARestart) {
    mesh.cut(FaultKind::partition, {node(2), sensor});
    mesh.boot(node(2));
    raise("fire");
    ASSERT_TRUE(mesh.run_until([&] { return events_at(node(2)).size() == 2; }, 2min));
    mesh.run_for(10s);
    mesh.crash(sensor);
    mesh.crash(node(2));
    revoke();
    mesh.run_for(5min);
    mesh.heal();
    mesh.boot(node(2));
    mesh.run_for(2min);
    expect_open_bug([&] { EXPECT_THAT(events_at(node(2)), ElementsAre("before the theft", "fire")); });
}

TEST_F(StolenSensor, AnEventFromBeforeItsRevocationStillComesFromACutOffConsole) {
    mesh.cut(FaultKind::partition, {node(2), sensor});
    mesh.boot(node(2));
    raise("fire");
    ASSERT_TRUE(mesh.run_until([&] { return events_at(node(2)).size() == 2; }, 2min));
    mesh.run_for(10s);
    mesh.crash(sensor);
    revoke();
    mesh.heal();
    mesh.run_for(1min);
    for (const NodeId console : nodes(1, 2)) {
        EXPECT_THAT(events_at(console), ElementsAre("before the theft", "fire"));
    }
}

}  // namespace
}  // namespace emberline
