// A roster lists a mesh's units. With their places it is also a site plan.
#pragma once

#include <filesystem>
#include <optional>

#include "scenario/scenario.h"

namespace emberline {

struct Unit {
    NodeId id{};
    Role role = Role::relay;
    std::optional<Point> place;
    std::size_t line = 0;  // in its file, for messages
};

struct Roster {
    std::filesystem::path path;
    std::vector<Unit> units;  // sorted by id

    [[nodiscard]] const Unit* find(NodeId id) const;
    [[noreturn]] void fail(const Unit& unit, std::string_view why) const;  // throws InputError
};

// Columns: id and role; and, if you like, x_m and y_m, or latitude and longitude. Throws InputError.
[[nodiscard]] Roster read_roster(const std::filesystem::path& path);
// Every unit needs a place.
void write_site_plan(const Roster& roster);

}  // namespace emberline
