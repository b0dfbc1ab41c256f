// Reads an entry back from the API or from an exported log.
#pragma once

#include "daemon/api/documents.h"
#include "daemon/logbook/entry_record.h"

namespace emberline {

// What entry_document() was made from.
struct LogLine {
    MeshId mesh{};
    Entry entry;
    Freshness freshness;
    std::optional<EntryRecord> record;
};
// What add_giving() wrote, and the topic.
void read_giving(const nlohmann::json& document, Entry& entry);
// Throws InputError.
[[nodiscard]] LogLine parse_log_line(std::string_view line);

}  // namespace emberline
