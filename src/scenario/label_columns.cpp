#include "scenario/label_columns.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <boost/regex.hpp>

#include "core/base/require.h"
#include "core/base/short_text.h"
#include "table/spelled_number.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t name_bytes_max = 64;
// A receiver writes its UTM zone beside these, in a column that it calls zone.
constexpr std::string_view easting_names = "easting|easting_m|easting_metres|easting_meters";

// A number would be taken for an id, a comma parts targets, and "zone:" begins a zone.
bool can_be_a_target(std::string_view name) {
    return name.size() <= name_bytes_max && printable(name) == name && !parse_number<std::int64_t>(name) &&
           name.find(',') == std::string_view::npos && !plain_name(name).starts_with(zone_prefix);
}

}  // namespace

LabelColumns::LabelColumns(const CsvReader& table, Roster& roster)
    : roster_(roster),
      name_(table.find_column("name|unit name|node name")),
      zones_(table.find_column("zones|zone")),
      kind_(table.find_column("kind|type")),
      may_be_utm_(table.find_column(easting_names) && !table.find_column("zones")) {
    if (table.find_column("zone") && table.find_column("zones") && !table.find_column(easting_names)) {
        roster.doubt_of_labels = "it has a column zone and a column zones; keep one";
    }
    if (table.find_column("name") && table.find_column("unit name|node name")) {
        roster.doubt_of_labels = "it has a column name, and another of units' names; retitle one";
    }
    if (table.find_column("zone 1|zone 2|zones 2")) {
        roster.doubt_of_labels = "it has numbered columns of zones; put them in one, parted by ';'";
    }
    roster.has_names = name_.has_value();
    roster.has_zones = zones_.has_value();
    roster.has_kinds = kind_.has_value();
}

UnitLabel LabelColumns::read(const CsvReader& table, NodeId id) const {
    UnitLabel label{.id = id, .zones = read_zones(table), .kind = read_kind(table)};
    const std::string name{name_ ? table.text(*name_) : ""};
    const auto doubt = [&](std::string_view cell, std::string_view why) {
        if (roster_.doubt_of_labels.empty()) {
            roster_.doubt_of_labels = fmt::format("on line {}, {} {}", table.line(), in_quotes(cell), why);
        }
    };
    if (boost::locale::conv::utf_to_utf<char>(name, boost::locale::conv::skip) != name) {
        doubt(name, "is not UTF-8. Save the roster as \"CSV UTF-8\"");
    }
    // Whoever parts zones by the file's separator does so in every such row, however many those are.
    if (zones_ && (table.cells_past_header() > 0 || table.has_text_past_titles())) {
        const std::string_view next = table.text(CsvColumn{fmt::underlying(*zones_) + 1});
        if (!next.empty() && (!parse_spelled_number(next) || parse_spelled_number(table.text(*zones_)))) {
            doubt(next,
                  "may be a further zone, since its row has more cells than the header. Part zones with '|', "
                  "give each column a title, or delete the empty cells at the row's end");
        }
    }
    static const boost::regex utm_zone{R"(\d\d? ?[C-HJ-NP-X])"};
    if (may_be_utm_ && zones_ && boost::regex_match(std::string{table.text(*zones_)}, utm_zone)) {
        doubt(table.text(*zones_),
              "looks like a UTM zone. Call its column grid if it is one, and zones if not");
    }
    if (!can_be_a_target(name)) {
        roster_.lines_of_unfit_names.push_back(table.line());
    } else if (!plain_name(name).empty()) {
        label.name = name;
    }
    return label;
}

// A column of types may also hold descriptions, which are no kinds.
std::string LabelColumns::read_kind(const CsvReader& table) const {
    if (!kind_) {
        return {};
    }
    const std::string kind = plain_name(table.text(*kind_));
    const std::optional<std::string> fault = short_text_fault(kind);
    if (fault && table.find_column("kind")) {
        table.fail(*kind_, *fault);
    }
    return fault ? "" : kind;
}

std::vector<std::string> LabelColumns::read_zones(const CsvReader& table) const {
    if (!zones_) {
        return {};
    }
    try {
        return parse_zones(table.text(*zones_));
    } catch (const InputError& fault) {
        table.fail(*zones_, fault.what());
    }
}

std::vector<std::string> parse_zones(std::string_view list) {
    std::vector<std::string> cells;
    boost::split(cells, list, boost::is_any_of(";|\n"));
    std::set<std::string> zones;
    for (const std::string& cell : cells) {
        const std::string zone = plain_name(cell);
        if (const std::optional<std::string> fault = short_text_fault(zone)) {
            throw InputError("names a zone that " + *fault);
        }
        // A comma may be meant to part two zones, or be in one's name. No target could name such a zone.
        if (zone.find_first_of(",;|") != std::string::npos || zone.starts_with(zone_prefix)) {
            throw InputError(
                fmt::format("names the zone {}: part zones with a plain ';', and leave out commas and '{}'",
                            in_quotes(trimmed(cell)), zone_prefix));
        }
        if (const std::optional<std::string> fault = minus_sign_fault(cell)) {
            throw InputError("names the zone " + *fault);
        }
        zones.insert(zone);
    }
    zones.erase("");
    if (zones.size() > zones_per_unit_max) {
        throw InputError(fmt::format("names over {} zones", zones_per_unit_max));
    }
    return {zones.begin(), zones.end()};
}

}  // namespace emberline
