// A roster lists a mesh's units. With their places it is also a site plan, and a scenario's table of nodes.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "scenario/scenario.h"
#include "table/csv_reader.h"

namespace emberline {

inline constexpr std::int64_t node_id_max = std::numeric_limits<std::underlying_type_t<NodeId>>::max();
// Only consoles_max of them can be signed on at once.
inline constexpr std::size_t roster_consoles_max = 200;
// Enough for any map projection's eastings and northings.
inline constexpr double scenario_metres_max = 1e8;

struct Unit {
    NodeId id{};
    Role role = Role::relay;
    std::optional<Point> place;
    std::size_t line = 0;  // in its file, for messages
    UnitLabel label;
    std::optional<int> wave;  // of the drop. Those with none come last
};

struct Roster {
    std::filesystem::path path;
    std::vector<Unit> units;  // sorted by id
    // Why the places cannot be trusted, in words; empty if they can. The units then have none.
    std::string doubt_of_places;
    // Likewise for the names and zones, which must then not be provisioned.
    std::string doubt_of_labels;
    // The words of a column of types, such as "Gate", that were read as relays.
    std::set<std::string> relay_types;
    bool names_unit = true;  // of its places. Only a scenario's are metres by definition
    bool has_names = false;  // a column of them
    bool has_zones = false;
    bool has_kinds = false;
    std::vector<std::size_t> lines_of_unfit_names;

    [[nodiscard]] const Unit* find(NodeId id) const;
    // Names `relay_types` in a sentence, since one may be meant for a console. Empty if there are none.
    [[nodiscard]] std::string note_on_types() const;
    void require_trusted_places() const;                                   // throws InputError
    void require_trusted_labels() const;                                   // throws InputError
    [[noreturn]] void fail(const Unit& unit, std::string_view why) const;  // throws InputError
};

[[nodiscard]] NodeId node_id_in(const CsvReader& table, CsvColumn column);

// Columns: id and role; and, if you like, name, zone, kind, wave, and x_m and y_m, or latitude and longitude.
// Throws InputError.
[[nodiscard]] Roster read_roster(const std::filesystem::path& path);
// Every unit needs a place.
void write_site_plan(const Roster& roster);

}  // namespace emberline
