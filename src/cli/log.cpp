#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operate/log_file.h"
#include "cli/operate/log_source.h"
#include "core/base/names.h"
#include "core/service/read/cursor.h"
#include "core/service/read/transfer.h"

namespace emberline {
namespace {

struct ShowOptions {
    NodeTarget node;
    LogRange range;
    std::optional<std::string> after;
    std::string format = "text";
    bool is_all = false;
};

struct ExportOptions {
    NodeTarget node;
    LogRange range;
    std::filesystem::path file;
    bool is_all = false;
};

struct ImportOptions {
    std::filesystem::path file;
    std::filesystem::path bundle;
    std::filesystem::path data;
};

struct LateStartOptions {
    NodeTarget node;
    std::optional<NodeId> confirmed;
};

void add_stale_flag(Command& command, LogRange& range) {
    command.flag("--stale", range.stale,
                 "Read a node that has not caught up, though its log may end too soon");
}

void begin_after(LogRange& range, const std::string& text) {
    const std::optional<Cursor> cursor = parse_cursor(text);
    if (!cursor) {
        throw InputError(in_quotes(text) + " is not a cursor; --json shows that of each entry");
    }
    range.mesh = hex_name(cursor->mesh);
    range.from = cursor->index + 1;
    range.after_hash = cursor->index > 0 ? std::optional{cursor->hash} : std::nullopt;
}

void add_show(Command& command) {
    auto& options = command.state<ShowOptions>();
    const Option from =
        command.option("--from", options.range.from, "The first index to show").value_name("INDEX");
    command.option("--limit", options.range.limit, "Stop after this many entries");
    command.option("--tail", options.range.tail, "Begin with the last so many");
    command.option("--to", options.range.target, "Only commands to this unit, or to this zone")
        .value_name("UNIT|zone:NAME");
    command.option("--subject", options.range.subject, "Only commands about this").value_name("NAME");
    command.flag("-f,--follow", options.range.follow, "Wait for more, across the node's restarts");
    const Option mesh =
        command.option("--mesh", options.range.mesh, "Refuse any other mesh's log").value_name("ID");
    command.option("--after", options.after, "Begin after the entry with this cursor")
        .value_name("CURSOR")
        .excludes(from)
        .excludes(mesh);
    command.flag("--all", options.is_all, "Begin with earlier incidents");
    add_stale_flag(command, options.range);
    command.option("--format", options.format, "--json means jsonl").one_of({"text", "csv", "jsonl"});
    options.node.add_options_for_stopped_too(command);
    command.on_run([&options](Output& output) {
        if (options.after) {
            begin_after(options.range, *options.after);
        }
        options.range.of_this_incident = !options.is_all;
        options.range.with_record = options.format == "csv";
        if (options.range.with_record) {
            await_node(options.node, options.range, output);
        }
        LogWriter writer{std::cout, output.wants_json() ? "jsonl" : options.format,
                         options.range.with_record ? read_directory(options.node) : Directory{},
                         options.range.with_record ? read_past_zones(options.node) : FormerRoster{}};
        read_log(options.node, options.range, output, [&](const LogLine& line, LogIndex /*newest*/) {
            writer.write(line);
            if (options.range.follow) {
                writer.flush();
            }
        });
        writer.flush();
        return ExitCode::ok;
    });
}

void add_export(Command command) {
    auto& options = command.state<ExportOptions>();
    command
        .option("FILE", options.file,
                "Ends in .csv, .geojson, .logbook for a timeline, or .jsonl, which can be imported")
        .required();
    command.flag("--all", options.is_all, "Put earlier incidents in a table or a map too");
    add_stale_flag(command, options.range);
    options.node.add_options_for_stopped_too(command);
    command.on_run([&options](Output& output) {
        if (!boost::iequals(std::filesystem::path{options.file}.extension().string(), ".logbook")) {
            await_node(options.node, options.range, output);
        }
        options.range.ends_at_damage = true;
        options.range.of_this_incident = !options.is_all;
        LogExport file{options.file, output, read_directory(options.node), read_past_zones(options.node)};
        const LogExtent log = file.add_all(options.node, options.range);
        const std::uint64_t count = file.finish();
        if (!log.is_console) {
            output.note("A relay keeps no times of day and no receipts. For those, export at a console.");
        }
        // A folder that has lost all looks like that of a mesh with no command yet.
        const LogIndex first = std::max(log.first, log.skipped + 1);
        const bool is_unsure =
            log.is_lagging() || log.is_salvaged || (count + log.skipped == 0 && !log.is_caught_up);
        const bool lacks_end = is_unsure || log.known >= first + count;
        const bool complete = first == log.skipped + 1 && !lacks_end;
        const char* const doubt = is_unsure ? ". The mesh may have more: export at another node."
                                            : ". They are only a part of the log.";
        output.result({{"entries", count},
                       {"file", options.file},
                       {"complete", complete},
                       {"first_index", first},
                       {"newest_index", std::max(log.known, first + count - 1)}},
                      fmt::format("Wrote {} entries to {}{}", count, printable(options.file.string()),
                                  complete ? "" : doubt));
        return lacks_end ? ExitCode::undecided : ExitCode::ok;
    });
}

void add_import(Command command) {
    auto& options = command.state<ImportOptions>();
    command.option("FILE", options.file, "JSON Lines from `emberline log export`").required();
    command.option("--bundle", options.bundle, "The stopped node's bundle").required();
    command.option("--data", options.data, "Its data folder; made if missing").required();
    command.on_run([&options](Output& output) {
        StoppedNode folder{options.bundle, options.data};
        folder.require_sound();
        const std::uint64_t count = import_log(options.file, folder, output);
        output.result(
            {{"entries", count}},
            fmt::format("Imported {} entries. The node delivers them once they match the mesh's hash.",
                        count));
        return ExitCode::ok;
    });
}

std::string late_start_warning(const LogExtent& log) {
    return fmt::format(
        "If node {0} lacks any entry, this makes it GIVE UP ALL HISTORY before the present.\n"
        "  - Its applications never get the skipped entries, and it cannot judge a condition on them.\n"
        "  - It loses the entries that it has, too: {1} so far.\n"
        "  - It never votes. `emberline log import` is as quick, and keeps the history.\n"
        "Nothing was done. To go ahead, repeat this with --give-up-history {0}",
        fmt::underlying(log.node), log.delivered + 1 - log.first);
}

ExitCode start_at_present(const LateStartOptions& options, Output& output) {
    const NodeTarget& node = options.node;
    if (const LogExtent log = log_extent(node); options.confirmed != log.node) {
        throw CommandFailure(ExitCode::negative, late_start_warning(log));
    }
    if (node.bundle()) {
        StoppedNode folder{*node.bundle(), node.data()};
        folder.require_sound();
        if (folder.bundle.config.role == Role::console) {
            throw CommandFailure(ExitCode::negative,
                                 "A console must be running for this: only the mesh can tell it whether it "
                                 "would give up retry keys.");
        }
        folder.install();
        folder.store.write(late_start_order());
    } else {
        std::ignore = node.ask("POST", "/v1/start-at-present");
    }
    output.result(
        {{"start_at_present", true}},
        "If this node lacks any entry, it starts at the present. `emberline status` shows its first index "
        "once it has caught up.");
    return ExitCode::ok;
}

void add_start_at_present(Command command) {
    auto& options = command.state<LateStartOptions>();
    command.option("--give-up-history", options.confirmed,
                   "The node's id. Without it, this only says what would be lost");
    options.node.add_options_for_stopped_too(command);
    command.on_run([&options](Output& output) { return start_at_present(options, output); });
}

}  // namespace

void add_log_command(Command program) {
    Command command =
        program.subcommand({"log", "Show, follow, export or import the ordered log.",
                            "emberline log --data data/7 --follow\nemberline log --to gate-7 --tail 5"});
    add_show(command);
    add_export(command.subcommand(
        {"export", "Write a node's log to a file.", "emberline log export log.jsonl --data data/7"}));
    add_import(command.subcommand(
        {"import", "Give a stopped node a copy of the log, so that it need not fetch it by radio.",
         "emberline log import log.jsonl --bundle bundles/8 --data data/8"}));
    add_start_at_present(command.subcommand(
        {"start-at-present", "Make a replacement node give up the history, in place of refilling it.",
         "emberline log start-at-present --data data/8 --give-up-history 8"}));
}

}  // namespace emberline
