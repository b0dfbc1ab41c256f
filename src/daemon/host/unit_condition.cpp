#include "daemon/host/unit_condition.h"

#include "core/service/command/topics.h"
#include "daemon/words/position.h"

namespace emberline {
namespace {

constexpr std::uint8_t battery_low_percent = 20;
constexpr std::chrono::seconds report_time{15};  // times the radio's slow-down

// Of a command with no outcome here.
Condition progress_of(const TopicView& view, const UnitStatus& unit, int slowdown) {
    const auto start = view.start.value_or(Duration{});
    const std::optional<Duration> age =
        view.start && view.age.since_stamp ? view.age.since_stamp : view.age.age_max;
    if (view.start && age && *age < start) {
        return Condition::scheduled;
    }
    if (!age) {
        return Condition::not_done;
    }
    const auto overdue = *age - start - report_time * slowdown;
    if (overdue < Duration{}) {
        return Condition::moving;
    }
    const bool awaits_census = view.is_from_elsewhere && (!unit.battery_age || *unit.battery_age > overdue);
    return awaits_census ? Condition::unchecked : Condition::not_done;
}

}  // namespace

void TopicView::set_wanted(LastCommand command, const Freshness& freshness, const UnitStatus& unit) {
    if (command.is_done_by_former_unit && has_position && position.empty()) {
        command = {std::move(command.entry)};  // nothing shows that the new unit has moved
    }
    if (is_ready == false && command.receipt == ReceiptState::done && freshness.age_max &&
        freshness.age_max < unit.battery_age) {
        is_ready = true;  // a program has come since the census
    }
    wanted = std::move(command);
    age = freshness;
}

bool is_usual_topic(std::string_view topic) {
    return topic == gate_topic || topic == siren_topic;
}

bool needs_program(std::string_view kind, std::string_view topic, bool has_command) {
    return (is_usual_topic(topic) || has_command) && std::ranges::count(topics_of_kind(kind), topic) > 0;
}

std::string main_topic(std::span<const TopicReport> topics) {
    const auto placed = std::ranges::count(topics, true, &TopicReport::has_position);
    return placed == 1 ? std::ranges::find(topics, true, &TopicReport::has_position)->name
                       : std::string{placed == 0 ? gate_topic : ""};
}

std::vector<TopicView> views_of(std::string_view kind, const UnitState& state,
                                const std::set<std::string>& commanded) {
    std::set<std::string> topics = commanded;
    for (const std::string& topic : topics_of_kind(kind)) {
        if (needs_program(kind, topic, false)) {
            topics.insert(topic);
        }
    }
    for (const TopicReport& report : state.topics) {
        topics.insert(report.name);
    }
    // A state may have come with a receipt, and then only its words tell whether it names its topics.
    const bool names_topics = std::ranges::any_of(topics, [&](const std::string& topic) {
        return !topic.empty() && !position_in(state.text, topic, false).empty();
    });
    const std::string main = names_topics ? "" : main_topic(state.topics);
    std::vector<TopicView> views;
    for (const std::string& topic : topics) {
        TopicView& view = views.emplace_back(TopicView{.topic = topic});
        if (topic.empty()) {
            continue;
        }
        view.needs_program = needs_program(kind, topic, commanded.contains(topic));
        view.position = position_in(state.text, topic, topic == main);
        view.has_position = topic == gate_topic && view.needs_program;
        if (const auto told = std::ranges::find(state.topics, topic, &TopicReport::name);
            told != state.topics.end()) {
            view.is_ready = told->is_ready;
            view.has_position |= told->has_position;
        }
    }
    std::ranges::stable_sort(views, {}, [](const TopicView& view) {
        return std::pair{view.topic != gate_topic, view.topic.empty()};
    });
    return views;
}

Condition condition_of(const TopicView& view, const UnitStatus& unit, int slowdown) {
    const ReceiptState receipt = view.wanted ? view.wanted->receipt : ReceiptState::done;
    const bool is_placed = !view.position.empty() && action_for(view.position) != unknown_position;
    const bool is_there = is_placed && is_result_of(view.position, view.action);
    if (receipt == ReceiptState::failed || receipt == ReceiptState::disputed) {
        return receipt == ReceiptState::failed ? Condition::failed : Condition::disputed;
    }
    if (view.is_ready == false) {
        return Condition::not_ready;
    }
    // A unit keeps only its latest outcomes.
    if (receipt != ReceiptState::done && (view.is_last || !is_there)) {
        return progress_of(view, unit, slowdown);
    }
    if (is_placed && !view.action.empty() && !is_there) {
        return Condition::astray;
    }
    if (!view.position.empty() && !is_placed) {
        return Condition::no_position;
    }
    if (!view.knows_wanted) {
        return Condition::wanted_unknown;
    }
    if (view.has_position && view.position.empty() && !view.wanted && unit.state_age) {
        return Condition::no_state;
    }
    const bool is_checked = (view.is_ready || !view.needs_program) && (unit.state_age || !view.has_position);
    return is_checked && !view.is_outdated ? Condition::well : Condition::unchecked;
}

Condition condition_of(const UnitStatus& unit) {
    if (unit.heard == false) {
        return Condition::silent;
    }
    if (unit.state.battery_percent.value_or(battery_percent_max) < battery_low_percent) {
        return Condition::low_battery;
    }
    return unit.heard ? Condition::well : Condition::unchecked;
}

}  // namespace emberline
