// The two columns that place a roster's units: metres on any flat grid, or degrees on the globe.
#pragma once

#include <map>

#include "scenario/roster.h"
#include "table/csv_reader.h"

namespace emberline {

class PlaceColumns {
public:
    explicit PlaceColumns(const CsvReader& table);

    // The current row's place, in the table's own unit. Nothing if the row or the table gives none.
    [[nodiscard]] std::optional<Point> read(const CsvReader& table);
    // Why the places, as read, may not be in the unit that the columns suggest; empty if nothing says so.
    [[nodiscard]] std::string doubt_of(const Roster& roster) const;
    [[nodiscard]] bool names_unit() const { return !east_ || in_degrees_ || names_metres_; }
    // Projects degrees onto a flat map around the middle of the field.
    void convert_to_metres(Roster& roster) const;

private:
    [[nodiscard]] std::string doubt_of_grid(const Roster& roster) const;

    std::optional<CsvColumn> east_;
    std::optional<CsvColumn> north_;
    // A table with degrees may have a map program's own columns too, which need not follow each other's
    // edits.
    std::optional<CsvColumn> grid_east_;
    std::optional<CsvColumn> grid_north_;
    std::optional<CsvColumn> shape_;            // or both in one, as "POINT (X Y)"
    std::map<std::size_t, Point> grid_places_;  // by line
    bool in_degrees_ = false;
    bool has_minutes_ = false;  // by the header
    bool is_split_ = false;     // over more than two columns
    bool names_metres_ = false;
};

}  // namespace emberline
