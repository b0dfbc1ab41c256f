#include "trace/legs.h"

#include <numeric>

#include "sim/simulation.h"

namespace emberline {
namespace {

constexpr std::size_t spread_percent = 95;

// When a stamp that only rises first reached each value.
class Frontier {
public:
    void note(Stamp stamp, TrueTime at) {
        if (reached_.empty() || stamp > reached_.rbegin()->first) {
            reached_.emplace(stamp, at);
        }
    }
    [[nodiscard]] TrueTime passing(Stamp stamp) const {
        const auto found = reached_.lower_bound(stamp);
        return found == reached_.end() ? forever : found->second;
    }

private:
    std::map<Stamp, TrueTime> reached_;
};

using Milestones = std::array<TrueTime, leg_names.size() + 1>;

class Tracer final : private SimulationObserver {
public:
    explicit Tracer(const Scenario& scenario) : scenario_(scenario), commands_(scenario.commands.size()) {
        std::vector<const OrderFeed*> orders(scenario.nodes.size());
        const auto transport = [&](const TransportContext& context) {
            orders[scenario.index_of(context.config.id)] = &context.order;
            return make_transport(context);
        };
        Simulation simulation{scenario, {.transport = transport, .targets_report_done = true}, *this};
        const std::vector<Action> script = script_of(scenario);
        auto next = script.begin();
        for (TrueTime now{}; now <= scenario.duration; now += stamp_tick) {
            for (; next != script.end() && next->at <= now; ++next) {
                simulation.play(*next);
            }
            simulation.run_until(now);
            for (Station station = 0; station < orders.size(); ++station) {
                if (simulation.host(station).is_up()) {
                    look_at(*orders[station], scenario.nodes[station].id, now);
                }
            }
        }
    }

    [[nodiscard]] const std::multimap<TrueTime, Purpose>& frames() const { return frames_; }

    [[nodiscard]] std::optional<Milestones> milestones(std::size_t command) const {
        const Progress& progress = commands_[command];
        const OfferedCommand& offer = scenario_.commands[command];
        const auto found = arrivals_.find({offer.console, progress.stamp});
        if (found == arrivals_.end()) {
            return std::nullopt;
        }
        const std::vector<TrueTime>& times = found->second.times;
        const TrueTime stable = std::min(stable_.passing(progress.stamp), times.front());
        Milestones ends{offer.at,
                        progress.stamped,
                        std::min(held_.passing(progress.stamp), stable),
                        stable,
                        times[(times.size() - 1) * spread_percent / 100],
                        times.back(),
                        progress.confirmed};
        std::inclusive_scan(ends.begin(), ends.end(), ends.begin(), std::ranges::max);
        return ends;
    }

private:
    struct Progress {
        Stamp stamp = 0;
        TrueTime stamped{};
        TrueTime confirmed{};
    };
    struct Arrivals {
        std::vector<bool> reached;  // by station
        std::vector<TrueTime> times;
    };

    void look_at(const OrderFeed& order, NodeId node, TrueTime now) {
        if (order.membership().voter_index_of(node)) {
            held_.note(order.watermarks().holding.through, now);
        }
        stable_.note(order.watermarks().stable, now);
    }

    void on_progress(std::size_t command, TrueTime at, const CommandUpdate& update) override {
        if (update.stamp && *update.stamp != commands_[command].stamp) {
            commands_[command] = {*update.stamp, at};
        }
    }
    void on_confirmed(std::size_t command, TrueTime at) override { commands_[command].confirmed = at; }
    void on_delivered(Station station, const Delivery& delivery, const Entry& /*entry*/) override {
        Arrivals& arrivals = arrivals_[{delivery.console, delivery.stamp}];
        arrivals.reached.resize(scenario_.nodes.size());
        if (!arrivals.reached[station]) {
            arrivals.reached[station] = true;
            arrivals.times.push_back(delivery.at);
        }
    }
    void on_transmitted(const AirRecord& record) override { frames_.emplace(record.started, record.purpose); }

    const Scenario& scenario_;
    std::vector<Progress> commands_;
    std::map<std::pair<NodeId, Stamp>, Arrivals> arrivals_;
    std::multimap<TrueTime, Purpose> frames_;
    Frontier held_;
    Frontier stable_;
};

// A command enters a leg (1) or leaves it (-1).
struct Turnover {
    std::size_t leg = 0;
    int change = 0;
};

void share_frames(const std::multimap<TrueTime, Purpose>& frames,
                  const std::multimap<TrueTime, Turnover>& turnovers, Trace& trace) {
    std::array<int, leg_names.size()> in_leg{};
    auto frame = turnovers.empty() ? frames.end() : frames.lower_bound(turnovers.begin()->first);
    for (const auto& [at, turnover] : turnovers) {
        const int under_way = std::reduce(in_leg.begin(), in_leg.end());
        for (; frame != frames.end() && frame->first < at; ++frame) {
            const auto purpose = static_cast<std::size_t>(frame->second);
            trace.idle_frames.at(purpose) += under_way == 0 ? 1 : 0;
            for (std::size_t leg = 0; under_way > 0 && leg < in_leg.size(); ++leg) {
                trace.legs.at(leg).frames.at(purpose) += static_cast<double>(in_leg.at(leg)) / under_way;
            }
        }
        in_leg.at(turnover.leg) += turnover.change;
    }
}

}  // namespace

Trace trace_legs(const Scenario& scenario) {
    const Tracer tracer{scenario};
    Trace trace;
    std::multimap<TrueTime, Turnover> turnovers;
    for (std::size_t command = 0; command < scenario.commands.size(); ++command) {
        if (const std::optional<Milestones> ends = tracer.milestones(command)) {
            trace.commands.push_back(command);
            for (std::size_t leg = 0; leg < trace.legs.size(); ++leg) {
                trace.legs.at(leg).times.push_back(ends->at(leg + 1) - ends->at(leg));
                turnovers.insert({{ends->at(leg), {leg, 1}}, {ends->at(leg + 1), {leg, -1}}});
            }
        }
    }
    share_frames(tracer.frames(), turnovers, trace);
    return trace;
}

}  // namespace emberline
