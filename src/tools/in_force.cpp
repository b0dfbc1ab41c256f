#include "tools/in_force.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "core/base/short_text.h"
#include "core/entry/address.h"
#include "core/service/command/topics.h"
#include "daemon/words/instruction.h"
#include "table/text.h"

namespace emberline {

InForce::InForce(const NodeTarget& node)
    : knows_zones_(log_extent(node).is_console), units_(read_directory(node)), past_(read_past_zones(node)) {}

std::vector<NodeId> InForce::targets_of(const Entry& entry, const std::string& topic) const {
    std::vector<NodeId> targets = entry.zone ? members_by(past_.spells, entry) : entry.targets;
    std::erase_if(targets, [&](NodeId unit) {
        return is_superseded_at(entry, unit) ||
               (is_reached_by_zone(entry, unit) && !has_topic(units_.label_of(unit).kind, topic));
    });
    return targets;
}

void InForce::add(const LogLine& line) {
    const Entry& entry = line.entry;
    (sectors_ ? *sectors_ : sectors_.emplace(entry.index - 1)).add(entry);
    last_change_ = entry.subject.empty() ? last_change_ : entry.index;
    if (!entry.zone && entry.targets.empty()) {
        return;
    }
    last_change_ = entry.index;
    const Instruction instruction = instruction_of(entry);
    if ((entry.verdict != Verdict::applies && entry.verdict != Verdict::unproven) ||
        instruction.topic.empty() || !sets_something(instruction.topic) || !instruction.fault.empty()) {
        return;
    }
    const std::string text = payload_text(entry.payload);
    if (entry.zone && (!knows_zones_ || entry.index <= past_.known_after)) {
        wanted_[{instruction.topic, no_node, entry.zone->name}] = {entry.index, text,
                                                                   !instruction.start_s.empty()};
        return;
    }
    const double passed_s = std::chrono::duration<double>{line.freshness.age_min}.count();
    for (const NodeId unit : targets_of(entry, instruction.topic)) {
        const double start_s = start_for(instruction, unit, units_.label_of(unit).name).value_or(0);
        wanted_[{instruction.topic, unit}] = {entry.index, text, start_s > passed_s};
    }
}

std::vector<InForce::Position> InForce::positions() const {
    std::map<LogIndex, Position> by_index;
    for (const auto& [place, wanted] : wanted_) {
        Position& position =
            by_index
                .try_emplace(wanted.index, Position{wanted.index, place.topic, wanted.text, {}, place.zone})
                .first->second;
        position.is_timed = position.is_timed || wanted.is_timed;
        if (place.unit != no_node) {
            position.units.push_back(place.unit);
        }
    }
    std::vector<Position> positions;
    positions.reserve(by_index.size());
    for (auto& [index, position] : by_index) {
        positions.push_back(std::move(position));
    }
    return positions;
}

std::vector<std::string> InForce::held_sectors() const {
    std::vector<std::string> held;
    for (const Sectors sectors = sectors_.value_or(Sectors{}); const auto& [name, sector] : sectors.all()) {
        if (sector.holder != no_node) {
            held.push_back(name);
        }
    }
    return held;
}

std::string InForce::in_words(std::size_t lines_max) const {
    std::vector<std::string> lines;
    for (const Position& position : positions()) {
        lines.push_back(fmt::format("{:>6}  to {}{}: {}", position.index,
                                    position.zone.empty()
                                        ? joined(position.units, ",")
                                        : printable(std::string{zone_prefix} + position.zone),
                                    position.is_timed ? " (timed)" : "", position.text));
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
                          {"timed", position.is_timed}});
    }
    return {{"positions", listed}, {"sectors", held_sectors()}};
}

}  // namespace emberline
