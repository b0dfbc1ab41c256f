#include "radio/script.h"

#include <algorithm>
#include <set>
#include <utility>

#include "scenario/streams.h"

namespace emberline {
namespace {

// At equal times a fault starts before another ends, so back-to-back faults leave no gap.
enum class Edge : std::uint8_t { copy, fault_starts, fault_ends, first_boot, rezoning, offer };

struct Cue {
    TrueTime at{};
    Edge edge{};
    Station station = 0;
    std::size_t item = 0;  // a place in the scenario's faults, rezonings or commands
    auto operator<=>(const Cue&) const = default;
};

std::vector<Cue> cues_of(const Scenario& scenario) {
    std::vector<Cue> cues;
    cues.reserve(scenario.nodes.size() + scenario.commands.size());
    const auto station_of = [&](NodeId node) { return static_cast<Station>(scenario.index_of(node)); };
    for (Station station = 0; station < scenario.nodes.size(); ++station) {
        cues.push_back({first_boot_time(scenario, station), Edge::first_boot, station});
    }
    for (std::size_t item = 0; item < scenario.faults.size(); ++item) {
        const Fault& fault = scenario.faults[item];
        for (const NodeId node : fault.nodes) {
            cues.push_back({fault.at, Edge::fault_starts, station_of(node), item});
            cues.push_back({fault.until, Edge::fault_ends, station_of(node), item});
            if (fault.kind == FaultKind::rollback) {
                cues.push_back({fault.at - fault.age, Edge::copy, station_of(node), item});
            }
        }
    }
    for (std::size_t item = 0; item < scenario.commands.size(); ++item) {
        const OfferedCommand& command = scenario.commands[item];
        cues.push_back({command.at, Edge::offer, station_of(command.console), item});
    }
    for (std::size_t item = 0; item < scenario.rezonings.size(); ++item) {
        const Rezoning& rezoning = scenario.rezonings[item];
        cues.push_back({rezoning.at, Edge::rezoning, station_of(rezoning.console), item});
    }
    std::erase_if(cues, [&](const Cue& cue) { return cue.at > scenario.duration; });
    std::ranges::sort(cues);
    return cues;
}

// One node's machine, as the cues leave it.
class Machine {
public:
    Machine(const Scenario& scenario, std::vector<Action>& script) : scenario_(scenario), script_(script) {}

    void follow(const Cue& cue) {
        cue_ = cue;
        if (cue.edge == Edge::first_boot) {
            --power_cuts_;
        } else if (cue.edge == Edge::fault_starts || cue.edge == Edge::fault_ends) {
            count(scenario_.faults[cue.item], cue.edge == Edge::fault_starts ? 1 : -1);
        }
        follow_power();
        follow_sync_time();
        if (cue.edge == Edge::copy && boots_ > 0) {
            copies_.insert(cue.item);
            emit(ActionKind::copy_disk, cue.item);
        } else if (cue.edge == Edge::fault_starts) {
            replace_disk(scenario_.faults[cue.item].kind);
        } else if (cue.edge >= Edge::rezoning && up_ && !paused_) {
            emit(cue.edge == Edge::offer ? ActionKind::submit : ActionKind::rezone, cue.item);
        }
    }

private:
    void count(const Fault& fault, int change) {
        power_cuts_ += fault.cuts_power() ? change : 0;
        pauses_ += fault.kind == FaultKind::pause ? change : 0;
        fillings_ += fault.kind == FaultKind::disk_full ? change : 0;
        if (fault.kind == FaultKind::slow_disk && change > 0) {
            sync_times_.insert(fault.sync_time);
        } else if (fault.kind == FaultKind::slow_disk) {
            sync_times_.erase(sync_times_.find(fault.sync_time));
        }
    }

    void follow_power() {
        if (up_ != (power_cuts_ == 0)) {
            up_ = !up_;
            paused_ = false;
            full_ = fillings_ > 0;
            if (up_) {
                Action& boot = emit(ActionKind::boot, ++boots_);
                boot.install = std::exchange(factory_fresh_, false);
                boot.disk_full = full_;
            } else {
                emit(ActionKind::power_off);
            }
        }
        if (up_ && full_ != (fillings_ > 0)) {
            full_ = !full_;
            emit(full_ ? ActionKind::fill_disk : ActionKind::free_disk);
        }
        if (up_ && paused_ != (pauses_ > 0)) {
            paused_ = !paused_;
            emit(paused_ ? ActionKind::pause : ActionKind::resume);
        }
    }

    void follow_sync_time() {
        const Duration slowest = sync_times_.empty() ? Duration{} : *sync_times_.rbegin();
        if (std::exchange(sync_time_, slowest) != slowest) {
            emit(ActionKind::pace_disk).sync_time = slowest;
        }
    }

    void replace_disk(FaultKind kind) {
        if (kind != FaultKind::wipe && kind != FaultKind::rollback) {
            return;
        }
        factory_fresh_ = false;
        // There is no copy from before the first boot: the folder was empty then.
        if (copies_.erase(cue_.item) > 0) {
            emit(ActionKind::restore_disk, cue_.item);
        } else {
            emit(ActionKind::wipe_disk);
        }
    }

    Action& emit(ActionKind kind, std::size_t item = 0) {
        return script_.emplace_back(Action{cue_.at, kind, cue_.station, item});
    }

    const Scenario& scenario_;
    std::vector<Action>& script_;
    Cue cue_;
    int power_cuts_ = 1;  // the wait for its first boot counts as one
    int pauses_ = 0;
    int fillings_ = 0;
    std::multiset<Duration> sync_times_;  // of the slow_disk faults under way
    Duration sync_time_{};
    bool up_ = false;
    bool paused_ = false;
    bool full_ = false;
    bool factory_fresh_ = true;  // its folder is as installation left it
    std::size_t boots_ = 0;
    std::set<std::size_t> copies_;
};

}  // namespace

std::vector<Action> script_of(const Scenario& scenario) {
    std::vector<Action> script;
    std::vector<Machine> machines(scenario.nodes.size(), Machine{scenario, script});
    for (const Cue& cue : cues_of(scenario)) {
        machines[cue.station].follow(cue);
    }
    return script;
}

TrueTime first_boot_time(const Scenario& scenario, Station station) {
    Random random = stream_of(scenario.seed, Stream::boot, station);
    return random.between(Duration::zero(), boot_spread - Duration{1}) - scenario.warmup;
}

}  // namespace emberline
