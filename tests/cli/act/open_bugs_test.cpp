#include "cli/act/unit_rig.h"
#include "support/open_bug.h"

namespace emberline::act {
namespace {

TEST(ActOpenBug, ASkippedOpenCallsATimedCloseOffThoughNoConsoleAsksForItsReceipt) {
    UnitRig gate;
    gate.add("close *=60");
    gate.step();
    gate.log.clear();
    gate.status.update({{"delivered", 2}, {"first_index", 3}});  // the second was "open"
    gate.step_at({10, 60, 100});
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{}); });
}

TEST(ActOpenBug, AZonesCloseIsTakenUpInASuccessorThatWasMadeFromARelay) {
    UnitRig gate;
    gate.add("close",
             {{"zone", "north"}, {"proof", "signature"}, {"verdict", "unknown"}, {"authenticated", false}});
    gate.status["inherited"] = 1;
    gate.reboot();
    gate.step_at({0, 10, 30});
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{"close"}); });
}

TEST(ActOpenBug, AWordForATimeOpensNoOtherGateThoughItsNameIsAnyWord) {
    UnitRig gate;
    gate.add("open canyon=soon");
    gate.step();
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{}); });
}

TEST(ActOpenBug, ACloseIsNotDoneWithoutATopicThatFirstStartsLater) {
    UnitRig gate;
    gate.add("close");
    gate.step();
    gate.others.push_back(
        {{.topic = Topic::declare("door", "open,close", "close"), .outcomes = {{"a-1", false}}}});
    gate.step_at({60});
    expect_open_bug([&] { EXPECT_EQ(gate.reports, Words{"1 door failed"}); });
}

TEST(ActOpenBug, ASafeSoundThatMayHaveHappenedAtTheOldUnitIsAnsweredSo) {
    Topic topic = siren_topic();
    topic.safe = "sound";
    UnitRig siren{topic};
    siren.add("sound");
    siren.add("sound");
    siren.swap();
    siren.step_at({1, 10, 30});
    EXPECT_EQ(siren.moves, Words{});
    expect_open_bug([&] { EXPECT_EQ(siren.reports, Words{"2 interrupted"}); });
}

}  // namespace
}  // namespace emberline::act
