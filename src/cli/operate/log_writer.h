#pragma once

#include <optional>
#include <ostream>

#include "daemon/api/documents.h"
#include "table/csv_writer.h"

namespace emberline {

// Writes entries as "text", "csv" or "jsonl". In the first two a command's bytes are made harmless.
class LogWriter {
public:
    LogWriter(std::ostream& out, std::string format);

    void write(const LogLine& line);
    // Throws std::system_error if anything could not be written.
    void flush();

private:
    std::ostream& out_;
    std::string format_;
    std::optional<CsvWriter> table_;
};

}  // namespace emberline
