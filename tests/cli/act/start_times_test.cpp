// What may befall a unit while a command waits there, for its start time or for a move to end.
#include "cli/act/unit_rig.h"
#include "cli/frame/command.h"

namespace emberline::act {
namespace {

using testing::IsEmpty;

const Json time_unknown{{"age_s", nullptr}, {"age_min_s", 0}, {"age_max_s", nullptr}};

TEST(Gate, ARestartBeforeAnOpensStartDoesNotLetItComeLate) {
    for (const auto restart : {&UnitRig::restart, &UnitRig::restart_node, &UnitRig::reboot}) {
        UnitRig gate;
        gate.add("open 4=600");
        gate.step();
        (gate.*restart)();
        gate.step();
        gate.status["mesh_time"] = 700;
        gate.step_at({700, 710});
        EXPECT_THAT(gate.moves, IsEmpty());
        EXPECT_EQ(gate.reports, Words{"1 too late"});
    }
}

TEST(Gate, ARestartAfterItsStartRestoresItOnceTheOrderHasPassedThat) {
    for (const auto restart : {&UnitRig::restart, &UnitRig::restart_node, &UnitRig::reboot}) {
        UnitRig gate;
        gate.add("open 4=600");
        gate.step();
        gate.status.update({{"mesh_time", 700}, {"evidence_age_s", 101}});
        (gate.*restart)();
        gate.step_at({700, 710});
        EXPECT_THAT(gate.moves, IsEmpty());
        gate.status["evidence_age_s"] = 100;
        gate.step();
        EXPECT_EQ(gate.moves, Words{"open"});
    }
}

TEST(Gate, ACallOffDropsOnlyTheWaitingCommandWithItsRemarkAndMovesNothing) {
    for (const std::string action : {"open", "close"}) {
        for (const std::string remark : {": run 7 step 1", ": run 7 step 2"}) {
            UnitRig gate;
            gate.add(action + " *=600: run 7 step 1");
            gate.step();
            gate.add("gate call-off" + remark);
            gate.step();
            gate.restart();
            gate.step();
            gate.status["mesh_time"] = 600;
            gate.step_at({590, 591});
            const bool is_its = remark.ends_with('1');
            EXPECT_EQ(gate.moves, is_its ? Words{} : Words{action});
            EXPECT_THAT(gate.reports,
                        testing::UnorderedElementsAre("2 done", is_its ? "1 called off" : "1 done"));
        }
    }
}

TEST(Gate, ACallOffThatComesTooLateLeavesThePositionInForce) {
    UnitRig gate;
    gate.add("close: run 7 step 1");
    gate.step();
    gate.add("gate call-off: run 7 step 1");
    gate.step();
    gate.reboot();
    gate.step_at({10, 30});
    EXPECT_EQ(gate.moves, (Words{"close", "close"}));
    EXPECT_EQ(gate.reports, (Words{"1 done", "2 done"}));
}

TEST(Gate, AnotherReadersReportBringsNoMoveForward) {
    for (const std::string action : {"open", "close"}) {
        UnitRig gate;
        gate.add(action + " 4=600");
        gate.step();
        gate.log[0]["reported"] = "done";
        gate.step_at({1, 30});
        gate.restart();
        gate.step_at({31, 60});
        EXPECT_THAT(gate.moves, IsEmpty());
        gate.status["mesh_time"] = 600;
        gate.step_at({590});
        EXPECT_EQ(gate.moves, Words{action});
    }
}

TEST(Event, HappensWhateverAnotherReaderReports) {
    for (const char* const report : {"done", "failed"}) {
        UnitRig siren{siren_topic()};
        siren.add("sound 4=20", {{"reported", report}});
        siren.step();
        siren.status["mesh_time"] = 20;
        siren.step();
        siren.add("stop", {{"reported", report}});
        siren.restart();
        siren.step();
        EXPECT_EQ(siren.moves, (Words{"sound", "stop"})) << report;
    }
}

TEST(Gate, ACloseThatWasDueStaysSoThoughAPowerCutHidesTheTime) {
    UnitRig gate;
    gate.add("close 4=600");
    gate.status["mesh_time"] = 600;
    gate.keeps_moving = []() -> bool { throw std::logic_error("killed"); };
    EXPECT_THROW(gate.step(), std::logic_error);
    gate.keeps_moving = [] { return false; };
    gate.log[0].update(time_unknown);
    gate.reboot();
    gate.step_at({0, 20});
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(Gate, ACloseKeepsItsTimeThoughItsNodeLosesThat) {
    UnitRig gate;
    gate.add("close 4=600");
    gate.step();
    gate.log[0].update(time_unknown);
    gate.restart_node();
    gate.step_at({300, 589});
    EXPECT_THAT(gate.moves, IsEmpty());
    gate.step_at({590});
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(Gate, ATimedCloseIsNotEarlyIfItsNodeFallsSilentInTheMiddleOfALook) {
    UnitRig gate;
    gate.add("close 4=600");
    gate.add("close 4=900");
    gate.step();
    gate.status["mesh_time"] = 410;
    gate.before = [&](const std::string& target) { gate.is_silent |= target.ends_with("from=a-2"); };
    EXPECT_THROW(gate.step_at({400}), CommandFailure);
    EXPECT_THAT(gate.moves, IsEmpty());
}

TEST(Gate, AFrozenNodeHoldsUpACloseForNoLongerThanAPausedMesh) {
    for (const auto& [text, closes_s] : {std::pair{"close", 20}, {"close 4=12", 7}, {"close 4=42", 37}}) {
        UnitRig gate;
        gate.add(text, {{"catch_up", true}});
        gate.step();
        gate.answer_s = 1000;
        while (gate.moves.empty() && gate.now_s < 100) {
            ASSERT_THROW(gate.step(), CommandFailure);
        }
        EXPECT_EQ(gate.now_s, closes_s) << text;
        gate.answer_s = 25;
        gate.step();
        EXPECT_EQ(gate.reports, Words{"1 done"});
    }
}

TEST(Event, IsEndedByASafeActionThatIsSuperseded) {
    UnitRig siren{siren_topic()};
    siren.add("sound");
    siren.keeps_moving = [&] {
        if (siren.log.size() > 1) {
            return false;
        }
        siren.add("stop");
        siren.add("sound");
        return true;
    };
    siren.step_at({0, 1});
    EXPECT_THAT(siren.reports, testing::UnorderedElementsAre("1 done", "2 superseded", "3 done"));
}

TEST(Gate, DoesNotOpenAtOnceForAMistypedTimeOfAnother) {
    for (const std::string pair : {"gate-3=ten",     "canyon=soon",
                                   "co2=high",       "at ridge-4=600 *=10",
                                   "north-gate=ten", "Canyon=Twenty-five",
                                   "canyon=1O",      "north-gate=soon",
                                   "dam-3=soon",     "Dam 3=soon",
                                   "3=soon",         "gate3=soon",
                                   "ridge3=soon",    "reason=fire canyon=ten",
                                   "dam2=\"600\"",   "dam2=l0",
                                   "dam2=~600",      "dam2=T+600",
                                   "dam2=:30",       "dam2=PT10M",
                                   "dam2=\uff16",    "dam2=$DELAY",
                                   "dam2="}) {
        UnitRig gate;
        gate.add("open " + pair);
        gate.step();
        EXPECT_EQ(gate.reports, Words{"1 not understood"}) << pair;
    }
}

TEST(Gate, ATimedCloseWaitsOnlyIfItGivesThisUnitATime) {
    for (const auto& [text, waits] : {std::pair{"close north-gate=20 Ridge_4=30", true},
                                      {"close gate-9=20 *=30", true},
                                      {"close gate-9=20", false},
                                      {"close: reopen gate-9=20 ridge-4=30", false}}) {
        UnitRig gate;
        gate.add(text);
        gate.step();
        EXPECT_EQ(gate.moves.empty(), waits) << text;
        gate.status["mesh_time"] = 30;
        gate.step_at({20});
        EXPECT_EQ(gate.moves, Words{"close"});
    }
}

}  // namespace
}  // namespace emberline::act
