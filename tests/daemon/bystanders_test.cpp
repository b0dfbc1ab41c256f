#include "daemon/host/bystanders.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using enum ReceiptState;

bool confirms(std::string_view text, const std::vector<std::pair<std::string, ReceiptState>>& members,
              Submission submission = {.zone = "north"}) {
    submission.payload = {text.begin(), text.end()};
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

TEST(Bystanders, AZoneIsConfirmedByTheUnitsThatAct) {
    for (const char* const text : {"close", " Close!", "gate: close", R"({"action": "close"})",
                                   R"({"topic": "Gate", "action": "Close"})", "close by the bus stop",
                                   R"({"action": "close", "stop": "soft"})"}) {
        EXPECT_TRUE(
            confirms(text, {{"gate", done}, {"relay", delivered}, {"sensor", unknown}, {"siren", unknown}}))
            << text;
    }
    EXPECT_TRUE(confirms("sound siren-4=5", {{"door", delivered}, {"horn", done}}));
}

TEST(Bystanders, AGateIsNotOvertakenByItsZonesSoundThoughNoMemberIsKnownAsASiren) {
    const auto spares_the_gate = [](std::string_view text) {
        Directory directory;
        directory.add({.id = NodeId{1}, .zones = {"north"}, .kind = "gate"});
        Submission urgent{.payload = {text.begin(), text.end()}, .zone = "north"};
        sort_by_kinds(urgent, RosterLog{FoundingRoster{directory}});
        return urgent.bystanders == std::vector{NodeId{1}};
    };
    EXPECT_TRUE(spares_the_gate("sound"));
    EXPECT_TRUE(spares_the_gate("siren stop"));
    EXPECT_FALSE(spares_the_gate("stop"));
}

TEST(Bystanders, NoUnitThatMightActIsLeftOut) {
    EXPECT_FALSE(confirms("close", {{"gate", done}, {"door", delivered}}));
    for (const char* const kind : {"", "valve", "gates", "boom-gate", "portón", "gate-relay"}) {
        EXPECT_FALSE(confirms("close", {{"gate", done}, {kind, delivered}})) << kind;
        EXPECT_FALSE(confirms("sound", {{"siren", done}, {kind, delivered}})) << kind;
    }
    EXPECT_FALSE(confirms("close", {{"relay", done}, {"relay", delivered}}));
    EXPECT_FALSE(confirms("close", {{"gate", done}, {"", unknown}}));
    EXPECT_FALSE(confirms("close", {{"gate", done}, {"siren", failed}}));
    EXPECT_FALSE(confirms("close", {{"", done}, {"", delivered}}));
    EXPECT_FALSE(confirms("close", {{"siren", delivered}}));
    EXPECT_FALSE(confirms("stop", {{"siren", done}, {"gate", delivered}}));
    for (const char* const text :
         {"reboot", " ", "valve close", "relay close", R"({"topic": "valve", "action": "close"})"}) {
        EXPECT_FALSE(confirms(text, {{"gate", done}, {"relay", delivered}})) << text;
    }
}

TEST(Bystanders, ACommandForGatesAndSirensAwaitsBoth) {
    for (const char* const text : {"close gates and sound sirens", "gate: close; siren: SOUND",
                                   "open, and stop the Sirens", R"({"action": "close", "siren": "sound"})"}) {
        EXPECT_FALSE(confirms(text, {{"gate", done}, {"siren", unknown}})) << text;
        EXPECT_TRUE(confirms(text, {{"gate", done}, {"siren", done}, {"relay", delivered}})) << text;
    }
    EXPECT_FALSE(confirms("sound, then close", {{"gate", delivered}, {"siren", done}}));
}

TEST(Bystanders, ACommandForBothKindsIsConfirmedInAZoneThatHasOne) {
    for (const char* const text : {"stop", "sound, then close"}) {
        EXPECT_TRUE(confirms(text, {{"gate", done}, {"relay", delivered}})) << text;
        EXPECT_FALSE(confirms(text, {{"gate", done}, {"gate", delivered}, {"relay", delivered}})) << text;
        EXPECT_FALSE(confirms(text, {{"relay", done}, {"relay", delivered}})) << text;
    }
    EXPECT_FALSE(confirms("sound", {{"gate", done}, {"relay", delivered}}));
}

TEST(Bystanders, AUnitThatIsNamedOwesAReport) {
    EXPECT_FALSE(confirms("close", {{"gate", done}, {"relay", delivered}}, {}));
    EXPECT_FALSE(
        confirms("close", {{"gate", done}, {"relay", delivered}}, {.named_units = std::vector{NodeId{2}}}));
    EXPECT_TRUE(
        confirms("close", {{"gate", done}, {"relay", delivered}}, {.named_units = std::vector{NodeId{1}}}));
}

TEST(Bystanders, GoByTheKindsAtTheCommandsIndex) {
    RosterLog roster{
        FoundingRoster{{{{.id = NodeId{1}, .kind = "gate"}, {.id = NodeId{2}, .kind = "gate"}}}}};
    roster.apply(5, UnitRecord{.number = 1, .amended = {{{.id = NodeId{2}, .kind = "relay"}}}});
    roster.apply(7, UnitRecord{.number = 2, .amended = {{{.id = NodeId{2}}}}});
    for (const LogIndex index : {4U, 6U, 8U}) {
        CommandUpdate progress{.index = index, .receipts = {{NodeId{1}, done}, {NodeId{2}, delivered}}};
        mark_bystanders({.payload = {'o', 'p', 'e', 'n'}, .zone = "north"}, roster, progress);
        EXPECT_EQ(is_confirmed(progress), index == 6) << index;
    }
}

}  // namespace
}  // namespace emberline
