#include "cli/operate/log_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <nlohmann/json.hpp>

#include "cli/operate/line_reader.h"
#include "cli/operate/logbook_head.h"
#include "core/base/require.h"
#include "core/service/read/transfer.h"
#include "daemon/logbook/day_clock.h"
#include "table/text.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t entries_per_write = 4096;  // a few megabytes at most

// Any InputError, `on_entry`'s too, is given the file's name and line.
void read_log_file(const fs::path& path, Output& output, const std::string& activity,
                   const std::function<void(const LogLine&)>& on_entry) {
    LineReader lines{path};
    while (const std::optional<std::string_view> text = lines.next()) {
        try {
            on_entry(parse_log_line(*text));
        } catch (const InputError& error) {
            lines.fail(error.what());
        }
        output.progress(lines.progress(), activity);
    }
}

// A name must not promise a format that the file does not have. An ending with digits, such as a date,
// promises none.
std::string format_named_by(const fs::path& path, const Directory& units) {
    const std::string ending = boost::to_lower_copy(path.extension().string());
    if (ending == ".geojson") {  // before anything is made
        require_places(units);
    }
    if (ending == ".csv" || ending == ".geojson" || ending == ".logbook") {
        return ending.substr(1);
    }
    constexpr std::array fitting{"", ".jsonl", ".ndjson", ".json", ".txt", ".log", ".bak"};
    if (std::ranges::count(fitting, ending) == 0 && std::ranges::none_of(ending, boost::is_digit())) {
        throw InputError(fmt::format(
            "cannot write a {} file. End the name in .csv for a spreadsheet, in .geojson for a "
            "map, in .logbook for `emberline timeline`, or in .jsonl for a program or `emberline log import`",
            printable(ending)));
    }
    return "jsonl";
}

}  // namespace

LogExport::LogExport(const fs::path& path, Output& output, Directory units, FormerRoster past)
    : format_(format_named_by(path, units)),
      output_(output),
      file_(path),
      writer_(file_.out(), format_ == "logbook" ? "jsonl" : format_, std::move(units), std::move(past)) {}

void LogExport::add(const LogLine& line, LogIndex newest) {
    writer_.write(line);
    if (++count_ % entries_per_write == 0) {
        writer_.flush();
        output_.progress(static_cast<double>(line.entry.index) / static_cast<double>(newest), "exporting");
    }
}

LogExtent LogExport::add_all(const NodeTarget& node, LogRange range) {
    const bool is_logbook = format_ == "logbook";
    const bool is_current = node.bundle() || is_seen_current(node);
    file_.out() << (is_logbook ? read_logbook_head(node) : "");
    range.with_record = true;
    // The others are copies, to import or to merge.
    range.of_this_incident = range.of_this_incident && (format_ == "csv" || format_ == "geojson");
    range.stale =
        range.stale || is_logbook;  // a cut-off console has the most to tell, and others have the log
    LogExtent log = read_log(node, range, output_, std::bind_front(&LogExport::add, this));
    log.is_out_of_touch = !is_current;
    Document end{{"newest_index", log.known}, {"lagging", log.is_lagging() || !log.is_running}};
    if (log.is_running && log.is_console) {
        end["running_at"] = utc_text(std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now()));
    }
    file_.out() << (is_logbook ? to_line(end) : "");
    return log;
}

const fs::path& LogExport::end_draft() {
    writer_.finish();
    return file_.draft();
}

std::uint64_t LogExport::finish() {
    writer_.finish();
    file_.finish();
    return count_;
}

std::uint64_t import_log(const fs::path& path, StoppedNode& folder, Output& output) {
    std::optional<LogImport> import;
    WriteBatch batch;
    std::uint64_t count = 0;
    read_log_file(path, output, "importing", [&](const LogLine& line) {
        if (!import) {
            folder.install();
            import.emplace(folder.bundle.config, folder.store.recover(), folder.store, line.mesh);
        }
        import->add(line.entry, batch);
        if (++count % entries_per_write == 0) {
            folder.store.write(std::exchange(batch, {}));
        }
    });
    if (!import) {
        throw InputError(path.string() + " holds no entries");
    }
    import->finish(batch);
    folder.store.write(batch);
    return count;
}

LogHash hash_in_log_file(const fs::path& path, LogIndex index, Output& output) {
    std::optional<LogHash> hash;
    read_log_file(path, output, "comparing", [&](const LogLine& line) {
        if (line.entry.index == index) {
            hash = line.entry.hash;
        }
    });
    if (!hash) {
        throw InputError(fmt::format("{} lacks entry {}", path.string(), index));
    }
    return *hash;
}

}  // namespace emberline
