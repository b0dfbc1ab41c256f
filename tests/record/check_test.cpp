// A sound record is doctored in one way at a time, and the check must say what is wrong.
#include <boost/regex.hpp>

#include "record/told_run.h"
#include "support/refusal.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

// Node 2 is rolled back and node 3 wiped, so both rightly deliver some entries twice.
RunReport record_sound_run(const RecordOptions& options) {
    Scenario scenario = told_line(3, {1s, 2s, 30s});
    scenario.faults = {fault_on(FaultKind::crash, {1}, 10s, 20s),
                       fault_on(FaultKind::rollback, {2}, 10s, 20s),
                       fault_on(FaultKind::wipe, {3}, 10s, 20s)};
    ToldRun run{scenario, options};
    run.spread(0, {1, 2, 3});
    run.spread(1, {1, 2, 3});
    run.deliver(2, 1, 21s, 2);
    run.deliver(3, 0, 21s, 2);
    run.deliver(3, 1, 22s, 2);
    run.accept(2);
    for (const int node : {1, 2, 3}) {
        run.deliver(node, 2, 30'500ms, 2);
    }
    const std::array receivers{NodeId{1}, NodeId{3}};
    for (const TrueTime at : {-500ms, 30'400ms, 30'600ms}) {
        run.recorder.transmitted({at, NodeId{2}, 100, Purpose::watermarks, receivers, 2, 1});
    }
    return run.recorder.finish();
}

class Check : public testing::Test {
protected:
    [[nodiscard]] std::string text_of(std::string_view file) const {
        return (std::ostringstream{} << std::ifstream{folder / file}.rdbuf()).str();
    }
    RunReport doctored(std::string_view file, const std::string& pattern,
                       const std::string& replacement) const {
        const std::string sound = text_of(file);
        const std::string changed =
            boost::regex_replace(sound, boost::regex{pattern, boost::regex::no_mod_s}, replacement);
        EXPECT_NE(changed, sound);
        folder.write(file, changed);
        return check_record(folder.path());
    }
    void expect_wrong(std::size_t promise, const std::string& pattern, const std::string& replacement,
                      const std::string& words) const {
        const RunReport report = doctored("deliveries.csv", pattern, replacement);
        EXPECT_THAT(report.promises[promise - 1], is_broken_by(words));
        EXPECT_FALSE(report.safe);
        EXPECT_FALSE(report.passed());
    }

    ScratchFolder folder;
    RunReport live = record_sound_run({folder.path(), true});
};

TEST_F(Check, TheFilesGiveTheLiveRunsReportWithOrWithoutFrames) {
    EXPECT_TRUE(live.passed()) << summary_text(live);
    EXPECT_EQ(text_of("report.json"), report_json(live));
    EXPECT_EQ(report_json(check_record(folder.path())), report_json(live));
    record_sound_run({folder.path(), false});
    EXPECT_FALSE(exists(folder / "frames.csv"));
    EXPECT_EQ(report_json(check_record(folder.path())), report_json(live));
}

TEST_F(Check, TheFilesHaveTheirAgreedColumns) {
    using testing::ContainsRegex;
    EXPECT_THAT(text_of("commands.csv"),
                ContainsRegex("^command,console,digest,submitted_s,accepted_s[^\n]*\n"
                              "1,1,[0-9a-f]{16},1.000000,1.100000,"));
    EXPECT_THAT(text_of("deliveries.csv"),
                ContainsRegex("^t_s,node,boot,index,command,digest\n1.100000,1,1,1,1,[0-9a-f]{16}\n"));
    EXPECT_THAT(text_of("frames.csv"),
                ContainsRegex("^t_s,node,bytes,received_by[^\n]*\n-0.500000,2,100,1 3,"));
}

TEST_F(Check, CatchesTwoCommandsSwappedAtOneNode) {
    doctored("deliveries.csv", "1.200000,2,1,1,(.*)(\n(?:.*\n)*)2.200000,2,1,2,(.*)",
             "2.1,2,1,1,$3${2}2.2,2,1,2,$1");
    EXPECT_THAT(check_record(folder.path()).promises[0],
                is_broken_by("index 1 is command 1 at node 1, but command 2 at node 2"));
}

TEST_F(Check, CatchesAlteredBytes) {
    expect_wrong(1, "(,3,1,2,2,).*", "${1}0123456789abcdef", "node 3 delivered at index 2 other bytes");
}

TEST_F(Check, CatchesACommandThatNobodySubmitted) {
    expect_wrong(1, ",2,3,3,", ",2,3,9,", "nobody submitted");
}

TEST_F(Check, ComparesTheMeshsOwnEntriesBetweenNodes) {
    const RunReport report = doctored("deliveries.csv", "(30.500000,.,2),3,3,(.*\n)", "$&$1,4,mesh,$2");
    EXPECT_TRUE(report.safe) << summary_text(report);
    expect_wrong(1, "(,3,2,4,mesh,).*", "${1}0123456789abcdef",
                 "but the mesh's entry 0123456789abcdef at node 3");
}

TEST_F(Check, CatchesAnEntryOfTheMeshsInACommandsPlace) {
    expect_wrong(1, ",3,2,3,3,", ",3,2,3,mesh,", "index 3 is command 3 at node 1, but the mesh's entry");
}

TEST_F(Check, CatchesADeliveryBeforeItsSubmission) {
    expect_wrong(1, "30.500000,1,", "29,1,", "before it was submitted");
}

TEST_F(Check, CatchesASkip) {
    expect_wrong(3, "1.200000,2,.*\n", "", "node 2 skipped to index 2");
}

TEST_F(Check, CatchesARepeat) {
    expect_wrong(3, "2.200000,2,.*\n", "$&$&", "node 2 delivered index 2 again");
}

TEST_F(Check, CatchesARepeatAfterAPlainCrash) {
    expect_wrong(3, "2.100000,1,1,(.*\n)", "$&21,1,2,$1", "node 1 delivered index 2 again");
}

TEST_F(Check, CatchesAWipedNodeThatDoesNotStartAgain) {
    expect_wrong(3, "21.000000,3,.*\n", "", "node 3 skipped to index 2");
}

TEST_F(Check, CatchesACommandOrderedTwice) {
    expect_wrong(3, "2.100000,1,1,2,(.*\n)(?s:.*)", "$&31,1,2,4,$1", "also at index 2");
}

TEST_F(Check, CatchesAnAcceptedCommandThatOneNodeLacks) {
    const RunReport report = doctored("deliveries.csv", "30.500000,3,.*\n", "");
    EXPECT_THAT(report.promises[1], is_broken_by("never reached node 3"));
    EXPECT_EQ(report.everywhere.p99, never);
}

TEST_F(Check, CatchesAnAcceptedCommandThatWasLost) {
    EXPECT_THAT(doctored("deliveries.csv", "30.500000,.*\n", "").promises[1],
                is_broken_by("never delivered"));
}

TEST_F(Check, CatchesASlowResume) {
    EXPECT_THAT(doctored("deliveries.csv", "30.500000", "51").promises[3], is_broken_by("31.00 s"));
}

TEST_F(Check, CountsTheFramesThemselvesWhereTheyAreListed) {
    EXPECT_EQ(doctored("frames.csv", "30.400000,.*\n", "$&$&").cost, 2 * *live.cost);
}

TEST_F(Check, NamesTheLineOfADamagedRowAndAFolderThatIsNoRecord) {
    EXPECT_THAT([&] { doctored("deliveries.csv", "(1.200000,2,1,1,1,).*", "${1}f"); },
                is_refused_with("deliveries.csv, line 3: digest"));
    EXPECT_THAT([&] { return check_record(folder / "nothing"); }, is_refused_with("is not a run's record"));
}

TEST(Recorder, NeverOverwritesAScenariosOwnCommands) {
    const ScratchFolder folder;
    save_scenario(told_line(2, {1s}), folder.path());
    EXPECT_THAT([&] { record_sound_run({folder.path()}); }, is_refused_with("would overwrite it"));
    EXPECT_EQ(load_scenario(folder.path()).commands.size(), 1);
}

}  // namespace
}  // namespace emberline
