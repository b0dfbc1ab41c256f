#pragma once

#include <list>

#include "cli/operate/draft_file.h"
#include "cli/timeline/row.h"
#include "core/port/directory.h"
#include "table/csv_writer.h"

namespace emberline {

// A timeline as a table if the name ends in .csv, or as a page that needs no other file if it ends in .html.
// A long page goes on in NAME-2.html, and so on.
class TimelineFile {
public:
    // A phone's browser needs several times a page's size in memory.
    explicit TimelineFile(std::filesystem::path path, std::streamoff page_bytes_max = 32'000'000);

    void add(const TimelineRow& row, const Directory& units);
    // Both forms say what the timeline lacks, since a file outlives the command's own words.
    void finish(MeshId mesh, const std::vector<std::string>& gaps);
    [[nodiscard]] std::vector<std::string> names() const;

private:
    [[nodiscard]] std::filesystem::path path_of(std::size_t part) const;  // from 1
    void begin_page();

    std::filesystem::path path_;
    std::streamoff page_bytes_max_;
    std::list<DraftFile> parts_;
    std::optional<CsvWriter> table_;
    std::streamoff page_bytes_ = 0;  // of its rows
};

}  // namespace emberline
