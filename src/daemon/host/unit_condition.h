// How a unit stands, in one word. The page, `emberline nodes` and TAK show this, and judge nothing
// themselves.
#pragma once

#include <set>

#include "core/clock/freshness.h"
#include "core/service/census/unit_status.h"

namespace emberline {

// Gravest first.
enum class Condition : std::uint8_t {
    silent,
    failed,
    disputed,
    not_ready,
    astray,
    moving,
    not_done,
    no_position,
    low_battery,
    wanted_unknown,
    no_state,
    scheduled,
    unchecked,
    well,
};
inline constexpr std::array<std::string_view, 14> condition_names{
    "silent",      "failed",      "disputed",       "not_ready", "astray",    "moving",    "not_done",
    "no_position", "low_battery", "wanted_unknown", "no_state",  "scheduled", "unchecked", "well"};

// What a console knows of one of a unit's topics.
struct TopicView {
    std::string topic;  // empty for the unit's newest command, if that has none
    std::optional<bool> is_ready;
    bool needs_program = false;
    bool has_position = false;
    std::string position;
    std::optional<LastCommand> wanted;
    bool knows_wanted = true;
    bool is_outdated = false;  // the unit has raised an event since it told all this
    // Of the wanted command.
    Freshness age;
    std::string action;
    std::optional<std::chrono::duration<double>> start;  // after its stamp
    bool is_from_elsewhere = false;  // its receipts go to another console, so only a census tells of them
    bool is_last = false;            // no later one has named the unit

    void set_wanted(LastCommand command, const Freshness& freshness, const UnitStatus& unit);
};

[[nodiscard]] bool is_usual_topic(std::string_view topic);
// Any other word of a kind may be a mere name, until a command shows that it is a topic.
[[nodiscard]] bool needs_program(std::string_view kind, std::string_view topic, bool has_command);
// The topic whose position a state gives if it names none. Empty if there is no such topic.
[[nodiscard]] std::string main_topic(std::span<const TopicReport> topics);

// Gate first, with their readiness and positions. `commanded` are the topics that have a standing command.
[[nodiscard]] std::vector<TopicView> views_of(std::string_view kind, const UnitState& state,
                                              const std::set<std::string>& commanded);

[[nodiscard]] Condition condition_of(const TopicView& view, const UnitStatus& unit, int slowdown);
// Apart from its topics.
[[nodiscard]] Condition condition_of(const UnitStatus& unit);

}  // namespace emberline
