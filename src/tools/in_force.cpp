#include "tools/in_force.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/frame/wording.h"
#include "core/base/short_text.h"
#include "core/entry/address.h"
#include "core/service/command/standing.h"
#include "core/service/command/topics.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {

namespace {

// Of one that applies, and sets something. One that cannot be read still hides the one before it.
std::string topic_set_by(const Entry& entry) {
    const std::string topic = instruction_of(entry).topic;
    const bool applies = entry.verdict == Verdict::applies || entry.verdict == Verdict::unproven ||
                         entry.verdict == Verdict::unknown;
    return applies && sets_something(topic) ? topic : "";
}

}  // namespace

InForce::InForce(const NodeTarget& node)
    : knows_zones_(log_extent(node).is_console),
      units_(read_directory(node)),
      past_(read_past_zones(node)),
      stamp_s_(log_extent(node).stamp_s) {}

bool InForce::knows_members(const Entry& entry) const {
    return !entry.zone || (knows_zones_ && entry.index > past_.known_after);
}

std::vector<UnitLabel> InForce::targets_of(const Entry& entry, const std::string& topic) const {
    std::vector<UnitLabel> targets;
    for (const NodeId unit : entry.zone ? members_by(past_.spells, entry) : entry.targets) {
        UnitLabel label = past_.labels.at(unit, entry.index, units_);
        label.id = unit;
        if (!is_reached_by_zone(entry, unit) || has_topic(label.kind, topic)) {
            targets.push_back(std::move(label));
        }
    }
    return targets;
}

std::vector<NodeId> InForce::all_that_act() const {
    std::vector<NodeId> units;
    for (const UnitLabel& unit : units_.units) {
        if (has_topic(unit.kind, gate_topic) ||
            std::ranges::any_of(topics_of_kind(unit.kind), sets_something)) {
            units.push_back(unit.id);
        }
    }
    return units;
}

// A unit may start a command somewhat late.
std::vector<NodeId> InForce::may_yet_start(const LogLine& line) const {
    constexpr double margin_s = 60;
    const Entry& entry = line.entry;
    const std::string topic = topic_set_by(entry);
    const Instruction instruction = instruction_of(entry);
    const auto may_be_ahead = [&](std::optional<double> start_s) {
        const double slowdown = stamp_s_ / std::chrono::duration<double>{stamp_tick}.count();
        return start_s && start_of(*start_s + margin_s * slowdown, entry, line.freshness) != Start::due;
    };
    if (topic.empty() || std::ranges::none_of(instruction.start_s | std::views::values, may_be_ahead)) {
        return {};
    }
    if (!knows_members(entry)) {
        return all_that_act();
    }
    std::vector<NodeId> units;
    for (const UnitLabel& unit : targets_of(entry, topic)) {
        if (may_be_ahead(start_for(instruction, unit.id, unit.name)) &&
            (!is_superseded_at(entry, unit.id) || may_be_safe(topic, entry.payload))) {
            units.push_back(unit.id);
        }
    }
    return units;
}

void InForce::add_at(const Place& place, Directive command) {
    const bool is_of_incident =
        !opened_ || *opened_ > command.given.stamp || is_given_after(command.given, *opened_);
    if (!command.is_superseded || (command.kind != Directive::Kind::unsafe && is_of_incident)) {
        std::vector<Directive>& commands = commands_[place];
        commands.push_back(std::move(command));
        keep_recent(commands, place.topic == siren_topic);
    }
}

void InForce::add(const LogLine& line) {
    const Entry& entry = line.entry;
    (sectors_ ? *sectors_ : sectors_.emplace(entry.index - 1)).add(entry);
    last_change_ = entry.subject.empty() ? last_change_ : entry.index;
    if (!entry.zone && entry.targets.empty()) {
        return;
    }
    last_change_ = entry.index;
    const std::string topic = topic_set_by(entry);
    if (topic.empty()) {
        return;
    }
    if (knows_members(entry)) {
        words_[entry.index] = {payload_text(entry.payload),
                               entry.may_be_superseded || entry.verdict == Verdict::unknown, entry.console};
        for (const UnitLabel& unit : targets_of(entry, topic)) {
            add_at({topic, unit.id}, directive_of(entry, line.freshness, unit.id, unit.name, stamp_s_));
        }
        return;
    }
    // The zone counts as one unit. Its own commands can be compared, though its members are not known.
    words_[entry.index] = {payload_text(entry.payload), entry.may_be_superseded, entry.console};
    const Place place{topic, no_node, entry.zone.value().name};
    Directive command = directive_of(entry, line.freshness, no_node, "", stamp_s_);
    const Instruction instruction = instruction_of(entry);
    for (const double start_s : instruction.start_s | std::views::values) {
        command.start_s = std::max(command.start_s.value_or(0), start_s);
    }
    command.start = start_of(command.start_s, entry, line.freshness);
    const auto is_rival = [&](const Directive& stood) {
        return stood.given.span && !stood.is_superseded && !may_follow(entry, stood.given) &&
               (stood.kind != Directive::Kind::call_off || stood.remark == command.remark);
    };
    command.is_superseded =
        entry.span && (std::ranges::any_of(commands_[place], is_rival) ||
                       (opened_ && *opened_ <= entry.stamp && !is_given_after(entry, *opened_)));
    add_at(place, std::move(command));
}

std::vector<InForce::Position> InForce::positions() const {
    std::map<std::pair<LogIndex, bool>, Position> by_index;
    for (const auto& [place, commands] : commands_) {
        const auto list = [&, &at = place](const Directive& command, bool is_timed) {
            const LogIndex index = command.given.index;
            const Words& words = words_.at(index);
            if (!lists(words.console)) {
                return;
            }
            const Position first{index, at.topic, words.text, {}, at.zone, is_timed, words.may_be_superseded};
            Position& position = by_index.try_emplace({index, is_timed}, first).first->second;
            if (at.unit != no_node) {
                position.units.push_back(at.unit);
            }
        };
        const Folded folded = fold(commands, place.topic == siren_topic);
        if (folded.wanted) {
            list(commands[*folded.wanted], false);
        }
        for (const std::size_t waiting : folded.waiting) {
            list(commands[waiting], true);
        }
    }
    const auto positions = by_index | std::views::values;
    return {positions.begin(), positions.end()};
}

std::vector<std::string> InForce::held_sectors() const {
    std::vector<std::string> held;
    for (const Sectors sectors = sectors_.value_or(Sectors{}); const auto& [name, sector] : sectors.all()) {
        if (sector.holder != no_node && lists(sector.holder)) {
            held.push_back(name);
        }
    }
    return held;
}

std::string InForce::in_words(std::size_t lines_max) const {
    std::vector<std::string> lines;
    for (const Position& position : positions()) {
        lines.push_back(fmt::format(
            "{:>6}  to {}{}{}: {}", position.index,
            position.zone.empty() ? joined(position.units, ",")
                                  : printable(std::string{zone_prefix} + position.zone),
            position.is_timed ? " (timed)" : "",
            position.may_be_superseded ? " (this node cannot tell if it is superseded)" : "", position.text));
    }
    for (const std::string& name : held_sectors()) {
        const Sector sector = sectors_.value().find(name);
        lines.push_back(fmt::format("{:>6}  console {} holds {}", sector.index,
                                    fmt::underlying(sector.holder), in_quotes(name)));
    }
    if (const std::size_t count = lines.size(); count > lines_max) {
        lines.resize(lines_max);
        lines.push_back(fmt::format("        and {} more, which --json lists", count - lines_max));
    }
    return lines.empty() ? "" : fmt::format("{}\n", fmt::join(lines, "\n"));
}

nlohmann::json InForce::document() const {
    nlohmann::json listed = nlohmann::json::array();
    for (const Position& position : positions()) {
        listed.push_back({{"index", position.index},
                          {"topic", position.topic},
                          {"text", position.text},
                          {"targets", position.units},
                          {"zone", position.zone.empty() ? nlohmann::json{} : nlohmann::json(position.zone)},
                          {"timed", position.is_timed},
                          {"may_be_superseded", position.may_be_superseded}});
    }
    return {{"positions", listed}, {"sectors", held_sectors()}};
}

}  // namespace emberline
