#include "cli/act/program_runner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bundle/private_files.h"
#include "support/scratch_folder.h"

namespace emberline::act {
namespace {

class Program : public testing::Test {
protected:
    // In the scratch folder.
    std::string run(const std::string& script, double limit_s = 600, std::string_view payload = "close") {
        const ProgramRunner runner{{"sh", "-c", fmt::format("cd '{}'; {}", folder.string(), script)},
                                   folder.string()};
        return runner.run("close", payload, std::chrono::duration<double>{limit_s});
    }

    ScratchFolder scratch;
    std::filesystem::path folder = scratch.path();
};

TEST_F(Program, GetsTheActionAndTheWholeCommand) {
    const std::string payload{"{\"a\": \"$(b)\"}\0\xff", 15};
    EXPECT_EQ(run("echo $0 > got; cat >> got", 600, payload), "");
    EXPECT_EQ(read_small_file(folder / "got"), "close\n" + payload);
}

TEST_F(Program, AMoveInTheBackgroundIsAwaited) {
    for (const char* const wrapper : {"", "setsid", "env -i", "env -i setsid -f"}) {
        EXPECT_EQ(run(fmt::format("{} sh -c '(sleep 1; touch moved) &' &", wrapper)), "");
        EXPECT_TRUE(std::filesystem::remove(folder / "moved")) << wrapper;
    }
}

TEST_F(Program, ThatMustStopMayTidyUpButNotGoOn) {
    const ProgramRunner runner{
        {"sh", "-c",
         "cd \"$0\"; trap 'touch tidied' TERM; touch begun; while :; do sleep 0.1; done 2> /dev/null",
         folder.string()},
        folder.string()};
    EXPECT_EQ(runner.run("", "", std::chrono::minutes{10},
                         [&] { return std::filesystem::exists(folder / "begun"); }),
              "stopped");
    EXPECT_TRUE(std::filesystem::exists(folder / "tidied"));
}

TEST_F(Program, ThatIsStuckMayTidyUpToo) {
    EXPECT_EQ(run("trap ': > tidied' EXIT; trap 'exit 1' TERM; sleep 60", 5), "stuck");
    EXPECT_TRUE(std::filesystem::exists(folder / "tidied"));
}

TEST_F(Program, AFailedMoveLeavesNothingRunningHoweverItDetached) {
    for (const auto& [then, limit_s, reason] :
         {std::tuple{"exit 3", 600, "program ended with 3"}, {"exit 0", 5, "stuck"}}) {
        EXPECT_EQ(run(fmt::format("rm -f pid; env -i setsid -f sh -c 'echo $$ > pid; exec sleep 60'; "
                                  "until [ -s pid ]; do sleep 0.1; done; {}",
                                  then),
                      limit_s),
                  reason);
        EXPECT_FALSE(std::filesystem::exists("/proc/" + read_one_line(folder / "pid")));
    }
}

TEST_F(Program, AMoveWhoseKeeperIsKilledHasFailed) {
    EXPECT_EQ(run("kill -KILL $PPID"), "move was cut short");
}

TEST_F(Program, ThatIsAskedGivesItsFirstLineUnlessItFailsOrHangs) {
    const auto ask = [&](const std::string& script, int limit_s = 60) {
        return ProgramRunner{{"sh", "-c", script}, folder.string()}.ask(std::chrono::seconds{limit_s});
    };
    EXPECT_EQ(ask("printf ' half open\\r\\nmore'"), "half open");
    EXPECT_EQ(ask("true"), "");
    EXPECT_EQ(ask("echo open; exit 1"), std::nullopt);
    EXPECT_EQ(ask("echo open; sleep 60", 1), std::nullopt);
    EXPECT_EQ(ask("yes open 2> /dev/null", 1), std::nullopt);
    EXPECT_EQ(ask("echo closed > /dev/stdout"), "closed");
}

TEST_F(Program, AProgramThatIsMissingOrCrashesSaysSo) {
    const ProgramRunner missing{{folder / "absent"}, folder.string()};
    EXPECT_EQ(missing.run("close", "close", std::chrono::minutes{10}), "program does not start");
    EXPECT_EQ(run("kill -TERM $$"), "program got signal 15");
}

}  // namespace
}  // namespace emberline::act
