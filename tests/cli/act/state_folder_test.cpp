#include "cli/act/state_folder.h"

#include "bundle/private_files.h"
#include "cli/act/unit_rig.h"
#include "support/scratch_folder.h"

namespace emberline::act {
namespace {

TEST(StateFolder, HasOneProcessForATopicHoweverThatIsCalled) {
    const ScratchFolder scratch;
    const StateFolder gate{scratch.path(), "gate"};
    EXPECT_NO_THROW(StateFolder(scratch.path(), "lamp"));
    EXPECT_THROW(StateFolder(scratch.path(), "door"), InputError);
}

// As the release before topics were fields wrote it.
TEST(FileWithPartners, KeepsWhatItHadUnderstoodAndOwesNoDoneForAnother) {
    UnitRig gate;
    gate.add("open the gate", {{"span", nullptr}});
    gate.add("close at North Gate=9 Ridge 4=60", {{"span", nullptr}});
    gate.saved = R"({"begun": "", "boot": "first", "commands": [
        {"action": "open", "applies": true, "awaits_proof": false, "cursor": "a-1", "fault": "", "has_expired": false,
         "index": 1, "is_timely": true, "may_be_outdated": false, "may_have_happened": false, "moved_in": "first",
         "payload": [], "read_through": 0, "start_s": null, "wait_done_s": 0.0},
        {"action": "close", "applies": true, "awaits_proof": false, "cursor": "a-2", "fault": "", "has_expired": false,
         "index": 2, "is_timely": true, "may_be_outdated": false, "may_have_happened": false, "moved_in": null,
         "payload": [], "read_through": 2, "start_s": 60.0, "wait_done_s": 10.0}],
        "companions": ["door"], "cursors": ["a-2"], "has_gone_back": false, "outcomes": [["a-1", true]],
        "overtaken": [], "owed": [{"cursor": "a-1", "is_done": true, "partners": ["door"], "reason": ""}],
        "position": "open", "program": "1", "timely": "", "unit": 4, "was_lost": false,
        "topic": {"actions": ["open", "close"], "name": "gate", "once": false, "safe": "close"}})";
    gate.reboot();
    gate.step_at({0, 6, 30});
    EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{"open"}, Words{}));
    gate.status["mesh_time"] = 60;
    gate.step_at({50});
    EXPECT_EQ(std::pair(gate.moves, gate.reports), std::pair(Words{"open", "close"}, Words{"2 done"}));
}

TEST(StateFolder, ThatIsRemovedComesBackWithItsLock) {
    const ScratchFolder scratch;
    const std::filesystem::path path = scratch.path() / "data.act";
    StateFolder folder{path, "gate"};
    for (int round = 0; round < 2; ++round) {
        std::filesystem::remove_all(path);
        folder.save(to_text({.position = "open"}));
        EXPECT_EQ(folder.load().position, "open");
    }
    EXPECT_THROW(StateFolder(path, "gate"), InputError);
    write_private_file(path / "gate.json", "damaged");
    EXPECT_TRUE(folder.load().was_lost);
}

std::string file_of_3_0_0(const Json& fields) {
    Json file = Json::parse(R"({"begun": "", "boot": "first", "cursors": ["a-1"], "has_gone_back": false,
        "last_move": {"action": "", "boot": "", "expiring": "", "index": 0, "payload": []},
        "owed": [], "position": "unknown", "timely": "", "unit": 4,
        "topic": {"actions": ["open", "close"], "name": "gate", "once": false, "safe": "close"}})");
    file.merge_patch(fields);
    return file.dump();
}

TEST(FileOf300, KeepsItsPositionItsReportsAndItsMoveForTheNextBoot) {
    for (const auto& [action, expiring, repeats] :
         {std::tuple{"open", "", 1U}, {"open", "a-1", 0U}, {"close", "a-1", 1U}}) {
        UnitRig gate;
        gate.add(action, {{"expiry", std::string{expiring}.empty() ? "live" : "expired"}});
        gate.saved = file_of_3_0_0(
            {{"position", action},
             {"owed", {{{"cursor", "a-1"}, {"is_done", true}, {"reason", ""}}}},
             {"last_move", {{"action", action}, {"boot", "first"}, {"expiring", expiring}, {"index", 1}}}});
        gate.restart();
        gate.step_at({0, 30});
        EXPECT_EQ(std::tuple(gate.moves, gate.reports, gate.state),
                  std::tuple(Words{}, Words{"1 done"}, action));
        gate.reboot();
        gate.step_at({40, 70});
        EXPECT_EQ(gate.moves, Words(repeats, action));
    }
}

TEST(FileOf300, DoesNotHideACloseThatWasUnprovenThen) {
    UnitRig gate;
    gate.add("open");
    gate.add("close");
    gate.saved = file_of_3_0_0({{"cursors", {"a-2"}}});
    gate.restart();
    gate.step_at({0, 30});
    gate.restart();
    gate.step_at({40, 70});
    EXPECT_EQ(gate.moves, Words{"close"});
}

// Its last move was for the first of the commands, and its cursor has passed them all.
Words moves_of_upgraded_valve(const std::string& action, const Words& texts, const Json& of_last) {
    UnitRig valve{Topic::declare("valve", "", "")};
    for (const std::string& text : texts) {
        valve.add(text, {{"span", nullptr}, {"age_max_s", nullptr}});
    }
    valve.log.back().update(of_last);
    const Bytes payload{texts.front().begin(), texts.front().end()};
    valve.saved = file_of_3_0_0(
        {{"topic", {{"name", "valve"}, {"actions", Json::array()}, {"safe", ""}}},
         {"cursors", Json::array({valve.log.back()["cursor"]})},
         {"last_move", {{"action", action}, {"boot", "first"}, {"index", 1}, {"payload", payload}}}});
    for (const double boot_s : {0, 100}) {
        valve.reboot();
        valve.step_at({boot_s, boot_s + 10, boot_s + 30});
    }
    return valve.moves;
}

TEST(FileOf300, RestoresNoMoveThatALaterCommandFollows) {
    const Words texts{"valve 90", "valve 10"};
    EXPECT_EQ(moves_of_upgraded_valve("90", texts, Json::object()), (Words{"10", "10"}));
    EXPECT_EQ(moves_of_upgraded_valve("90", texts, {{"reported", "failed"}}), Words{});
    EXPECT_EQ(moves_of_upgraded_valve("90", texts, {{"verdict", "unproven"}, {"authenticated", false}}),
              Words{});
}

TEST(FileOf300, RestoresANumberAsItWasTyped) {
    EXPECT_EQ(moves_of_upgraded_valve("5", {"valve -5"}, Json::object()), (Words{"-5", "-5"}));
    EXPECT_EQ(moves_of_upgraded_valve("5", {"valve .5"}, Json::object()), (Words{".5", ".5"}));
}

TEST(FileOf300, SupersedesNothingByAMoveOfAHistoryThatWasGivenUp) {
    UnitRig gate;
    gate.add("other");
    gate.saved = file_of_3_0_0({{"last_move", {{"action", "close"}, {"boot", "first"}, {"index", 42}}}});
    gate.restart();
    gate.step();
    gate.add("open");
    gate.step();
    EXPECT_EQ(gate.reports, Words{"2 done"});
}

TEST(FileOf300, KeepsItsRefusalOfACloseThatCameTooLate) {
    UnitRig gate;
    gate.add("close", {{"expiry", "unknown"}, {"reported", "failed"}});
    gate.saved = file_of_3_0_0(Json::object());
    gate.reboot();
    gate.step_at({0, 30});
    EXPECT_EQ(gate.moves, Words{});
}

TEST(FileOf300, KeepsItsRefusal) {
    UnitRig gate;
    gate.add("open");
    gate.saved = file_of_3_0_0(Json::object());
    gate.reboot();
    gate.step_at({0, 30});
    EXPECT_EQ(gate.moves, Words{});
}

TEST(FileOf300, KeepsAnEventThatWaitsOrHasBegun) {
    for (const auto& [begun, report] : {std::pair{"", "2 done"}, {"a-2", "2 interrupted"}}) {
        UnitRig siren{siren_topic()};
        siren.add("stop");
        siren.add("sound 4=10", {{"expiry", "expired"}});
        siren.saved = file_of_3_0_0({{"timely", "a-2"}, {"begun", begun}});
        siren.restart();
        siren.restart();
        siren.step();
        EXPECT_EQ(siren.reports, Words{report});
    }
}

}  // namespace
}  // namespace emberline::act
