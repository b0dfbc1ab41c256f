// A safe action that is superseded, and what a unit remembers of the moves that it has made.
#include "cli/act/unit_rig.h"

namespace emberline::act {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;

Json given_at(Stamp time, const Json& more = Json::object()) {
    Json fields{{"span", {{"start", time}, {"end", time}}}};
    fields.update(more);
    return fields;
}

Json superseded(Stamp time, bool counts = true) {
    return given_at(time, {{"verdict", "superseded"}, {"superseded_at", {4}}, {"counts_if_safe", counts}});
}

TEST(SupersededClose, IsCarriedOutIfNoLaterCommandIs) {
    for (const auto& [winner, expiry] : {std::pair{"gate clsoe", "live"},
                                         {"close", "expired"},
                                         {"open", "expired"},
                                         {"close *=3600", "live"}}) {
        UnitRig gate;
        gate.add(winner, given_at(200, {{"expiry", expiry}}));
        gate.step();
        gate.restart();
        gate.add("close", superseded(100));
        gate.step();
        EXPECT_EQ(gate.moved, std::vector<LogIndex>{2}) << winner;
        EXPECT_EQ(gate.reports.back(), "2 done");
    }
}

TEST(SupersededClose, UndoesNoLaterMoveThoughThatIsNoLongerInForce) {
    UnitRig gate;
    gate.add("open", given_at(200));
    gate.step();
    gate.add("gate clsoe", given_at(300));
    gate.step();
    gate.restart();
    gate.add("close", superseded(100));
    gate.step_at({1, 30});
    EXPECT_EQ(gate.moves, Words{"open"});
    EXPECT_EQ(gate.reports.back(), "3 superseded");
}

TEST(SupersededClose, UndoesNoUrgentOpenThoughARoutineOneHasFollowedThat) {
    UnitRig gate;
    gate.add("open", given_at(200, {{"urgent", true}}));
    gate.step();
    gate.add("open", given_at(300));
    gate.step();
    Json in_doubt = superseded(100);
    in_doubt.update({{"urgent", true}, {"span", {{"start", 100}, {"end", 400}}}});
    gate.add("close", in_doubt);
    gate.step_at({1, 30});
    EXPECT_EQ(gate.reports.back(), "3 superseded");
}

TEST(SupersededClose, OnceItIsDoneYieldsOnlyToALaterOpen) {
    UnitRig gate;
    gate.add("gate clsoe", given_at(200));
    Json in_doubt = superseded(100);
    in_doubt["span"]["end"] = 400;
    gate.add("close", in_doubt);
    gate.step();
    gate.restart();
    gate.add("open", given_at(300));
    gate.step_at({1, 30});
    EXPECT_EQ(gate.reports.back(), "3 superseded");
    gate.add("open", given_at(500));
    gate.step();
    EXPECT_EQ(gate.moved, (std::vector<LogIndex>{2, 4}));
}

TEST(SupersededClose, OfAnEarlierIncidentIsOnlyAnswered) {
    UnitRig gate;
    gate.add("close", superseded(100, false));
    gate.step_at({1, 30});
    EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{}, Words{"1 superseded"}));
}

TEST(SupersededClose, ThatIsASecondTryOfAStepWaitsForNothing) {
    UnitRig gate;
    gate.add("close *=600: run 7 step 1", given_at(100));
    gate.add("close *=5: run 7 step 1", superseded(100));
    gate.step_at({1, 30});
    EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{}, Words{"2 superseded"}));
}

TEST(SupersededClose, StaysCalledOffThoughItsCallOffCameFirst) {
    UnitRig gate;
    gate.add("gate call-off: run 7 step 1", given_at(200));
    gate.step();
    gate.restart();
    gate.add("close: run 7 step 1", superseded(100));
    gate.step_at({1, 30});
    EXPECT_THAT(gate.moves, IsEmpty());
}

TEST(CallOff, OfOnePlanLeavesAnothersOpen) {
    UnitRig gate;
    gate.add("open *=40: run 7 step 1");
    gate.add("close *=600: run 8 step 1");
    gate.step();
    gate.add("gate call-off: run 8 step 1");
    gate.step();
    gate.status["mesh_time"] = 40;
    gate.step_at({30, 31});
    EXPECT_EQ(gate.moves, Words{"open"});
}

TEST(CallOff, LeavesANewGateTheCloseThatWasDueBeforeIt) {
    UnitRig gate;
    gate.add("close: run 7 step 1", {{"stamp", 1}});
    gate.step();
    gate.add("gate call-off: run 7 step 1", {{"stamp", 5}});
    gate.step();
    gate.swap();
    gate.step_at({1, 10, 30});
    EXPECT_EQ(gate.moves, (Words{"close", "close"}));
}

TEST(CallOff, LeavesANewGateNoOpenThatBarsAClose) {
    UnitRig gate;
    gate.add("close", {{"stamp", 1}});
    gate.add("open: run 7 step 1", {{"stamp", 2}});
    gate.add("gate call-off: run 7 step 1", {{"stamp", 5}});
    gate.swap();
    gate.step_at({1, 10, 30});
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(CallOff, StopsASirenThoughItSoundedBeforeABootOrAnUpgrade) {
    for (const bool is_upgrade : {false, true}) {
        UnitRig siren{siren_topic()};
        siren.add("sound");
        siren.step();
        if (is_upgrade) {
            Json file = Json::parse(siren.saved);
            file.erase("traces");
            file["last_unsafe"] = Bytes{'s', 'o', 'u', 'n', 'd'};
            siren.saved = file.dump();
            siren.restart();
        } else {
            siren.reboot();
        }
        siren.add("sound: run 7 step 1");
        siren.step_at({1, 10});
        siren.add("siren call-off: run 7 step 1");
        siren.step_at({11, 20});
        EXPECT_EQ(siren.moves, (Words{"sound", "sound", "stop"}));
    }
}

TEST(CallOff, StopsAPlayThatIsOnlyForItsOwnSound) {
    UnitRig siren{siren_topic()};
    siren.keeps_moving = [&] {
        ++siren.now_s;
        if (siren.now_s == 12 || siren.now_s == 35) {
            siren.add(siren.now_s == 12 ? "sound: run 7 step 1" : "siren call-off: run 7 step 1");
        }
        return siren.moves.back() == "sound" && siren.now_s < 30.0 * static_cast<double>(siren.moves.size());
    };
    siren.add("sound");
    siren.step();
    siren.step();
    EXPECT_EQ(siren.moves, (Words{"sound", "sound", "stop"}));
    EXPECT_LT(siren.now_s, 40);
}

TEST(CallOff, SoundsNoSirenWhoseSafeActionIsToSound) {
    Topic topic = siren_topic();
    topic.safe = "sound";
    UnitRig siren{topic};
    siren.add("siren call-off: run 7 step 1");
    siren.step_at({1, 30});
    EXPECT_EQ(siren.moves, Words{"stop"});
}

TEST(EmptiedGate, TakesACloseThatItMissedSinceItsFileShowsThatNothingHasMoved) {
    UnitRig gate;
    gate.add("close", {{"before_installation", true}});
    gate.add("open", {{"before_installation", true}, {"expiry", "expired"}});
    gate.restart_node();
    gate.step_at({1, 10, 30});
    EXPECT_EQ(gate.moves, Words{"close"});
    EXPECT_THAT(gate.reports, UnorderedElementsAre("1 done", "2 older than this unit"));
}

TEST(ReturningGate, RestoresNoOpenOfAnEarlierGeneration) {
    UnitRig gate;
    gate.add("open");
    gate.step();
    gate.status["generation"] = 2;
    gate.log[0]["before_installation"] = true;
    gate.reboot();
    gate.step_at({1, 10, 30});
    EXPECT_EQ(gate.moves, Words{"open"});
}

TEST(SpareGate, ThatWasOnOutOfReachTakesNoOpenOfTheOldUnit) {
    UnitRig gate;
    gate.status["installed"] = 5;
    gate.add("open", {{"stamp", 6}, {"before_enrolment", true}});
    gate.swap();
    gate.step_at({1, 10, 30});
    EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{}, Words{"1 older than this unit"}));
}

TEST(WaitingCommand, OfARevokedConsoleStartsOnlyIfItIsSafe) {
    for (const auto& [text, report] :
         {std::pair{"open *=60", "1 its console was revoked"}, {"close *=60", "1 done"}}) {
        UnitRig gate;
        gate.add(text);
        gate.step();
        gate.log[0]["revoked_since"] = true;
        gate.status["mesh_time"] = 60;
        gate.step_at({50, 51});
        EXPECT_EQ(gate.reports, Words{report});
    }
}

TEST(WaitingCommand, IsDroppedOnceItsUnitIsRetired) {
    UnitRig gate;
    gate.add("close *=60");
    gate.step();
    gate.status["orders"] = {{"standing", "retired"}};
    gate.step();
    gate.status["mesh_time"] = 60;
    gate.step_at({50, 51});
    EXPECT_THAT(gate.moves, IsEmpty());
}

TEST(Event, ThatIsNoSoundRunsOnceForEachCommand) {
    Topic topic = Topic::declare("pump", "dose,off", "off");
    topic.once = true;
    UnitRig pump{topic};
    pump.keeps_moving = [&] {
        if (++pump.now_s == 5) {
            pump.add("pump dose: the second");
        }
        return pump.now_s < 10;
    };
    pump.add("pump dose");
    pump.step_at({0, 11});
    EXPECT_EQ(pump.moved, (std::vector<LogIndex>{1, 2}));
}

TEST(WaitingCommand, OutlastsARunThatItsOwnConsoleBegins) {
    UnitRig gate;
    gate.add("open *=60");
    gate.add(R"({"plan": "east"})", {{"console", 4}, {"subject", "run"}});
    gate.step();
    gate.status["mesh_time"] = 60;
    gate.step_at({50, 51});
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(Close, InAnEarlierReleasesWordsIsCarriedOut) {
    for (const auto& [text, report] : {std::pair{"close gate 7", "1 done"},
                                       {"Gate: close, now!", "1 done"},
                                       {"close *=5 after the convoy", "1 done"},
                                       {"close Ridge 4=60", ""},
                                       {"open gate 7", "1 not understood"}}) {
        UnitRig gate;
        gate.add(text, {{"span", nullptr}});
        gate.step();
        EXPECT_EQ(gate.reports.empty() ? "" : gate.reports.back(), report) << text;
    }
}

TEST(Close, WhoseArrivalTheNodeHasForgottenIsCarriedOut) {
    UnitRig gate;
    gate.add("close", {{"expiry", "expired"}, {"came_in_time", nullptr}});
    gate.step();
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

TEST(Close, AwaitsItsSensorThoughAnotherCloseComes) {
    UnitRig gate;
    gate.sense = [&] {
        if (!gate.moves.empty() && ++gate.now_s == 3) {
            gate.add("close");
        }
        return gate.now_s < 8 ? "open" : "closed";
    };
    gate.restart();
    gate.add("close");
    gate.step();
    EXPECT_EQ(gate.reports, Words{"1 done"});
}

}  // namespace
}  // namespace emberline::act
