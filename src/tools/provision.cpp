#include "field/provision.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "core/base/names.h"
#include "field/founders.h"
#include "field/migrate/former_register.h"
#include "modem/radio_profile.h"
#include "scenario/command_lines.h"
#include "tools/commands.h"
#include "tools/revoke.h"
#include "tools/roster_change.h"

namespace emberline {
namespace {

struct ProvisionOptions {
    std::filesystem::path roster;
    OrderDeskOptions desk{.timeout = {std::chrono::minutes{10}}};
    std::vector<NodeId> retire;
    std::vector<NodeId> replace;
    std::vector<NodeId> not_founders;
    std::optional<int> slowdown;
    std::string profile;
    std::filesystem::path samples;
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

std::string describe_extension(const Provisioned& done, const std::string& folder, bool is_change) {
    std::string words =
        fmt::format("Mesh {} in {} has {}.\n", hex_name(done.mesh), folder, counted(done.registered, "node"));
    if (!done.added.empty()) {
        words += fmt::format("{}: {}.\n", is_change ? "Added" : "New bundles", listed(done.added));
    }
    if (!done.pending.empty()) {
        words += fmt::format(
            "NOT YET IN THEIR ZONES, as far as this register knows: {}. Until one is switched on, its zone "
            "is "
            "confirmed without it.\nTo finish, switch it on. If it has had only one bundle, you can instead "
            "run this again with a console, by --data or --url.\n",
            listed(done.pending));
    } else if (!done.added.empty() && !is_change) {
        words +=
            "The mesh learns of each when it is switched on. To have it miss one that never is, run this "
            "again with --rename, at a console.\n";
    }
    if (!done.replaced.empty()) {
        words += fmt::format(
            "Replacement bundles: {0}. Each takes over its id, name and zones when it is switched on, and "
            "the old unit then counts no more.\n"
            "An old unit can still read along until you then run `emberline revoke --register {1}`.\n"
            "If one was stolen, do not wait: run `emberline revoke ID --register {1}` now, and then this "
            "again.\n",
            listed(done.replaced), folder);
    }
    if (!done.replaced.empty() && done.registered == 2) {
        words += fmt::format(
            "In a mesh of two, the order stops with the old unit. Once that is off and the new one on, run "
            "`emberline go-on --register {}` at the other.\n",
            folder);
    }
    if (is_change) {
        return words;
    }
    if (!done.skipped.empty() && (done.replaced.empty() || !done.added.empty())) {
        words += fmt::format(
            "Skipped, since the mesh has these ids already: {}.\n"
            "If one of those rows is another unit, give it an unused id: two units must never share a "
            "bundle.\n",
            listed(done.skipped));
    }
    if (done.added.empty() && done.replaced.empty() && done.pending.empty() && done.to_install.empty()) {
        words += "Every node on the roster has its bundle already. For a new mesh, give a new --out.\n";
    }
    return words;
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
        words += fmt::format(
            "The roster has other names, zones, places or kinds for: {}. To take them, add --rename, at a "
            "console.\n",
            listed(done.not_renamed));
    }
    if (!done.to_install.empty()) {
        words += fmt::format(
            "These units are of an earlier release, and may lack keys: {}. Install each one's bundle again, "
            "and restart its node. Its data folder stays. Back the register up again.\n",
            listed(done.to_install));
    }
    if (!done.new_tokens.empty()) {
        words += fmt::format("The folder had no bundle for {}. Their new ones have a new api-token.\n",
                             listed(done.new_tokens));
    }
    return words;
}

std::string describe_change(const RosterChanged& changed) {
    if (!changed.index) {
        return "The mesh has this roster already.\n";
    }
    std::string words = fmt::format("In force after index {}, at every node.\n", *changed.index);
    if (!changed.renamed.empty()) {
        words +=
            fmt::format("Listed, or with new names, zones, places or kinds: {}.\n", listed(changed.renamed));
    }
    if (!changed.retired.empty()) {
        words +=
            fmt::format("Retired: {}. They can read along, and forward, until you run `emberline revoke`.\n",
                        listed(changed.retired));
    }
    return words;
}

Dictionary dictionary_of(const ProvisionOptions& options) {
    return options.samples.empty() ? Dictionary{} : Dictionary::learn(read_command_lines(options.samples));
}

// The command that founded a mesh may be run again, so an option is wrong only if it asks for a change.
void require_same_settings(const ProvisionOptions& options, const std::string& folder) {
    const Register known = read_register(options.desk.folder);
    if (std::ranges::find_first_of(options.not_founders, founders_of(known.mesh.config)) !=
        options.not_founders.end()) {
        throw InputError(fmt::format(
            "the mesh in {} has its founders; to found again, give a new folder as --out", folder));
    }
    if (options.slowdown && options.slowdown != known.mesh.config.radio.slowdown) {
        throw InputError(
            fmt::format("the mesh in {} has its slow-down; for another, give a new folder as --out", folder));
    }
    if (!options.samples.empty() && dictionary_of(options) != known.mesh.config.dictionary) {
        throw InputError(fmt::format(
            "the mesh in {} was not founded with these samples, and its dictionary never changes; leave out "
            "--samples, or give a new folder as --out",
            folder));
    }
    if (options.demands_proof && !known.authority.policy.demands_proof) {
        throw InputError("--require-proof goes with a new mesh, or with --add-authority");
    }
}

void require_no_change(const ProvisionOptions& options, const std::string& folder) {
    for (const auto& [is_given, option] : {std::pair{!options.replace.empty(), "--replace"},
                                           {!options.retire.empty(), "--retire"},
                                           {options.rename, "--rename"},
                                           {options.adds_authority, "--add-authority"}}) {
        if (is_given) {
            throw InputError(fmt::format("{} needs the mesh's own folder as --out, and {} has no {}", option,
                                         folder, register_file));
        }
    }
}

// Nothing can tell the mesh of a unit that never comes on, so no bundle is written before the mesh knows of
// it.
void require_all_awaited(const ProvisionOptions& options, const Roster& roster) {
    const std::vector<NodeId> ids = unawaited_units(roster, options.replace, options.desk.folder);
    if (!ids.empty()) {
        throw InputError(fmt::format(
            "the mesh must be told of {} first, or their zones would be confirmed without them: give a "
            "running console, by --data or --url. If the mesh has not begun, provision it anew, into another "
            "folder. If neither can be done, leave their zones out, and give them those later by --rename",
            listed(ids)));
    }
}

// The mesh may have taken a replacement that an earlier release's register still has as open. No console's
// bundle can have that unit's key until the register has it as done.
void finish_former_orders(const ProvisionOptions& options, OrderDesk& desk, Output& output) {
    if (const Register known = read_register(options.desk.folder);
        !known.renews_consoles || revoked_after(known.history, known.history.confirmed).empty()) {
        return;
    }
    if (const std::string obstacle = shut_out_former_units(options.desk, desk, output); !obstacle.empty()) {
        throw CommandFailure(
            ExitCode::undecided,
            fmt::format("An order from before the upgrade is unfinished. {}\nRun this again", obstacle));
    }
}

RosterChanged change_at_console(const ProvisionOptions& options, const Roster& roster, Output& output) {
    require_extensible(roster, options.replace, options.desk.folder);
    OrderDesk desk = reach_console(options.desk);
    RosterChanged changed = change_roster(options.desk, desk, roster, options.rename, options.retire, output);
    register_units(roster, options.replace, options.desk.folder);
    if (!enrol_returning_units(options.desk, desk, output)) {
        throw CommandFailure(
            ExitCode::undecided,
            "A retired id is not yet back in its zones. Run this again, here or at any other console");
    }
    finish_former_orders(options, desk, output);
    return changed;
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
    const std::string folder = printable(options.desk.folder.string());
    const bool founding = !holds_mesh(options.desk.folder);
    if (founding) {
        require_no_change(options, folder);
    } else if (!options.adds_authority) {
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
    const bool is_change = !founding && !options.adds_authority &&
                           (options.rename || !options.retire.empty() || options.desk.node.is_named());
    RosterChanged changed;
    bool is_pending = false;
    const auto tell = [&](Provisioned done) {
        if (is_change) {
            // The log lists all others, even if a change of key is still open.
            const std::set<NodeId> returning = read_register(options.desk.folder).returning;
            std::erase_if(done.pending, [&](NodeId id) { return !returning.contains(id); });
        }
        // A swap is not held up by an earlier run's units.
        is_pending = !done.pending.empty() &&
                     (done.replaced.empty() || !done.added.empty() ||
                      std::ranges::find_first_of(done.replaced, done.pending) != done.replaced.end());
        output.result(
            {{"mesh", hex_name(done.mesh)},
             {"folder", options.desk.folder.string()},
             {"founded", founding},
             {"founders", done.founders},
             {"added", done.added},
             {"pending", done.pending},
             {"replaced", done.replaced},
             {"renamed", changed.renamed},
             {"not_renamed", done.not_renamed},
             {"retired", changed.retired},
             {"index", changed.index ? nlohmann::json(*changed.index) : nlohmann::json{}},
             {"skipped", done.skipped},
             {"to_install_again", done.to_install},
             {"missing", done.new_tokens},
             {"nodes", done.registered}},
            (founding ? describe_founding(done, folder) : describe_extension(done, folder, is_change)) +
                (is_change ? describe_change(changed) : "") + describe_naming(done, roster));
    };
    if (options.adds_authority) {
        add_authority(roster, options.desk.folder, options.demands_proof);
        extend_mesh({}, {}, options.desk.folder, progress, tell);
    } else if (founding) {
        Bundle mesh = draw_mesh(roster, options.not_founders, options.slowdown.value_or(1));
        mesh.config.dictionary = dictionary_of(options);
        tell(found_mesh(mesh, roster, options.desk.folder, progress, {options.demands_proof}));
    } else if (is_change) {
        changed = change_at_console(options, roster, output);
        extend_mesh(roster, {}, options.desk.folder, progress, tell);
    } else {
        require_retired_rows_kept(roster, {}, read_register(options.desk.folder));
        require_all_awaited(options, roster);
        extend_mesh(roster, options.replace, options.desk.folder, progress, tell);
    }
    return is_pending ? ExitCode::undecided : ExitCode::ok;
}

}  // namespace

void add_provision_command(Command program) {
    Command command = program.subcommand(
        {"provision", "Write each node's bundle. Run it again to add, replace, rename or retire units.",
         "emberline provision roster.csv --out bundles\n"
         "emberline provision roster.csv --out bundles --replace 214\n"
         "emberline provision roster.csv --out bundles --rename --data data/1"});
    auto& options = command.state<ProvisionOptions>();
    command
        .option("ROSTER", options.roster,
                "A table of id and role, and names, zones and places if you have them")
        .required();
    command.option("--out", options.desk.folder, "The mesh's folder; a new one makes a new mesh");
    const Option replace = command.option("--replace", options.replace,
                                          "Write these nodes' bundles anew, for replacement units");
    const Option rename =
        command.flag("--rename", options.rename,
                     "Give running units the roster's names, zones, places and kinds, through a console");
    const Option retire =
        command.option("--retire", options.retire, "Take these nodes off the roster, through a console")
            .excludes(replace);
    command.option("--not-founders", options.not_founders, "Nodes that must not found the new mesh");
    command.option("--slowdown", options.slowdown, "Run the new mesh this many times slower, for slow radios")
        .between(1, slowdown_max);
    command.option("--profile", options.profile, "Or as much slower as this radio needs")
        .one_of(radio_profile_names());
    const Option samples =
        command
            .option("--samples", options.samples,
                    "Typical commands, one on each line. The new mesh compresses whatever is like them")
            .value_name("FILE");
    command.flag("--require-proof", options.demands_proof,
                 "Have the new mesh sign every broadcast, even one that then takes a second frame");
    command.flag("--add-authority", options.adds_authority, "Give a mesh of release 1.0.0 its authority key")
        .excludes(replace)
        .excludes(rename)
        .excludes(retire)
        .excludes(samples);
    options.desk.timeout.add_option(command);
    options.desk.node.add_options(command);
    command.on_run([&options](Output& output) {
        if (!options.profile.empty() && !options.slowdown) {
            options.slowdown = radio_profile(options.profile).slowdown;
        }
        return run_provision(options, output);
    });
}

}  // namespace emberline
