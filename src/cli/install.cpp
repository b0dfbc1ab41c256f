#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bundle/data_folder.h"
#include "bundle/handover.h"
#include "bundle/installation.h"
#include "bundle/installation_nonce.h"
#include "bundle/passed_events.h"
#include "cli/commands.h"
#include "cli/operate/log_file.h"
#include "cli/operate/stopped_node.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/service/read/transfer.h"
#include "field/provision.h"

namespace emberline {
namespace {

struct InstallOptions {
    std::filesystem::path source;
    std::filesystem::path folder = "/var/lib/emberline/bundle";  // where the systemd unit looks
};

// `successor` sees one unit's log. Every other survivor's passes through here.
// Gives the owner of the unit's data, if that is of the mesh which the bundle's succeeds.
std::optional<NodeConfig> require_no_lost_entries(const InstallOptions& options,
                                                  const std::filesystem::path& data, Output& output) {
    const Bundle next = read_bundle(options.source);
    std::optional<NodeConfig> owner;
    const LogIndex inherited = next.config.inheritance.entries;
    LogIndex last = 0;
    LogIndex newest = 0;
    std::optional<LogIndex> differs_at;
    try {
        owner = next.predecessor ? owner_of_data(data, options.folder) : std::nullopt;
        if (!owner || owner->mesh != next.predecessor) {
            return std::nullopt;
        }
        const Store store{data, owner->mesh, owner->id};
        SavedLog log{*owner, store.recover(), store};
        last = log.delivered();
        newest = log.newest();
        if (log.is_salvaged() && newest <= inherited) {
            throw InputError("its data folder has been damaged");
        }
        if (const LogIndex shared = std::min(last, inherited); shared >= log.first_index()) {
            const auto copy = weakly_canonical(absolute(options.source) / ".." / inherited_log_file);
            if (hash_in_log_file(copy, shared, output) != log.entry(shared).hash) {
                differs_at = shared;
            }
        }
    } catch (const InputError& error) {
        throw InputError(fmt::format(
            "cannot tell whether this unit has entries that the successor lacks: {}. That takes a stopped "
            "node, and the successor's log beside the bundle. To go ahead unchecked, move the files in {} "
            "aside",
            error.what(), data.string()));
    }
    if (differs_at) {
        throw CommandFailure(
            ExitCode::negative,
            fmt::format(
                "THIS UNIT HAS ANOTHER HISTORY: it ends at entry {}, and differs from the successor's "
                "at or before entry {}.\nNothing was done. Export its log. To give its side up, "
                "move the files in {} aside, and run this again",
                last, *differs_at, printable(data.string())));
    }
    if (newest > std::max(last, inherited)) {
        throw CommandFailure(
            ExitCode::negative,
            fmt::format(
                "ENTRIES {} TO {} WOULD BE LOST: this unit was still fetching the log up to there, and "
                "the successor lacks them.\nNothing was done. Let it catch up beside the other "
                "survivors, and make the successor again, from this unit. To give them up, move the files in "
                "{} "
                "aside, and run this again",
                inherited + 1, newest, printable(data.string())));
    }
    if (last > inherited) {
        throw CommandFailure(
            ExitCode::negative,
            fmt::format("ENTRIES {} TO {} WOULD BE LOST: this unit has them, and the successor does not.\n"
                        "Nothing was done. Make the successor again, from this unit. To give them up, move "
                        "the files in {} aside, and run this again",
                        inherited + 1, last, printable(data.string())));
    }
    return owner;
}

// A node can run with any --data, so that no folder lies beside its bundle does not mean that it has none.
void require_none_lost_elsewhere(const InstallOptions& options, const std::filesystem::path& beside,
                                 Output& output) {
    if (!is_in_predecessor_of(options.source, options.folder)) {
        return;
    }
    const std::filesystem::path noted = last_data_folder(options.folder).value_or("");
    if (exists(noted)) {
        if (noted != beside) {
            require_no_lost_entries(options, noted, output);
        }
        return;
    }
    const std::filesystem::path data = noted.empty() ? beside : noted;
    const bool is_beside = noted.empty() ? exists(beside) : owner_of_data(beside, options.folder).has_value();
    const auto is_its = [&](const std::filesystem::path& kept) {
        return read_seal_copy(kept).value().mesh == read_bundle(options.source).predecessor;
    };
    if (has_been_started(options.folder) && !is_beside &&
        std::ranges::none_of(kept_data_folders(beside), is_its)) {
        throw InputError(fmt::format(
            "cannot tell whether this unit has entries that the successor lacks: its node has run, but {0} "
            "does not exist. Make that a link to its data folder. To go ahead unchecked, make it an empty "
            "folder",
            printable(data.string())));
    }
}

ExitCode run_install(const InstallOptions& options, Output& output) {
    require_whole_bundle(options.source);
    const auto data = weakly_canonical((absolute(options.folder) / ".." / "data").lexically_normal());
    const std::optional<NodeConfig> predecessor = require_no_lost_entries(options, data, output);
    require_none_lost_elsewhere(options, data, output);
    // An earlier successor of the same mesh may have been installed here.
    if (!is_in_mesh_of(options.source, options.folder)) {
        for (const std::filesystem::path& earlier : kept_data_folders(data)) {
            require_no_lost_entries(options, earlier, output);
        }
    }
    const std::filesystem::path last_data = last_data_folder(options.folder).value_or(data);
    const auto kept_data = predecessor ? keep_other_data(data, *predecessor) : std::nullopt;
    const std::optional<std::filesystem::path> kept = keep_other_bundle(options.source, options.folder);
    if (kept) {
        const NodeConfig before = read_bundle_config(*kept).config;
        output.note(fmt::format(
            "This unit was node {} of mesh {}. {}To export its log, give --bundle {}",
            fmt::underlying(before.id), hex_name(before.mesh),
            kept_data ? "" : "Move that node's data folder aside, or the new one will refuse to start. ",
            printable(kept->string())));
    }
    if (kept_data) {
        output.note(fmt::format("The successor has all of this unit's entries. Its old data folder is now {}",
                                printable(kept_data->string())));
    }
    const Bundle bundle = install_bundle(options.source, options.folder);
    std::vector<std::filesystem::path> folders = kept_data_folders(data);
    folders.push_back(last_data);
    if (std::vector<std::string> texts = pass_events(folders, options.folder, bundle, !kept);
        !texts.empty()) {
        std::ranges::transform(texts, texts.begin(), in_quotes);
        output.note(fmt::format(
            "No console is known to have these events of this unit: {}. It will send them in the successor.",
            fmt::join(texts, ", ")));
    }
    if (const Bundle offered = read_bundle(options.source);
        offered.api_token != bundle.api_token || offered.read_token != bundle.read_token) {
        output.note(
            "This unit keeps its own tokens, which are not those in that bundle. One that could not be read "
            "is drawn anew.");
    }
    const NodeConfig& config = bundle.config;
    const std::string mesh = hex_name(config.mesh);
    output.result(
        {{"node", config.id},
         {"role", role_name(config.role)},
         {"mesh", mesh},
         {"founder_entry", bundle.founder_entry},
         {"previous_bundle", kept ? nlohmann::json(kept->string()) : nlohmann::json{}},
         {"folder", options.folder.string()}},
        fmt::format("This unit is now {} {}{} of mesh {}. Its bundle is in {}.\n"
                    "Start it: sudo systemctl restart emberline",
                    role_name(config.role), fmt::underlying(config.id),
                    bundle.founder_entry ? ", a founder" : "", mesh, printable(options.folder.string())));
    return ExitCode::ok;
}

}  // namespace

void add_install_command(Command program) {
    Command command = program.subcommand(
        {"install", "Put a node's bundle on this unit.", "sudo emberline install /media/stick/bundles/214"});
    auto& options = command.state<InstallOptions>();
    command.option("BUNDLE", options.source, "One node's folder, as `provision` wrote it").required();
    command.option("--to", options.folder, "Where the node will read it");
    command.on_run([&options](Output& output) { return run_install(options, output); });
}

}  // namespace emberline
