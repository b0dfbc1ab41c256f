#include "daemon/crew/plans.h"

#include <fmt/format.h>

#include <cctype>
#include <ranges>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/command/topics.h"
#include "daemon/api/command_topic.h"
#include "daemon/api/target_words.h"
#include "daemon/words/instruction.h"
#include "table/csv_reader.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t head_bytes_max = command_bytes_max - 16;  // its subject counts too

// It makes the checks that sending would, so that no plan stops halfway. `words` are a command as in `send`.
void add_step(CheckedPlan& checked, const std::string& to, std::string_view words, std::uint32_t start_s,
              const RosterLog& roster) {
    const Targets targets =
        to.empty() ? throw InputError("it names no unit or zone") : parse_targets(to, roster);
    const Submission submission{.payload = {words.begin(), words.end()},
                                .targets = targets.units,
                                .zone = targets.zone,
                                .named_units = targets.named_units};
    const std::string topic = topic_of(submission, std::nullopt, roster);
    check_targets(submission, topic, std::nullopt, roster, true);
    const Instruction instruction = read_instruction(submission.payload, topic);
    if (instruction.action.empty() || instruction.action == call_off_action ||
        words.find_first_of("={") != std::string_view::npos) {
        throw InputError(in_quotes(words) + " is no action, such as sound, close or valve 40");
    }
    const Step step{to, topic, instruction.action, start_s};
    const std::vector<NodeId> units = units_of(step, roster);
    if (units.empty() || targets.units.size() > targets_max) {
        throw InputError(units.empty() ? "this console's roster has no " + in_quotes(to)
                                       : fmt::format("a list has at most {} units", targets_max));
    }
    // A unit holds one waiting command of a topic, so the second step would undo the first.
    for (std::size_t place = 0; place < checked.units.size(); ++place) {
        if (const auto twice = std::ranges::find_first_of(units, checked.units[place]);
            twice != units.end() && checked.plan.steps[place].topic == topic) {
            throw InputError(fmt::format("{} is in step {} already, and can take only one step as a {}",
                                         roster.directory().name_of(*twice), place + 1, topic));
        }
    }
    checked.plan.steps.push_back(step);
    checked.units.push_back(units);
    if (head_text(std::numeric_limits<RunId>::max(), checked.plan).size() > head_bytes_max) {
        throw InputError("it has too many steps or units for one command to list; name zones, or split it");
    }
}

// A comma with no quotes around it pushes the rest of its cell into the next. After the last column that is
// read, that may be one for notes, and nothing else shows it.
void check_last_cell(const CsvReader& table, CsvColumn to, CsvColumn start, CsvColumn last,
                     const RosterLog& roster) {
    constexpr std::size_t group_digits = 3;
    const std::string_view cell = table.text(last);
    const std::string next{
        table.delimiter() == ',' ? table.text(CsvColumn{static_cast<std::size_t>(last) + 1}) : ""};
    if (last == start && cell.size() <= group_digits && parse_number<unsigned>(cell) > 0U &&
        next.size() == group_digits && parse_number<unsigned>(next)) {
        table.fail(
            start,
            fmt::format(
                "is followed by {}; write thousands with no separator, and put a word before a note's number",
                in_quotes(next)));
    }
    if (last == to && !next.empty() &&
        (plain_name(next).starts_with(zone_prefix) || !roster.called(next).empty()) &&
        plain_name(next) != plain_name(cell) &&
        roster.called(next) != std::vector{NodeId{parse_number<std::uint16_t>(cell).value_or(0)}}) {
        table.fail(to, fmt::format("is followed by {}; put quotes around a list", in_quotes(next)));
    }
    if (table.has_text_past_titles()) {
        table.fail("it has text past its columns; put quotes around a list");
    }
}

}  // namespace

std::vector<CheckedPlan> read_plans(const std::filesystem::path& file, const RosterLog& roster) {
    constexpr std::array columns{"plan", "to|targets", "action", "start_s|start"};
    CsvReader table{file, {columns[0], columns[1], columns[2], columns[3]}};
    const std::array used{table.column(columns[0]), table.column(columns[1]), table.column(columns[2]),
                          table.column(columns[3])};
    const auto [name_column, to, action, start] = used;
    // A title matches by its Latin letters, and the others may say "minutes".
    if (!table.find_column("start_s") &&
        !std::ranges::all_of(table.title(start), [](char each) { return isascii(each) != 0; })) {
        throw InputError(
            fmt::format("{}: the unit of {} is not known; call that column start_s, and give seconds",
                        file.string(), in_quotes(table.title(start))));
    }
    std::vector<CheckedPlan> plans;
    while (table.next()) {
        const std::string name = plain_name(table.text(name_column));
        if (name.empty() || short_text_fault(name)) {
            table.fail(name_column, "is no name of up to 32 bytes");
        }
        auto plan = std::ranges::find(plans, name, [](const CheckedPlan& one) { return one.plan.name; });
        plan = plan != plans.end() ? plan : plans.insert(plan, {.plan = {.name = name}});
        std::string place;  // the table's own messages have it
        try {
            if (table.text(name_column).starts_with("--")) {
                table.fail(name_column, "would count as that plan; to leave a step out, delete its row");
            }
            const auto start_s = static_cast<std::uint32_t>(
                table.text(start).empty() ? 0 : table.integer(start, 0, start_max_s));
            check_last_cell(table, to, start, std::ranges::max(used), roster);
            place = fmt::format("{}, line {}: ", file.string(), table.line());
            add_step(*plan, std::string{table.text(to)}, table.text(action), start_s, roster);
        } catch (const InputError& error) {
            plan->fault = plan->fault.empty() ? place + error.what() : plan->fault;
        }
    }
    return plans;
}

CheckedPlan plan_test(const std::string& to, const std::vector<std::string>& topics,
                      const RosterLog& roster) {
    CheckedPlan test{.plan = {.name = "test", .is_test = true}};
    for (const std::string& topic : topics) {
        // Only its kind excuses a unit. One that is blank or unknown may be anything.
        const std::vector<NodeId> named = units_of({to, topic}, roster);
        std::vector<NodeId> owing = named;
        std::erase_if(owing, [&](NodeId unit) {
            return !member_owes_report(roster.directory().label_of(unit).kind, topic);
        });
        if (!owing.empty()) {
            add_step(test, owing == named ? to : targets_text(owing),
                     fmt::format("{}{} run", topic, test_ending), 0, roster);
        }
    }
    return !test.units.empty() ? test
                               : throw InputError(fmt::format("no unit of {} has {} in its kind",
                                                              in_quotes(to), fmt::join(topics, " or ")));
}

std::string targets_text(std::span<const NodeId> units) {
    return fmt::to_string(fmt::join(units | std::views::transform(fmt::underlying<NodeId>), ","));
}

std::vector<NodeId> units_of(const Step& step, const RosterLog& roster, LogIndex index) {
    Targets targets = parse_targets(step.to, roster);
    std::set<NodeId> units;
    std::ranges::copy(targets.named_units.value_or(targets.units), std::inserter(units, units.end()));
    if (!targets.zone.empty()) {
        targets.listed_zones = {targets.zone};
    }
    for (const std::string& zone : targets.listed_zones) {
        std::ranges::copy_if(
            roster.members(zone, index), std::inserter(units, units.end()),
            [&](NodeId unit) { return member_owes_report(roster.label_at(unit, index).kind, step.topic); });
    }
    return {units.begin(), units.end()};
}

}  // namespace emberline
