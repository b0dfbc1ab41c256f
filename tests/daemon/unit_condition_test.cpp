#include "daemon/host/unit_condition.h"

#include <gtest/gtest.h>

#include "core/base/names.h"
#include "daemon/words/position.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// A minute after a "close" that is done, and a second after a census.
struct Gate {
    TopicView view{.topic = "gate",
                   .is_ready = true,
                   .needs_program = true,
                   .has_position = true,
                   .position = "Closed, 12 V",
                   .wanted = LastCommand{.receipt = ReceiptState::done},
                   .age = {.age_max = 60s},
                   .action = "close",
                   .is_last = true};
    UnitStatus unit{.heard = true, .state_age = 1s, .battery_age = 1s};
    int slowdown = 1;

    [[nodiscard]] std::string_view word() const {
        return name_of(std::min(condition_of(view, unit, slowdown), condition_of(unit)), condition_names);
    }
    void set_receipt(ReceiptState receipt) { view.wanted.value().receipt = receipt; }
};

TEST(UnitCondition, IsWellOnlyIfTheUnitIsHeardReadyAndAsWanted) {
    const std::vector<std::pair<std::string, std::function<void(Gate&)>>> cases{
        {"well", [](Gate&) {}},
        {"well", [](Gate& gate) { gate.view.position.clear(); }},
        {"silent", [](Gate& gate) { gate.unit.heard = false; }},
        {"failed", [](Gate& gate) { gate.set_receipt(ReceiptState::failed); }},
        {"disputed", [](Gate& gate) { gate.set_receipt(ReceiptState::disputed); }},
        {"not_ready", [](Gate& gate) { gate.view.is_ready = false; }},
        {"astray", [](Gate& gate) { gate.view.position = "open"; }},
        {"astray", [](Gate& gate) { gate.view.position = "half closed"; }},
        {"not_done", [](Gate& gate) { gate.set_receipt(ReceiptState::delivered); }},
        {"no_position", [](Gate& gate) { gate.view.position = "unknown"; }},
        {"low_battery", [](Gate& gate) { gate.unit.state.battery_percent = 19; }},
        {"wanted_unknown", [](Gate& gate) { gate.view = {.knows_wanted = false}; }},
        {"no_state", [](Gate& gate) { gate.view = {.is_ready = true, .has_position = true}; }},
        {"unchecked", [](Gate& gate) { gate.unit.heard.reset(); }},
        {"unchecked", [](Gate& gate) { gate.unit.state_age.reset(); }},
        {"unchecked", [](Gate& gate) { gate.view.is_ready.reset(); }}};
    for (std::size_t place = 0; const auto& [word, change] : cases) {
        Gate gate;
        change(gate);
        EXPECT_EQ(gate.word(), word) << "case " << place++;
    }
}

TEST(UnitCondition, AReportIsOverdueOnlyAfterItsStartAndOnceACensusCouldHaveBroughtIt) {
    Gate gate;
    gate.set_receipt(ReceiptState::unknown);
    gate.slowdown = 8;
    EXPECT_EQ(gate.word(), "moving");
    gate.slowdown = 1;
    gate.view.is_from_elsewhere = true;
    EXPECT_EQ(gate.word(), "not_done");
    gate.unit.battery_age = 50s;
    EXPECT_EQ(gate.word(), "unchecked");
    gate.view.start = 50s;
    EXPECT_EQ(gate.word(), "moving");
    gate.view.start = 600s;
    EXPECT_EQ(gate.word(), "scheduled");
    gate.view.age = {};
    EXPECT_EQ(gate.word(), "not_done");
}

TEST(UnitCondition, EachTopicHasItsOwnPartOfTheState) {
    const auto positions = [](const UnitState& state) {
        std::string all;
        for (const TopicView& view : views_of("door siren", state, {"light", ""})) {
            all += view.topic + "=" + view.position + ";";
        }
        return all;
    };
    EXPECT_EQ(positions({.text = "half open"}), "gate=half open;light=;siren=;=;");
    EXPECT_EQ(positions({.text = "light on"}), "gate=;light=on;siren=;=;");
    EXPECT_EQ(positions({.text = "on", .topics = {{.name = "light", .has_position = true}}}),
              "gate=;light=on;siren=;=;");
    EXPECT_EQ(
        positions({.text = state_of({{"beacon", std::string(20, 'x')}, {"gate", "open"}, {"light", "on"}})}),
        "gate=open;light=on;siren=;=;");
}

TEST(UnitCondition, ANumberIsReachedOnlyWithItsSign) {
    EXPECT_TRUE(is_result_of("-5", "-5") && is_result_of("Gate_Up", "gate-up"));
    EXPECT_FALSE(is_result_of("-5", "5") || is_result_of("5", "-5"));
    EXPECT_TRUE(is_result_of("40.50 %", "40.5") && is_result_of("40.0", "40"));
    EXPECT_FALSE(is_result_of("40.7", "40") || is_result_of("400", "40"));
}

}  // namespace
}  // namespace emberline
