#include "field/provision.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "core/base/names.h"
#include "field/add_authority.h"
#include "field/founders.h"
#include "tools/commands.h"

namespace emberline {
namespace {

struct ProvisionOptions {
    std::filesystem::path roster;
    std::filesystem::path folder = "bundles";
    std::vector<NodeId> replace;
    std::vector<NodeId> not_founders;
    std::optional<int> slowdown;
    bool adds_authority = false;
    bool demands_proof = false;
    bool rename = false;
};

std::string describe_founding(const Provisioned& done, const std::string& folder) {
    return fmt::format(
        "New mesh {0}, with a fresh key: {1} in {2}.\n"
        "Founders: {3}. Start these together; the mesh begins once they hear each other.\n"
        "On each unit: sudo emberline install {2}/ID\n"
        "Keep {2}/{4} secret and safe: adding or replacing a node needs it.\n",
        hex_name(done.mesh), counted(done.added.size(), "bundle"), folder, listed(done.founders),
        register_file);
}

std::string describe_extension(const Provisioned& done, const std::string& folder) {
    std::string words =
        fmt::format("Mesh {} in {} has {}.\n", hex_name(done.mesh), folder, counted(done.registered, "node"));
    if (!done.added.empty()) {
        words += fmt::format("Added: {}.\n", listed(done.added));
    }
    if (!done.replaced.empty()) {
        words += fmt::format("Replacement bundles: {}.\n", listed(done.replaced));
    }
    if (!done.voided.empty()) {
        words += fmt::format(
            "The old bundles of {} stop working{} once the new ones are on the air.\n"
            "If one was stolen, do not wait for that: at another console, run `emberline revoke --register "
            "{}`.\n",
            listed(done.voided), done.changes_key ? ", and the mesh changes its key," : "", folder);
    }
    if (!done.voided.empty() && !done.changes_key) {
        words +=
            "They can read along until that command has changed the key. It first finds out who needs it.\n";
    }
    if (!done.voided_earlier.empty()) {
        words += fmt::format(
            "The new bundles also bring the earlier orders against {}. If their replacements are not in use "
            "yet, start those first.\n",
            listed(done.voided_earlier));
    }
    if (!done.still_valid.empty()) {
        words += fmt::format(
            "The old bundles of {} still work, so those units must stay off.\n"
            "If one was lost or stolen, run `emberline revoke ID --register {}`, and then this again.\n",
            listed(done.still_valid), folder);
    }
    if (!done.skipped.empty()) {
        words += fmt::format(
            "Skipped, since the mesh has these ids already: {}.\n"
            "If one of those rows is another unit, give it an unused id: two units must never share a "
            "bundle.\n",
            listed(done.skipped));
    }
    if (done.added.empty() && done.replaced.empty()) {
        words += "Every node on the roster has its bundle already. For a new mesh, give a new --out.\n";
    }
    return words;
}

std::string describe_new_tokens(std::span<const NodeId> ids) {
    return fmt::format("The folder had no bundle for {}. Their new ones have a new api-token.\n",
                       listed(ids));
}

std::string describe_naming(const Provisioned& done, const Roster& roster) {
    std::string words;
    if (const auto& lines = roster.lines_of_unfit_names; !lines.empty()) {
        words += fmt::format(
            "Left out: {}, the first on line {}. A name is no number, has no comma, and is 64 bytes at "
            "most.\n",
            counted(lines.size(), "name"), lines.front());
    }
    if (!done.shared_names.empty()) {
        words += fmt::format("Several units share a name, such as {}. Commands to those need their ids.\n",
                             in_quotes(done.shared_names.front()));
    }
    if (!done.not_renamed.empty()) {
        words +=
            fmt::format("The roster has other names, zones or places for: {}. To take them, add --rename.\n",
                        listed(done.not_renamed));
    }
    if (done.outdates_consoles && done.not_renamed.empty()) {
        words +=
            "This register may be an old copy. Until you run this with the whole roster and --rename, the "
            "consoles' rosters count as outdated, and they confirm no zone.\n";
    } else if (done.outdates_consoles) {
        words +=
            "Until you do, or put those rows right and run this again, the consoles' rosters count as "
            "outdated, and they confirm no zone.\n";
    }
    if (done.outdates_consoles && !done.not_vouched_for.empty()) {
        words += fmt::format("The whole roster has the rows, names and zones of {} too.\n",
                             listed(done.not_vouched_for));
    }
    if (!done.to_install.empty()) {
        words += fmt::format(
            "Names, zones or the list of units have changed in these bundles: {}. Install each again, and "
            "restart its node.\n",
            listed(done.to_install));
    }
    if (!done.replacements_only.empty()) {
        words += fmt::format(
            "The bundles of {} are for the units that replace those. Never install them on the old ones.\n",
            listed(done.replacements_only));
    }
    if (!done.new_tokens.empty()) {
        words += describe_new_tokens(done.new_tokens);
    }
    return words;
}

void tell_of_authority(const ProvisionOptions& options, const std::vector<NodeId>& missing, Output& output) {
    const std::string folder = printable(options.folder.string());
    std::string words = fmt::format(
        "The mesh in {0} has an authority key now, and each bundle there has its node's keys.\n"
        "On each unit: sudo emberline install {0}/ID, and restart it. Its data folder stays.\n"
        "Back up {0}/{1} again.\n",
        folder, register_file);
    if (!missing.empty()) {
        words += describe_new_tokens(missing);
    }
    output.result({{"folder", options.folder.string()}, {"missing", missing}}, words);
}

// The command that founded a mesh may be run again, so an option is wrong only if it asks for a change.
void require_same_settings(const ProvisionOptions& options, const std::string& folder) {
    const Register known = read_register(options.folder);
    if (std::ranges::find_first_of(options.not_founders, founders_of(known.mesh.config)) !=
        options.not_founders.end()) {
        throw InputError(fmt::format(
            "the mesh in {} has its founders; to found again, give a new folder as --out", folder));
    }
    if (options.slowdown && options.slowdown != known.mesh.config.radio.slowdown) {
        throw InputError(
            fmt::format("the mesh in {} has its slow-down; for another, give a new folder as --out", folder));
    }
    if (options.demands_proof && !known.authority.policy.demands_proof) {
        throw InputError("--require-proof goes with a new mesh, or with --add-authority");
    }
}

ExitCode run_provision(const ProvisionOptions& options, Output& output) {
    const Roster roster = read_roster(options.roster);
    roster.require_trusted_labels();
    if (!roster.doubt_of_places.empty()) {
        output.note("The roster's places are not used: " + roster.doubt_of_places + ".");
    }
    if (!roster.relay_types.empty()) {
        output.note(roster.note_on_types());
    }
    const std::string folder = printable(options.folder.string());
    const bool founding = !holds_mesh(options.folder);
    if (founding && !options.replace.empty()) {
        throw InputError(fmt::format("--replace needs the mesh's own folder as --out, and {} has no {}",
                                     folder, register_file));
    }
    if (founding && options.adds_authority) {
        throw InputError(fmt::format("--add-authority needs the mesh's own folder as --out, and {} has no {}",
                                     folder, register_file));
    }
    if (!founding && !options.adds_authority) {
        require_same_settings(options, folder);
    }
    if (founding && roster.units.size() > voters_max && !can_spread_founders(roster.units)) {
        output.note(
            "Too few relays have places (x_m and y_m, or latitude and longitude) to spread the founders "
            "over the field, so they are drawn by lot.");
    }
    const auto progress = [&output](std::size_t written, std::size_t total) {
        output.progress(static_cast<double>(written) / static_cast<double>(total), "writing bundles");
    };
    const auto tell = [&](const Provisioned& done) {
        output.result({{"mesh", hex_name(done.mesh)},
                       {"folder", options.folder.string()},
                       {"founded", founding},
                       {"founders", done.founders},
                       {"added", done.added},
                       {"replaced", done.replaced},
                       {"voided", done.voided},
                       {"skipped", done.skipped},
                       {"to_install_again", done.to_install},
                       {"missing", done.new_tokens},
                       {"nodes", done.registered}},
                      (founding ? describe_founding(done, folder) : describe_extension(done, folder)) +
                          describe_naming(done, roster));
    };
    if (options.adds_authority) {
        add_authority(options.folder, options.demands_proof, progress, [&](const std::set<NodeId>& missing) {
            tell_of_authority(options, {missing.begin(), missing.end()}, output);
        });
    } else if (founding) {
        tell(found_mesh(draw_mesh(roster, options.not_founders, options.slowdown.value_or(1)), roster,
                        options.folder, progress, {options.demands_proof}));
    } else {
        extend_mesh(roster, options.replace, options.folder, progress, options.rename, tell);
    }
    return ExitCode::ok;
}

}  // namespace

void add_provision_command(Command program) {
    Command command =
        program.subcommand({"provision", "Write each node's bundle, offline. Run it again to add nodes.",
                            "emberline provision roster.csv --out bundles\n"
                            "emberline provision roster.csv --out bundles --replace 214"});
    auto& options = command.state<ProvisionOptions>();
    command
        .option("ROSTER", options.roster,
                "A table of id and role, and names, zones and places if you have them")
        .required();
    command.option("--out", options.folder, "The mesh's folder; a new one makes a new mesh");
    const Option replace = command.option("--replace", options.replace,
                                          "Write these nodes' bundles anew, for replacement units");
    const Option rename = command.flag(
        "--rename", options.rename, "Take the roster's names and zones for nodes that have bundles already");
    command.option("--not-founders", options.not_founders, "Nodes that must not found the new mesh");
    command.option("--slowdown", options.slowdown, "Run the new mesh this many times slower, for slow radios")
        .between(1, slowdown_max);
    command.flag("--require-proof", options.demands_proof,
                 "Have the new mesh sign every broadcast, even one that then takes a second frame");
    command.flag("--add-authority", options.adds_authority, "Give a mesh of release 1.0.0 its authority key")
        .excludes(replace)
        .excludes(rename);
    command.on_run([&options](Output& output) { return run_provision(options, output); });
}

}  // namespace emberline
