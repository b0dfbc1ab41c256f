// A node's whole process.
#pragma once

#include <vector>

#include "airlink/medium_port.h"
#include "daemon/links/link_options.h"
#include "modem/open_modem.h"

namespace emberline {

struct DaemonOptions {
    std::filesystem::path bundle;
    std::filesystem::path data;
    ModemOptions modem;
    MediumAddress medium;  // if the modem has no address
    LinkOptions links;
    std::filesystem::path plans = "/etc/emberline/plans.csv";
    std::optional<std::filesystem::path> power_supply;  // a simulated unit has none of its own
    std::string listen = "127.0.0.1:7600";
    std::vector<std::string> host_names;  // names by which clients may reach it, besides its addresses
};

// `peer_address` is where it listens for IP links, if it does.
using ListeningHandler = std::function<void(const NodeConfig& config, const std::string& url,
                                            const std::optional<std::string>& peer_address)>;

// Returns after SIGTERM or SIGINT. Throws InputError if it cannot start.
void run_daemon(const DaemonOptions& options, const ListeningHandler& on_listening);

}  // namespace emberline
