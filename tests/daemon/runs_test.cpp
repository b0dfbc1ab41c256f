#include "daemon/crew/runs.h"

#include <gmock/gmock.h>

#include "core/base/random.h"
#include "daemon/crew/plans.h"
#include "support/refusal.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

using testing::HasSubstr;

Plan plan_of(const std::string& name, bool is_test = false) {
    return {name, {{"7", "gate", "open", 0}}, is_test};
}

Entry head_of(RunId id, const Plan& plan) {
    const std::string text = head_text(id, plan);
    return {.index = id, .payload = {text.begin(), text.end()}};
}

TEST(Runs, NoNumberOfTestsPushesOutAPlanAndAForgottenPlanIsTold) {
    Runs runs;
    Random random{Seed{5}};
    std::vector<RunId> plans;
    for (RunId id = 1; plans.size() <= Runs::plans_kept; ++id) {
        const bool is_test = random.below(3) > 0;
        if (!is_test) {
            plans.push_back(id);
        }
        ASSERT_EQ(runs.add(head_of(id, plan_of("test", is_test))), plans.size() <= Runs::plans_kept);
    }
    for (const RunId id : plans) {
        EXPECT_EQ(runs.last({id}) != nullptr, id != plans.front());
    }
    EXPECT_EQ(runs.newest_first().size(), Runs::plans_kept + Runs::tests_kept);
}

TEST(Runs, ACallOffChoosesNoTestThoughAPlanHasThatName) {
    Runs runs;
    runs.add(head_of(1, plan_of("test")));
    runs.add(head_of(2, plan_of("test", true)));
    EXPECT_EQ(runs.last({.name = "test"})->id, 2);
    EXPECT_EQ(runs.last({.name = "test", .may_be_test = false})->id, 1);
    EXPECT_EQ(runs.last({.id = 2, .may_be_test = false}), nullptr);
}

TEST(Runs, ARunThatWasNotGivenAfterTheIncidentBeganIsNoneOfIt) {
    Runs runs{4};
    Entry drill = head_of(5, plan_of("drill"));
    drill.superseded_by = {4};
    runs.add(drill);
    EXPECT_TRUE(runs.newest_first().empty());
}

// The fault of the file's only plan.
std::string fault_in(std::string_view content) {
    const ScratchFolder folder;
    FoundingRoster roster{.ids = {NodeId{4}, NodeId{5}}};
    roster.directory.add({.id = NodeId{4}, .name = "gate-4", .kind = "gate"});
    roster.directory.add({.id = NodeId{5}, .name = "gate-5", .kind = "gate"});
    const std::vector<CheckedPlan> plans = read_plans(folder.write("plans.csv", content), RosterLog{roster});
    EXPECT_EQ(plans.size(), 1);
    return plans.at(0).fault;
}

TEST(Plans, ANoteThatNoCommaCanHaveSplitOffIsOnlyANote) {
    for (const char* const sheet : {"plan,to,unit name,action,start_s\ngo,4,gate-5,close,\n",
                                    "plan,action,start_s,to,unit name\ngo,close,,4,gate-4\n",
                                    "plan,to,action,start_s,page\ngo,4,close,0,101\n",
                                    "plan;to;action;start_s (\u79d2);page\ngo;4;close;5;120\n"}) {
        EXPECT_EQ(fault_in(sheet), "") << sheet;
    }
    EXPECT_THAT([] { fault_in("plan,to,action,start (\u043c\u0438\u043d)\ngo,4,close,5\n"); },
                is_refused_with("call that column start_s"));
}

TEST(Plans, ASheetThatMayMeanSomethingElseIsRefusedWithItsCause) {
    EXPECT_EQ(fault_in("Plans, east\nplan;to;action;start_s;note\ngo;gate-4;close;15,0;at dusk\n"), "");
    EXPECT_THAT(fault_in("plan;to;action;start_s\ngo;gate-4;close;1.000\n"),
                HasSubstr("line 2: start_s \"1.000\""));
    EXPECT_THAT(fault_in("plan,to,action,start_s,note\ngo,gate-4,close,1,200\n"), HasSubstr("no separator"));
    EXPECT_THAT(fault_in("plan,action,start_s,to,note\ngo,close,,gate-4,gate-5\n"), HasSubstr("quotes"));
    EXPECT_THAT(fault_in("plan,to,action,start_s\ngo,gate-4,close,\n--go,gate-5,open,\n"),
                HasSubstr("line 3"));
    EXPECT_THAT([] { fault_in("go,gate-4,close,\nplan,to,action,start_s\ngo,gate-5,close,9\n"); },
                is_refused_with("line 1: this looks like a row"));
}

}  // namespace
}  // namespace emberline
