#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operate/modem_options.h"
#include "core/base/names.h"
#include "daemon/daemon.h"
#include "daemon/host/process_log.h"

namespace emberline {
namespace {

void add_radio_options(Command& command, DaemonOptions& options) {
    add_modem_options(command, options.modem);
    const Option key = command.option("--medium-key", options.medium.key_file, "The medium's key file");
    command
        .option("--medium", options.medium.host_and_port, "The medium that stands in if there is no --radio")
        .value_name("HOST:PORT")
        .needs(key);
}

void add_link_options(Command& command, LinkOptions& options) {
    command.option("--peer", options.peers, "Keep an IP link to a node that listens there; may be repeated")
        .value_name("HOST:PORT");
    command
        .option("--peer-listen", options.listen,
                "Take IP links from other nodes here; port 0 takes any free one")
        .value_name("HOST:PORT");
}

// An output that is full, or that nobody reads, must not keep a node off the air.
void greet(Output& output, const NodeConfig& config, const std::string& url,
           const std::optional<std::string>& peer_address) {
    if (!takes_a_line_now(STDOUT_FILENO)) {
        return;
    }
    nlohmann::json result{{"node", config.id}, {"mesh", hex_name(config.mesh)}, {"url", url}};
    std::string words = fmt::format("Node {} of mesh {} answers at {}", static_cast<unsigned>(config.id),
                                    hex_name(config.mesh), url);
    if (peer_address) {
        result["peer_address"] = *peer_address;
        words += ", and takes IP links at " + *peer_address;
    }
    try {
        output.result(result, words);
    } catch (const std::system_error& error) {
        spdlog::warn("{}", error.what());
    }
}

}  // namespace

void add_node_command(Command program) {
    Command command = program.subcommand(
        {"node", "Run one node: its radio, its log and its HTTP API.",
         "emberline node --bundle bundles/7 --data data/7 --radio udp:239.255.76.1:7400 --interface wlan0\n"
         "emberline node --bundle bundles/7 --data data/7 --radio kiss:/dev/ttyACM0 --bit-rate 9600\n"
         "emberline node --bundle bundles/7 --data data/7 --radio none --peer base.example.org:7700\n"
         "emberline node --bundle bundles/7 --data data/7 --medium 127.0.0.1:7500 --medium-key medium.key"});
    auto& options = command.state<DaemonOptions>();
    command.option("--bundle", options.bundle, "This node's folder from `emberline provision`").required();
    command.option("--data", options.data, "Where it keeps its log; made if missing").required();
    command.option("--plans", options.plans, "At a console: the table of plans for `emberline run`");
    command.option("--power-supply", options.power_supply,
                   "Where it reads its battery. If left out: /sys/class/power_supply, with a real radio");
    add_radio_options(command, options);
    add_link_options(command, options.links);
    command
        .option("--listen", options.listen,
                "The API's address; port 0 takes any free one. Other machines must use TLS")
        .value_name("HOST:PORT");
    command
        .option("--host-name", options.host_names,
                "A name by which clients may reach the API, besides addresses")
        .value_name("NAME");
    command.on_run([&options](Output& output) {
        if (options.modem.address.empty() && options.medium.host_and_port.empty()) {
            throw InputError(options.links.has_any()
                                 ? "a node needs --radio; say --radio none if it has only IP links"
                                 : "a node needs --radio or --medium (see `emberline node --help`)");
        }
        if (options.modem.address == no_radio && !options.links.has_any()) {
            throw InputError("a node with --radio none needs --peer or --peer-listen");
        }
        run_daemon(options, std::bind_front(greet, std::ref(output)));
        return ExitCode::ok;
    });
}

}  // namespace emberline
