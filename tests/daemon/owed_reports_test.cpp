#include "daemon/host/owed_reports.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using enum ReceiptState;

bool confirms(std::string_view topic, const std::vector<std::pair<std::string, ReceiptState>>& members,
              Submission submission = {.zone = "north"}) {
    submission.topic = topic;
    Directory directory;
    CommandUpdate progress;
    for (const auto& [kind, state] : members) {
        const auto id = static_cast<NodeId>(progress.receipts.size() + 1);
        directory.add({.id = id, .kind = kind});
        progress.receipts.push_back({id, state});
    }
    mark_bystanders(submission, RosterLog{FoundingRoster{directory}}, progress);
    return is_confirmed(progress);
}

TEST(Bystanders, AZoneIsConfirmedByTheUnitsThatHaveTheTopic) {
    EXPECT_TRUE(
        confirms("gate", {{"gate", done}, {"relay", delivered}, {"sensor", unknown}, {"siren", cancelled}}));
    EXPECT_TRUE(confirms("siren", {{"door", delivered}, {"horn", done}}));
}

TEST(Bystanders, NoUnitThatMightActIsLeftOut) {
    for (const char* const kind : {"", "valve", "gates", "door", "boom-gate", "portón", "gate-relay"}) {
        EXPECT_FALSE(confirms("gate", {{"gate", done}, {kind, delivered}})) << kind;
    }
    EXPECT_FALSE(confirms("siren", {{"siren", done}, {"gate-siren", delivered}}));
    EXPECT_FALSE(confirms("gate", {{"gate", done}, {"siren", failed}}));
    EXPECT_FALSE(confirms("", {{"gate", done}, {"relay", delivered}}));
}

TEST(Bystanders, AZoneWhoseUnitsAllStandByIsNotConfirmed) {
    EXPECT_FALSE(confirms("gate", {{"siren", delivered}}));
}

TEST(Bystanders, AUnitThatIsNamedOwesAReport) {
    EXPECT_FALSE(confirms("gate", {{"gate", done}, {"relay", delivered}}, {}));
    EXPECT_FALSE(
        confirms("gate", {{"gate", done}, {"relay", delivered}}, {.named_units = std::vector{NodeId{2}}}));
    EXPECT_TRUE(
        confirms("gate", {{"gate", done}, {"relay", delivered}}, {.named_units = std::vector{NodeId{1}}}));
}

TEST(Bystanders, AListOfZonesIsNotConfirmedWithoutAGateThatHadJoinedOneByItsIndex) {
    RosterLog roster{FoundingRoster{
        {{{.id = NodeId{1}, .kind = "gate"}, {.id = NodeId{2}, .zones = {"north"}, .kind = "gate"}}}}};
    roster.apply(
        3, UnitRecord{.number = 1, .amended = {{{.id = NodeId{1}, .zones = {"south"}, .kind = "relay"}}}});
    roster.apply(
        5, UnitRecord{.number = 2, .amended = {{{.id = NodeId{1}, .zones = {"south"}, .kind = "gate"}}}});
    for (const LogIndex index : {2U, 4U, 6U}) {
        CommandUpdate progress{.index = index, .receipts = {{NodeId{2}, done}}};
        mark_bystanders(
            {.topic = "gate", .named_units = std::vector<NodeId>{}, .listed_zones = {"north", "south"}},
            roster, progress);
        EXPECT_EQ(is_confirmed(progress), index < 5) << index;
    }
}

TEST(Bystanders, GoByTheKindsAtTheCommandsIndex) {
    RosterLog roster{
        FoundingRoster{{{{.id = NodeId{1}, .kind = "gate"}, {.id = NodeId{2}, .kind = "gate"}}}}};
    roster.apply(5, UnitRecord{.number = 1, .amended = {{{.id = NodeId{2}, .kind = "relay"}}}});
    roster.apply(7, UnitRecord{.number = 2, .amended = {{{.id = NodeId{2}}}}});
    for (const LogIndex index : {4U, 6U, 8U}) {
        CommandUpdate progress{.index = index, .receipts = {{NodeId{1}, done}, {NodeId{2}, delivered}}};
        mark_bystanders({.zone = "north", .topic = "gate"}, roster, progress);
        EXPECT_EQ(is_confirmed(progress), index == 6) << index;
    }
}

}  // namespace
}  // namespace emberline
