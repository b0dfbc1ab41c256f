#include "cli/act/topic.h"

#include <gtest/gtest.h>

#include "core/base/require.h"

namespace emberline::act {
namespace {

using namespace std::string_view_literals;

TEST(Topic, AnActionIsFoundHoweverItIsTyped) {
    const Topic gate = Topic::declare("Gate", "Open, close", "CLOSE");
    for (const std::string_view text :
         {"close"sv, " Close!\r\n"sv, "\ufeffclose"sv, "close\0"sv, "close\u00a0gate 7"sv, "gate close"sv,
          "GATE: close reason=fire"sv, "gate:close"sv, R"({"action": "Close", "by": 3})"sv,
          R"({"topic": "gate", "action": "close"})"sv}) {
        const Request request = read_request(text, gate, {"4"});
        EXPECT_EQ(std::tuple(request.claim, request.action, request.fault, request.start_s.has_value()),
                  std::tuple(Request::Claim::own, gate.safe, "", false))
            << text;
    }
}

TEST(Topic, NothingElsePassesForOne) {
    const Topic gate = Topic::declare("gate", "open,close", "close");
    for (const std::string_view text :
         {"opened", "do not open", "open.gate-9", "pump open", "[\"open\"]", "\xff",
          R"({"topic": "pump", "action": "open"})", R"({"action": 1})"}) {
        EXPECT_NE(read_request(text, gate, {"4"}).claim, Request::Claim::own) << text;
    }
}

TEST(Topic, WithNoListItTakesAllThatNamesIt) {
    const Topic valve = Topic::declare("valve", "", "");
    EXPECT_EQ(read_request("valve 40.5", valve, {}).action, "40.5");
    const Request json = read_request(R"({"topic": "valve", "percent": 40})", valve, {});
    EXPECT_EQ(std::pair(json.claim, json.fault), std::pair(Request::Claim::own, std::string{}));
    EXPECT_EQ(read_request("open", valve, {}).claim, Request::Claim::unnamed);
}

TEST(Topic, ABadDeclarationIsRefused) {
    for (const auto& [name, actions, safe] : {std::tuple{"", "", ""},
                                              {"../gate", "", ""},
                                              {"north gate", "", ""},
                                              {"gate", "open,,close", ""},
                                              {"gate", "open,close", "shut"},
                                              {"gate", "", "close"}}) {
        EXPECT_THROW(std::ignore = Topic::declare(name, actions, safe), InputError)
            << name << actions << safe;
    }
}

}  // namespace
}  // namespace emberline::act
