#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bundle/bundle.h"
#include "cli/commands.h"
#include "core/base/names.h"

namespace emberline {
namespace {

struct InstallOptions {
    std::filesystem::path source;
    std::filesystem::path folder = "/var/lib/emberline/bundle";  // where the systemd unit looks
};

std::optional<NodeConfig> installed_in(const std::filesystem::path& folder) {
    try {
        return read_bundle(folder).config;
    } catch (const InputError&) {
        return std::nullopt;
    }
}

ExitCode run_install(const InstallOptions& options, Output& output) {
    const std::optional<NodeConfig> before = installed_in(options.folder);
    const Bundle bundle = install_bundle(options.source, options.folder);
    const NodeConfig& config = bundle.config;
    const std::string mesh = hex_name(config.mesh);
    if (before && (before->mesh != config.mesh || before->id != config.id)) {
        output.note(fmt::format(
            "This unit was node {} of mesh {}. Move that node's data folder aside, or the new one "
            "will refuse to start.",
            fmt::underlying(before->id), hex_name(before->mesh)));
    }
    output.result(
        {{"node", config.id},
         {"role", role_name(config.role)},
         {"mesh", mesh},
         {"founder_entry", bundle.founder_entry},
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
