#include "cli/act/unit_rig.h"
#include "support/open_bug.h"

namespace emberline::act {
namespace {

OtherTopic door(const std::string& program, bool is_running) {
    return {.state = {.topic = Topic::declare("door", "open,close", "close"), .program = program},
            .is_running = is_running};
}

TEST(ActOpenBug, ATimedCloseWaitsThoughAnothersNameHasASpace) {
    UnitRig gate;
    gate.add("close North Gate=20 Ridge 4=30");
    gate.step();
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{}); });
}

TEST(ActOpenBug, ARestartDoesNotMakeAnotherTopicsFailureItsOwn) {
    UnitRig gate;
    gate.others.push_back(door("other", true));
    gate.add("open *=25");
    gate.step();
    gate.log.back()["reported"] = "failed";
    gate.restart();
    gate.step();
    gate.status["mesh_time"] = 25;
    gate.step_at({15, 16});
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{"open"}); });
}

TEST(ActOpenBug, ASwappedGateTakesItsPositionThoughItsOtherTopicStartsLater) {
    UnitRig gate;
    gate.add("open");
    gate.add("door close");
    gate.swap();
    gate.step();
    gate.others.push_back(door("other", true));
    gate.step_at({2, 10, 30});
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{"open"}); });
}

TEST(ActOpenBug, AnOpenThatWasRefusedStaysSoAfterASwap) {
    UnitRig gate;
    gate.add("open", {{"age_min_s", 65}, {"age_max_s", 66}});
    gate.step();
    ASSERT_EQ(gate.reports, Words{"1 too old"});
    gate.swap();
    gate.step_at({1, 10, 30});
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{}); });
}

TEST(ActOpenBug, ATopicThatHasNotRunSinceTheUpgradeHoldsUpDone) {
    UnitRig gate;
    gate.others.push_back(door("", false));
    gate.add("close");
    gate.step();
    expect_open_bug([&] { EXPECT_NE(gate.reports, Words{"1 done"}); });
}

TEST(ActOpenBug, AGivenUpOpenCallsNoTimedCloseOff) {
    UnitRig gate;
    gate.add("close *=60");
    gate.add("open");
    gate.step();
    ASSERT_EQ(gate.moves, Words{"open"});
    gate.log.pop_back();
    gate.status["mesh_time"] = 70;
    gate.step_at({60, 70, 100});
    expect_open_bug([&] { EXPECT_EQ(gate.moves.back(), "close"); });
}

TEST(ActOpenBug, ATimedCloseDoesNotOutliveEntriesThatItsNodeSkipped) {
    UnitRig gate;
    gate.add("close *=60");
    gate.step();
    gate.log.clear();
    gate.status.update({{"delivered", 2}, {"first_index", 3}});  // the second was "open"
    gate.step_at({10, 60, 100});
    expect_open_bug([&] { EXPECT_EQ(gate.moves, Words{}); });
}

TEST(ActOpenBug, ASafeEventHappensOnceThoughActIsKilledDuringIt) {
    Topic topic = siren_topic();
    topic.safe = "sound";
    UnitRig siren{topic};
    std::string in_mid_move;
    siren.before = [&](const std::string& event) {
        in_mid_move = event == "run" ? siren.saved : in_mid_move;
    };
    siren.add("sound");
    siren.step();
    siren.saved = in_mid_move;
    siren.log.back().erase("reported");
    siren.restart();
    siren.step_at({1, 30});
    expect_open_bug([&] { EXPECT_EQ(siren.moves, Words{"sound"}); });
}

}  // namespace
}  // namespace emberline::act
