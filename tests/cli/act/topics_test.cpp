// A unit's topics share its state, and its report on a command that several of them claim.
#include "cli/act/unit_rig.h"

namespace emberline::act {
namespace {

class TwoTopics : public testing::Test, public UnitRig {
protected:
    OtherTopic& door = others.emplace_back(OtherTopic{{.topic = Topic::declare("door", "open,close", "close"),
                                                       .program = "other",
                                                       .unit = NodeId{4},
                                                       .boot = boot,
                                                       .position = "open"}});
};

TEST_F(TwoTopics, ACommandIsDoneOnlyOnceBothHaveDoneIt) {
    for (const bool is_done : {true, false}) {
        add("close");
        step_at({now_s, now_s + 600});
        EXPECT_EQ(reports.size(), log.size() - 1);
        door.state.outcomes.emplace_back(log.back()["cursor"], is_done);
        restart();
        step();
    }
    EXPECT_EQ(reports, (Words{"1 done", "2 door failed"}));
}

TEST_F(TwoTopics, OneThatHasStoppedFailsWhatIsForBoth) {
    door.is_running = false;
    add("gate close");
    step();
    add("close");
    step_at({0, 20});
    EXPECT_EQ(reports, (Words{"1 done", "2 door is not running"}));
}

TEST_F(TwoTopics, AFormerNameIsNoOtherTopic) {
    door.is_running = false;
    door.state.program = "own";
    add("close");
    step();
    EXPECT_EQ(std::pair(reports, state), std::pair(Words{"1 done"}, std::string{"close"}));
}

TEST_F(TwoTopics, OneThatHasRunBesideItIsNoFormerName) {
    door.state.program = "own";
    step();
    door.is_running = false;
    restart();
    add("close");
    step_at({0, 600, 1200});
    EXPECT_EQ(reports, Words{"1 door is not running"});
    EXPECT_THAT(state, testing::StartsWith("door "));
}

TEST_F(TwoTopics, ButItMayBeOneThatHasYetToStartSoItKeepsItsCommands) {
    door.is_running = false;
    for (const char* const program : {"own", ""}) {
        door.state.program = program;
        add("door open");
        step();
    }
    EXPECT_EQ(reports, Words{});
}

TEST_F(TwoTopics, OneMovesThoughTheOtherHasFailed) {
    add("open", {{"reported", "failed"}});
    step();
    EXPECT_EQ(moves, Words{"open"});
}

TEST_F(TwoTopics, NeitherVouchesForAPositionThatTheOtherMayHaveLeft) {
    add("close");
    step();
    EXPECT_EQ(state, "door open%2C gate close");
    door.is_saved = false;
    step();
    EXPECT_EQ(state, "door unknown%2C gate close");
    door.is_saved = true;
    door.state.boot = "earlier";
    step();
    EXPECT_EQ(state, "door unknown%2C gate close");

    std::string shown;
    before = [&](const std::string& event) {
        shown = event == "run" ? parse_topic_state(saved).value().position : shown;
    };
    add("open");
    step();
    EXPECT_EQ(shown, "unknown");
}

TEST_F(TwoTopics, ACommandToAListOfZonesMayBeForTheirOtherMembers) {
    add("gate open");
    add("sound",
        {{"wording", {{"zones", Words{"north", "south"}}, {"members", {4}}, {"numbered", Json::array()}}}});
    step();
    EXPECT_EQ(reports, Words{"1 done"});
}

TEST_F(TwoTopics, ACommandToAThirdIsNotUnderstood) {
    add(R"({"topic": "gaet", "action": "close"})");
    step();
    EXPECT_EQ(reports, Words{"1 not understood"});
}

TEST_F(TwoTopics, ARestartDoesNotMakeTheOthersFailureItsOwn) {
    for (const bool is_early : {true, false}) {
        status["mesh_time"] = 10;
        add("open *=25");
        step();
        log.back()["reported"] = "failed";
        if (!is_early) {
            door.state.outcomes.emplace_back(log.back()["cursor"], false);
            status["mesh_time"] = 25;
        }
        restart();
        step();
        status["mesh_time"] = 25;
        step_at({now_s + 15, now_s + 16});
    }
    EXPECT_EQ(moves, Words(2, "open"));
}

TEST_F(TwoTopics, ASwappedGateTakesItsPositionThoughTheOtherStartsLaterButNotHoursLater) {
    const std::vector<OtherTopic> both = others;
    add("open");
    add("door close");
    for (const auto& [later_s, wanted] :
         {std::pair{2, Words{"open"}}, {500, Words{"open"}}, {700, Words{}}}) {
        others.clear();
        moves.clear();
        swap();
        step_at({now_s, now_s + later_s});
        EXPECT_EQ(moves, Words{});
        others = both;
        step_at({now_s, now_s + 10});
        EXPECT_EQ(moves, wanted);
    }
}

TEST_F(TwoTopics, OneThatHasJustStartedRefusesNothingThatMayBeTheOthers) {
    const std::vector<OtherTopic> both = std::exchange(others, {});
    restart();
    step();
    add("door open");
    step_at({1});
    others = both;
    step_at({2, 30});
    EXPECT_EQ(reports, Words{});
}

TEST_F(TwoTopics, ACloseDoesNotWaitForThat) {
    others.clear();
    add("close");
    add("open *=5");
    add("door open");  // if it is of no topic, it has called that off
    swap();
    step_at({0, 6});
    EXPECT_EQ(moves, Words{"close"});
}

TEST_F(TwoTopics, OneThatHasNotRunSinceTheUpgradeHoldsUpDone) {
    door.state.program.clear();
    door.is_running = false;
    add("close");
    step_at({0, 20});
    EXPECT_EQ(reports, Words{"1 door is not running"});
}

}  // namespace
}  // namespace emberline::act
