// One bundle runs on two units, as when a replaced unit was left on.
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr NodeId twin = spare_node(0);

// Console 1 is in the middle of a grid of 49 nodes.
Scenario twin_field() {
    std::vector<Point> places = grid_of(49);
    std::swap(places[0], places[24]);
    return field(places, 2);
}

Point place_of(NodeId id) {
    return twin_field().nodes.at(static_cast<std::size_t>(id) - 1).place;
}

// The relay with or without a vote that is furthest from node 2, where its twin will stand.
NodeId furthest_relay(bool voter) {
    Mesh mesh{twin_field()};
    mesh.run_for(3min);
    std::vector<NodeId> relays = relays_near(twin_field(), place_of(node(2)), 47);
    std::erase_if(relays, [&](NodeId relay) { return mesh.status(relay).voter != voter; });
    return relays.back();
}

bool all_know_twins(Mesh& mesh, const std::vector<NodeId>& twins) {
    return std::ranges::all_of(mesh.nodes(), [&](NodeId id) { return mesh.status(id).twins == twins; });
}

ReceiptState receipt_of(Mesh& mesh, Mesh::Label label) {
    ReceiptState state{};
    const Ticket ticket = mesh.submitted().at(label).progress.ticket;
    mesh.call(node(1), [&](Node& console, Instant) {
        state = console.command(ticket).value().progress.receipts.at(0).state;
    });
    return state;
}

void report(Mesh& mesh, NodeId unit, LogIndex index, Outcome outcome) {
    mesh.call(unit, [&](Node& gate, Instant now) { EXPECT_TRUE(gate.report_outcome(now, index, outcome)); });
}

TEST(TwinStory, TheAlarmNamesTwinsThatStandTogetherForAsLongAsBothRun) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(gate)}}}};
    mesh.run_for(3min);
    mesh.boot_twin(twin, false);
    ASSERT_TRUE(mesh.run_until([&] { return all_know_twins(mesh, {gate}); }, 60s));
    EXPECT_THAT(mesh.status(node(1)).alarms, Contains(HasSubstr("Two units are running as node " +
                                                                std::to_string(static_cast<int>(gate)))));
    EXPECT_FALSE(mesh.run_until([&] { return mesh.status(node(1)).twins.empty(); }, 10min));

    mesh.crash(twin);
    EXPECT_TRUE(mesh.run_until([&] { return all_know_twins(mesh, {}); }, 4min));
    EXPECT_THAT(mesh.status(node(1)).alarms, ElementsAre(HasSubstr("has been installed twice")));
}

TEST(TwinStory, ADistantCopyOfAWholeCardIsFoundAndItsAlarmEndsWithIt) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2)), true}}}};
    mesh.run_for(3min);
    mesh.boot_twin(twin, true);
    ASSERT_TRUE(mesh.run_until([&] { return all_know_twins(mesh, {gate}); }, 40s));
    mesh.crash(twin);
    EXPECT_TRUE(mesh.run_until([&] { return all_know_twins(mesh, {}); }, 4min));
    EXPECT_THAT(mesh.status(node(1)).alarms, IsEmpty());
}

TEST(TwinStory, TwinsThatNeverRunAtOnceAreDisputedAlsoAtAConsoleThatWasEmptied) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2))}}}};
    mesh.run_for(3min);
    mesh.crash(gate);
    mesh.boot_twin(twin, false);
    mesh.run_for(3min);
    mesh.crash(node(1));
    mesh.act(ActionKind::wipe_disk, node(1));
    mesh.run_for(20min);
    mesh.boot(node(1));
    const Mesh::Label close = mesh.submit(node(1), Submission{.payload = {'c'}, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 30s));
    report(mesh, twin, 1, Outcome::done);
    mesh.run_for(30s);
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::disputed);
}

void expect_distant_twins_to_confirm_nothing(bool is_copied_card) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2)), is_copied_card}}}};
    mesh.run_for(3min);
    mesh.boot_twin(twin, false);
    mesh.run_for(60s);
    const Submission close{.payload = {'c'}, .targets = {gate}};
    const Mesh::Label first = mesh.submit(node(1), close);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 10s));
    report(mesh, twin, 1, Outcome::done);
    mesh.run_for(20s);
    EXPECT_THAT(mesh.status(node(1)).twins, ElementsAre(gate));
    EXPECT_EQ(receipt_of(mesh, first), ReceiptState::disputed);

    mesh.run_for(10min);
    const Mesh::Label second = mesh.submit(node(1), close);
    mesh.run_for(10s);
    report(mesh, twin, 2, Outcome::done);
    ASSERT_TRUE(mesh.run_until([&] { return receipt_of(mesh, second) > ReceiptState::delivered; }, 60s));
    EXPECT_EQ(receipt_of(mesh, second), ReceiptState::disputed);

    mesh.crash(twin);
    mesh.run_for(4min);
    mesh.crash(node(1));
    mesh.boot(node(1));
    EXPECT_EQ(receipt_of(mesh, first), ReceiptState::disputed);
}

TEST(TwinStory, TwinsThatStandFarApartCannotConfirmACommand) {
    expect_distant_twins_to_confirm_nothing(false);
}

TEST(TwinStory, CopiesOfOneCardCannotConfirmACommand) {
    expect_distant_twins_to_confirm_nothing(true);
}

TEST(TwinStory, AUnitThatRestartsOrIsReplacedBetweenItsReceiptsIsNoTwin) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field()};
    mesh.run_for(3min);
    for (LogIndex index = 1; index <= 6; ++index) {
        const Mesh::Label label = mesh.submit(
            node(1), Submission{.payload = {static_cast<std::uint8_t>(index)}, .targets = {gate}});
        mesh.run_for(1s);
        ASSERT_TRUE(mesh.run_until([&] { return receipt_of(mesh, label) == ReceiptState::delivered; }, 30s));
        mesh.crash(gate);
        if (index % 2 == 0) {
            mesh.act(ActionKind::wipe_disk, gate);
        }
        mesh.boot(gate);
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).caught_up; }, 60s));
        report(mesh, gate, index, Outcome::done);
        ASSERT_FALSE(mesh.run_until([&] { return !all_know_twins(mesh, {}); }, 20s));
        EXPECT_EQ(receipt_of(mesh, label), ReceiptState::done);
    }
    mesh.run_for(3min);
    EXPECT_THAT(mesh.status(node(1)).disputed, IsEmpty());
}

TEST(TwinStory, TwinsOfAVoterLoseItsPlaceAndThenLeaveTheViewAlone) {
    const NodeId voter = furthest_relay(true);
    Mesh mesh{twin_field(), {.spares = {{voter, place_of(node(2))}}}};
    mesh.run_for(3min);
    mesh.boot_twin(twin, false);
    mesh.run_for(60s);
    const NodeStatus after = mesh.status(node(1));
    EXPECT_THAT(after.twins, ElementsAre(voter));
    EXPECT_THAT(after.voters, testing::AllOf(testing::SizeIs(9), testing::Not(Contains(voter))));
    mesh.run_for(5min);
    EXPECT_LE(mesh.status(node(1)).view, after.view + 2);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(TwinStory, EveryNodeLearnsOfAConsolesDistantTwin) {
    Mesh mesh{twin_field(), {.spares = {{node(2), place_of(node(49))}}}};
    mesh.run_for(3min);
    mesh.boot_twin(twin, false);
    EXPECT_TRUE(mesh.run_until([&] { return all_know_twins(mesh, {node(2)}); }, 60s));
}

TEST(TwinStory, WithNobodyToReplaceThemTwinsOfAVoterStillLeaveTheViewAlone) {
    Mesh mesh{field(yard_of(5), 1), {.spares = {{node(3), {}}}}};
    mesh.run_for(90s);
    mesh.boot_twin(twin, true);
    mesh.run_for(30s);
    const ViewNumber view = mesh.status(node(1)).view;
    mesh.run_for(5min);
    EXPECT_EQ(mesh.status(node(1)).view, view);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST(TwinStory, ADistantTwinThatJoinsARunningMeshIsFoundBeforeAnyCommandNamesIt) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2))}}}};
    mesh.run_for(3min);
    mesh.boot_twin(twin, false);
    EXPECT_TRUE(mesh.run_until([&] { return all_know_twins(mesh, {gate}); }, 40s));
}

TEST(TwinStory, DistantTwinsThatStartWithTheFieldNeverConfirmACommand) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2))}}}};
    mesh.run_for(20s);
    mesh.boot_twin(twin, false);
    mesh.run_for(3min);
    const Mesh::Label close = mesh.submit(node(1), Submission{.payload = {'c'}, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 10s));
    report(mesh, twin, 1, Outcome::done);
    EXPECT_FALSE(mesh.run_until([&] { return receipt_of(mesh, close) == ReceiptState::done; }, 20s));
    mesh.run_for(20s);
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::disputed);
}

// The card says that it has introduced itself, but the other board's serial gives it another nonce.
void restart_with_a_copied_card(Mesh& mesh) {
    for (const NodeId id : mesh.nodes()) {
        mesh.crash(id);
    }
    mesh.boot_twin(twin, true);
    for (const NodeId id : mesh.nodes()) {
        mesh.boot(id);
    }
}

TEST(TwinStory, ACopyOfAUsedCardOnABoardWithASerialConfirmsNoCommand) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2))}}}};
    mesh.run_for(3min);
    restart_with_a_copied_card(mesh);
    mesh.run_for(3min);
    EXPECT_THAT(mesh.status(node(1)).disputed, ElementsAre(gate));
    const Mesh::Label close = mesh.submit(node(1), Submission{.payload = {'c'}, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 10s));
    report(mesh, twin, 1, Outcome::done);
    EXPECT_FALSE(mesh.run_until([&] { return receipt_of(mesh, close) == ReceiptState::done; }, 20s));
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::disputed);
}

TEST(TwinStory, ACopiedCardsOriginalConfirmsNoCommandAsTheOrderResumes) {
    const NodeId gate = node(24);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(furthest_relay(false))}}}};
    mesh.run_for(3min);
    restart_with_a_copied_card(mesh);
    const Mesh::Label close =
        mesh.submit(node(1), Submission{.payload = {'c'}, .expiry = std::nullopt, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 1; }, 75s));
    report(mesh, gate, 1, Outcome::done);
    EXPECT_FALSE(mesh.run_until([&] { return receipt_of(mesh, close) == ReceiptState::done; }, 20s));
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::disputed);
}

// On machines with no serial they have one nonce, so they show only once both have answered.
TEST(TwinStory, CopiesOfOneUsedCardConfirmNoCommand) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2)), true}}}};
    mesh.run_for(20s);
    mesh.boot_twin(twin, false);
    mesh.run_for(3min);
    const Mesh::Label close = mesh.submit(node(1), Submission{.payload = {'c'}, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 10s));
    report(mesh, twin, 1, Outcome::done);
    const TrueTime reported = mesh.now();
    EXPECT_FALSE(mesh.run_until([&] { return receipt_of(mesh, close) == ReceiptState::done; }, 20s));
    mesh.run_for(reported + 20s - mesh.now());
    EXPECT_THAT(mesh.status(node(1)).twins, ElementsAre(gate));
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::disputed);
}

TEST(TwinStory, CopiesOfOneUsedCardConfirmNoCommandAsTheOrderResumes) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2)), true}}}};
    mesh.run_for(3min);
    restart_with_a_copied_card(mesh);
    const Mesh::Label close =
        mesh.submit(node(1), Submission{.payload = {'c'}, .expiry = std::nullopt, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 75s));
    report(mesh, twin, 1, Outcome::done);
    EXPECT_FALSE(mesh.run_until([&] { return receipt_of(mesh, close) == ReceiptState::done; }, 20s));
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::disputed);
}

TEST(TwinStory, AUsedCardThatRunsOnceWaitsOnlyWithItsFirstDone) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2)), true}}}};
    mesh.run_for(3min);
    for (const LogIndex index : {1U, 2U}) {
        const Mesh::Label close = mesh.submit(node(1), Submission{.payload = {'c'}, .targets = {gate}});
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == index; }, 10s));
        report(mesh, gate, index, Outcome::done);
        const auto is_done = [&] { return receipt_of(mesh, close) == ReceiptState::done; };
        EXPECT_EQ(mesh.run_until(is_done, 2900ms), index == 2);
        EXPECT_TRUE(mesh.run_until(is_done, 5s));
    }
}

TEST(TwinStory, ATwinThatNobodyHadHeardRaisesTheAlarmWhenItArrives) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2))}}}};
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(20s);
    mesh.boot_twin(twin, false);
    mesh.run_for(5min);
    EXPECT_THAT(mesh.status(node(1)).disputed, IsEmpty());
    mesh.crash(twin);
    mesh.heal();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).disputed == std::vector{gate}; }, 3min));
}

TEST(TwinStory, AReplacedUnitNeitherConfirmsNorAnswersACensusForItsReplacement) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2)), true}}}};
    SimulatedRegister office{twin_field(), mesh};
    mesh.run_for(3min);
    mesh.crash(gate);
    office.install_new_unit(gate);
    mesh.boot(gate);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(1)).delivered == 1; }, 2min));
    mesh.crash(gate);
    mesh.boot_twin(twin, false);
    const Mesh::Label close =
        mesh.submit(node(1), Submission{.payload = {'c'}, .expiry = std::nullopt, .targets = {gate}});
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 2; }, 60s));
    mesh.call(twin, [](Node& old, Instant now) { old.report_outcome(now, 2, Outcome::done); });
    mesh.call(node(1), [](Node& console, Instant now) { console.want_census(now, false); });
    mesh.run_for(60s);
    EXPECT_EQ(receipt_of(mesh, close), ReceiptState::unknown);
    mesh.call(node(1), [&](Node& console, Instant now) { EXPECT_EQ(console.unit(now, gate).heard, false); });

    mesh.crash(twin);
    mesh.boot(gate);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).delivered == 2; }, 60s));
    report(mesh, gate, 2, Outcome::done);
    EXPECT_TRUE(mesh.run_until([&] { return receipt_of(mesh, close) == ReceiptState::done; }, 30s));
}

// What the console is told of a command that the twin has done, while `hide` keeps the gate from answering.
ReceiptState receipt_beside_a_hidden_gate(const std::function<void(Mesh&, NodeId)>& hide,
                                          LogIndex gate_gets) {
    const NodeId gate = furthest_relay(false);
    Mesh mesh{twin_field(), {.spares = {{gate, place_of(node(2))}}}};
    mesh.run_for(20s);
    mesh.boot_twin(twin, false);
    mesh.run_for(3min);
    hide(mesh, gate);
    const Mesh::Label close = mesh.submit(node(1), Submission{.payload = {'c'}, .targets = {gate}});
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(twin).delivered == 1; }, 10s));
    report(mesh, twin, 1, Outcome::done);
    mesh.run_for(30s);
    EXPECT_EQ(mesh.status(gate).delivered, gate_gets);
    return receipt_of(mesh, close);
}

TEST(TwinStory, ATwinThatIsCutOffKeepsItsOtherFromConfirmingACommand) {
    const ReceiptState receipt = receipt_beside_a_hidden_gate(
        [](Mesh& mesh, NodeId gate) { mesh.cut(FaultKind::partition, {gate}); }, 0);
    EXPECT_EQ(receipt, ReceiptState::disputed);
}

TEST(TwinStory, ATwinThatIsFarBehindKeepsItsOtherFromConfirmingACommand) {
    const ReceiptState receipt = receipt_beside_a_hidden_gate(
        [](Mesh& mesh, NodeId gate) { mesh.act(ActionKind::fill_disk, gate); }, 0);
    EXPECT_EQ(receipt, ReceiptState::disputed);
}

TEST(TwinStory, ATwinWhoseReceiptIsLostKeepsItsOtherFromConfirmingACommand) {
    const ReceiptState receipt =
        receipt_beside_a_hidden_gate([](Mesh& mesh, NodeId gate) { mesh.cut(FaultKind::mute, {gate}); }, 1);
    EXPECT_EQ(receipt, ReceiptState::disputed);
}

}  // namespace
}  // namespace emberline
