// A swapped gate, which lacks the old one's key and its records.
#include "cli/act/unit_rig.h"

namespace emberline::act {
namespace {

const Json awaited{{"verdict", "unproven"}, {"authenticated", false}, {"awaits_proof", true}};
const Json signed_late{{"verdict", "applies"}, {"authenticated", true}, {"awaits_proof", false}};

TEST(SwappedGate, ClosesWhenTheProofComesHoweverLate) {
    UnitRig gate;
    gate.add("close", awaited);
    gate.step_at({0, 30, 3600});
    gate.restart();
    gate.step_at({3601});
    EXPECT_EQ(gate.reports, Words{});
    gate.log[0].update(signed_late);
    gate.step_at({3602, 3610});
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(SwappedGate, StillAwaitsTheProofIfItStartsBeforeItsNode) {
    UnitRig gate;
    gate.add("close", awaited);
    gate.step();
    gate.reboot();
    gate.is_silent = true;
    EXPECT_ANY_THROW(gate.step());
    gate.is_silent = false;
    gate.step_at({1, 30});
    EXPECT_EQ(gate.reports, Words{});
    gate.log[0].update(signed_late);
    gate.step_at({31, 60});
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(SwappedGate, MeanwhileObeysALaterCommandAndNoEarlierOpen) {
    UnitRig gate;
    gate.add("open");
    gate.add("close", awaited);
    gate.step_at({0, 30});
    EXPECT_EQ(gate.reports, Words{"1 superseded"});
    gate.add("open");
    gate.step_at({31, 40});
    gate.log[1].update(signed_late);
    gate.step_at({41, 70});
    EXPECT_EQ(gate.reports, (Words{"1 superseded", "3 done", "2 superseded"}));
}

TEST(SwappedGate, AwaitsNoProofOfACommandThatItCouldNotObey) {
    UnitRig gate;
    gate.add("close");
    gate.add("gate shut", awaited);
    gate.step_at({0, 10});
    EXPECT_THAT(gate.reports, testing::UnorderedElementsAre("1 done", "2 not authenticated"));
}

TEST(SwappedGate, KeepsATimedCloseThatReachedTheOldUnitInTime) {
    UnitRig gate;
    gate.add("close *=70", {{"expiry", "expired"}, {"before_installation", true}, {"since_stamp_s", 30}});
    gate.step_at({0, 10});
    gate.log[0]["since_stamp_s"] = 70;
    gate.step_at({40, 45, 70});
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(SwappedGate, AnOpenThatWasRefusedStaysSoAfterASwap) {
    UnitRig gate;
    gate.add("open", {{"age_min_s", 65}, {"age_max_s", 66}});
    gate.step();
    ASSERT_EQ(gate.reports, Words{"1 too old"});
    gate.swap();
    gate.step_at({1, 10, 30});
    EXPECT_EQ(gate.moves, Words{});
}

TEST(SwappedGate, AnswersACommandThatOnlyWaitedAtItsConsoleDuringTheSwap) {
    UnitRig gate;
    gate.swap();
    gate.status["installed"] = 5;
    for (const int stamp : {5, 6}) {
        gate.add("open", {{"before_installation", true}, {"stamp", stamp}, {"waited_s", 255}});
    }
    gate.step();
    EXPECT_EQ(gate.reports, Words{"2 too old"});
}

}  // namespace
}  // namespace emberline::act
