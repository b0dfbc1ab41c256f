#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "core/base/names.h"
#include "daemon/daemon.h"

namespace emberline {

void add_node_command(Command program) {
    Command command = program.subcommand(
        {"node", "Run one node: its radio, its log and its HTTP API.",
         "emberline node --bundle bundles/7 --data data/7 --medium 127.0.0.1:7500 --medium-key medium.key"});
    auto& options = command.state<DaemonOptions>();
    command.option("--bundle", options.bundle, "This node's folder from `emberline provision`").required();
    command.option("--data", options.data, "Where it keeps its log; made if missing").required();
    command.option("--medium", options.medium.host_and_port, "The medium that stands in for its radio")
        .value_name("HOST:PORT")
        .required();
    command.option("--medium-key", options.medium.key_file, "The medium's key file").required();
    command.option("--listen", options.listen, "The API's address; port 0 takes any free one")
        .value_name("HOST:PORT");
    command
        .option("--host-name", options.host_names,
                "A name by which clients may reach the API, besides addresses")
        .value_name("NAME");
    command.on_run([&options](Output& output) {
        run_daemon(options, [&](const NodeConfig& config, const std::string& url) {
            output.result({{"node", config.id}, {"mesh", hex_name(config.mesh)}, {"url", url}},
                          fmt::format("Node {} of mesh {} answers at {}", static_cast<unsigned>(config.id),
                                      hex_name(config.mesh), url));
        });
        return ExitCode::ok;
    });
}

}  // namespace emberline
