#include "cli/operate/log_map.h"

#include <nlohmann/json.hpp>
#include <set>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/entry/address.h"
#include "table/text.h"

namespace emberline {
namespace {

// Map programs want flat properties, and the same ones in every feature.
Document properties_of(const LogLine& line, const UnitLabel& console) {
    const Entry& entry = line.entry;
    const EntryRecord& record = line.record.value_or(EntryRecord{});
    Document properties;
    properties["mesh"] = hex_name(line.mesh);
    properties["index"] = entry.index;
    properties["time"] = text_or_null(record.time);
    properties["time_from"] = text_or_null(time_source(record));
    properties["console"] = entry.console;
    properties["console_name"] = text_or_null(console.name);
    properties["text"] = payload_text(entry.payload);
    properties["zone"] = text_or_null(entry.zone ? entry.zone->name : "");
    properties["subject"] = text_or_null(entry.subject);
    properties["verdict"] = name_of(entry.verdict, verdict_names);
    properties["authenticated"] = entry.authenticated;
    for (const char* const of_target : {"target", "target_name", "target_from", "receipt", "reason"}) {
        properties[of_target] = nullptr;
    }
    return properties;
}

Verdict verdict_at(const Entry& entry, NodeId unit) {
    if (entry.verdict != Verdict::applies && entry.verdict != Verdict::unproven) {
        return entry.verdict;
    }
    if (is_superseded_at(entry, unit)) {
        return Verdict::superseded;
    }
    return entry.may_be_superseded ? Verdict::unknown : entry.verdict;
}

// A unit that had no place then is drawn at the first that it was given.
std::optional<Degrees> place_at(const UnitLabel& present, LogIndex index, const FormerLabels& former) {
    for (auto label = former.until.lower_bound({present.id, index});
         label != former.until.end() && label->second.id == present.id; ++label) {
        if (label->second.place) {
            return label->second.place;
        }
    }
    return present.place;
}

nlohmann::json receipts_of(const LogLine& line, const std::vector<NodeId>& members) {
    if (line.record && !line.record->receipts.empty()) {
        return nlohmann::json::parse(line.record->receipts);
    }
    const auto& zone = line.entry.zone;
    auto receipts = nlohmann::json::array();
    for (const NodeId target : zone ? members : line.entry.targets) {
        if (!zone || std::ranges::count(zone->except, target) == 0) {
            receipts.push_back({{"target", target}});
        }
    }
    return receipts;
}

}  // namespace

void require_places(const Directory& units) {
    if (std::ranges::none_of(units.units, [](const UnitLabel& unit) { return unit.place.has_value(); })) {
        throw InputError(
            "this node's bundle has no places for a map. Export at a console whose roster gave latitude and "
            "longitude");
    }
}

LogMap::LogMap(std::ostream& out, const Directory& units, FormerRoster past)
    : out_(out), units_(units), past_(std::move(past)) {
    out_ << R"({"type":"FeatureCollection","features":[)" << '\n';
}

void LogMap::write(const LogLine& line) {
    const auto label_then = [&](NodeId id) { return past_.labels.at(id, line.entry.index, units_); };
    Document properties = properties_of(line, label_then(line.entry.console));
    const auto& zone = line.entry.zone;
    // Empty if the node cannot tell, or the entry is later than what it told of its past.
    const std::vector<NodeId> members = zone && line.entry.index > past_.known_after
                                            ? members_by(past_.spells, line.entry)
                                            : std::vector<NodeId>{};
    const bool goes_by_today = zone && members.empty();
    const nlohmann::json receipts =
        receipts_of(line, goes_by_today ? units_.members_of(zone->name) : members);
    if (receipts.empty()) {
        write_feature(std::nullopt, properties);
    }
    for (const nlohmann::json& receipt : receipts) {
        const UnitLabel unit = label_then(receipt.at("target"));
        properties["target"] = unit.id;
        properties["verdict"] = name_of(verdict_at(line.entry, unit.id), verdict_names);
        properties["target_name"] = text_or_null(unit.name);
        properties["target_from"] =
            goes_by_today && !receipt.contains("state") ? "today's roster" : "command";
        properties["receipt"] = text_or_null(receipt.value("state", ""));
        properties["reason"] = text_or_null(receipt.value("reason", ""));
        write_feature(place_at(units_.label_of(unit.id), line.entry.index, past_.labels), properties);
    }
}

void LogMap::write_feature(const std::optional<Degrees>& place, const Document& properties) {
    Document feature;
    feature["type"] = "Feature";
    feature["geometry"] =
        place ? Document{{"type", "Point"}, {"coordinates", {place->longitude, place->latitude}}}
              : Document{};
    feature["properties"] = properties;
    out_ << (std::exchange(is_first_, false) ? "" : ",") << to_line(feature);
}

void LogMap::finish() {
    out_ << "]}\n";
}

}  // namespace emberline
