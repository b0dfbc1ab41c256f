#include "cli/act/unit_rig.h"

namespace emberline::act {
namespace {

using testing::IsEmpty;

class Siren : public testing::Test, public UnitRig {
protected:
    Siren() : UnitRig(siren_topic()) {}

    void step_when(Stamp mesh_time) {
        status["mesh_time"] = mesh_time;
        step();
    }
};

TEST_F(Siren, TakesOnlyItsOwnTimeHoweverItsNameIsSpelled) {
    for (const char* const text :
         {"sound ridge-4=10 north-ridge-4=99", "Sound 5=99, RIDGE_4=9.5\n", "sound 4=10", "sound 5=1; *=10",
          "siren sound *=99 4=10", "sound", R"({"action": "sound", "start_s": {"Ridge 4": 10, "*": 99}})",
          R"({"topic": "siren", "action": "sound", "start_s": 10})"}) {
        add(text);
        step();
        EXPECT_EQ(reports.back(), std::to_string(log.size()) + " done") << text;
    }
    for (const char* const text : {"sound north-ridge-4=10", "sound ridge-4=10 4=10"}) {
        add(text);
        step();
        EXPECT_EQ(reports.back(), std::to_string(log.size()) + " no time for this unit") << text;
    }
    for (const char* const text : {"sound North Ridge 4=10", "sound 4=10,5 5=99", "sound siren 3",
                                   "sound 4=10s", "sound 4=-1", R"({"action": "sound", "start_s": "10"})"}) {
        add(text);
        step();
        EXPECT_EQ(reports.back(), std::to_string(log.size()) + " not understood") << text;
    }
}

TEST_F(Siren, ACallOffStopsWhatItHasSoundedLastAndDropsNoOtherCommand) {
    add("sound: run 7 step 1");
    step();
    add("sound *=600: run 8 step 1");
    step();
    restart();
    add("siren call-off: run 6 step 1");
    step();
    EXPECT_EQ(moves, Words{"sound"});
    add("siren call-off: run 7 step 1");
    step_at({1, 2});
    EXPECT_EQ(moves, (Words{"sound", "stop"}));
    status["mesh_time"] = 600;
    step_at({590, 591});
    add("siren call-off: run 7 step 1");
    step_at({592, 593});
    EXPECT_EQ(moves, (Words{"sound", "stop", "sound"}));
    EXPECT_EQ(reports, (Words{"1 done", "3 done", "4 done", "2 done", "5 done"}));
}

TEST_F(Siren, ACallOffDropsItsWaitingCommandAndStopsInDoubt) {
    add("sound *=600: run 7 step 1");
    step();
    add("siren call-off: run 7 step 1");
    add("siren call-off: run 7 step 1");
    step_at({1, 2, 3});
    status["mesh_time"] = 600;
    step_at({590, 591});
    EXPECT_THAT(moves, testing::AllOf(testing::Not(IsEmpty()), testing::Each("stop")));
    EXPECT_THAT(reports, testing::UnorderedElementsAre("1 called off", "2 done", "3 done"));
}

TEST_F(Siren, ACallOffOfAWaitingCommandIsConfirmedWhileAnotherSoundsOn) {
    keeps_moving = [&] {
        if (++now_s == 10) {
            add("sound *=600: run 8 step 1");
            add("siren call-off: run 8 step 1");
        }
        if (now_s == 19) {
            EXPECT_THAT(reports, testing::UnorderedElementsAre("1 done", "2 called off", "3 done"));
        }
        return now_s < 20;
    };
    add("sound: run 7 step 1");
    step();
    EXPECT_EQ(std::pair(moves, now_s), std::pair(Words{"sound"}, 20.0));
}

TEST_F(Siren, ACallOffCutsItsSoundShort) {
    keeps_moving = [&] {
        if (++now_s == 10) {
            add("sound *=600: run 8 step 1");
            add("siren call-off: run 7 step 1");
        }
        return moves.size() == 1 && now_s < 180;
    };
    add("sound: run 7 step 1");
    step();
    step();
    EXPECT_LT(now_s, 20);
    EXPECT_EQ(std::pair(moves, reports), std::pair(Words{"sound", "stop"}, Words{"1 done", "3 done"}));
}

TEST_F(Siren, SoundsUntilTheLastOfItsPlansIsCalledOff) {
    keeps_moving = [&] {
        if (++now_s == 10) {
            add("sound: run 8 step 1");
        } else if (now_s == 100 || now_s == 150) {
            add(now_s == 100 ? "siren call-off: run 7 step 1" : "siren call-off: run 8 step 1");
        }
        return moves.size() == 1 && now_s < 300;
    };
    add("sound: run 7 step 1");
    step();
    step();
    EXPECT_NEAR(now_s, 150, 5);
    EXPECT_EQ(moves, (Words{"sound", "stop"}));
    EXPECT_EQ(reports, (Words{"1 done", "2 done", "3 done", "4 done"}));
}

TEST_F(Siren, PlaysOnceMoreForASoundThatJoinedNearTheEnd) {
    keeps_moving = [&] {
        if (++now_s == 25) {
            add("sound: run 8 step 1");
        }
        return now_s < 30.0 * static_cast<double>(moves.size());
    };
    add("sound: run 7 step 1");
    step();
    step();
    EXPECT_EQ(std::pair(moves, reports), std::pair(Words{"sound", "sound"}, Words{"1 done", "2 done"}));
}

TEST_F(Siren, TellsOfAFailureOnceItsNodeIsBack) {
    program_failure = "program ended with 1";
    keeps_moving = [&] {
        is_silent = now_s > 5;
        return ++now_s < 9;
    };
    add("sound");
    EXPECT_ANY_THROW(step());
    is_silent = false;
    restart();
    step_at({20, 30});
    EXPECT_EQ(events, Words{"program ended with 1"});
}

TEST_F(Siren, IsDoneWhileItSoundsAndALaterFailureIsAnEvent) {
    program_failure = "program ended with 1";
    keeps_moving = [&] {
        EXPECT_EQ(reports, now_s < 2 ? Words{} : Words{"1 done"}) << now_s;
        return ++now_s < 180;
    };
    add("sound");
    step_at({0, 181});
    EXPECT_EQ(std::pair(reports, events), std::pair(Words{"1 done"}, Words{"program ended with 1"}));
}

TEST_F(Siren, ThatCannotStartHasFailed) {
    program_failure = "program ended with 1";
    keeps_moving = [&] { return (now_s += 0.5) < 1.6; };
    add("sound");
    step();
    EXPECT_EQ(std::pair(reports, events), std::pair(Words{"1 program ended with 1"}, Words{}));
}

TEST_F(Siren, ThatIsKilledAsItSoundsStaysDone) {
    keeps_moving = [&] { return ++now_s < 9 ? true : throw std::logic_error("killed"); };
    before = [&](const std::string& event) { is_silent |= event == "run"; };
    add("sound");
    EXPECT_THROW(step(), std::logic_error);
    is_silent = false;
    restart();
    step_at({10, 40});
    EXPECT_EQ(std::pair(moves, reports), std::pair(Words{"sound"}, Words{"1 done"}));
    EXPECT_EQ(events, Words{"siren was interrupted"});
}

TEST_F(Siren, WaitsForItsTurnAcrossAKillAndMayOutlastItsExpiry) {
    add("sound ridge-4=25");
    step_when(24);
    EXPECT_THAT(moves, IsEmpty());
    log[0]["expiry"] = "expired";
    restart();
    step_when(25);
    EXPECT_EQ(reports, Words{"1 done"});
}

TEST_F(Siren, ThatASlowCardMakesLateStaysSilent) {
    add("sound ridge-4=10");
    before = [&](const std::string& event) {
        status["mesh_time"] = event == "save" ? Json(14) : status["mesh_time"];
    };
    step_at({0, 0});
    EXPECT_EQ(reports, Words{"1 too late"});
    EXPECT_THAT(moves, IsEmpty());
}

TEST_F(Siren, IsSilentWhileItsNodeLacksOrCannotSaveWhatMayCallItOff) {
    add("sound ridge-4=10");
    status["entries_missing"] = 300;
    step();
    status.update({{"entries_missing", 0}, {"newest_index", 2}});
    step();
    EXPECT_THAT(moves, IsEmpty());
}

TEST_F(Siren, SoundsInAMeshSoBusyThatAnEntryIsAlwaysUnsaved) {
    add("sound ridge-4=10");
    before = [&](const std::string&) {
        const int newest = status["newest_index"];
        status.update({{"delivered", newest}, {"newest_index", newest + 1}});
    };
    step();
    EXPECT_EQ(reports, Words{"1 done"});
}

TEST_F(Siren, ThatCannotTellTheTimeSaysSo) {
    add("sound ridge-4=10", {{"age_s", nullptr}, {"age_max_s", nullptr}});
    step_at({0, 21});
    EXPECT_EQ(reports, Words{"1 time unknown"});
}

TEST_F(Siren, WaitsOnlyForTheExpiryOfItsNewestCommandToBeJudged) {
    add("sound ridge-4=10", {{"expiry", "unknown"}});
    step();
    EXPECT_THAT(moves, IsEmpty());
    add("sound ridge-4=10");
    step();
    EXPECT_EQ(reports, (Words{"2 done", "1 called off"}));
}

TEST_F(Siren, ThatIsCalledOffSaysSoAtOnce) {
    add("sound 4=25");
    add("sound 4=35");
    step();
    EXPECT_EQ(reports, Words{"1 called off"});
    add("stop: now");
    step();
    step_when(35);
    EXPECT_EQ(reports, (Words{"1 called off", "3 done", "2 called off"}));
    EXPECT_EQ(moves, Words{"stop"});
}

TEST_F(Siren, StopsAtOnceThoughALaterSequenceWaits) {
    add("stop");
    add("sound 4=25");
    step();
    EXPECT_EQ(moves, Words{"stop"});
    step_when(25);
    EXPECT_EQ(reports, (Words{"1 done", "2 done"}));
}

TEST_F(Siren, IsNotCalledOffByAGatesCommand) {
    add("sound 4=25", {{"zone", "sirens"}});
    step();
    add("close", {{"zone", "west"}});
    add("pump off");
    step_when(25);
    EXPECT_EQ(reports, Words{"1 done"});
}

TEST_F(Siren, NeverSoundsTwice) {
    add("sound");
    before = [](const std::string& event) {
        if (event == "run") {
            throw std::logic_error("killed");
        }
    };
    EXPECT_THROW(step(), std::logic_error);
    restart();
    step();
    can_save = false;
    add("sound");
    step();
    EXPECT_EQ(moves, Words{"sound"});
    EXPECT_EQ(reports, (Words{"1 interrupted", "2 cannot save its state"}));
}

TEST_F(Siren, DoesNotSoundForWhatItMissed) {
    add("sound", {{"age_min_s", 600}, {"age_max_s", 601}});
    restart();
    step();
    EXPECT_EQ(reports, Words{"1 too old"});
}

TEST(Event, ASafeEventHappensOnceThoughActIsKilledDuringIt) {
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
    EXPECT_EQ(siren.moves, Words{"sound"});
    EXPECT_EQ(siren.reports.back(), "1 interrupted");
}

TEST(Event, ThatIsSafeHappensThoughItsNodeWasEmptiedAfterItWasSent) {
    UnitRig siren{siren_topic()};
    siren.add("stop", {{"before_installation", true}, {"vs_installation", "before"}});
    siren.restart_node();
    siren.step();
    EXPECT_EQ(siren.reports, Words{"1 done"});
}

TEST(Event, FromBeforeASwapIsNotRunAndTheLastIsAnswered) {
    for (const auto& [safe, last, report] : {std::tuple{"stop", "stop", "2 interrupted"},
                                             {"sound", "sound", "2 interrupted"},
                                             {"stop", "sound", "2 interrupted"},
                                             {"stop", "sound *=20", "2 older than this unit"}}) {
        Topic topic = siren_topic();
        topic.safe = safe;
        UnitRig siren{topic};
        siren.add("sound");
        siren.add(last);
        siren.swap();
        siren.step_at({0, 10, 30});
        siren.status["mesh_time"] = 20;
        siren.reboot();
        siren.step_at({31, 40, 60});
        EXPECT_EQ(std::pair(siren.moves, siren.reports), std::pair(Words{}, Words{report})) << last;
    }
}

}  // namespace
}  // namespace emberline::act
