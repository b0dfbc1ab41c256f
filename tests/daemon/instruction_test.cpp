#include "daemon/words/instruction.h"

#include <gmock/gmock.h>

#include "core/base/require.h"

namespace emberline {
namespace {

using testing::HasSubstr;
using Starts = std::map<std::string, double>;

// As a console reads it for targets that have the topics `valve` and `message`.
Instruction read(std::string_view text) {
    const Bytes payload{text.begin(), text.end()};
    const auto is_at_a_target = [](const std::string& topic) {
        return topic == "gate" || topic == "valve" || topic == "message";
    };
    return read_instruction(payload, topic_in(payload, is_at_a_target));
}

Entry entry_with(std::string_view text) {
    return {.payload = {text.begin(), text.end()}, .targets = {NodeId{7}}};
}

TEST(Instruction, OneActionReadsAlikeHoweverItIsTyped) {
    using namespace std::string_view_literals;
    for (const std::string_view text :
         {"close"sv, " Close!\r\n"sv, "CLOSE."sv, "\ufeffclose"sv, "close\0"sv, "gate close"sv,
          "Gate: close"sv, "barrier\u00a0close"sv, "close: open only for engines, gate-2=5"sv, "close:now"sv,
          R"({"action": "Close"})"sv, R"({"topic": "door", "action": "close", "start_s": null, "x": 1})"sv}) {
        EXPECT_EQ(read(text), (Instruction{"gate", "close"})) << text;
    }
}

TEST(Instruction, AnyOtherWordAfterTheActionIsAFault) {
    for (const char* const text :
         {"Open only for engines, keep the public out", "open, please", "close gate 7", "open north gate=5",
          "open gate-2 = 5", "stop the sirens", "valve 40 5", "gate 7 is stuck"}) {
        EXPECT_THAT(read(text).fault, HasSubstr("is no UNIT=SECONDS")) << text;
    }
}

TEST(Instruction, AStartTimeIsAPlainNumberForOneName) {
    const Starts starts{{"*", 12}, {"4", 0.5}, {"ridge-5", 8}};
    EXPECT_EQ(read("sound 4=.5, Ridge_5=8; *=12: a drill"), (Instruction{"siren", "sound", starts}));
    EXPECT_EQ(read(R"({"action": "sound", "start_s": {"4": 0.5, "Ridge 5": 8, "*": 12}})").start_s, starts);
    EXPECT_EQ(read(R"({"action": "sound", "start_s": 3})").start_s, (Starts{{"*", 3}}));
    for (const char* const text :
         {"open a=ten", "open a=5s", "open a=1:30", "open a=1,5", "open a=-5", "open a=1e3",
          "open a=", "open =5", "open a=5 A=6", "open a=5,b=6", "open co2=high",
          R"({"action": "open", "start_s": "5"})", R"({"action": "open", "start_s": -1})",
          R"({"action": "open", "start_s": {}})", R"({"action": "open", "start_s": {"a": 1, "a": 2}})"}) {
        EXPECT_NE(read(text).fault, "") << text;
        EXPECT_EQ(read(text).start_s, Starts{}) << text;
    }
}

TEST(Instruction, AUnitTakesItsOwnTimeAndNeverOneOfTwo) {
    const Instruction timed = read("sound 4=1 ridge=2 *=3");
    EXPECT_EQ(start_for(timed, NodeId{4}, ""), 1);
    EXPECT_EQ(start_for(timed, NodeId{5}, "Ridge"), 2);
    EXPECT_EQ(start_for(timed, NodeId{6}, "town"), 3);
    EXPECT_EQ(start_for(timed, NodeId{4}, "ridge"), std::nullopt);
    EXPECT_EQ(start_for(read("sound 4=1"), NodeId{5}, ""), std::nullopt);
}

TEST(Instruction, AnotherFirstWordIsTheTopicOnlyIfATargetHasIt) {
    EXPECT_EQ(read("Valve 40.5: for the dam"), (Instruction{"valve", "40.5"}));
    EXPECT_EQ(read("valve -.5").action, "-.5");
    EXPECT_EQ(read("valve 12:30").action, "12:30");
    EXPECT_EQ(read(R"({"topic": "valve", "percent": 40})"), (Instruction{"valve"}));
    EXPECT_EQ(read("message: open = shut, now"), (Instruction{"message"}));
    EXPECT_THAT(read("valve").fault, HasSubstr("no action"));
    for (const char* const text : {"lift up", "clsoe", "open?", "open.gate-9", "\xff\xfe", ": open",
                                   R"({"action": "land"})", R"({"action": "open")", R"("open")"}) {
        EXPECT_EQ(read(text), Instruction{}) << text;
    }
}

TEST(Instruction, TheWordsMustAgreeWithANamedTopic) {
    const auto as_pump = [](std::string_view text) {
        return read_instruction(Bytes{text.begin(), text.end()}, "pump");
    };
    EXPECT_EQ(as_pump("stop"), (Instruction{"pump", "stop"}));
    EXPECT_EQ(as_pump("pump stop"), (Instruction{"pump", "stop"}));
    for (const char* const text : {"siren stop", R"({"topic": "siren", "action": "stop"})",
                                   R"({"action": 1})", R"({"action": "stop", "action": "start"})"}) {
        EXPECT_NE(as_pump(text).fault, "") << text;
    }
    EXPECT_EQ(read_topic("Horn"), "siren");
    EXPECT_THROW(std::ignore = read_topic(""), InputError);
    EXPECT_THROW(std::ignore = read_topic(std::string(33, 'a')), InputError);
}

TEST(Instruction, OnlyAnEntryOfAnEarlierReleaseGetsItsTopicFromItsWords) {
    EXPECT_EQ(instruction_of(entry_with("close")), (Instruction{"gate", "close"}));
    EXPECT_EQ(instruction_of(entry_with("valve 40")), (Instruction{"valve", "40"}));
    EXPECT_EQ(instruction_of(entry_with("return to base")), Instruction{});
    const Instruction sentence = instruction_of(entry_with("open for engines"));
    EXPECT_EQ(sentence.topic, "gate");
    EXPECT_NE(sentence.fault, "");

    Entry entry = entry_with("close");
    entry.targets.clear();
    EXPECT_EQ(instruction_of(entry), Instruction{});
    entry = entry_with("close");
    entry.span.emplace();
    EXPECT_EQ(instruction_of(entry), Instruction{});
}

}  // namespace
}  // namespace emberline
