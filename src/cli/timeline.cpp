#include <fmt/format.h>

#include <list>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/frame/wording.h"
#include "cli/operate/log_file.h"
#include "cli/timeline/merge.h"
#include "cli/timeline/timeline_file.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

struct TimelineOptions {
    std::vector<fs::path> sources;
    std::vector<fs::path> files;
    bool is_all = false;
};

// A running console is exported to a draft beside `file`, which is gone once the source closes it.
TimelineSource open_source(const fs::path& source, const fs::path& file, Output& output) {
    if (!fs::is_directory(source)) {
        return {source, source.string()};
    }
    const NodeTarget node{source};
    LogExport copy{file.string() + ".logbook", output};
    std::ignore = copy.add_all(node, {.stale = true});
    return {copy.end_draft(), source.string()};
}

ExitCode write_timeline(const TimelineOptions& options, Output& output) {
    if (std::set(options.files.begin(), options.files.end()).size() < options.files.size()) {
        throw InputError("--out names a file twice");
    }
    std::list<TimelineFile> files{options.files.begin(), options.files.end()};
    std::vector<TimelineSource> sources;
    std::ranges::transform(options.sources, std::back_inserter(sources), [&](const fs::path& source) {
        return open_source(source, options.files.front(), output);
    });
    TimelineMerge merge{std::move(sources), options.is_all};
    if (merge.skipped() > 0) {
        output.note(
            fmt::format("This incident began after index {}. For earlier rows, add --all.", merge.skipped()));
    }
    std::size_t rows = 0;
    const std::vector<std::string> gaps = merge.run([&](const TimelineRow& row, double progress) {
        for (TimelineFile& file : files) {
            file.add(row, merge.units());
        }
        ++rows;
        output.progress(progress, "merging");
    });
    std::vector<std::string> names;
    for (TimelineFile& file : files) {
        file.finish(merge.mesh(), gaps);
        std::ranges::move(file.names(), std::back_inserter(names));
    }
    output.result({{"rows", rows}, {"files", names}, {"gaps", gaps}},
                  fmt::format("Wrote {} to {}{}{}", counted(rows, "row"),
                              printable(fmt::to_string(fmt::join(names, " and "))), gaps.empty() ? "" : "\n",
                              fmt::join(gaps, "\n")));
    return gaps.empty() ? ExitCode::ok : ExitCode::undecided;
}

}  // namespace

void add_timeline_command(Command program) {
    Command command =
        program.subcommand({"timeline", "Merge the consoles' logbooks into one record of the incident.",
                            "emberline log export base.logbook    # at each console\n"
                            "emberline timeline *.logbook --out review.html --out review.csv"});
    auto& options = command.state<TimelineOptions>();
    command
        .option("SOURCE", options.sources,
                "A .logbook or .jsonl from `emberline log export`, or a running console's data folder")
        .required();
    command.option("--out", options.files, "Ends in .csv or .html; give it twice for both").required();
    command.flag("--all", options.is_all, "Put earlier incidents in it too");
    command.on_run([&options](Output& output) { return write_timeline(options, output); });
}

}  // namespace emberline
