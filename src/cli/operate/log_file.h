// A log in a file of its own, to review or to carry to another node.
#pragma once

#include <fstream>

#include "cli/frame/output.h"
#include "cli/operate/log_writer.h"
#include "cli/operate/stopped_node.h"

namespace emberline {

// CSV or GeoJSON if the name ends so, and otherwise JSON Lines. The file appears only once it is whole and
// synced.
class LogExport {
public:
    LogExport(const std::filesystem::path& path, Output& output, Directory units = {},
              FormerRoster past = {});
    ~LogExport();
    LogExport(const LogExport&) = delete;
    LogExport& operator=(const LogExport&) = delete;

    void add(const LogLine& line, LogIndex newest);
    std::uint64_t finish();  // gives the number of entries

private:
    std::filesystem::path path_;
    std::filesystem::path draft_;
    Output& output_;
    std::ofstream file_;
    LogWriter writer_;
    std::uint64_t count_ = 0;
};

// Gives the number of entries. If it throws, the node ignores whatever it had written.
std::uint64_t import_log(const std::filesystem::path& path, StoppedNode& folder, Output& output);

[[nodiscard]] LogHash hash_in_log_file(const std::filesystem::path& path, LogIndex index, Output& output);

}  // namespace emberline
