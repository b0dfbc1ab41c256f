// Scenes whose timing the model's rounds are too coarse for.
#include "cli/act/unit_rig.h"
#include "cli/frame/command.h"

namespace emberline::act {
namespace {

using testing::Contains;
using testing::IsEmpty;

// The next move lasts 30 s, in the first of which that command comes. It expires in the fifth.
void send_during_move(UnitRig& unit, const std::string& text) {
    unit.keeps_moving = [&unit, text, second = 0]() mutable {
        unit.now_s += 1;
        if (++second == 1) {
            unit.add(text);
        } else if (second == 5) {
            unit.log.back()["expiry"] = "expired";
        }
        return second < 30;
    };
}

void kill_in_move(UnitRig& unit) {
    unit.keeps_moving = []() -> bool { throw std::logic_error("killed"); };
    EXPECT_THROW(unit.step(), std::logic_error);
    unit.keeps_moving = [] { return false; };
}

TEST(Gate, ACloseDoesNotExpireBehindAMove) {
    UnitRig gate;
    gate.add("open");
    send_during_move(gate, "close");
    gate.step_at({0, 30});
    EXPECT_EQ(gate.reports, (Words{"1 done", "2 done"}));
}

TEST(Gate, ACloseThatAPowerCutEndedIsFinishedWithoutTheMeshOrTheNode) {
    for (const bool is_silent : {false, true}) {
        UnitRig gate;
        gate.add("open");
        gate.step();
        gate.add("close");
        kill_in_move(gate);
        gate.log[1]["expiry"] = "expired";
        gate.status["caught_up"] = false;
        gate.is_silent = is_silent;
        gate.reboot();
        for (const double time_s : {0, 19, 20, 60}) {
            try {
                gate.step_at({time_s});
            } catch (const CommandFailure&) {
                EXPECT_TRUE(is_silent);
            }
            EXPECT_EQ(std::ranges::count(gate.moves, "close"), time_s < 20 ? 1 : 2);
        }
    }
}

TEST(Gate, ACloseThatOnlyItsNodeHadSavedIsObeyedBeforeThatCatchesUp) {
    UnitRig gate;
    gate.add("close");
    gate.status["caught_up"] = false;
    gate.reboot();
    gate.step_at({0, 20});
    EXPECT_EQ(gate.moves, Words{"close"});
    gate.status["caught_up"] = true;
    gate.step_at({30, 60});
    EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{"close"}, Words{"1 done"}));
}

TEST(Gate, AnOldCloseWaitsForARefillOnlyWhileThatGoesOn) {
    UnitRig gate;
    gate.status["entries_missing"] = 500;
    gate.add("close", {{"catch_up", true}, {"age_min_s", 3600}});
    for (const double time_s : {0, 15, 30, 45}) {
        gate.add("map", {{"catch_up", true}, {"targets", Json::array()}});
        gate.step_at({time_s});
    }
    EXPECT_THAT(gate.moves, IsEmpty());
    gate.step_at({65});
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(Gate, AnOpenOfUnknownTimeOrExpiryDoesNotSwallowAClose) {
    for (const char* const text : {"open", "open 4=3600"}) {
        UnitRig gate;
        gate.add("close");
        gate.add(text, {{"age_s", nullptr}, {"age_max_s", nullptr}, {"expiry", "unknown"}});
        gate.step_at({0, 20, 21});
        EXPECT_EQ(gate.moves, Words{"close"});
        EXPECT_THAT(gate.reports, Contains("2 may have expired"));
    }
}

TEST(Gate, ACloseOfUnknownTimeWaitsUntilItIsSurelyDueAndNoOpenIsRestoredMeanwhile) {
    UnitRig gate;
    gate.add("open");
    gate.step();
    gate.add("close 4=600", {{"age_s", nullptr}, {"age_min_s", 620}, {"waited_s", 30}});
    gate.reboot();
    gate.step_at({0, 6, 30, 60});
    EXPECT_EQ(gate.moves, Words{"open"});
    gate.log[1]["age_min_s"] = 630;
    gate.step();
    EXPECT_EQ(gate.moves, (Words{"open", "close"}));
}

TEST(Gate, TakesItsPositionInABusyMeshAndOverLinksAlone) {
    for (const bool is_busy : {false, true}) {
        UnitRig gate;
        gate.add("open");
        gate.step();
        gate.log[0]["catch_up"] = true;
        if (is_busy) {
            gate.status["backlog"] = 3;
            gate.add("map", {{"targets", Json::array()}});
        } else {
            gate.status["radio"]["neighbours"] = 0;
            gate.status["links"].push_back({{"peer", 1}});
        }
        gate.reboot();
        gate.step_at({0, 6});
        EXPECT_EQ(gate.moves, Words(2, "open"));
    }
}

TEST(Gate, AnOpenWaitsAgainAfterItsNodeWasFrozen) {
    UnitRig gate;
    gate.add("open", {{"catch_up", true}});
    gate.step();
    gate.before = [&](const std::string&) { gate.now_s = 25; };
    gate.step();
    EXPECT_THAT(gate.moves, IsEmpty());
}

TEST(Gate, ADamagedEntryThatItHasReadHoldsUpNoLaterClose) {
    for (const std::string first : {"open", "open *=600", "close *=600"}) {
        UnitRig gate;
        gate.add(first);
        gate.step();
        gate.moves.clear();
        gate.damaged = 1;
        gate.status["caught_up"] = false;
        gate.reboot();
        EXPECT_THROW(gate.step(), CommandFailure);
        gate.add("close");
        gate.step_at({1, 10, 30, 700});
        EXPECT_EQ(gate.moves, Words{"close"}) << first;
    }
}

TEST(Gate, DoesNotOpenForADamagedEntryUntilItIsRefilled) {
    UnitRig gate;
    gate.add("open");
    gate.add("close *=600");
    gate.step();
    gate.damaged = 1;
    gate.reboot();
    gate.step_at({0, 6, 15});
    EXPECT_EQ(gate.moves, Words{"open"});
    gate.damaged.reset();
    gate.step_at({16, 22});
    EXPECT_EQ(gate.moves, (Words{"open", "open"}));
}

TEST(Gate, ACommandThatADamagedEntryMaySupersedeAwaitsTheRepairAndACloseNotForLong) {
    const Json unsure{{"verdict", "unknown"}, {"may_be_superseded", true}};
    const Json stands{{"verdict", "applies"}};
    for (const auto& [text, repaired, moves] :
         {std::tuple{"open", stands, 1U},
          {"open", unsure, 0U},
          {"close", unsure, 1U},
          {"close", {{"verdict", "applies"}, {"superseded_at", {4}}}, 0U}}) {
        UnitRig gate;
        gate.add(text, unsure);
        gate.step_at({0, 4});
        EXPECT_THAT(gate.moves, IsEmpty());
        gate.log[0].update(repaired);
        gate.step_at({6, 30, 60});
        EXPECT_EQ(gate.moves, Words(moves, text)) << repaired;
    }
}

TEST(Gate, AnswersHundredsOfMissedCommands) {
    UnitRig gate;
    for (int sent = 0; sent < 300; ++sent) {
        gate.add("close");
    }
    gate.step_at({0, 5, 10, 15, 20, 25, 30, 35});
    EXPECT_EQ(gate.reports.size(), 300U);
}

TEST(Event, IsEndedByTheSafeAction) {
    UnitRig siren{siren_topic()};
    siren.add("sound");
    send_during_move(siren, "stop");
    siren.step();
    EXPECT_EQ(siren.now_s, 1);
    siren.step();
    EXPECT_EQ(siren.reports, (Words{"1 done", "2 done"}));
}

TEST(Event, DoesNotExpireBehindAnother) {
    UnitRig siren{siren_topic()};
    siren.add("sound");
    send_during_move(siren, "sound 4=50");
    siren.step();
    siren.status["mesh_time"] = 50;
    siren.step();
    EXPECT_EQ(siren.reports, (Words{"1 done", "2 done"}));
}

TEST(Position, ThatWasGivenUpYieldsToTheLastOneLeftIfThatIsSafe) {
    for (const std::string kept : {"close", "open"}) {
        UnitRig gate;
        for (const std::string& action : {std::string{"close"}, kept, std::string{"open"}}) {
            gate.add(action);
            gate.step();
        }
        gate.log.pop_back();
        gate.moves.clear();
        gate.step_at({1, 30, 60});
        EXPECT_EQ(gate.moves, kept == "close" ? Words{"close"} : Words{});
    }
}

TEST(Position, ThatIsSafeKeepsItsTimeThoughTheNodeStartsAtThePresent) {
    UnitRig gate;
    gate.add("close *=120");
    gate.step();
    gate.log.clear();
    gate.status.update({{"delivered", 0}, {"caught_up", false}});
    gate.step();
    gate.status.update({{"delivered", 1}, {"caught_up", true}, {"first_index", 2}});
    gate.step_at({10, 100});
    EXPECT_EQ(gate.moves, Words{});
    gate.step_at({111, 140});
    EXPECT_EQ(gate.moves, Words{"close"});
}

TEST(Position, ThatIsSafeAndMayHaveComeInTimeDoesNotExpireBehindAMove) {
    UnitRig gate;
    gate.add("open");
    gate.keeps_moving = [&] {
        const bool is_first = gate.log.size() == 1;
        if (is_first) {
            gate.add("close", {{"expiry", "unknown"}});
        } else {
            gate.log.back()["expiry"] = "expired";
        }
        return is_first;
    };
    gate.step_at({0, 1, 30});
    EXPECT_EQ(gate.moves, (Words{"open", "close"}));
}

TEST(Position, ThatIsSafeIsJudgedByItsAgeWhenFirstSeenOnceThatIsKnown) {
    for (const int age_s : {12, 100}) {
        UnitRig gate;
        gate.status["caught_up"] = false;
        gate.add("close", {{"expiry", "unknown"}, {"expires_after_s", 5}});
        gate.step();
        gate.log.back().update({{"expiry", "expired"}, {"age_min_s", age_s}});
        gate.step_at({10, 30});
        EXPECT_EQ(gate.moves, age_s == 12 ? Words{"close"} : Words{});
    }
}

TEST(Event, ThatHadBegunFailsAsInterruptedWhateverElseIsTrueOfIt) {
    for (const bool is_stopped : {false, true}) {
        UnitRig siren{siren_topic()};
        std::string in_mid_move;
        siren.before = [&](const std::string& event) {
            in_mid_move = event == "run" ? siren.saved : in_mid_move;
        };
        siren.add("sound *=10");
        siren.step();
        siren.saved = in_mid_move;
        siren.log.back().erase("reported");
        siren.reports.clear();
        siren.status["mesh_time"] = 20;
        if (is_stopped) {
            siren.add("stop");
        }
        siren.restart();
        siren.step_at({10, 40});
        EXPECT_THAT(siren.reports, testing::Contains("1 interrupted"));
    }
}

TEST(Event, KeepsItsTurnThoughItsUnitIsRenamed) {
    UnitRig siren{siren_topic()};
    siren.add("sound former=10 *=99", {{"own_name", "former"}});
    siren.step();
    EXPECT_EQ(siren.reports, Words{"1 done"});
}

TEST(Event, IsNotCalledOffByACommandOfNoTopic) {
    UnitRig siren{siren_topic()};
    siren.add("sound 4=10");
    siren.add("clsoe");
    siren.step();
    EXPECT_EQ(siren.reports, (Words{"1 done", "2 not understood"}));
}

TEST(Event, StartsOnTimeOnASlowCardThoughItRestartsAsItWaits) {
    for (const bool restarts : {false, true}) {
        UnitRig siren{siren_topic()};
        siren.before = [&](const std::string& event) {
            siren.status["mesh_time"] = siren.now_s += event == "save" ? 3 : 0;
            EXPECT_TRUE(event != "run" || siren.now_s == 60) << siren.now_s;
        };
        siren.add("sound 4=60");
        siren.step_at({0, 54.5});
        if (restarts) {
            siren.restart();
        }
        siren.step_at({58, 60});
        EXPECT_EQ(siren.reports, Words{"1 done"});
    }
}

TEST(Event, HappensOnceThoughItsFileIsLostOrItsCursorGoesBack) {
    for (const std::string loss : {"removed", "damaged", "history"}) {
        UnitRig siren{siren_topic()};
        siren.add("stop");
        siren.step();
        siren.add("sound");
        siren.add("map", {{"targets", Json::array()}});
        if (loss == "history") {
            siren.step();
            siren.log.pop_back();
            siren.log.back().erase("reported");
        } else {
            kill_in_move(siren);
            siren.saved = loss == "removed" ? "" : to_text({.has_gone_back = true, .was_lost = true});
            siren.restart();
        }
        siren.step_at({0, 6, 30});
        EXPECT_EQ(siren.moves, (Words{"stop", "sound"})) << loss;
        siren.add("sound", {{"cursor", "new"}});
        siren.step();
        EXPECT_EQ(siren.moves.size(), 3U) << loss;
    }
}

TEST(Gate, ACloseThatReachedItsNodeInTimeDoesNotExpireWhileActIsDown) {
    for (const auto& [text, report] : {std::pair{"close", "1 done"}, {"open", "1 too old"}}) {
        UnitRig gate;
        gate.add(text, {{"expiry", "expired"}, {"came_in_time", true}});
        gate.restart();
        gate.step();
        EXPECT_EQ(gate.reports, Words{report});
    }
}

}  // namespace
}  // namespace emberline::act
