#pragma once

#include <ostream>

#include "core/port/former_roster.h"
#include "daemon/api/log_line.h"

namespace emberline {

// Throws InputError if there are none.
void require_places(const Directory& units);

// Writes entries as GeoJSON (RFC 7946): a point for each target of each command, where the roster had it.
class LogMap {
public:
    // The first two must outlive it.
    LogMap(std::ostream& out, const Directory& units, FormerRoster past);

    void write(const LogLine& line);
    void finish();

private:
    void write_feature(const std::optional<Degrees>& place, const Document& properties);

    std::ostream& out_;
    const Directory& units_;
    FormerRoster past_;
    bool is_first_ = true;
};

}  // namespace emberline
