// The roster changes while the mesh runs.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Optional;

constexpr NodeId console = node(1);
constexpr NodeId gate = node(4);

Scenario two_zones(std::size_t units) {
    Scenario scenario = field(yard_of(units), 1);
    scenario.nodes.at(2).label = {node(3), "east-gate", {"north"}};
    scenario.nodes.at(3).label = {gate, "spare", {"south"}};
    scenario.nodes.at(4).label = {node(5), "", {"south"}};
    return scenario;
}

class ZoneStory : public testing::Test {
protected:
    explicit ZoneStory(std::size_t units = 6)
        : mesh{two_zones(units), {.simulation = {.targets_report_done = true}}} {}

    void SetUp() override {
        warm_up(mesh);
        mesh.run_for(5s);
        roster = mesh.host(console).config().directory;
    }

    void relabel(const UnitLabel& unit) {
        const Directory before = roster;
        *std::ranges::find(roster.units, unit.id, &UnitLabel::id) = unit;
        roster.revise_from(before);
    }

    void boot_with_roster(NodeId unit) {
        NodeConfig config = mesh.host(unit).config();
        config.directory = roster.share_of(unit, config.role);
        mesh.host(unit).install(config);
        mesh.boot(unit);
    }

    void reinstall(NodeId unit) {
        mesh.crash(unit);
        boot_with_roster(unit);
        mesh.run_for(30s);
    }

    Mesh::Submitted send(Submission submission) {
        submission.payload = {++sent};
        submission.expiry.reset();
        const Mesh::Submitted& command = mesh.submitted().at(mesh.submit(console, std::move(submission)));
        EXPECT_TRUE(mesh.run_until([&] { return command.refusal || command.accepted_at; }, 60s));
        mesh.run_for(5s);
        Mesh::Submitted latest = command;
        mesh.call(console, [&](Node& sender, Instant) {
            latest.progress = sender.command(command.progress.ticket).value_or(CommandReport{}).progress;
        });
        return latest;
    }

    // The entries that a unit finds its id in.
    std::vector<LogIndex> naming(NodeId unit) {
        std::vector<LogIndex> found;
        mesh.call(unit, [&](Node& reader, Instant now) {
            for (LogIndex index = 1; index <= reader.status(now).delivered; ++index) {
                if (std::ranges::count(reader.entry(index).value().targets, unit) > 0) {
                    found.push_back(index);
                }
            }
        });
        return found;
    }

    // Those of them that it may act on.
    std::vector<LogIndex> binding(NodeId unit) {
        std::vector<LogIndex> found = naming(unit);
        mesh.call(unit, [&](Node& reader, Instant) {
            std::erase_if(found,
                          [&](LogIndex index) { return reader.entry(index)->verdict != Verdict::applies; });
        });
        return found;
    }

    // The newest entries that the console lists for a unit, newest first. Nothing if it refuses.
    std::optional<std::vector<LogIndex>> listed_for(NodeId unit, std::uint64_t count) {
        std::optional<std::vector<LogIndex>> listed;
        mesh.call(console, [&](Node& reader, Instant now) {
            EntrySearch search{
                {.unit = unit}, 1, reader.status(now).delivered, count, EntrySearch::Doubts::found};
            ASSERT_EQ(reader.advance(search), EntrySearch::Progress::finished);
            listed = search.has_doubt_within(count) ? std::nullopt : std::optional{search.found()};
        });
        return listed;
    }

    ReceiptState gates_receipt(const Mesh::Submitted& command) {
        ReceiptState state{};
        mesh.call(console, [&](Node& sender, Instant) {
            const std::vector<Receipt> all =
                sender.command(command.progress.ticket).value().progress.receipts;
            const auto receipt = std::ranges::find(all, gate, &Receipt::target);
            ASSERT_NE(receipt, all.end());
            state = receipt->state;
        });
        return state;
    }

    // The gate starts in north, out of the mesh's reach, and north gets entry 1 before that and entry 2
    // after.
    void move_gate_unheard() {
        mesh.crash(gate);
        send({.zone = "north"});
        mesh.cut(FaultKind::partition, {gate});
        relabel({gate, "spare", {"north"}});
        boot_with_roster(gate);
        mesh.run_for(1s);
        send({.zone = "north"});
        mesh.run_for(20s);
    }

    void heal_after_restart_of(const std::vector<NodeId>& units) {
        for (const NodeId unit : units) {
            mesh.crash(unit);
        }
        for (const NodeId unit : units) {
            mesh.boot(unit);
        }
        mesh.heal();
        mesh.run_for(60s);
    }

    Mesh mesh;
    Directory roster;
    std::uint8_t sent = 0;
};

TEST_F(ZoneStory, AUnitThatMovesKeepsItsPastAndTakesNothingThatWasSentOnItsWay) {
    send({.zone = "north"});
    send({.zone = "south"});
    mesh.crash(gate);
    send({.zone = "north"});
    send({.zone = "south"});
    relabel({gate, "spare", {"north"}});
    boot_with_roster(gate);
    mesh.run_for(30s);
    send({.zone = "north"});
    send({.zone = "south"});
    EXPECT_THAT(naming(gate), ElementsAre(2, 5));

    relabel({gate, "spare", {"south"}});
    reinstall(gate);
    send({.zone = "north"});
    send({.zone = "south"});
    reinstall(gate);
    EXPECT_THAT(naming(gate), ElementsAre(2, 5, 8));
}

TEST_F(ZoneStory, AUnitThatIsCutOffIsInItsNewZoneFromItsStart) {
    move_gate_unheard();
    heal_after_restart_of({});
    EXPECT_THAT(naming(gate), ElementsAre(2));
}

TEST_F(ZoneStory, AUnitMissesNothingOfItsNewZoneIfTheFieldRestartsBeforeItIsHeard) {
    move_gate_unheard();
    heal_after_restart_of({console, node(2), node(3), node(5), node(6)});
    EXPECT_THAT(naming(gate), Contains(2));
}

TEST_F(ZoneStory, AUnitMissesNothingOfItsNewZoneIfItRestartsBeforeItIsHeard) {
    move_gate_unheard();
    heal_after_restart_of({gate});
    EXPECT_THAT(naming(gate), Contains(2));
}

// One relay has kept its time through a power cut, and is still out of range.
class ZoneLeapStory : public ZoneStory {
protected:
    ZoneLeapStory() : ZoneStory(16) {}

    void SetUp() override {
        ZoneStory::SetUp();
        std::vector<NodeId> others = mesh.nodes();
        on_battery = *std::ranges::find_if(
            others, [&](NodeId unit) { return unit > gate && !mesh.status(unit).voter; });
        std::erase(others, on_battery);
        mesh.cut(FaultKind::partition, {on_battery});
        std::ranges::for_each(others, [&](NodeId unit) { mesh.crash(unit); });
        mesh.run_for(10min);
        std::ranges::for_each(others, [&](NodeId unit) { mesh.boot(unit); });
        mesh.run_for(90s);
    }

    void leap_before_the_gate_is_heard() {
        mesh.heal();
        mesh.cut(FaultKind::partition, {gate});
        mesh.run_for(60s);
        heal_after_restart_of({});
    }

    NodeId on_battery{};
};

TEST_F(ZoneLeapStory, AUnitMissesNothingOfItsNewZone) {
    move_gate_unheard();
    leap_before_the_gate_is_heard();
    EXPECT_THAT(naming(gate), Contains(2));
}

TEST_F(ZoneLeapStory, NorIfTheFieldRestartsAfterTheLeap) {
    move_gate_unheard();
    mesh.heal();
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(60s);
    std::vector<NodeId> others = mesh.nodes();
    std::erase(others, gate);
    std::ranges::for_each(others, [&](NodeId unit) { mesh.crash(unit); });
    std::ranges::for_each(others, [&](NodeId unit) { mesh.boot(unit); });
    mesh.run_for(60s);
    heal_after_restart_of({});
    EXPECT_THAT(naming(gate), Contains(2));
}

TEST_F(ZoneLeapStory, NorIfTheLeapComesWhileTheFieldBoots) {
    move_gate_unheard();
    std::vector<NodeId> others = mesh.nodes();
    std::erase(others, gate);
    std::erase(others, on_battery);
    std::ranges::for_each(others, [&](NodeId unit) { mesh.crash(unit); });
    mesh.heal();
    mesh.cut(FaultKind::partition, {gate});
    mesh.run_for(1s);
    std::ranges::for_each(others, [&](NodeId unit) { mesh.boot(unit); });
    mesh.run_for(60s);
    heal_after_restart_of({});
    ASSERT_EQ(mesh.status(gate).delivered, 2U);
    EXPECT_THAT(naming(gate), Contains(2));
    EXPECT_THAT(binding(gate), testing::Not(Contains(1)));
}

TEST_F(ZoneLeapStory, OpenBugANewUnitKnowsThatACommandCameAfterItsInstallation) {
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.cut(FaultKind::partition, {gate});
    mesh.boot(gate);
    mesh.run_for(20s);
    send({.targets = {gate}});
    leap_before_the_gate_is_heard();
    mesh.call(gate, [](Node& reader, Instant now) {
        const Freshness freshness = reader.freshness(now, reader.entry(1).value());
        expect_open_bug([&] { EXPECT_FALSE(freshness.before_installation); });
    });
}

TEST_F(ZoneStory, AUnitThatRestartsBeforeItIsHeardTakesNothingThatWasSentOnItsWay) {
    move_gate_unheard();
    send({.zone = "north"});
    heal_after_restart_of({gate});
    EXPECT_THAT(binding(gate), testing::AllOf(testing::Not(Contains(1)), Contains(3)));
}

TEST_F(ZoneStory, NorIfNothingMoreIsSentBeforeItRestarts) {
    move_gate_unheard();
    heal_after_restart_of({gate});
    EXPECT_THAT(binding(gate), ElementsAre(2));
}

TEST_F(ZoneStory, AUnitThatMovedAndIsWipedTakesOnlyLaterCommands) {
    send({.zone = "north"});
    relabel({gate, "spare", {"north"}});
    reinstall(gate);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    send({.zone = "north"});
    mesh.run_for(30s);
    EXPECT_THAT(binding(gate), ElementsAre(2));
}

TEST_F(ZoneStory, NothingOlderFollowsAnUrgentOneAtAMemberOfARosterThatTheConsoleHasNotHeardOf) {
    move_gate_unheard();
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_off(now); });
    mesh.run_for(20s);
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_on(now); });
    const Mesh::Label open = mesh.submit(console, {.payload = {'o'}, .targets = {gate, node(6)}});
    mesh.submit(console, {.payload = {'c'}, .urgent = true, .zone = "north"});
    mesh.run_for(30s);
    heal_after_restart_of({});
    EXPECT_THAT(naming(gate), ElementsAre(2, 3, 4));
    EXPECT_THAT(binding(gate), ElementsAre(2, 3));
    EXPECT_THAT(binding(node(6)), ElementsAre(4));
    EXPECT_EQ(gates_receipt(mesh.submitted().at(open)), ReceiptState::failed);
}

TEST_F(ZoneStory, AUnitDoesNotTakeAConditionThatMissedItsNewZone) {
    move_gate_unheard();
    send({.targets = {gate}, .if_quiet_since = 1});
    heal_after_restart_of({});
    reinstall(console);
    send({.targets = {gate}, .if_quiet_since = 3});
    EXPECT_THAT(binding(gate), ElementsAre(2, 4));
}

TEST_F(ZoneStory, NorOneThatMissedACommandToTheZoneOfItsOldBundle) {
    relabel({gate, "spare", {"north"}});
    reinstall(console);
    send({.zone = "south"});
    send({.targets = {gate}, .if_quiet_since = 0});
    send({.targets = {gate}, .if_quiet_since = 2});
    send({.zone = "south"});
    reinstall(gate);
    send({.targets = {gate}, .if_quiet_since = 3});
    send({.zone = "south"});
    send({.targets = {gate}, .if_quiet_since = 5});
    EXPECT_THAT(binding(gate), ElementsAre(1, 3, 4, 7));
}

TEST_F(ZoneStory, TheLongestCommandWithAllItsMarksIsDeliveredAndRefilled) {
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_off(now); });
    mesh.run_for(20s);
    mesh.call(console, [](Node& sender, Instant now) { sender.sign_on(now); });
    for (std::uint8_t count = 0; count < 100; ++count) {
        mesh.submit(console, {.payload = {count}, .retry_key = std::to_string(count), .targets = {gate}});
    }
    mesh.submit(console, {.payload = Bytes(command_bytes_max, 'c'), .urgent = true, .targets = {gate}});
    mesh.run_for(30s);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    mesh.run_for(60s);
    ASSERT_THAT(binding(gate), ElementsAre(1));
    mesh.call(gate, [](Node& reader, Instant) { EXPECT_EQ(reader.entry(1)->overtaken.size(), 64U); });
}

TEST_F(ZoneStory, OpenBugAConsoleRefusesANameThatHasMovedToAUnitThatItHasNotHeard) {
    mesh.cut(FaultKind::partition, {gate});
    relabel({node(3), "", {"north"}});
    relabel({gate, "east-gate", {"south"}});
    reinstall(gate);
    const Mesh::Submitted by_name = send({.targets = {node(3)}, .by_name = true});
    expect_open_bug([&] { EXPECT_EQ(by_name.refusal, Refusal::invalid); });
}

TEST_F(ZoneStory, AConsoleFiltersOnlyByAUnitThatItKnowsNeverMoved) {
    const auto filters_by = [&](NodeId unit) {
        bool filters = false;
        mesh.call(console, [&](Node& reader, Instant) { filters = !reader.filter_fault({.unit = unit}); });
        return filters;
    };
    relabel({gate, "spare", {"north"}});
    reinstall(console);
    send({.zone = "south"});
    ASSERT_THAT(naming(gate), ElementsAre(1));
    EXPECT_FALSE(filters_by(gate));
    EXPECT_TRUE(filters_by(node(5)));

    mesh.crash(console);
    mesh.act(ActionKind::wipe_disk, console);
    mesh.boot(console);
    mesh.run_for(60s);
    reinstall(console);
    EXPECT_FALSE(filters_by(gate));
}

TEST_F(ZoneStory, AConsoleListsAMovedUnitsCommandsFromWhenItHasSeenItsNewBundle) {
    relabel({gate, "spare", {"north"}});
    reinstall(console);
    send({.zone = "south"});
    send({.targets = {gate}});
    EXPECT_THAT(listed_for(gate, 1), Optional(ElementsAre(2)));
    EXPECT_EQ(listed_for(gate, 2), std::nullopt);

    reinstall(gate);
    mesh.run_for(3min);
    send({.zone = "north"});
    send({.zone = "south"});
    reinstall(console);
    ASSERT_THAT(naming(gate), ElementsAre(1, 2, 3));
    EXPECT_THAT(listed_for(gate, 2), Optional(ElementsAre(3, 2)));
    EXPECT_EQ(listed_for(gate, 3), std::nullopt);

    relabel({gate, "spare", {"south"}});
    reinstall(console);
    send({.zone = "north"});
    EXPECT_EQ(listed_for(gate, 1), std::nullopt);
}

TEST_F(ZoneStory, AReplacedConsoleDoubtsOnlyEarlierCommandsToZonesAndUnitsWithOldBundles) {
    relabel({gate, "spare", {"north"}});
    send({.zone = "south"});
    mesh.crash(console);
    mesh.act(ActionKind::wipe_disk, console);
    boot_with_roster(console);
    mesh.run_for(60s);
    send({.zone = "south"});
    EXPECT_THAT(listed_for(node(5), 1), Optional(ElementsAre(2)));
    EXPECT_EQ(listed_for(node(5), 2), std::nullopt);
    ASSERT_THAT(naming(gate), ElementsAre(1, 2));
    EXPECT_EQ(listed_for(gate, 1), std::nullopt);
}

TEST_F(ZoneStory, ASenderHearsNothingOfAUnitThatIsNotShownTheCommandAsItsOwn) {
    relabel({gate, "spare", {"north"}});
    reinstall(console);
    const Mesh::Submitted to_old_bundle = send({.zone = "north"});
    const Mesh::Submitted by_id = send({.targets = {gate}});
    mesh.run_for(90s);
    mesh.crash(gate);
    const Mesh::Submitted while_off = send({.zone = "north"});
    boot_with_roster(gate);
    mesh.run_for(30s);
    const Mesh::Submitted to_new_bundle = send({.zone = "north"});
    mesh.run_for(3min);

    EXPECT_THAT(naming(gate), ElementsAre(2, 4));
    EXPECT_EQ(gates_receipt(to_old_bundle), ReceiptState::unknown);
    EXPECT_EQ(gates_receipt(by_id), ReceiptState::done);
    EXPECT_EQ(gates_receipt(while_off), ReceiptState::unknown);
    EXPECT_EQ(gates_receipt(to_new_bundle), ReceiptState::done);
}

TEST_F(ZoneStory, AnOutdatedConsoleHearsNothingOfAUnitThatHasLeftTheZone) {
    relabel({gate, "spare", {"north"}});
    reinstall(gate);
    const Mesh::Submitted to_old_zone = send({.zone = "south"});
    send({.targets = {gate}});
    mesh.run_for(3min);
    EXPECT_EQ(gates_receipt(to_old_zone), ReceiptState::unknown);
}

TEST_F(ZoneStory, AnOutdatedConsoleAnswersTheRetryOfWhatItWouldNowRefuse) {
    Submission close{.payload = {1}, .targets = {node(3)}, .if_quiet_since = 0};
    close.retry_key = "close";
    mesh.submit(console, close);
    mesh.run_for(10s);
    relabel({gate, "west-gate", {"north"}});
    reinstall(gate);
    mesh.call(console, [&](Node& sender, Instant now) { EXPECT_TRUE(sender.submit(now, close).repeated); });
}

TEST_F(ZoneStory, AConsoleShowsNoOldCommandOfAZoneAsItsNewMembersLast) {
    send({.targets = {gate}});
    send({.zone = "north"});
    relabel({gate, "spare", {"north"}});
    reinstall(console);
    mesh.call(console, [](Node& at, Instant now) {
        EXPECT_EQ(at.unit(now, gate).last_command.value().entry.index, 1U);
    });
}

TEST_F(ZoneStory, AnOutdatedConsoleStaysSoAcrossARestartAndGuessesAtNothing) {
    relabel({gate, "spare", {"evacuation", "south"}});
    reinstall(gate);
    mesh.crash(console);
    mesh.boot(console);
    EXPECT_THAT(mesh.status(console).alarms, Contains(HasSubstr("roster is outdated")));
    EXPECT_FALSE(is_confirmed(send({.zone = "north"}).progress));
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 1}).refusal, Refusal::invalid);
    EXPECT_EQ(send({.if_quiet_since = 1, .subject = "sector"}).refusal, std::nullopt);

    reinstall(console);
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 1}).progress.verdict, Verdict::applies);
}

TEST_F(ZoneStory, AConditionCoversAZoneThatItsTargetHasLeftSince) {
    send({.zone = "south"});
    relabel({gate, "spare", {"north"}});
    reinstall(gate);
    reinstall(console);
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 0}).progress.verdict, Verdict::overridden);
    send({.zone = "south"});
    EXPECT_EQ(send({.targets = {gate}, .if_quiet_since = 2}).progress.verdict, Verdict::applies);
}

}  // namespace
}  // namespace emberline
