#include "daemon/api/command_goal.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "core/service/roster/roster_log.h"
#include "daemon/api/documents.h"

namespace emberline {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// At a console that is refilling its log, and so has no verdict yet.
CommandReport unjudged(ReceiptState receipt) {
    return {.submission = {.targets = {NodeId{7}}, .if_quiet_since = 3},
            .progress = {.state = CommandState::accepted,
                         .index = 9,
                         .receipts = {{NodeId{7}, receipt}},
                         .is_conditional = true}};
}

TEST(CommandGoal, ATargetsReportIsNoVerdict) {
    CommandReport report = unjudged(ReceiptState::done);
    EXPECT_THAT(describe(report), StartsWith("accepted"));
    EXPECT_EQ(reach_of(report, Goal::accepted, 0), GoalReach::not_yet);
    EXPECT_EQ(reach_of(report, Goal::confirmed, 0), GoalReach::not_yet);
    report.progress.verdict = Verdict::applies;
    EXPECT_THAT(describe(report), StartsWith("confirmed"));
    EXPECT_EQ(reach_of(report, Goal::confirmed, 0), GoalReach::reached);
}

TEST(CommandGoal, AConditionThatNobodyHasJudgedIsWaitedFor) {
    const CommandReport report = unjudged(ReceiptState::delivered);
    EXPECT_THAT(describe(report), Not(HasSubstr("confirmed")));
    EXPECT_THAT(describe(report), HasSubstr("cannot judge its condition"));
    EXPECT_EQ(reach_of(report, Goal::accepted, 0), GoalReach::not_yet);
}

TEST(CommandGoal, AConsoleThatStartedLateIsInDoubtWhateverTheTargetReports) {
    CommandReport report = unjudged(ReceiptState::delivered);
    report.progress.verdict = Verdict::unknown;
    EXPECT_EQ(reach_of(report, Goal::accepted, 9), GoalReach::in_doubt);
    report.progress.receipts.front().state = ReceiptState::done;
    EXPECT_EQ(reach_of(report, Goal::accepted, 9), GoalReach::in_doubt);
}

TEST(CommandGoal, ACommandThatItsTargetCallsOverriddenIsNotDelivered) {
    CommandReport report = unjudged(ReceiptState::failed);
    report.progress.verdict = Verdict::applies;
    EXPECT_EQ(reach_of(report, Goal::delivered, 9), GoalReach::reached);
    report.progress.reasons[NodeId{7}] = passed_reason;
    EXPECT_EQ(reach_of(report, Goal::delivered, 9), GoalReach::overtaken);
}

TEST(CommandGoal, AConsoleThatLacksEntriesSaysThatItsListOfLosersMayBeShort) {
    for (const bool is_unsure : {true, false}) {
        const CommandReport report{.submission = {.targets = {NodeId{7}, NodeId{8}}},
                                   .progress = {.state = CommandState::accepted,
                                                .index = 9,
                                                .receipts = {{NodeId{7}, ReceiptState::cancelled},
                                                             {NodeId{8}, ReceiptState::delivered}},
                                                .superseded_by = {4},
                                                .may_be_superseded = is_unsure}};
        const Document answer = command_document({}, report, RosterLog{});
        EXPECT_EQ(answer.at("superseded_at").dump(), "[7]");
        EXPECT_EQ(answer.value("may_be_superseded", false), is_unsure);
        EXPECT_EQ(describe(report).find("cannot tell yet") != std::string::npos, is_unsure);
    }
}

TEST(CommandGoal, AnOverriddenCommandReachesNoGoal) {
    CommandReport report = unjudged(ReceiptState::done);
    report.progress.verdict = Verdict::overridden;
    EXPECT_FALSE(is_confirmed(report.progress));
    for (const Goal goal : {Goal::queued, Goal::accepted, Goal::delivered, Goal::confirmed}) {
        EXPECT_EQ(reach_of(report, goal, 9), GoalReach::overridden);
    }
}

TEST(CommandGoal, ACommandThatIsSupersededWhereAReportIsOwedIsOvertaken) {
    CommandReport report{
        .progress = {.state = CommandState::accepted,
                     .index = 9,
                     .receipts = {{NodeId{7}, ReceiptState::done}, {NodeId{8}, ReceiptState::cancelled}},
                     .superseded_by = {5}}};
    for (const Goal goal : {Goal::accepted, Goal::delivered, Goal::confirmed}) {
        EXPECT_EQ(reach_of(report, goal, 9), GoalReach::overtaken);
    }
    EXPECT_THAT(describe(report), HasSubstr("superseded at node 8; entry 5 holds"));
    report.progress.receipts.back().stands_by = true;
    EXPECT_EQ(reach_of(report, Goal::confirmed, 9), GoalReach::reached);
}

TEST(CommandGoal, NoGoalIsReachedWhileALaterCommandMayHoldAtATarget) {
    CommandReport report{.progress = {.state = CommandState::accepted,
                                      .index = 9,
                                      .receipts = {{NodeId{7}, ReceiptState::delivered}},
                                      .may_be_superseded = true}};
    for (const Goal goal : {Goal::accepted, Goal::delivered}) {
        EXPECT_EQ(reach_of(report, goal, 9, true), GoalReach::not_yet);
    }
    report.progress.receipts.front().state = ReceiptState::done;
    EXPECT_EQ(reach_of(report, Goal::accepted, 9), GoalReach::reached);
    // This console has skipped its entry.
    report.progress = {.state = CommandState::accepted, .receipts = {{NodeId{7}}}};
    EXPECT_EQ(reach_of(report, Goal::accepted, 9, true), GoalReach::not_yet);
}

TEST(CommandGoal, AcceptedWaitsForTheIndexWhileThereIsTime) {
    const CommandReport report{.progress = {.state = CommandState::accepted}};
    EXPECT_EQ(reach_of(report, Goal::accepted, 0), GoalReach::not_yet);
    EXPECT_EQ(reach_of(report, Goal::accepted, 0, true), GoalReach::reached);
}

}  // namespace
}  // namespace emberline
