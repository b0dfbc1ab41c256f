#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "core/base/names.h"
#include "field/bundle.h"

namespace emberline {
namespace {

struct InstallOptions {
    std::filesystem::path source;
    std::filesystem::path folder = "/var/lib/emberline/bundle";  // where the systemd unit looks
};

ExitCode run_install(const InstallOptions& options, Output& output) {
    const Bundle bundle = install_bundle(options.source, options.folder);
    const NodeConfig& config = bundle.config;
    const std::string mesh = hex_name(config.mesh);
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
