#include "cli/act/topic.h"

#include <gtest/gtest.h>

#include "core/base/require.h"

namespace emberline::act {
namespace {

using namespace std::string_view_literals;

// As an earlier release logged it, unless it has a topic.
std::optional<Request> read(std::string_view text, const Topic& own,
                            const std::optional<std::string>& topic = {}) {
    const Entry entry{.payload = {text.begin(), text.end()},
                      .targets = {NodeId{4}},
                      .span = topic ? std::optional{Span{}} : std::nullopt,
                      .topic = topic.value_or("")};
    return request_of(entry, own, NodeId{4}, "");
}

TEST(Topic, AnActionIsFoundHoweverItIsTyped) {
    const Topic gate = Topic::declare("Barrier", "Open, close", "CLOSE");
    for (const std::string_view text :
         {"close"sv, " Close!\r\n"sv, "\ufeffclose"sv, "close\0"sv, "close\u00a0: gate 7"sv, "gate close"sv,
          "GATE: close: reason=fire"sv, "gate:close"sv, R"({"action": "Close", "by": 3})"sv,
          R"({"topic": "gate", "action": "close"})"sv}) {
        for (const Request& request : {read(text, gate).value(), read(text, gate, "gate").value()}) {
            EXPECT_EQ(std::tuple(request.action, request.fault, request.start_s.has_value()),
                      std::tuple(gate.safe, "", false))
                << text;
        }
    }
}

TEST(Topic, NothingElsePassesForOne) {
    const Topic gate = Topic::declare("gate", "open,close", "close");
    for (const std::string_view text :
         {"opened", "do not open", "open.gate-9", "pump open", "[\"open\"]", "\xff", "Open only for engines",
          R"({"topic": "pump", "action": "open"})", R"({"action": 1})"}) {
        EXPECT_NE(read(text, gate).value_or(Request{}).action, "open") << text;
        EXPECT_EQ(read(text, gate, "gate").value().fault, not_understood) << text;
    }
    EXPECT_EQ(read("open", gate, "").value().fault, not_understood);
}

TEST(Topic, AListedActionAloneDoesOnlyInAnEntryOfAnEarlierRelease) {
    const Topic pump = Topic::declare("pump", "start,stop", "stop");
    EXPECT_EQ(read("start", pump).value().action, "start");
    EXPECT_EQ(read("stop", pump).value().action, "stop");
    EXPECT_FALSE(read("stop", pump, "siren").has_value());
}

TEST(Topic, WithNoListItTakesAnyAction) {
    const Topic valve = Topic::declare("valve", "", "");
    EXPECT_EQ(read("valve 40.5", valve, "valve").value().action, "40.5");
    EXPECT_EQ(read(R"({"topic": "valve", "percent": 40})", valve, "valve").value().fault, "");
    EXPECT_FALSE(read("open", valve).has_value());
}

TEST(Topic, ABadDeclarationIsRefused) {
    for (const auto& [name, actions, safe] : {std::tuple{"", "", ""},
                                              {"../gate", "", ""},
                                              {"north gate", "", ""},
                                              {"message", "", ""},
                                              {"gate", "open,a=1", ""},
                                              {"gate", "open,,close", ""},
                                              {"gate", "open,close", "shut"},
                                              {"gate", "", "close"}}) {
        EXPECT_THROW(std::ignore = Topic::declare(name, actions, safe), InputError)
            << name << actions << safe;
    }
}

}  // namespace
}  // namespace emberline::act
