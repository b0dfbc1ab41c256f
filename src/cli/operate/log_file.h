// A log in a file of its own, to review or to carry to another node.
#pragma once

#include "cli/frame/output.h"
#include "cli/operate/draft_file.h"
#include "cli/operate/log_source.h"
#include "cli/operate/log_writer.h"
#include "cli/operate/stopped_node.h"

namespace emberline {

// CSV, GeoJSON or a logbook if the name ends so, and otherwise JSON Lines.
class LogExport {
public:
    LogExport(const std::filesystem::path& path, Output& output, Directory units = {},
              FormerRoster past = {});

    void add(const LogLine& line, LogIndex newest);
    // In place of add(): the node's log, with its times and receipts.
    [[nodiscard]] LogExtent add_all(const NodeTarget& node, LogRange range);
    // In place of finish(), for one who only reads it back.
    [[nodiscard]] const std::filesystem::path& end_draft();
    std::uint64_t finish();  // gives the number of entries

private:
    std::string format_;
    Output& output_;
    DraftFile file_;
    LogWriter writer_;
    std::uint64_t count_ = 0;
};

// Gives the number of entries. If it throws, the node ignores whatever it had written.
std::uint64_t import_log(const std::filesystem::path& path, StoppedNode& folder, Output& output);

[[nodiscard]] LogHash hash_in_log_file(const std::filesystem::path& path, LogIndex index, Output& output);

}  // namespace emberline
