#pragma once

#include <optional>
#include <ostream>

#include "cli/operate/log_map.h"
#include "table/csv_writer.h"

namespace emberline {

[[nodiscard]] std::string targets_of(const Entry& entry);  // as "7 9", or "zone:north"
// As "done: gate-7, 9; failed: gate-8 (jammed)".
[[nodiscard]] std::string receipts_in_words(const Entry& entry, const EntryRecord& record);

// Writes entries as "text", "csv", "geojson" or "jsonl". In all but the last a command's bytes are made
// harmless.
class LogWriter {
public:
    LogWriter(std::ostream& out, std::string format, Directory units, FormerRoster past = {});

    void write(const LogLine& line);
    // Throws std::system_error if anything could not be written.
    void flush();
    void finish();  // likewise, after the last entry

private:
    std::ostream& out_;
    std::string format_;
    Directory units_;
    FormerLabels former_labels_;
    std::optional<CsvWriter> table_;
    std::optional<LogMap> map_;
};

}  // namespace emberline
