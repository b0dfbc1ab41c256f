#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "cli/frame/wording.h"
#include "cli/operate/log_file.h"
#include "cli/operate/log_source.h"
#include "core/base/names.h"
#include "core/service/read/transfer.h"
#include "field/naming.h"
#include "field/provision.h"
#include "tools/commands.h"
#include "tools/in_force.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

struct SuccessorOptions {
    NodeTarget node;
    fs::path roster;
    fs::path folder;
    std::vector<NodeId> not_founders;
    std::optional<int> slowdown;
    std::optional<std::string> abandoned;
    std::optional<LogIndex> lost_through;
    bool demands_proof = false;
};

std::string warning(MeshId old_mesh, LogIndex entries) {
    return fmt::format(
        "THIS ABANDONS MESH {0} FOR GOOD. Do it only if its register is stolen, or no node can fill a gap.\n"
        "For lost voters, or a halt, use `emberline go-on`.\n"
        "  - The successor inherits this node's log, which ends at index {1}.\n"
        "  - ANY LATER COMMAND IS LOST, EVEN IF IT WAS ACCEPTED OR ACTED ON. Choose the node with the "
        "longest log.\n"
        "  - Old and new nodes cannot hear each other. Any old node left running keeps obeying the old "
        "mesh.\n"
        "  - No unit keeps its wanted position, and no sector stays held.\n"
        "  - Every unit needs its new bundle and an empty data folder, and every application a new cursor.\n"
        "Nothing was done. To go ahead, repeat this with --abandon-mesh {0}",
        hex_name(old_mesh), entries);
}

std::string instructions(const Bundle& mesh, const fs::path& folder) {
    return fmt::format(
        "Mesh {0} succeeds mesh {1}, and inherits its log through index {2}. Founders: {3}.\n"
        "On every unit: stop the node, and install its bundle from {4}, which moves its data folder aside.\n"
        "Start none before all are installed: `install` says if a unit has entries that would be lost.\n"
        "On the founders at least, before starting: emberline log import {4}/{5} --bundle BUNDLE --data DATA",
        hex_name(mesh.config.mesh), hex_name(mesh.predecessor.value()), mesh.config.inheritance.entries,
        listed(founders_of(mesh.config)), printable(folder.string()), inherited_log_file);
}

std::string to_give_again(const InForce& in_force) {
    const std::string lines = in_force.in_words(std::numeric_limits<std::size_t>::max());
    return lines.empty()
               ? ""
               : "The successor begins a new incident, so no unit keeps a wanted position, and no sector "
                 "is held.\nOnce it runs, give again those of these that are still wanted:\n" +
                     lines;
}

struct Settings {
    int slowdown = 1;
    bool demands_proof = false;
    Dictionary dictionary;  // the inherited entries need it
};

Settings settings_of(const NodeTarget& node) {
    if (!node.bundle()) {
        const nlohmann::json status = node.ask("GET", "/v1/status");
        return {
            status.value("provisioned_slowdown", status.at("radio").at("slowdown")),
            status.at("demands_proof"),
            status.value("dictionary_bytes", 0) > 0
                ? Dictionary{bytes_from_hex(node.ask("GET", "/v1/dictionary").at("hex").get<std::string>())}
                : Dictionary{}};
    }
    const NodeConfig config = read_bundle(*node.bundle()).config;
    return {config.radio.slowdown, config.credentials.policy.demands_proof, config.dictionary};
}

// Copies the chosen node's log, checking it, and makes it `mesh`'s inheritance, hashed for mesh `heir`.
LogExtent inherit_log(const NodeTarget& node, Bundle& mesh, MeshId heir, LogExport& copy, InForce& in_force,
                      Output& output) {
    std::optional<LogChain> chain;
    std::vector<LogIndex> overridden;
    const LogIndex began_at = log_extent(node).incident_began_at;
    const LogExtent extent = read_log(node, {.from = 1, .stale = true, .ends_at_damage = true}, output,
                                      [&](const LogLine& line, LogIndex newest) {
                                          if (!chain) {
                                              chain.emplace(line.mesh, heir);
                                              mesh.predecessor = line.mesh;
                                          }
                                          chain->add(line.entry);
                                          if (line.entry.verdict == Verdict::forged) {
                                              mesh.config.inherited_forged.push_back(line.entry.index);
                                          } else if (line.entry.verdict == Verdict::overridden) {
                                              overridden.push_back(line.entry.index);
                                          }
                                          copy.add(line, newest);
                                          if (line.entry.index > began_at) {
                                              in_force.add(line);
                                          } else if (line.entry.index == began_at) {
                                              in_force.open_with(line.entry);
                                          }
                                      });
    if (!chain && extent.known > 0 && extent.is_running) {
        throw InputError(
            "that node has delivered none of the entries that it knows of; stop it, and give --bundle too");
    }
    if (!chain && extent.is_salvaged) {
        throw InputError(
            "that data folder is damaged, and its first entry cannot be read: use another node's log");
    }
    if (!chain) {
        throw InputError(
            "that node's log is empty; for a new mesh with no history, use `emberline provision`");
    }
    mesh.config.inheritance = chain->inheritance();
    mesh.config.former_roster = read_past_zones(node, mesh.config.inheritance.entries);
    mesh.config.former_roster.overridden = std::move(overridden);
    return extent;
}

void require_no_known_loss(const SuccessorOptions& options, LogIndex inherited, LogIndex known) {
    if (known > inherited && options.lost_through.value_or(0) < known) {
        throw CommandFailure(
            ExitCode::negative,
            fmt::format(
                "ENTRIES {0} TO {1} WOULD BE LOST: that node knows of them, but its log ends at index {2}.\n"
                "Nothing was done. Let it catch up, or choose another node. If none has a longer log, add "
                "--lose-through {1}",
                inherited + 1, known, inherited));
    }
}

// The successor that the same command has made in that folder, if it has.
std::optional<Bundle> made_already(const fs::path& folder, const Bundle& wanted, const Roster& roster,
                                   std::span<const NodeId> not_founders, ProofPolicy policy) {
    if (!holds_mesh(folder)) {
        return std::nullopt;
    }
    const Register known = read_register(folder);
    const auto is_same_unit = [](const auto& registered, const Unit& unit) {
        return registered.first == unit.id && registered.second == unit.role;
    };
    const bool is_same =
        known.mesh.predecessor == wanted.predecessor &&
        known.mesh.config.inheritance == wanted.config.inheritance &&
        known.mesh.config.radio.slowdown == wanted.config.radio.slowdown &&
        std::ranges::equal(known.roles, roster.units, is_same_unit) &&
        name_units({}, roster, {}).directory.units == known.names.units &&
        std::ranges::find_first_of(not_founders, founders_of(known.mesh.config)) == not_founders.end() &&
        known.authority.policy.demands_proof == policy.demands_proof && exists(folder / inherited_log_file);
    return is_same ? std::optional{known.mesh} : std::nullopt;
}

ExitCode start_successor(const SuccessorOptions& options, Output& output) {
    const Roster roster = read_roster(options.roster);
    roster.require_trusted_labels();
    const Settings old = settings_of(options.node);
    Bundle mesh = draw_mesh(roster, options.not_founders, options.slowdown.value_or(old.slowdown));
    mesh.config.dictionary = old.dictionary;
    // The copy waits beside the folder, which must be empty when the mesh is founded.
    const fs::path copy_path = (fs::weakly_canonical(fs::absolute(options.folder)) / "")
                                   .parent_path()
                                   .concat("-unfinished-")
                                   .concat(inherited_log_file);
    fs::remove(copy_path);
    LogExport copy{copy_path, output};
    // A folder that holds a mesh gets no other, so only that one's hash is of use.
    const MeshId heir =
        holds_mesh(options.folder) ? read_register(options.folder).mesh.config.mesh : mesh.config.mesh;
    InForce in_force{options.node};
    const LogExtent extent = inherit_log(options.node, mesh, heir, copy, in_force, output);
    require_no_known_loss(options, mesh.config.inheritance.entries, extent.known);
    if (options.abandoned != hex_name(mesh.predecessor.value())) {
        throw CommandFailure(ExitCode::negative, warning(*mesh.predecessor, mesh.config.inheritance.entries));
    }
    const ProofPolicy policy{options.demands_proof || old.demands_proof};
    if (const std::optional<Bundle> made =
            made_already(options.folder, mesh, roster, options.not_founders, policy)) {
        mesh = *made;
    } else {
        const auto progress = [&](std::size_t written, std::size_t total) {
            output.progress(static_cast<double>(written) / static_cast<double>(total), "writing bundles");
        };
        found_mesh(mesh, roster, options.folder, progress, policy, [&] {
            copy.finish();
            // No rename reaches a folder that is a stick's own root.
            fs::copy_file(copy_path, options.folder / inherited_log_file);
            File{options.folder / inherited_log_file, O_RDONLY}.sync();
            fs::remove(copy_path);
            sync_folder(options.folder);
        });
    }
    output.result({{"mesh", hex_name(mesh.config.mesh)},
                   {"predecessor", hex_name(*mesh.predecessor)},
                   {"entries", mesh.config.inheritance.entries},
                   {"founders", founders_of(mesh.config)},
                   {"log", options.folder / inherited_log_file},
                   {"give_again", in_force.document()}},
                  to_give_again(in_force) + instructions(mesh, options.folder));
    return ExitCode::ok;
}

}  // namespace

void add_successor_command(Command program) {
    Command command = program.subcommand(
        {"successor",
         "LAST RESORT: abandon a mesh whose register is stolen, and start a new one from one node's log.",
         "emberline successor survivors.csv --data data/7 --out bundles-2"});
    auto& options = command.state<SuccessorOptions>();
    command.option("ROSTER", options.roster, "The units that will form the new mesh").required();
    command.option("--out", options.folder, "A new folder for their bundles").required();
    command.option("--not-founders", options.not_founders, "Nodes that must not found the new mesh");
    command
        .option("--slowdown", options.slowdown, "As for `provision`, if it is to differ from the old mesh's")
        .between(1, slowdown_max);
    command
        .option("--abandon-mesh", options.abandoned,
                "The old mesh's id. Without it, this only says what would be lost")
        .value_name("ID");
    command
        .option("--lose-through", options.lost_through,
                "Go ahead although the node lacks entries up to this index")
        .value_name("INDEX");
    command.flag("--require-proof", options.demands_proof,
                 "As for `provision`, if the old mesh did not require it");
    options.node.add_options_for_stopped_too(command);
    command.on_run([&options](Output& output) { return start_successor(options, output); });
}

}  // namespace emberline
