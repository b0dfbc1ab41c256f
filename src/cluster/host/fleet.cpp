#include "cluster/host/fleet.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <utility>

#include "airlink/link/medium_key.h"
#include "core/base/require.h"
#include "core/port/crypto.h"
#include "scenario/provisioning.h"
#include "scenario/rezoning.h"

namespace emberline::cluster {

namespace {

// A boot later than this is not the scenario's: its machine was away at the time.
constexpr Duration boot_lateness_max = std::chrono::milliseconds{100};

// The scenario's own key is no secret. This one is as secret as the medium's, and the same on every machine.
std::vector<NodeConfig> provision(const Scenario& scenario, const MeshKey& medium_key) {
    std::array<std::uint8_t, SHA256_DIGEST_LENGTH> secret{};
    SHA256(medium_key.data(), medium_key.size(), secret.data());
    std::vector<NodeConfig> configs = provision_run(scenario);
    for (NodeConfig& config : configs) {
        std::memcpy(config.key.data(), secret.data(), sizeof config.key);
        std::memcpy(&config.mesh, &secret[sizeof config.key], sizeof config.mesh);
    }
    issue_credentials(cluster_authority(medium_key), configs);
    return configs;
}

}  // namespace

Authority cluster_authority(const MeshKey& medium_key) {
    return {derive_key<AuthoritySecret>(medium_key, "cluster authority")};
}

Member::Member(boost::asio::io_context& loop, const NodeConfig& config, Station place,
               const FleetOptions& options, const trace::RowHandler& on_row)
    : process(config, options.folder / fmt::format("node-{}", fmt::underlying(config.id)), options.medium,
              options.keeps_ports),
      client(loop, config.id, config.role, on_row),
      station(place) {}

Fleet::Fleet(boost::asio::io_context& loop, const Scenario& scenario, const FleetOptions& options,
             trace::RowHandler on_row, std::function<void()> on_step)
    : share_(options.share),
      shares_(options.shares),
      on_row_(std::move(on_row)),
      on_step_(std::move(on_step)) {
    if (!scenario.ip_links.empty() || scenario.acting.back() > Duration{}) {
        throw InputError("a cluster cannot play a scenario's IP links or act_s; `emberline sim` can");
    }
    raise_descriptor_limit();
    const MeshKey medium_key = airlink::read_medium_key(options.medium.key_file);
    const std::vector<NodeConfig> configs = provision(scenario, medium_key);
    for (std::size_t item = 0; item < scenario.rezonings.size(); ++item) {
        rezonings_.push_back(sign_rezonings(scenario, item, cluster_authority(medium_key)));
    }
    for (std::size_t station = share_; station < configs.size(); station += shares_) {
        members_.emplace_back(loop, configs[station], station, options, on_row_);
    }
    for (std::size_t command = 0; command < scenario.commands.size(); ++command) {
        for (const NodeId target : scenario.commands[command].targets) {
            if (const std::size_t station = scenario.find(target).value(); station % shares_ == share_) {
                at(static_cast<Station>(station))
                    .client.confirm_on_delivery(digest_of(command_payload(scenario, command)));
            }
        }
    }
}

Fleet::~Fleet() {
    for (Member& member : members_) {
        member.process.begin_kill();
    }
}

void Fleet::play(const Action& action) {
    Member& member = at(action.station);
    switch (action.kind) {
        case ActionKind::boot:
            member.boot = action;
            member.paused = false;
            member.process.set_disk_full(action.disk_full);
            unready_.push_back(&member);
            break;
        case ActionKind::power_off:
            member.boot.reset();
            member.process.kill();
            member.client.disconnect();
            break;
        case ActionKind::pause:
        case ActionKind::resume:
            member.paused = action.kind == ActionKind::pause;
            member.process.set_paused(member.paused);
            break;
        case ActionKind::fill_disk:
        case ActionKind::free_disk:
            member.process.set_disk_full(action.kind == ActionKind::fill_disk);
            break;
        case ActionKind::wipe_disk:
            member.process.wipe_disk();
            member.client.set_cursor(0);
            break;
        case ActionKind::copy_disk:
            member.process.copy_disk(action.item);
            member.copied_cursors[action.item] = member.client.cursor();
            break;
        case ActionKind::restore_disk:
            member.process.restore_disk(action.item);
            member.client.set_cursor(member.copied_cursors[action.item]);
            break;
        case ActionKind::rezone:
            member.client.carry(rezonings_.at(action.item));
            break;
        case ActionKind::pace_disk:  // the medium's to play
        case ActionKind::submit:
            break;
    }
    on_step_();
}

void Fleet::recall(Action action) {
    Member& member = at(action.station);
    if (action.kind == ActionKind::copy_disk) {
        member.copied_cursors[action.item] = member.client.cursor();
    } else if (action.kind == ActionKind::restore_disk) {
        member.client.set_cursor(member.copied_cursors[action.item]);
    } else if (action.kind == ActionKind::wipe_disk) {
        member.client.set_cursor(0);
    } else {
        action.at = TrueTime::min() / 2;  // whatever boot follows is not the one that the script meant
        play(action);
    }
}

void Fleet::boot_pending(TrueTime now) {
    for (Member* member : unready_) {
        if (member->boot && !member->process.is_up()) {
            boot(*member, now);
            on_step_();
        }
    }
}

void Fleet::boot(Member& member, TrueTime now) {
    const Action action = *std::exchange(member.boot, std::nullopt);
    const bool planned = now - action.at <= boot_lateness_max;
    const bool blank = member.process.has_blank_disk();
    // A late machine may be a replacement for one on which this founder has already voted.
    if (action.install && planned) {
        member.process.install_founder_entry();
    }
    if (blank) {
        member.client.set_cursor(0);
    }
    member.booted = now;
    on_row_(trace::Booted{.node = member.process.config().id, .planned = planned, .blank = blank});
    member.process.boot();
    member.process.set_paused(member.paused);
}

std::optional<TrueTime> Fleet::greet_started() {
    std::optional<TrueTime> oldest;
    for (Member* member : unready_) {
        if (member->process.has_just_started()) {
            member->client.connect(member->process.address());
        } else if (member->process.is_starting() && !member->paused) {
            oldest = std::min(oldest.value_or(forever), member->booted);
        }
    }
    std::erase_if(unready_,
                  [](const Member* member) { return !member->boot && !member->process.is_starting(); });
    return oldest;
}

void Fleet::check_processes(const ExitHandler& on_exit) {
    for (Member& member : members_) {
        if (const std::optional<Exit> exit = member.process.reap()) {
            member.client.disconnect();
            on_exit(member, *exit);
        }
        member.client.repair();
    }
}

}  // namespace emberline::cluster
