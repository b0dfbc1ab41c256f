#include "sim/swarm/trial.h"

#include <fmt/core.h>

#include "sim/progress.h"
#include "sim/swarm/clients.h"
#include "sim/swarm/copied_field.h"
#include "sim/swarm/draw.h"
#include "sim/swarm/givers.h"
#include "sim/swarm/go_on.h"
#include "sim/swarm/rival_histories.h"
#include "sim/swarm/rival_plans.h"
#include "sim/swarm/roster_changes.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// Far beyond every stated recovery time, even with a console's longest wait for readmission and a whole log
// to refill. The search is for meshes that are stuck; benchmarks measure the slow ones.
constexpr Duration recovery_limit = 180s;
constexpr std::size_t frames_kept_max = 256;

class Trial {
public:
    Trial(std::uint64_t seed, const TrialOptions& options, TrialResult& result)
        : plot_(draw_plot(seed, options.nodes, options.traits)),
          random_(Seed{~seed}),
          mesh_(plot_.scenario,
                {{.transport = options.transport, .configs = provision_plot(plot_), .past = plot_.past},
                 plot_.spares}),
          watch_(mesh_, options, budget_, result),
          revocations_(plot_, mesh_, watch_),
          go_on_(plot_, mesh_, watch_, revocations_.office(), Seed{seed}),
          clients_(mesh_, Seed{seed + 1}),
          result_(result) {
        if (plot_.traits.has(Trait::roster_changes)) {
            roster_.emplace(plot_, mesh_, watch_, revocations_, Seed{seed + 1});
        } else if (plot_.traits.has(Trait::givers)) {
            givers_.emplace(plot_, mesh_, watch_, Seed{seed + 2},
                            [this](NodeId node) { return afford(node, Staleness::wiped); });
        }
        mesh_.on_action = [this](const Action& action) { return allows(action); };
        mesh_.on_air = [this](const AirRecord& record) { overhear(record); };
        if (options.trace) {
            mesh_.on_command = [this](const Mesh::Submitted& command) { watch_.tell_command(command); };
        }
    }

    void run() {
        watch_.describe(plot_);
        try {
            for (const Twist& twist : plot_.twists) {
                run_to(twist.at);
                play(twist);
            }
            run_to(plot_.scenario.duration);
            heal();
            result_.failure =
                result_.failure ? result_.failure : clients_.find_fault(revocations_.remaining());
            watch_.reach(Branch::command_repeated, clients_.has_seen_repeat());
            if (roster_ && !result_.failure) {
                roster_->check_senders();
            }
            if (givers_ && !result_.failure &&
                !result_.reached[static_cast<std::size_t>(Branch::too_many_wipes)]) {
                givers_->check(revocations_.remaining());
            }
            if (plot_.traits.has(Trait::go_on) && !result_.failure && !past_limits_) {
                RivalHistories{plot_, mesh_, watch_, revocations_.office(), random_.split()}.play(
                    [this] { go_on_.let_voters_return(); });
            }
        } catch (const std::exception& broken) {
            result_.failure = broken.what();
        }
        watch_.see_end();
        result_.simulated = mesh_.now() + plot_.scenario.warmup;
    }

private:
    void run_to(TrueTime time) {
        if (givers_) {
            givers_->run_to(time);
        }
        mesh_.run_for(time - mesh_.now());
    }

    void heal() {
        if (past_limits_) {
            watch_.reach(Branch::too_many_wipes);
            run_to(mesh_.now() + plot_.scenario.duration);
            result_.failure = find_breach(mesh_, revocations_.remaining());
            return;
        }
        while (!signed_off_.empty()) {
            sign_off_or_on(*signed_off_.begin());
        }
        const std::vector<NodeId> remaining =
            plot_.traits.has(Trait::go_on) ? go_on_.destroy_voters(recovery_limit) : revocations_.remaining();
        const TrueTime healed = mesh_.now();
        auto problem = revocations_.see_through(recovery_limit);
        problem = problem ? problem : demand_progress(mesh_, remaining, recovery_limit, forgetful_);
        revocations_.check_keys();
        // Past the voters' limits the order may pause, and that is all.
        result_.failure = find_breach(mesh_, remaining);
        if (result_.failure) {
            return;
        }
        if (problem && (has_revoked_all_sound_logs() ||
                        budget_.is_overdrawn([this](NodeId node) { return mesh_.status(node).voter; }))) {
            watch_.reach(Branch::too_many_wipes);
            return;
        }
        if (problem) {
            result_.failure = fmt::format("{} s after the heal, {}", recovery_limit / 1s, *problem);
        }
        result_.recovery = mesh_.now() - healed;
        if (!problem) {
            result_.failure = go_on_.bring_back_voters(recovery_limit, forgetful_);
        }
        if (!result_.failure && plot_.traits.has(Trait::go_on)) {
            result_.failure = go_on_.interrupt_an_order(recovery_limit, forgetful_);
        }
    }

    // Damage may lie unnoticed until the last whole copy of that entry has been shut out.
    [[nodiscard]] bool has_revoked_all_sound_logs() {
        const std::vector<NodeId> remaining = revocations_.remaining();
        if (remaining.size() == mesh_.nodes().size() || !std::ranges::includes(damaged_, remaining)) {
            return false;
        }
        const auto has_no_copy = [&](LogIndex index) {
            return std::ranges::all_of(remaining, [&](NodeId node) {
                const auto& entries = mesh_.host(node).disk().folder.entries;
                return index >= entries.size() || !entries[index];
            });
        };
        for (LogIndex index = 1; index < mesh_.host(remaining.at(0)).disk().folder.entries.size(); ++index) {
            if (has_no_copy(index)) {
                return true;
            }
        }
        return false;
    }

    // A wipe or rollback that the voters cannot bear is struck out, which leaves a plain crash.
    bool allows(const Action& action) {
        const NodeId node = mesh_.nodes()[action.station];
        if ((action.kind == ActionKind::wipe_disk && !afford(node, Staleness::wiped)) ||
            (action.kind == ActionKind::restore_disk && !plot_.traits.has(Trait::lost_seconds) &&
             !afford(node, Staleness::rolled_back))) {
            return false;
        }
        if (action.kind == ActionKind::boot && to_damage_.erase(node) > 0 && afford(node, Staleness::wiped)) {
            watch_.say(node, "a record is damaged");
            watch_.reach(Branch::records_damaged, mesh_.host(node).disk().damage_record());
        }
        if (action.kind == ActionKind::boot && to_replace_.erase(node) > 0 &&
            !revocations_.is_revoked(node) && afford(node, Staleness::wiped)) {
            watch_.say(node, "gets a new bundle");
            revocations_.replace(node);
        }
        revocations_.check_keys();
        watch_.see_action(action);
        return true;
    }

    bool afford(NodeId node, Staleness staleness) {
        if (!budget_.spend(node, staleness)) {
            if (!plot_.reckless) {
                return false;
            }
            past_limits_ = true;
        }
        watch_.reach(staleness == Staleness::wiped ? Branch::voter_wiped : Branch::voter_rolled_back,
                     budget_.is_voter(node));
        forgetful_.insert(node);
        return true;
    }

    void play(const Twist& twist) {
        SimulatedHost& host = mesh_.host(twist.node);
        bool played = false;
        switch (twist.kind) {
            case TwistKind::blank_twin:
            case TwistKind::copied_twin:
                played = afford(host.config().id, Staleness::rolled_back);
                if (played) {
                    mesh_.boot_twin(twist.node, twist.kind == TwistKind::copied_twin);
                    watch_.reach(Branch::twin_booted);
                }
                break;
            case TwistKind::twin_stops:
                played = host.is_up();
                mesh_.crash(twist.node);
                break;
            case TwistKind::damage_entry:
                // It may be one of the few copies, as on a wiped disk.
                played = afford(twist.node, Staleness::wiped) && host.disk().damage_entry();
                watch_.reach(Branch::entry_damaged, played);
                if (played) {
                    damaged_.insert(twist.node);
                }
                break;
            case TwistKind::damage_record:
                to_damage_.insert(twist.node);
                break;
            case TwistKind::replay:
                watch_.reach(Branch::frame_replayed,
                             !frames_.empty() && mesh_.transmit(twist.node, draw_one(random_, frames_)));
                break;
            case TwistKind::sign_off_or_on:
                played = host.is_running();
                if (played) {
                    sign_off_or_on(twist.node);
                }
                break;
            case TwistKind::rich_command:
            case TwistKind::keyed_command:
            case TwistKind::give:
                give_command(twist);
                break;
            case TwistKind::retry:
                played = host.is_running() && clients_.retry_at(twist.node);
                break;
            case TwistKind::revoke:
                revocations_.revoke(twist.node);
                played = true;
                break;
            case TwistKind::go_on:
                played = host.is_running();
                if (played) {
                    go_on_.misjudge_at(twist.node);
                }
                break;
            case TwistKind::rival_plan:
                played = post_rival_plan(mesh_, twist.node, random_);
                break;
            case TwistKind::resend_orders:
                revocations_.resend_at(twist.node);
                break;
            case TwistKind::replace_console:
                to_replace_.insert(twist.node);
                break;
            case TwistKind::relabel:
            case TwistKind::retire:
            case TwistKind::swap_unit:
            case TwistKind::named_command:
                played = roster_.value().play(twist, [&] { return afford(twist.node, Staleness::wiped); });
                break;
        }
        if (played) {
            watch_.say(host.config().id, twist_names.at(static_cast<std::size_t>(twist.kind)));
        }
    }

    void give_command(const Twist& twist) {
        const bool is_running = mesh_.host(twist.node).is_running();
        if (twist.kind == TwistKind::give) {
            givers_.value().give(twist.node);
        } else if (is_running && twist.kind == TwistKind::keyed_command) {
            clients_.send(twist.node);
        } else if (is_running) {
            mesh_.submit(twist.node, draw_rich_command(mesh_.delivered_count(twist.node)));
        }
    }

    void sign_off_or_on(NodeId console) {
        const bool off = signed_off_.insert(console).second;
        mesh_.call(console, [off](Node& node, Instant now) { off ? node.sign_off(now) : node.sign_on(now); });
        if (!off) {
            signed_off_.erase(console);
        }
    }

    Submission draw_rich_command(LogIndex seen) {
        const std::string text = fmt::format("order {:x}", random_.next());
        Submission submission{.payload = Bytes(text.begin(), text.end()), .urgent = random_.chance(0.3)};
        submission.expiry = random_.chance(0.5) ? std::optional{draw_span(random_, 1s, 30s)} : std::nullopt;
        if (submission.expiry && plot_.traits.has(Trait::clock_steps)) {
            submission.expiry = draw_span(random_, 2s, 5min);
            submission.expiry_travels = true;
        }
        // Few targets, so that commands meet on them.
        submission.targets = {random_.chance(0.7) ? mesh_.nodes().back() : draw_one(random_, mesh_.nodes())};
        submission.if_quiet_since = random_.chance(0.3) ? std::optional{seen} : std::nullopt;
        return submission;
    }

    // Keeps an even sample of all frames so far.
    void overhear(const AirRecord& record) {
        watch_.see_frame(record);
        const std::size_t place = random_.below(++frames_seen_);
        if (frames_.size() < frames_kept_max || place < frames_kept_max) {
            (frames_.size() < frames_kept_max ? frames_.emplace_back() : frames_[place]) = {
                record.frame.begin(), record.frame.end()};
        }
    }

    const Plot plot_;
    Random random_;
    Mesh mesh_;
    VoterBudget budget_;
    Watch watch_;
    Revocations revocations_;
    GoOnOperator go_on_;
    std::optional<RosterChanges> roster_;
    std::optional<Givers> givers_;
    RetryingClients clients_;
    TrialResult& result_;
    std::set<NodeId> forgetful_;
    std::set<NodeId> to_damage_;
    std::set<NodeId> damaged_;  // in an entry
    std::set<NodeId> to_replace_;
    std::set<NodeId> signed_off_;
    bool past_limits_ = false;
    std::vector<Bytes> frames_;
    std::size_t frames_seen_ = 0;
};

}  // namespace

TrialResult run_trial(std::uint64_t seed, const TrialOptions& options) {
    TrialResult result;
    try {
        if (options.traits && options.traits->has(Trait::copied_field)) {
            run_copied_field(seed, options, result);
        } else {
            Trial{seed, options, result}.run();
        }
    } catch (const std::exception& broken) {
        // The last look at a mesh that has broken can break again.
        result.failure = result.failure.value_or(broken.what());
    }
    return result;
}

}  // namespace emberline
