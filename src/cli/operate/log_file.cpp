#include "cli/operate/log_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>

#include "core/base/require.h"
#include "core/service/read/transfer.h"
#include "table/text.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t entries_per_write = 4096;                // a few megabytes at most
constexpr std::size_t line_bytes_max = std::size_t{1} << 24U;  // a receipt from each of 65,535 units fits

[[noreturn]] void cannot(std::string_view action, const fs::path& path) {
    throw InputError(
        fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno)));
}

std::ofstream create_file(const fs::path& path) {
    std::ofstream file{path, std::ios::binary};
    if (!file) {
        cannot("write", path);
    }
    return file;
}

// Any InputError, `on_entry`'s too, is given the file's name and line.
void read_log_file(const fs::path& path, Output& output, const std::string& activity,
                   const std::function<void(const LogLine&)>& on_entry) {
    std::ifstream file{path, std::ios::binary};
    std::error_code unknown_size;
    const auto size = static_cast<double>(fs::file_size(path, unknown_size));
    std::vector<char> buffer(line_bytes_max);
    std::size_t number = 1;
    for (double done = 0; file.getline(buffer.data(), std::ssize(buffer)); ++number) {
        // NOLINTNEXTLINE(readability-redundant-string-cstr): the line ends before the buffer does
        const std::string_view text{buffer.data()};
        try {
            if (text.find_first_not_of(" \t\r") != std::string_view::npos) {
                on_entry(parse_log_line(text));
            }
        } catch (const InputError& error) {
            throw InputError(fmt::format("{}, line {}: {}", path.string(), number, error.what()));
        }
        done += static_cast<double>(file.gcount());
        output.progress(done / size, activity);
    }
    if (!file.is_open() || file.bad()) {
        cannot("read", path);
    }
    if (!file.eof()) {
        throw InputError(fmt::format("{}, line {}: too long to be an entry", path.string(), number));
    }
}

// A name must not promise a format that the file does not have. An ending with digits, such as a date,
// promises none.
std::string format_named_by(const fs::path& path) {
    const std::string ending = boost::to_lower_copy(path.extension().string());
    if (ending == ".csv" || ending == ".geojson") {
        return ending.substr(1);
    }
    constexpr std::array fitting{"", ".jsonl", ".ndjson", ".json", ".txt", ".log", ".bak"};
    if (std::ranges::count(fitting, ending) == 0 && std::ranges::none_of(ending, boost::is_digit())) {
        throw InputError(
            fmt::format("cannot write a {} file. End the name in .csv for a spreadsheet, in .geojson for a "
                        "map, or in .jsonl for a program or `emberline log import`",
                        printable(ending)));
    }
    return "jsonl";
}

// An earlier export may be the only copy of a longer log.
fs::path draft_for(const fs::path& path, const Directory& units) {
    if (format_named_by(path) == "geojson") {  // before anything is made
        require_places(units);
    }
    if (fs::exists(path)) {
        throw InputError(path.string() + " exists already. Choose another name, or remove it first.");
    }
    return path.string() + ".part";
}

}  // namespace

LogExport::LogExport(const fs::path& path, Output& output, Directory units, FormerRoster past)
    : path_(path),
      draft_(draft_for(path, units)),
      output_(output),
      file_(create_file(draft_)),
      writer_(file_, format_named_by(path), std::move(units), std::move(past)) {}

LogExport::~LogExport() {
    std::error_code gone_already;
    fs::remove(draft_, gone_already);
}

void LogExport::add(const LogLine& line, LogIndex newest) {
    writer_.write(line);
    if (++count_ % entries_per_write == 0) {
        writer_.flush();
        output_.progress(static_cast<double>(line.entry.index) / static_cast<double>(newest), "exporting");
    }
}

std::uint64_t LogExport::finish() {
    writer_.finish();
    File{draft_, O_RDONLY}.sync();
    fs::rename(draft_, path_);
    sync_folder(fs::absolute(path_).parent_path());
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
