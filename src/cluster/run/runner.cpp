#include "cluster/run/runner.h"

#include <fmt/format.h>

#include <ranges>

#include "airlink/link/medium_key.h"
#include "core/base/require.h"
#include "medium/medium_server.h"
#include "modem/endpoint.h"
#include "table/text.h"

namespace emberline::cluster {

using namespace airlink;

namespace {

// What a client hears gets the time of the next turn.
constexpr Duration turn_period = std::chrono::milliseconds{4};
// Mesh time waits for a process that takes longer than this to start, as hundreds do on a small host.
constexpr Duration boot_time_max = std::chrono::milliseconds{200};
constexpr std::chrono::milliseconds boot_poll_period{2};
constexpr std::chrono::seconds boot_wait_max{120};
// A command later than this was offered while this machine was away, so it counts as not submitted.
constexpr Duration submit_lateness_max = std::chrono::milliseconds{100};
constexpr std::chrono::milliseconds check_period = trace_sync_period;

}  // namespace

Runner::Runner(const Scenario& scenario, RunnerOptions options, const Observer& observer)
    : scenario_(scenario),
      options_(std::move(options)),
      observer_(observer),
      shape_{fingerprint_of(scenario), options_.fleet.shares},
      end_(options_.trace_file ? scenario.duration : forever),
      signals_(loop_, SIGINT, SIGTERM, SIGHUP),
      link_(loop_, resolve_udp(options_.fleet.medium.host_and_port),
            read_medium_key(options_.fleet.medium.key_file),
            first_runner_peer + static_cast<PeerId>(options_.fleet.share)),
      fleet_(
          loop_, scenario, options_.fleet, [this](const trace::Row& row) { on_row(row); },
          [this] { link_.show_life(); }),
      script_(script_of(scenario)),
      now_(-scenario.warmup) {
    std::erase_if(script_, [this](const Action& action) { return !fleet_.hosts(action.station); });
    if (options_.trace_file) {
        trace_.emplace(*options_.trace_file, trace::Opened{shape_.scenario},
                       [this](const trace::Row& row) { resume_from(row); });
    }
    orders_.off.resize(scenario.nodes.size());
}

// After a power cut the folders are as the played actions left them, but no process runs.
void Runner::resume_from(const trace::Row& row) {
    if (const auto* delivery = std::get_if<Delivery>(&row)) {
        client_in_trace(delivery->node).set_cursor(delivery->index);
    } else if (const auto* submitted = std::get_if<trace::Submitted>(&row)) {
        const OfferedCommand& offer = scenario_.commands.at(submitted->command);
        client_in_trace(offer.console).watch(submitted->command, !offer.targets.empty());
        ++submitted_;
    } else if (const auto* accepted = std::get_if<trace::Accepted>(&row)) {
        client_in_trace(scenario_.commands.at(accepted->command).console).note_accepted(accepted->command);
        ++accepted_;
    } else if (const auto* confirmed = std::get_if<trace::Confirmed>(&row)) {
        client_in_trace(scenario_.commands.at(confirmed->command).console).note_confirmed(confirmed->command);
    } else if (const auto* played = std::get_if<trace::Played>(&row)) {
        for (; played_ < std::min(played->actions, script_.size()); ++played_) {
            fleet_.recall(script_[played_]);
        }
    }
}

NodeClient& Runner::client_in_trace(NodeId node) {
    const std::optional<std::size_t> station = scenario_.find(node);
    if (!station || !fleet_.hosts(static_cast<Station>(*station))) {
        throw InputError(fmt::format("{} is the trace of another share", options_.trace_file->string()));
    }
    return fleet_.at(static_cast<Station>(*station)).client;
}

void Runner::run(std::function<void()> on_check) {
    on_check_ = std::move(on_check);
    signals_.async_wait([](auto, int) { throw Interrupted{}; });
    link_.start([this](const Turn& turn) { on_turn(turn); });
    check();
    loop_.run();
}

void Runner::kill(Station station) {
    orders_.off[station] = true;
    fleet_.play({.at = now_, .kind = ActionKind::power_off, .station = station});
}

void Runner::revive(Station station) {
    orders_.off[station] = false;
    if (!fleet_.at(station).process.is_up()) {
        fleet_.play({.at = now_, .kind = ActionKind::boot, .station = station});
    }
}

void Runner::cut_off(std::span<const Station> stations) {
    orders_.cut_off.assign(stations.empty() ? 0 : scenario_.nodes.size(), false);
    for (const Station station : stations) {
        orders_.cut_off[station] = true;
    }
}

void Runner::on_row(const trace::Row& row) {
    accepted_ += std::holds_alternative<trace::Accepted>(row) ? 1 : 0;
    if (trace_ && now_ < end_) {
        pending_.push_back(row);
    }
}

void Runner::on_turn(const Turn& turn) {
    if (turn.shape != shape_) {
        throw InputError("the medium runs another scenario, or another number of shares");
    }
    // It all happened before this turn's faults.
    record_pending(std::max(now_, turn.true_time - Duration{1}));
    now_ = std::max(now_, turn.true_time);
    totals_ = turn.totals.value_or(totals_);
    if (now_ < end_) {
        play_script();
        return answer_once_booted(WallClock::now());
    }
    trace_->add(trace::Ended{});
    trace_->sync();
    link_.answer({});
    // The nodes and the link stay a moment, to give the medium its last answers.
    check_timer_.expires_after(keepalive_period);
    check_timer_.async_wait([this](auto) { loop_.stop(); });
}

void Runner::record_pending(TrueTime time) {
    for (trace::Row& row : pending_) {
        std::visit(
            [time](auto& fact) {
                if constexpr (requires { fact.at; }) {
                    fact.at = time;
                }
            },
            row);
        trace_->add(row);
    }
    pending_.clear();
}

// A lone share's power cut ends the run, so it need not wait for the disk.
void Runner::save_trace() {
    options_.fleet.shares > 1 ? trace_->sync() : trace_->flush();
}

void Runner::play_script() {
    const std::size_t first = played_;
    std::vector<Action> submits;
    for (; played_ < script_.size() && script_[played_].at <= now_; ++played_) {
        const Action& action = script_[played_];
        if (action.kind != ActionKind::submit) {
            fleet_.play(action);
        } else if (now_ - action.at <= submit_lateness_max) {
            submits.push_back(action);
        }
    }
    fleet_.boot_pending(now_);
    std::erase_if(submits,
                  [this](const Action& action) { return !fleet_.at(action.station).process.is_up(); });
    for (const Action& action : submits) {
        on_row(trace::Submitted{action.item});
    }
    if (played_ > first) {
        on_row(trace::Played{played_});
    }
    if (trace_ && !pending_.empty()) {
        record_pending(now_);
        // Other machines may outlive this one, and must not deliver a command that no trace knows.
        save_trace();
    }
    for (const Action& action : submits) {
        fleet_.at(action.station).client.submit(action.item, submission_of(scenario_, action.item));
        ++submitted_;
    }
}

void Runner::answer_once_booted(WallTime since) {
    const std::optional<TrueTime> starting_since = fleet_.greet_started();
    if (!starting_since || now_ - *starting_since < boot_time_max) {
        const TrueTime next_action = played_ < script_.size() ? script_[played_].at : forever;
        const TrueTime deadline = std::min({now_ + turn_period, next_action, end_});
        turn_timer_.cancel();
        return link_.answer(
            {.deadline = Instant{deadline}, .orders = trace_ ? std::nullopt : std::optional{orders_}});
    }
    if (WallClock::now() - since > boot_wait_max) {
        throw std::runtime_error(fmt::format("a node has not started within {} s", boot_wait_max.count()));
    }
    turn_timer_.expires_after(boot_poll_period);
    turn_timer_.async_wait([this, since](auto error) {
        if (!error) {
            answer_once_booted(since);
        }
    });
}

void Runner::check() {
    fleet_.check_processes([this](const Member& member, const Exit& exit) { on_exit(member, exit); });
    if (trace_) {
        save_trace();
    }
    on_check_();
    gauge_.update(now_, WallClock::now());
    show_progress();
    check_timer_.expires_after(check_period);
    check_timer_.async_wait([this](auto error) {
        if (!error && now_ < end_) {
            check();
        }
    });
}

void Runner::on_exit(const Member& member, const Exit& exit) {
    const std::string what =
        fmt::format("node {} {} at t = {:.1f} s", fmt::underlying(member.process.config().id), exit.words,
                    to_seconds(now_));
    if (exit.by_outsider) {
        return observer_.note(what + ", and stays down");
    }
    const std::string failure = fmt::format("{}: {}", what, last_words(member.process.log_file()));
    // The judge would excuse it as one more node that is down.
    if (trace_) {
        throw std::runtime_error(failure);
    }
    observer_.note(failure);
}

std::string Runner::speed_in_words() const {
    if (!link_.hears_medium()) {
        return fmt::format("waiting for a medium with this key at {}",
                           printable(options_.fleet.medium.host_and_port));
    }
    return link_.connected() ? airlink::speed_in_words(speed(), options_.speed_asked)
                             : "waiting for the others to join";
}

void Runner::show_progress() const {
    if (!link_.connected()) {
        return observer_.progress(scenario_fraction(scenario_, now_), speed_in_words());
    }
    const auto& members = fleet_.members();
    const auto up =
        std::ranges::count_if(members, [](const Member& member) { return member.process.is_up(); });
    const auto [least, most] = std::ranges::minmax(
        members | std::views::transform([](const Member& member) { return member.client.cursor(); }));
    const std::string load = now_ < TrueTime::zero()
                                 ? "warming up"
                                 : fmt::format("{} submitted, {} accepted", submitted_, accepted_);
    observer_.progress(scenario_fraction(scenario_, now_),
                       fmt::format("t = {:.0f} s, {}, {}/{} nodes up, {}, logs at {} to {}", to_seconds(now_),
                                   speed_in_words(), up, members.size(), load, least, most));
}

}  // namespace emberline::cluster
