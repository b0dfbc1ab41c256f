#include "daemon/logbook/entry_record.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

namespace emberline {

std::string utc_text(DayTime time) {
    const std::tm parts = fmt::gmtime(std::chrono::system_clock::to_time_t(time));
    return fmt::format("{:%FT%TZ}", parts);
}

std::string time_source(const EntryRecord& record) {
    return record.time.empty() ? ""
                               : fmt::format("clock of console {}{}", fmt::underlying(record.clock),
                                             record.estimated ? ", estimated" : "");
}

void add_record(nlohmann::ordered_json& entry, const EntryRecord& record) {
    using Json = nlohmann::ordered_json;
    entry["time"] = record.time.empty() ? Json{} : Json(record.time);
    entry["time_clock"] = record.time.empty() ? Json{} : Json(record.clock);
    entry["time_estimated"] = record.estimated;
    entry["receipts"] = record.receipts.empty() ? Json{} : Json::parse(record.receipts);
}

std::optional<EntryRecord> record_in(const nlohmann::json& entry) {
    const auto time = entry.find("time");
    if (time == entry.end()) {
        return std::nullopt;
    }
    EntryRecord record;
    if (!time->is_null()) {
        record = {.time = *time, .clock = entry.at("time_clock"), .estimated = entry.at("time_estimated")};
    }
    if (const nlohmann::json& receipts = entry.at("receipts"); !receipts.is_null()) {
        record.receipts = receipts.dump();
    }
    return record;
}

}  // namespace emberline
