// What a console knows of an entry beyond the log's own fields.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "daemon/logbook/day_clock.h"

namespace emberline {

struct EntryRecord {
    std::string time;  // in UTC, as 2027-01-05T13:36:13Z; empty if unknown
    NodeId clock{};    // the console whose machine's clock gave it
    bool estimated = false;
    std::string receipts;  // a command's `receipts` in JSON; empty if this node has none
};

[[nodiscard]] std::string utc_text(DayTime time);
// As "clock of console 1, estimated"; empty if there is no time.
[[nodiscard]] std::string time_source(const EntryRecord& record);

void add_record(nlohmann::ordered_json& entry, const EntryRecord& record);
// Nothing if the entry has none of those fields. Throws nlohmann::json::exception.
[[nodiscard]] std::optional<EntryRecord> record_in(const nlohmann::json& entry);

}  // namespace emberline
