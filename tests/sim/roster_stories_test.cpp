// Units are added, swapped and retired while the mesh runs, and nodes miss the records of that.
#include "scenario/provisioning.h"
#include "sim/zone_story.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using enum ReceiptState;

class RosterStory : public ZoneStory {
protected:
    static constexpr NodeId spare = spare_node(0);

    explicit RosterStory(std::size_t units = 14)
        : ZoneStory(two_zones(units), {.spares = {{gate, yard_of(units).at(3)}}}) {}

    Standing standing_of(NodeId unit) { return mesh.status(unit).revocation.standing; }

    bool comes_to_be(NodeId unit, Standing standing) {
        return mesh.run_until([&] { return standing_of(unit) == standing; }, 60s);
    }

    void swap(NodeId unit) {
        mesh.crash(unit);
        office.install_new_unit(unit);
        mesh.boot(unit);
    }

    void boot_spare_as(NodeId id, Role role, const std::optional<UnitLabel>& label = {}) {
        mesh.host(spare).install(office.enrol(id, role, label));
        mesh.boot(spare);
    }

    void start_late(NodeId unit) {
        restart_empty(unit);
        mesh.call(unit, [](Node& late, Instant now) { late.start_at_present(now); });
    }
};

TEST_F(RosterStory, AReplacementHasTheCommandsThatItsIdWasSent) {
    relabel({{node(6), "", {"north"}}, {node(3), "east-gate", {"north", "south"}}});
    send({.zone = "south"});
    mesh.crash(gate);
    mesh.crash(node(3));
    const Mesh::Label close = queue({.zone = "south"});
    EXPECT_FALSE(is_confirmed(settle(close).progress));
    for (const NodeId unit : {gate, node(3)}) {
        swap(unit);
        EXPECT_EQ(standing_of(unit), Standing::awaited);
        ASSERT_TRUE(comes_to_be(unit, Standing::holder));
        mesh.run_for(10s);
        EXPECT_THAT(binding(unit), ElementsAre(2, 3));
    }
    mesh.run_for(60s);
    EXPECT_TRUE(is_confirmed(settle(close).progress));
    EXPECT_EQ(mesh.status(console).delivered, 5U) << "one console carries each enrolment";
}

TEST_F(RosterStory, AUnitIsAddedWithNoBundleForAnyOther) {
    constexpr NodeId added = node(50);
    send({.zone = "north"});
    boot_spare_as(added, Role::relay, UnitLabel{added, "new-gate", {"north"}, {}, "gate"});
    ASSERT_TRUE(comes_to_be(spare, Standing::holder));
    mesh.run_for(10s);
    EXPECT_THAT(send({.zone = "north"}).progress.receipts,
                ElementsAre(Receipt{node(3), done}, Receipt{added, done}));
    const CommandUpdate long_one =
        send({.payload = Bytes(200), .targets = {added}, .by_name = true}).progress;
    EXPECT_TRUE(is_confirmed(long_one));
    EXPECT_EQ(long_one.proof, ProofKind::macs);
    mesh.call(console, [&](Node& at, Instant) {
        EXPECT_THAT(at.units(), Contains(added));
        EXPECT_EQ(at.roster().directory().label_of(added).kind, "gate");
    });
}

TEST_F(RosterStory, AConsoleIsAddedWithNoBundleForAnyOther) {
    relabel({{gate, "spare", {"north"}}});
    swap(node(3));
    boot_spare_as(node(50), Role::console, UnitLabel{node(50)});
    const Mesh::Label first = queue({.zone = "north"}, spare);
    mesh.run_for(90s);
    EXPECT_THAT(settle(first).progress.receipts, ElementsAre(Receipt{node(3), done}, Receipt{gate, done}));
    EXPECT_THAT(binding(gate), ElementsAre(settle(first).progress.index));
}

TEST_F(RosterStory, AConsoleThatIsReplacedWhileItRunsStandsDown) {
    boot_spare_as(console, Role::console);
    ASSERT_TRUE(comes_to_be(console, Standing::replaced));
    EXPECT_EQ(send({.targets = {gate}}).refusal, Refusal::revoked);
    EXPECT_THAT(mesh.status(console).alarms, Contains(HasSubstr("has been replaced")));
    const CommandUpdate close = send({.payload = Bytes(200), .targets = {gate}}, spare).progress;
    EXPECT_THAT(binding(gate), ElementsAre(close.index));
}

TEST_F(RosterStory, OfTwoRegistersReplacementsOnlyTheFirstCounts) {
    SimulatedRegister copy = office;
    swap(gate);
    ASSERT_TRUE(comes_to_be(gate, Standing::holder));
    mesh.crash(gate);
    mesh.host(spare).install(copy.enrol(gate, Role::relay, {}, 77));
    mesh.boot(spare);
    ASSERT_TRUE(comes_to_be(spare, Standing::replaced));
    const Mesh::Label close = queue({.targets = {gate}});
    mesh.run_for(60s);
    EXPECT_THAT(settle(close).progress.receipts, ElementsAre(Receipt{gate, unknown}));
}

TEST_F(RosterStory, OfTwoRegistersChangesOnlyTheFirstCounts) {
    SimulatedRegister copy = office;
    copy.relabel({{gate, "spare", {"west"}}});
    mesh.cut(FaultKind::partition, {console});
    ASSERT_TRUE(copy.hand_to(console));
    relabel({{gate, "spare", {"north"}}});
    heal_after_restart_of({});
    EXPECT_EQ(send({.zone = "west"}).refusal, Refusal::invalid);
    EXPECT_THAT(send({.zone = "north"}).progress.receipts, Contains(Receipt{gate, done}));
}

TEST_F(RosterStory, ARevocationEndsTheSparesOfThatIdToo) {
    mesh.host(spare).install(office.enrol(gate, Role::relay));
    const std::vector<Bytes> enrolment{mesh.host(spare).config().orders.open.back()};
    office.sign({.revoked = {gate}});
    carry_records();
    mesh.call(console, [&](Node& at, Instant now) { EXPECT_FALSE(at.carry_orders(now, enrolment)); });
    mesh.run_for(10s);
    mesh.call(console, [](Node& at, Instant) { EXPECT_FALSE(at.roster().holder(gate).is_enrolled); });

    const Mesh::Label close = queue({.zone = "south"});
    swap(gate);
    mesh.run_for(2min);
    EXPECT_TRUE(is_confirmed(settle(close).progress));
}

TEST_F(RosterStory, ARetiredUnitLeavesItsZonesAndItsSeat) {
    const std::vector<NodeId> voters = mesh.status(console).voters;
    const NodeId voter = voters.back();
    office.retire({gate, voter});
    carry_records();
    EXPECT_THAT(send({.zone = "south"}).progress.receipts, ElementsAre(Receipt{node(5), done}));
    EXPECT_THAT(naming(gate), IsEmpty());
    EXPECT_THAT(mesh.status(gate).alarms, Contains(HasSubstr("has been retired")));
    mesh.run_for(60s);
    EXPECT_THAT(mesh.status(console).voters, Not(Contains(voter)));
    mesh.call(console, [](Node& at, Instant) { EXPECT_THAT(at.units(), Not(Contains(gate))); });
}

// The register has renamed the id, but the new unit's enrolment reaches the log before that record.
TEST_F(RosterStory, AnEnrolmentTakesNoNameFromUnderACommand) {
    const UnitLabel renamed{gate, "west-gate", {"south"}};
    mesh.cut(FaultKind::partition, {console});
    const Mesh::Label close = queue({.targets = {gate}, .by_name = true});
    office.retire({gate});
    carry_records();
    mesh.crash(gate);
    office.install_new_unit(gate, renamed);
    mesh.boot(gate);
    ASSERT_TRUE(comes_to_be(gate, Standing::holder));
    heal_after_restart_of({});
    const LogIndex index = settle(close).progress.index.value();
    EXPECT_THAT(binding(gate), ElementsAre(index));
    relabel({renamed});
    for (const NodeId reader : {console, gate}) {
        mesh.call(reader, [&](Node& at, Instant) {
            EXPECT_EQ(at.roster().name_at(gate, index), "spare");
            EXPECT_THAT(at.roster().called("west-gate"), ElementsAre(gate));
            EXPECT_TRUE(at.roster().has_lost_name(gate, 1, end_of_log));
        });
    }
}

TEST_F(RosterStory, ANodeThatStartsLateLearnsItsZonesInSeconds) {
    relabel({{gate, "spare", {"north"}}});
    send({.zone = "north"});
    start_late(gate);
    mesh.run_for(15s);
    send({.zone = "south"});
    send({.zone = "north"});
    ASSERT_EQ(mesh.status(gate).first_index, 3U);
    EXPECT_THAT(binding(gate), ElementsAre(4));
}

TEST_F(RosterStory, ALateStarterHandsOverNothingToAZoneWhileItMayLackARecord) {
    relabel({{gate, "spare", {"north"}}});
    start_late(gate);
    mesh.run_for(15s);
    send({.zone = "south"});
    mesh.cut(FaultKind::partition, {gate});
    mesh.crash(gate);
    std::erase_if(mesh.host(gate).disk().folder.records,  // as if they had yet to come
                  [](const auto& record) { return record.first.starts_with("authority/"); });
    mesh.boot(gate);
    mesh.run_for(3min);
    EXPECT_EQ(entry_at(gate, 2), std::nullopt);
    heal_after_restart_of({});
    EXPECT_THAT(naming(gate), IsEmpty());
}

TEST_F(RosterStory, DamageAroundAChangeLosesNoneOfAUnitsPast) {
    send({.zone = "south"});
    relabel({{gate, "spare", {"north"}}});
    send({.zone = "south"});
    mesh.crash(gate);
    ASSERT_TRUE(mesh.host(gate).disk().damage_record());
    mesh.host(gate).disk().folder.records.erase("authority/order/1");
    mesh.boot(gate);
    mesh.run_for(30s);
    send({.zone = "north"});
    EXPECT_THAT(binding(gate), ElementsAre(1, 4));
}

TEST_F(RosterStory, AUnitThatNobodyHearsMovesAllTheSame) {
    mesh.cut(FaultKind::mute, {gate});
    relabel({{gate, "spare", {"north"}}});
    send({.zone = "north"});
    mesh.run_for(30s);
    const auto delivered = static_cast<std::size_t>(mesh.status(gate).delivered == 2);
    EXPECT_THAT(binding(gate), testing::SizeIs(delivered)) << "what it has, it hands over";
    heal_after_restart_of({});
    EXPECT_THAT(binding(gate), ElementsAre(2));
}

TEST_F(RosterStory, ASpareAndARezonedUnitConfirmAfterTwoChangesOfKey) {
    mesh.host(spare).install(office.enrol(node(3), Role::relay));
    for (const AdminSalt salt : {1U, 2U}) {
        office.sign({.new_key = true, .salt = salt});
        carry_records();
    }
    relabel({{gate, "spare", {"north"}}});
    mesh.crash(node(3));
    mesh.boot(spare);
    ASSERT_TRUE(comes_to_be(spare, Standing::holder));
    mesh.run_for(10s);
    EXPECT_TRUE(is_confirmed(send({.zone = "north"}).progress));
}

class GivenUpRoster : public RosterStory {
protected:
    GivenUpRoster() : RosterStory(24) {}
};

TEST_F(GivenUpRoster, AnOrderToGoOnGivesUpRecordsAndTheUnitEnrolsAgain) {
    std::vector<NodeId> voters = mesh.status(console).voters;
    const NodeId unit = *std::ranges::find_if(
        mesh.nodes(), [&](NodeId one) { return one > node(5) && std::ranges::count(voters, one) == 0; });
    std::erase_if(voters, [](NodeId voter) { return voter <= node(5); });
    const std::vector<NodeId> lost(voters.begin(), voters.begin() + 5);
    std::vector<NodeId> apart = lost;
    apart.insert(apart.end(), {other_console, unit});
    send({.zone = "north"});
    mesh.cut(FaultKind::partition, apart);
    relabel({{gate, "spare", {"north"}}});
    swap(unit);
    ASSERT_TRUE(comes_to_be(unit, Standing::holder));
    mesh.run_for(5s);
    std::ranges::for_each(apart, [&](NodeId one) { mesh.crash(one); });
    mesh.heal();
    mesh.host(console).agreement().give_up_after(1);
    ASSERT_TRUE(SimulatedRegister(scenario, mesh).go_on(console, lost));
    mesh.run_for(30s);

    restart_empty(unit);
    ASSERT_TRUE(comes_to_be(unit, Standing::holder));
    EXPECT_THAT(send({.zone = "north"}).progress.receipts, ElementsAre(Receipt{node(3), done}));
    EXPECT_TRUE(is_confirmed(send({.targets = {unit}}).progress));
}

class LargeChange : public testing::Test {
protected:
    LargeChange() { warm_up(mesh); }

    Duration time_to_accept(bool urgent) {
        const Mesh::Submitted& close =
            mesh.submitted().at(mesh.submit(node(1), {.payload = Bytes(urgent ? 1 : 2), .urgent = urgent}));
        EXPECT_TRUE(mesh.run_until([&] { return close.accepted_at.has_value(); }, 60s));
        return close.accepted_at.value_or(forever) - close.at;
    }

    const Scenario scenario = incident_field();
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
};

TEST_F(LargeChange, NoCommandWaitsForAllOfIt) {
    std::vector<UnitLabel> labels;
    for (const NodeId id : nodes(1, 1200)) {
        labels.push_back({id, std::string(unit_name_bytes_max, 'g'), {"west"}});
    }
    office.relabel(labels);
    ASSERT_TRUE(office.hand_to(node(1)));
    mesh.run_for(1s);
    EXPECT_LT(to_seconds(time_to_accept(true)), 4);
    EXPECT_LT(to_seconds(time_to_accept(false)), 4);
    EXPECT_FALSE(office.has_taken_effect(node(1)));
    EXPECT_TRUE(mesh.run_until([&] { return office.has_taken_effect(node(100)); }, 2min));
}

TEST_F(LargeChange, TwelveConsolesSendFewEnrolmentsTwice) {
    const std::vector<NodeId> voters = mesh.status(node(1)).voters;
    std::vector<NodeId> fresh = nodes(13, 100);
    std::erase_if(fresh, [&](NodeId unit) { return std::ranges::count(voters, unit) > 0; });
    for (const NodeId unit : fresh) {
        mesh.crash(unit);
        office.install_new_unit(unit);
        mesh.boot(unit);
    }
    const auto is_holder = [&](NodeId unit) {
        return mesh.status(unit).revocation.standing == Standing::holder;
    };
    ASSERT_TRUE(mesh.run_until([&] { return std::ranges::all_of(fresh, is_holder); }, 2min));
    mesh.run_for(60s);
    EXPECT_LE(mesh.delivered_count(node(1)), fresh.size() * 5 / 4);
}

TEST(ManyConsoles, TwoHundredAreOnTheRosterAndAnyOfThemSends) {
    Scenario scenario = field(yard_of(212), 200);
    add_fault(scenario, FaultKind::crash, nodes(3, 198), -scenario.warmup);
    Mesh mesh{scenario, {.simulation = {.targets_report_done = true}}};
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh));
    for (std::size_t first = 3; first < 50; first += 12) {
        std::ranges::for_each(nodes(first, first + 11), [&](NodeId one) { mesh.boot(one); });
        EXPECT_TRUE(makes_progress(mesh, 60s));
        std::ranges::for_each(nodes(first, first + 11), [&](NodeId one) { mesh.crash(one); });
    }
}

TEST(GrownMeshStory, EnrolmentsAtTheFoundingDoNotMakeMostUnitsForward) {
    constexpr std::size_t units = 260;
    const Scenario scenario = field(grid_of(units), 4);
    Mesh mesh{scenario};
    SimulatedRegister office{scenario, mesh};
    const std::vector<Founder> founders = mesh.host(node(1)).config().founders;
    for (std::size_t number = 5; number <= units; ++number) {
        if (number % 5 < 3 && std::ranges::count(founders, node(number), &Founder::node) == 0) {
            office.install_new_unit(node(number), UnitLabel{node(number)});
        }
    }
    mesh.run_for(80s);
    const auto forwards = [&](NodeId unit) { return mesh.status(unit).transport.forwarder; };
    EXPECT_LT(std::ranges::count_if(mesh.nodes(), forwards), units * 3 / 5);
}

}  // namespace
}  // namespace emberline
