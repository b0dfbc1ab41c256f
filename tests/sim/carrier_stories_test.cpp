// What a node takes and gives is the same over an IP link as by radio.
#include "sim/carriers.h"
#include "sim/simulated_register.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr NodeId console = node(1);
constexpr double far_away = 100;

IpLink link(NodeId dialler, NodeId listener) {
    return {dialler, listener, {40ms, 40ms}, 20ms, 2000};
}

// Yards that do not hear each other. The first node of each dials the last of the one before.
Scenario valleys_in_a_row(const std::vector<std::size_t>& sizes) {
    std::vector<Point> places;
    std::vector<IpLink> links;
    for (const std::size_t size : sizes) {
        const std::size_t before = places.size();
        for (const Point place : yard_of(size)) {
            places.push_back({place.x_m + far_away * static_cast<double>(before), place.y_m});
        }
        if (before > 0) {
            links.push_back(link(node(before + 1), node(before)));
        }
    }
    Scenario scenario = field(places, 1);
    scenario.ip_links = links;
    return scenario;
}

void expect_event_within(Mesh& mesh, NodeId sensor, Duration limit) {
    EventId id{};
    mesh.call(sensor, [&](Node& at, Instant now) { id = at.raise_event(now, "FIRE 91C").value().id; });
    ASSERT_TRUE(mesh.run_until([&] { return !mesh.host(sensor).node().is_event_waiting(id); }, limit));
    mesh.call(console, [&](Node& at, Instant now) {
        EXPECT_THAT(at.events(now), ElementsAre(testing::Field(&UnitEvent::text, "FIRE 91C")));
    });
}

TEST(CarrierStory, AnEventCrossesAnyNumberOfLinks) {
    for (const std::size_t count : {2, 4, 9}) {
        SCOPED_TRACE(count);
        Mesh mesh{valleys_in_a_row(std::vector<std::size_t>(count, 3))};
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh, 90s));
        expect_event_within(mesh, node(3 * count), 25s);
    }
}

TEST(CarrierStory, AnEventFollowsAConsoleThatLeavesTheRadiosRangeAndKeepsItsLink) {
    Scenario scenario = field(yard_of(8), 1);
    scenario.ip_links = {link(console, node(3))};
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {console});
    expect_event_within(mesh, node(8), 25s);
}

TEST(CarrierStory, AnEventReachesAConsoleThatCannotBeAdmitted) {
    for (const Carrier carrier : {Carrier::radio, Carrier::link}) {
        SCOPED_TRACE(carrier);
        Scenario scenario = base_and_valley(carrier, 12, 1, 0s, 1s);
        std::swap(scenario.nodes.front().place, scenario.nodes.back().place);
        std::ranges::for_each(scenario.ip_links, [](IpLink& one) { one.dialler = console; });
        scenario.nodes[1].role = Role::console;
        Mesh mesh{scenario};
        warm_up(mesh);
        mesh.crash(console);
        ASSERT_TRUE(makes_progress(mesh));
        ASSERT_THAT(mesh.status(node(12)).sources, ElementsAre(node(2)));
        std::ranges::for_each(nodes(2, 11), [&](NodeId one) { mesh.crash(one); });
        mesh.boot(console);
        mesh.run_for(10s);
        expect_event_within(mesh, node(12), 5s);
    }
}

TEST(CarrierStory, APauseCountsFromWhenTheLastLinkWasHeard) {
    Scenario scenario = valleys_in_a_row({12, 1});
    scenario.ip_links[0].outages = {{60s, 120s}};
    Mesh mesh{scenario};
    mesh.run_for(70s - mesh.now());
    for (; mesh.now() < 120s; mesh.run_for(1s)) {
        const NodeStatus status = mesh.status(node(13));
        ASSERT_LE(status.pause ? status.pause->lasted : 0s, mesh.now() - 55s) << status.summary;
    }
    EXPECT_TRUE(mesh.status(node(13)).cut_off);
}

// The console's valley has 1 to 20, and with it the votes. Then come 21 to 23, and 24 to 26.
void expect_catching_up_behind(const std::vector<NodeId>& swapped, LogIndex missed) {
    Mesh mesh{valleys_in_a_row({20, 3, 3})};
    warm_up(mesh);
    ASSERT_TRUE(makes_progress(mesh));
    for (const NodeId gateway : swapped) {
        mesh.crash(gateway);
        mesh.act(ActionKind::wipe_disk, gateway);
    }
    mesh.run_for(30s);
    const LogIndex goal = mesh.delivered_count(console) + missed;
    for (LogIndex number = 0; number < missed; ++number) {
        mesh.submit(console, "close " + std::to_string(number));
        mesh.run_for(60ms);
    }
    mesh.run_for(60s);
    ASSERT_EQ(mesh.delivered_count(console), goal);
    for (const NodeId gateway : swapped) {
        mesh.boot(gateway);
        mesh.call(gateway, [](Node& at, Instant now) { at.start_at_present(now); });
    }
    const NodeId gate = node(25);
    const auto has_all = [&] { return mesh.delivered_count(gate) == goal; };
    EXPECT_TRUE(mesh.run_until(has_all, 90s));
    for (const NodeId emptied : {gate, node(26)}) {
        mesh.crash(emptied);
        mesh.act(ActionKind::wipe_disk, emptied);
        mesh.boot(emptied);
    }
    ASSERT_FALSE(has_all());
    EXPECT_TRUE(mesh.run_until(has_all, 120s));
    for (const NodeId gateway : swapped) {
        EXPECT_GT(mesh.status(gateway).first_index, 1);
    }
}

TEST(CarrierStory, AValleyCatchesUpBehindAnyGatewaysThatStartedAtThePresent) {
    for (const std::vector<NodeId>& swapped :
         {nodes(20, 20), nodes(24, 24), std::vector{node(20), node(21), node(23), node(24)}}) {
        SCOPED_TRACE(testing::PrintToString(swapped));
        expect_catching_up_behind(swapped, 3);
    }
}

TEST(CarrierStory, GatewaysPassOnMoreThanTheyCanCarry) {
    expect_catching_up_behind({node(20), node(21)}, 700);
}

// The base has the votes, and is cut off. The valley, with its own console, goes on without it.
class SplitAtALink : public testing::TestWithParam<Carrier> {
protected:
    static constexpr NodeId gateway = node(12);
    static constexpr NodeId second_console = node(14);
    static constexpr NodeId thief = node(16);
    static constexpr TrueTime mended = 8min;

    static Scenario two_sides() {
        Scenario both = base_and_valley(GetParam(), 12, 4, 30s, mended);
        both.nodes[13].role = Role::console;
        if (GetParam() == Carrier::link) {
            both.ip_links.push_back(link(node(11), gateway));
        }
        return both;
    }

    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(60s - mesh.now());
    }

    void change_key(SimulatedRegister& office, NodeId at, UnitChange change, NodeId witness) {
        change.salt = ++salt;
        office.sign(change);
        ASSERT_TRUE(office.hand_to(at));
        ASSERT_TRUE(mesh.run_until([&] { return office.has_taken_effect(witness); }, 3min));
    }

    void lose_the_base_and_go_on() {
        std::ranges::for_each(nodes(1, 12), [&](NodeId one) { mesh.crash(one); });
        mesh.host(console).agreement().give_up_after(mesh.delivered_count(second_console));
        const NodeStatus before = mesh.status(second_console);
        std::vector<NodeId> gone = before.voters;
        std::erase_if(gone, [](NodeId voter) { return voter > gateway; });
        ASSERT_TRUE(backup.go_on(second_console, gone, mesh.nodes().size()));
        ASSERT_TRUE(makes_progress(mesh, 90s));
    }

    void bring_the_gateway_back() {
        ASSERT_LT(mesh.now(), mended);
        mesh.boot(gateway);
        mesh.run_for(mended + 90s - mesh.now());
    }

    const Scenario scenario = two_sides();
    Mesh mesh{scenario};
    SimulatedRegister original{scenario, mesh};
    SimulatedRegister backup{scenario, mesh};
    AdminSalt salt = 0;
};

TEST_P(SplitAtALink, ALostGatewayBringsNoGivenUpKeyAndRaisesAnAlarm) {
    change_key(original, console, {.new_key = true}, gateway);
    change_key(original, console, {.new_key = true}, gateway);
    lose_the_base_and_go_on();
    change_key(backup, second_console, {.revoked = {thief}}, node(13));
    const RevocationStatus before = mesh.status(node(13)).revocation;
    bring_the_gateway_back();
    for (const NodeId survivor : nodes(13, 15)) {
        EXPECT_EQ(mesh.status(survivor).revocation.key_name, before.key_name);
    }
    EXPECT_EQ(mesh.status(thief).revocation.key, 0U);
    EXPECT_THAT(mesh.status(gateway).alarms, Contains(HasSubstr("Halted. History")));
}

TEST_P(SplitAtALink, ALostGatewayThatHearsTheMeshGivesAnEmptiedUnitNoCheckpoint) {
    mesh.submit(console, "open");
    ASSERT_TRUE(mesh.run_until(
        [&] { return mesh.delivered_count(gateway) > mesh.delivered_count(second_console); }, 60s));
    lose_the_base_and_go_on();
    bring_the_gateway_back();
    mesh.act(ActionKind::wipe_disk, node(11));
    mesh.boot(node(11));
    mesh.run_for(60s);
    EXPECT_EQ(mesh.status(node(11)).view, 0U);
}

TEST_P(SplitAtALink, TwoKeysOfOneNumberRaiseAnAlarm) {
    change_key(original, console, {.new_key = true}, gateway);
    lose_the_base_and_go_on();
    change_key(backup, second_console, {.new_key = true}, node(13));
    bring_the_gateway_back();
    EXPECT_THAT(mesh.status(gateway).alarms, Contains(HasSubstr("Halted. History")));
}

TEST_P(SplitAtALink, AListenerThatTheOtherSideHasRevokedRaisesAnAlarm) {
    lose_the_base_and_go_on();
    change_key(backup, second_console, {.revoked = {gateway}}, node(13));
    bring_the_gateway_back();
    EXPECT_THAT(mesh.status(gateway).alarms, Contains(HasSubstr("revoked")));
}

INSTANTIATE_TEST_SUITE_P(Either, SplitAtALink, testing::Values(Carrier::radio, Carrier::link));

}  // namespace
}  // namespace emberline
