#include "scenario/label_columns.h"

#include <fmt/core.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "core/base/short_text.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::size_t name_bytes_max = 64;

// A number would be taken for an id, a comma parts targets, and "zone:" begins a zone.
bool can_be_a_target(std::string_view name) {
    return name.size() <= name_bytes_max && printable(name) == name && !parse_number<std::int64_t>(name) &&
           name.find(',') == std::string_view::npos && !plain_name(name).starts_with(zone_prefix);
}

}  // namespace

LabelColumns::LabelColumns(const CsvReader& table, Roster& roster)
    : roster_(roster),
      name_(table.find_column("name|unit name|node name")),
      zones_(table.find_column("zone|zones")) {
    roster.has_names = name_.has_value();
    roster.has_zones = zones_.has_value();
}

UnitLabel LabelColumns::read(const CsvReader& table, NodeId id) const {
    UnitLabel label{.id = id, .zones = read_zones(table)};
    if (const std::string_view name = name_ ? table.text(*name_) : ""; !can_be_a_target(name)) {
        roster_.lines_of_unfit_names.push_back(table.line());
    } else if (!plain_name(name).empty()) {
        label.name = name;
    }
    return label;
}

std::vector<std::string> LabelColumns::read_zones(const CsvReader& table) const {
    if (!zones_) {
        return {};
    }
    std::vector<std::string> cells;
    boost::split(cells, table.text(*zones_), boost::is_any_of(",;|\n"));
    std::set<std::string> zones;
    for (const std::string& cell : cells) {
        const std::string zone = plain_name(cell);
        if (const std::optional<std::string> fault = short_text_fault(zone)) {
            table.fail(*zones_, "names a zone that " + *fault);
        }
        zones.insert(zone);
    }
    zones.erase("");
    if (zones.size() > zones_per_unit_max) {
        table.fail(*zones_, fmt::format("names over {} zones", zones_per_unit_max));
    }
    return {zones.begin(), zones.end()};
}

}  // namespace emberline
