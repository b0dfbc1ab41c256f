// A node may give up, skip or inherit entries that `act` has read.
#include "cli/act/unit_rig.h"

namespace emberline::act {
namespace {

TEST(LostHistory, AGivenUpOpenCallsNoTimedCloseOff) {
    UnitRig gate;
    gate.add("close *=60");
    gate.add("open");
    gate.step();
    ASSERT_EQ(gate.moves, Words{"open"});
    gate.log.pop_back();
    gate.status["mesh_time"] = 70;
    gate.step_at({60, 70, 100});
    EXPECT_EQ(gate.moves.back(), "close");
}

TEST(LostHistory, ARefusedOpenThatTheLogStillHasIsNotObeyedAndBarsNoClose) {
    UnitRig gate;
    gate.add("close");
    gate.add("open", {{"expiry", "expired"}});
    gate.step();
    gate.add("open");
    gate.step();
    gate.log.pop_back();
    gate.log[1]["expiry"] = "live";
    gate.step_at({10, 20, 50});
    EXPECT_EQ(gate.moves, (Words{"close", "open", "close"}));
}

TEST(LostHistory, AStaleOpenCallsNoTimedCloseOff) {
    UnitRig gate;
    gate.add("close *=60");
    gate.add("open", {{"waited_s", 80}, {"age_max_s", nullptr}});
    gate.step();
    gate.add("open");
    gate.step();
    gate.log.pop_back();
    gate.status["mesh_time"] = 70;
    gate.step_at({60, 70, 100});
    EXPECT_EQ(gate.moves, (Words{"open", "close"}));
}

TEST(LostHistory, ACloseWhoseProgramFailedIsTriedOnceMore) {
    // The commands, of which the last "close" fails, and how many the log keeps.
    for (const auto& [texts, kept] : {std::pair{Words{"close", "open"}, 1U},
                                      {Words{"close", "open", "close", "open"}, 3U},
                                      {Words{"close", "close", "open"}, 2U},
                                      {Words{"close", "open", "close"}, 1U},
                                      {Words{"open", "close", "gate shut"}, 2U}}) {
        for (const std::string failure : {"", "stuck"}) {
            UnitRig gate;
            for (auto text = texts.begin(); text != texts.end(); ++text) {
                const bool fails = *text == "close" && std::count(text, texts.end(), "close") == 1;
                gate.program_failure = fails ? "stuck" : "";
                gate.add(*text);
                gate.step();
            }
            gate.program_failure = failure;
            gate.log.resize(kept);
            gate.moves.clear();
            gate.restart();
            gate.step_at({10, 20, 50, 100});
            EXPECT_EQ(gate.moves, Words{"close"}) << testing::PrintToString(texts);
            EXPECT_EQ(gate.state, failure.empty() ? "close" : "unknown");
        }
    }
}

TEST(LostHistory, AFailedCloseIsNotTriedAgainIfTheNewHistoryHasALaterOpen) {
    UnitRig gate;
    gate.program_failure = "stuck";
    gate.add("close");
    gate.step();
    gate.program_failure.clear();
    gate.log.clear();
    gate.history = "b";
    gate.add("open");
    gate.step_at({10, 20, 50, 100});
    EXPECT_EQ(gate.moves, (Words{"close", "open"}));
}

TEST(LostHistory, ReplaysNoCloseWhoseOutcomeIsForgotten) {
    UnitRig gate;
    for (int count = 0; count < 270; ++count) {
        gate.add(count == 0 ? "close" : "open");
        gate.step();
    }
    gate.log.resize(200);
    gate.moves.clear();
    gate.step_at({10, 20, 50});
    EXPECT_EQ(gate.moves, Words{});
}

TEST(LostHistory, ATimedCloseOutlivesWhatItsNodeSkippedUnlessThatHasALaterCommandToItsUnit) {
    for (const bool is_followed : {true, false}) {
        UnitRig gate;
        gate.add("close *=60");
        gate.step();
        gate.log.clear();
        gate.status.update({{"delivered", 2}, {"first_index", 3}});
        gate.newest_skipped = is_followed ? 2 : 1;
        gate.step_at({10, 60, 100});
        EXPECT_EQ(gate.moves, is_followed ? Words{} : Words{"close"});
        EXPECT_EQ(gate.events, is_followed ? Words{"dropped command 1"} : Words{});
    }
}

TEST(LostHistory, ACommandThatItHadReadAndIgnoredIsNotSuchAOne) {
    UnitRig gate;
    gate.add("close *=60");
    gate.step();
    gate.add("sound", {{"zone", "west"}});
    gate.step();
    gate.log.clear();
    gate.status["first_index"] = 3;
    gate.newest_skipped = 2;
    gate.restart();
    gate.step_at({10, 60, 100});
    EXPECT_EQ(gate.moves, Words{"close"});
}

// Its node takes that cursor, and gives an empty answer for that entry.
TEST(LostHistory, ActAsksForNoEntryThatItsNodeHasSkipped) {
    UnitRig gate;
    gate.add("close *=60");
    gate.step();
    gate.status["first_index"] = 2;
    gate.before = [](const std::string& target) { EXPECT_FALSE(target.ends_with("from=a-1")); };
    gate.add("open");
    gate.step();
    EXPECT_EQ(gate.moves, Words{"open"});
}

TEST(Successor, RunsNothingThatItInherits) {
    UnitRig gate;
    gate.add("open");
    gate.add("close *=600");
    gate.step();
    gate.add("close");
    gate.history = "b";
    gate.status.update({{"incident_began_at", 3}, {"mesh_time", 700}});
    for (Json& entry : gate.log) {
        entry["cursor"] = "b-" + entry["index"].dump();
    }
    gate.reboot();
    gate.step_at({0, 10, 30});
    EXPECT_EQ(gate.moves, Words{"open"});
    gate.add("close");
    gate.step();
    EXPECT_EQ(gate.reports, (Words{"1 done", "4 done"}));
}

}  // namespace
}  // namespace emberline::act
