#pragma once

#include "scenario/roster.h"

namespace emberline {

// A unit's zones as a roster lists them. Throws InputError, with words that follow the name of the list.
[[nodiscard]] std::vector<std::string> parse_zones(std::string_view list);

// A roster's columns of names, zones and kinds. All may be left out.
class LabelColumns {
public:
    LabelColumns(const CsvReader& table, Roster& roster);
    // A name that `--to` could not take is left out, and its line noted in the roster.
    [[nodiscard]] UnitLabel read(const CsvReader& table, NodeId id) const;

private:
    [[nodiscard]] std::vector<std::string> read_zones(const CsvReader& table) const;
    [[nodiscard]] std::string read_kind(const CsvReader& table) const;

    Roster& roster_;
    std::optional<CsvColumn> name_;
    std::optional<CsvColumn> zones_;
    std::optional<CsvColumn> kind_;
    bool may_be_utm_;
};

}  // namespace emberline
