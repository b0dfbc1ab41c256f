#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "bundle/data_folder.h"
#include "bundle/installation_nonce.h"
#include "bundle/passed_events.h"
#include "bundle/secrets.h"
#include "daemon/api/api.h"
#include "daemon/host/address_keeper.h"
#include "daemon/host/battery.h"
#include "daemon/host/process_log.h"
#include "daemon/host/scrubber.h"
#include "daemon/host/status_log.h"
#include "daemon/host/watchdog.h"
#include "daemon/http/server.h"
#include "daemon/links/link_keeper.h"
#include "modem/modem_port.h"
#include "store/lasting.h"

namespace emberline {
namespace {

// A node with a full disk still forwards and still answers, so this failure must not stop it.
void install(DataFolder& folder) {
    try {
        folder.install();
    } catch (const std::runtime_error& error) {
        if (!folder.store.has_failed()) {
            throw;
        }
        spdlog::warn("cannot save this founder's first records yet: {}", error.what());
        return;
    }
    try {
        take_passed_events(folder.bundle_path, folder.bundle, folder.store);
    } catch (const std::runtime_error& error) {
        spdlog::error("cannot take over the former mesh's events, and will try at the next start: {}",
                      error.what());
    }
}

// A bundle of an earlier release has none. Only clients read it.
void keep_certificate(const ApiAuthority& authority, const std::filesystem::path& bundle) {
    try {
        authority.keep_certificate(bundle);
    } catch (const std::runtime_error& error) {
        spdlog::warn("cannot save the certificate for the API's clients: {}", error.what());
    }
}

std::unique_ptr<RadioPort> open_radio(boost::asio::io_context& loop, const NodeConfig& config,
                                      const DaemonOptions& options) {
    if (options.modem.address.empty()) {
        return open_medium_port(loop, config.id, options.medium);
    }
    const int slowdown = config.radio.slowdown;
    return open_modem_port(loop, open_modem(loop, options.modem, slowdown), slowdown);
}

void prepare_process() {
    // A file that may not grow, or a log that nobody reads, is a failed write and no reason to die.
    std::signal(SIGXFSZ, SIG_IGN);
    std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace

void run_daemon(const DaemonOptions& options, const ListeningHandler& on_listening) {
    prepare_process();
    const ProcessLog process_log;
    boost::asio::io_context loop{1};
    boost::asio::signal_set signals{loop, SIGTERM, SIGINT};
    signals.async_wait([&](boost::system::error_code, int) { loop.stop(); });

    // All that a wrong option can fail comes before a founder's entry is spent.
    DataFolder folder{options.bundle, options.data};
    folder.bundle.config.may_be_copy = may_share_nonce(options.bundle, options.data);
    folder.bundle.config.installation = installation_nonce(options.bundle, options.data);
    if (!options.modem.address.empty()) {
        require_lasting(options.data, "commands that were confirmed");
        if (folder.bundle.founder_entry) {
            require_lasting(options.bundle,
                            "the mark that this unit has founded its mesh, and it could found a second");
        }
    }
    const NodeConfig& config = folder.bundle.config;
    require_authority(config.credentials);
    const HostPort place = parse_url(options.listen);
    HttpServer server{loop, place};
    LinkKeeper links{loop, options.links};
    const std::unique_ptr<RadioPort> radio = open_radio(loop, config, options);
    install(folder);
    if (!folder.store.damage().empty()) {
        spdlog::error("{} is damaged: {}; this node will refill from its neighbours", options.data.string(),
                      folder.store.damage());
    }
    const ApiAuthority api_authority{config};
    keep_certificate(api_authority, options.bundle);

    NodeHost host{loop, folder, *radio, Seed{fresh_number()}, options.links.has_any() ? &links : nullptr};
    std::vector<std::string> host_names = options.host_names;
    host_names.push_back(place.host);
    LogbookKeeper logbook{loop, host, options.data};
    Api api{host,
            logbook,
            {folder.bundle.api_token, folder.bundle.read_token},
            host_names,
            options.plans,
            options.power_supply.value_or(options.modem.address.empty() ? "" : power_supply_class)};
    Scrubber scrubber{loop, host};
    StatusLog status_log{loop, host};
    host.start(api);
    links.start(host);
    server.serve(
        api_authority, host_names, command_bytes_max,
        [&](const HttpRequest& request, const ExchangePointer& exchange) { api.handle(request, exchange); });
    if (config.role == Role::console) {
        server.keep_looking();
    }
    const AddressKeeper address{options.data, config.id, {server.url(), folder.bundle.api_token}};
    on_listening(config, server.url(), links.listening_address());
    Watchdog watchdog{loop, host};

    loop.run();
}

}  // namespace emberline
