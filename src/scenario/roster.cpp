#include "scenario/roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <map>
#include <ranges>

#include "core/base/names.h"
#include "core/base/require.h"
#include "scenario/label_columns.h"
#include "scenario/place_columns.h"
#include "table/csv_writer.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::string_view id_names = "id|node id|node|unit id|unit";
constexpr std::string_view role_names = "role|type|kind";

// A column of types says what a unit is for. Whatever is no console is a relay.
Role read_role(const CsvReader& table, CsvColumn column, Roster& roster) {
    const std::string_view word = table.text(column);
    if (table.find_column("role") || word.empty() || boost::iequals(word, "relay") ||
        boost::icontains(word, "console")) {
        return table.choice(column, {"relay", "console"}) == 0 ? Role::relay : Role::console;
    }
    roster.relay_types.emplace(word);
    return Role::relay;
}

// Some programs end every row with a separator, so only a row that is longer than most has been shifted.
void doubt_shifted_rows(std::vector<std::pair<std::size_t, std::size_t>> excess_and_line, Roster& roster) {
    std::ranges::sort(excess_and_line);
    const auto [excess, line] = excess_and_line.back();
    if (excess > excess_and_line[(excess_and_line.size() - 1) / 2].first &&
        (roster.has_names || roster.has_zones || roster.has_kinds)) {
        roster.doubt_of_labels = fmt::format(
            "line {} has more cells than the header and most rows. Put quotes around a cell that holds a "
            "separator, or delete the empty cells at its end",
            line);
    }
}

}  // namespace

const Unit* Roster::find(NodeId id) const {
    const auto found = std::ranges::lower_bound(units, id, {}, &Unit::id);
    return found != units.end() && found->id == id ? &*found : nullptr;
}

void Roster::fail(const Unit& unit, std::string_view why) const {
    throw InputError(
        fmt::format("{}, line {}: node {} {}", path.string(), unit.line, fmt::underlying(unit.id), why));
}

std::string Roster::note_on_types() const {
    constexpr std::size_t named_max = 12;
    std::string words;
    for (const std::string& type : relay_types | std::views::take(named_max)) {
        words += (words.empty() ? "These types are taken for relays: " : ", ") + in_quotes(type);
    }
    return words.empty() ? words
                         : fmt::format("{}{}. Only the type \"console\" can send commands.", words,
                                       relay_types.size() > named_max ? " and others" : "");
}

void Roster::require_trusted_places() const {
    if (!doubt_of_places.empty()) {
        throw InputError(fmt::format("{}: {}", path.string(), doubt_of_places));
    }
}

void Roster::require_trusted_labels() const {
    if (!doubt_of_labels.empty()) {
        throw InputError(fmt::format("{}: {}", path.string(), doubt_of_labels));
    }
}

NodeId node_id_in(const CsvReader& table, CsvColumn column) {
    return static_cast<NodeId>(table.integer(column, 1, node_id_max));
}

Roster read_roster(const std::filesystem::path& path) {
    CsvReader table{path, {id_names, role_names}};
    const CsvColumn id = table.column(id_names);
    // A map program numbers its rows under id.
    const std::optional<CsvColumn> other_id = table.find_column("unit id|node id|node|unit");
    const CsvColumn role = table.column(role_names);
    const std::optional<CsvColumn> wave = table.find_column("wave");
    PlaceColumns places{table};

    Roster roster{.path = path};
    const LabelColumns labels{table, roster};
    std::map<NodeId, std::size_t> lines;
    std::size_t consoles = 0;
    std::vector<std::pair<std::size_t, std::size_t>> excess_and_line(1);  // the header has none
    while (table.next()) {
        excess_and_line.emplace_back(table.cells_past_header(), table.line());
        Unit unit{.id = node_id_in(table, id), .role = read_role(table, role, roster), .line = table.line()};
        if (other_id &&
            parse_number<std::uint16_t>(table.text(*other_id)).value_or(fmt::underlying(unit.id)) !=
                fmt::underlying(unit.id)) {
            table.fail(*other_id, "is not the id that another column gives; keep one column of ids");
        }
        unit.place = places.read(table);
        unit.label = labels.read(table, unit.id);
        if (wave && !table.text(*wave).empty()) {
            unit.wave = static_cast<int>(table.integer(*wave, 0, node_id_max));
        }
        if (const auto [first, is_new] = lines.emplace(unit.id, unit.line); !is_new) {
            roster.fail(unit, fmt::format("is already on line {}", first->second));
        }
        if (unit.role == Role::console && ++consoles > roster_consoles_max) {
            roster.fail(unit,
                        fmt::format("is one console too many: a mesh has at most {}", roster_consoles_max));
        }
        roster.units.push_back(unit);
    }
    if (roster.units.empty()) {
        throw InputError(fmt::format("{} has a header but no nodes", path.string()));
    }
    doubt_shifted_rows(std::move(excess_and_line), roster);
    std::ranges::sort(roster.units, {}, &Unit::id);
    roster.names_unit = places.names_unit();
    roster.doubt_of_places = places.doubt_of(roster);
    if (!roster.doubt_of_places.empty()) {
        std::ranges::for_each(roster.units, [](Unit& unit) { unit.place.reset(); });
    }
    places.convert_to_metres(roster);
    return roster;
}

void write_site_plan(const Roster& roster) {
    CsvWriter table{roster.path, {"id", "role", "x_m", "y_m"}};
    for (const Unit& unit : roster.units) {
        table.integer(fmt::underlying(unit.id)).text(role_name(unit.role));
        table.number(unit.place.value().x_m, 1).number(unit.place.value().y_m, 1).end_row();
    }
    table.finish();
}

}  // namespace emberline
