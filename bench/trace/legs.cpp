#include "trace/legs.h"

#include <numeric>

#include "core/replica/order/order.h"
#include "record/connectivity.h"
#include "sim/simulation.h"
#include "trace/least_time.h"

namespace emberline {
namespace {

constexpr std::size_t spread_percent = 95;

// When a stamp that only rises first reached each value.
class Frontier {
public:
    void note(Stamp stamp, TrueTime at) {
        if (reached_.empty() || stamp > reached_.back().first) {
            reached_.emplace_back(stamp, at);
        }
    }
    [[nodiscard]] TrueTime passing(Stamp stamp) const {
        const auto found = std::ranges::lower_bound(reached_, stamp, {}, &std::pair<Stamp, TrueTime>::first);
        return found == reached_.end() ? forever : found->second;
    }

private:
    std::vector<std::pair<Stamp, TrueTime>> reached_;
};

using Milestones = std::array<TrueTime, leg_names.size() + 1>;

// One command at one node.
struct AtNode {
    Station station = 0;
    std::array<TrueTime, phase_names.size()> phases{};
    std::array<TrueTime, wait_names.size() + 1> waits{};  // each ends where the next starts

    [[nodiscard]] TrueTime delivered() const { return phases.back(); }
    [[nodiscard]] Duration waited(std::size_t wait) const { return waits.at(wait + 1) - waits.at(wait); }
};

std::size_t rank_of(std::size_t percent, std::size_t count) {
    return (count - 1) * percent / 100;
}

struct Frame {
    TrueTime started{};
    Purpose purpose{};
    Station sender = 0;
    Duration length{};
    std::size_t receivers = 0;
};

class Tracer final : private SimulationObserver {
public:
    explicit Tracer(const Scenario& scenario)
        : scenario_(scenario),
          connectivity_(scenario),
          commands_(scenario.commands.size()),
          nodes_(scenario.nodes.size()) {
        const auto transport = [&](const TransportContext& context) {
            watch(context);
            return make_transport(context);
        };
        Simulation simulation{scenario, {.transport = transport, .targets_report_done = true}, *this};
        const std::vector<Action> script = script_of(scenario);
        auto next = script.begin();
        for (; now_ <= scenario.duration; now_ += stamp_tick) {
            for (; next != script.end() && next->at <= now_; ++next) {
                simulation.play(*next);
            }
            simulation.run_until(now_);
            for (Station station = 0; station < nodes_.size(); ++station) {
                if (simulation.host(station).is_up()) {
                    look_at(station);
                }
            }
        }
    }

    [[nodiscard]] const std::vector<Frame>& frames() const { return frames_; }
    [[nodiscard]] const std::vector<NodeId>& voters(std::size_t command) const {
        return commands_[command].voters;
    }

    // At the nodes that stayed connected, the earliest first.
    [[nodiscard]] std::vector<AtNode> arrivals(std::size_t command) const {
        const Progress& progress = commands_[command];
        const OfferedCommand& offer = scenario_.commands[command];
        const auto found = sightings_.find({offer.console, progress.stamp});
        std::vector<AtNode> arrivals;
        for (Station station = 0; found != sightings_.end() && station < nodes_.size(); ++station) {
            const auto [heard, delivered] = found->second[station];
            if (delivered == forever || connectivity_.connected_since(station, delivered) > offer.at) {
                continue;
            }
            // A gateway's message is not watched, and one that is refilled comes as an entry.
            const TrueTime ordered = nodes_[station].ordered.passing(progress.stamp);
            const TrueTime message =
                std::min({heard, nodes_[station].holding.passing(progress.stamp), delivered});
            const TrueTime stable = std::min(nodes_[station].stable.passing(progress.stamp), delivered);
            AtNode arrival{
                station,
                {message, stable, delivered},
                {offer.at, progress.stamped, heard == forever ? delivered : message,
                 held_.passing(progress.stamp), stable_.passing(progress.stamp), stable, ordered, delivered}};
            for (std::size_t wait = 1; wait < arrival.waits.size(); ++wait) {
                arrival.waits.at(wait) =
                    std::clamp(arrival.waits.at(wait), arrival.waits.at(wait - 1), delivered);
            }
            arrivals.push_back(arrival);
        }
        std::ranges::sort(arrivals, {}, &AtNode::delivered);
        return arrivals;
    }

    [[nodiscard]] Milestones milestones(std::size_t command, std::span<const AtNode> arrivals) const {
        const Progress& progress = commands_[command];
        const TrueTime stable = std::min(stable_.passing(progress.stamp), arrivals.front().delivered());
        Milestones ends{scenario_.commands[command].at,
                        progress.stamped,
                        std::min(held_.passing(progress.stamp), stable),
                        stable,
                        arrivals[rank_of(spread_percent, arrivals.size())].delivered(),
                        arrivals.back().delivered(),
                        progress.confirmed};
        std::inclusive_scan(ends.begin(), ends.end(), ends.begin(), std::ranges::max);
        return ends;
    }

private:
    struct Progress {
        Stamp stamp = 0;
        TrueTime stamped{};
        TrueTime confirmed{};
        std::vector<NodeId> voters;  // when it was stamped
    };
    struct Sighting {
        TrueTime heard = forever;
        TrueTime delivered = forever;
    };
    struct Watched {
        const OrderFeed* order = nullptr;
        Frontier holding;
        Frontier stable;
        Frontier ordered;
    };

    Sighting& sighting(NodeId console, Stamp stamp, Station station) {
        return sightings_.try_emplace({console, stamp}, nodes_.size()).first->second[station];
    }

    void watch(const TransportContext& context) {
        const auto station = static_cast<Station>(scenario_.index_of(context.config.id));
        nodes_[station].order = &context.order;
        if (context.gateway != nullptr) {  // its links are the watcher
            return;
        }
        dynamic_cast<Order&>(context.order).watch_messages([this, station](const Message& message) {
            const std::vector<NodeId>& consoles = nodes_[station].order->membership().source_indexes;
            if (message.source_index < consoles.size()) {
                TrueTime& heard = sighting(consoles[message.source_index], message.stamp, station).heard;
                heard = std::min(heard, now_);
            }
        });
    }

    void look_at(Station station) {
        Watched& node = nodes_[station];
        const Watermarks& watermarks = node.order->watermarks();
        if (node.order->membership().voter_index_of(scenario_.nodes[station].id)) {
            held_.note(watermarks.holding.through, now_);
        }
        stable_.note(watermarks.stable, now_);
        node.holding.note(watermarks.holding.through, now_);
        node.stable.note(watermarks.stable, now_);
        node.ordered.note(watermarks.commit_point.through, now_);
    }

    void on_progress(std::size_t command, TrueTime at, const CommandUpdate& update) override {
        if (update.stamp && *update.stamp != commands_[command].stamp) {
            const OrderFeed& order = *nodes_[scenario_.index_of(scenario_.commands[command].console)].order;
            commands_[command] = {*update.stamp, at, {}, order.membership().voter_indexes};
        }
    }
    void on_confirmed(std::size_t command, TrueTime at) override { commands_[command].confirmed = at; }
    void on_delivered(Station station, const Delivery& delivery, const Entry& /*entry*/) override {
        TrueTime& delivered = sighting(delivery.console, delivery.stamp, station).delivered;
        delivered = std::min(delivered, delivery.at);
    }
    void on_transmitted(const AirRecord& record) override {
        frames_.push_back({record.started, record.purpose, record.sender, air_time(record.frame.size()),
                           record.received_by.size()});
    }

    const Scenario& scenario_;
    const Connectivity connectivity_;
    TrueTime now_{};  // the end of the tick that is being played
    std::vector<Progress> commands_;
    std::vector<Watched> nodes_;
    std::map<std::pair<NodeId, Stamp>, std::vector<Sighting>> sightings_;  // by station
    std::vector<Frame> frames_;
    Frontier held_;
    Frontier stable_;
};

Passage passage_of(std::span<const AtNode> arrivals) {
    Passage passage{.last_node = arrivals.back().station};
    for (std::size_t phase = 0; phase < phase_names.size(); ++phase) {
        std::vector<Duration> times;
        for (const AtNode& arrival : arrivals) {
            times.push_back(arrival.phases.at(phase) - arrival.waits.front());
        }
        std::ranges::sort(times);
        std::ranges::transform(node_percents, passage.reached.at(phase).begin(),
                               [&](std::size_t percent) { return times[rank_of(percent, times.size())]; });
    }
    const std::span first = arrivals.first(rank_of(node_percents[1], arrivals.size()) + 1);
    for (std::size_t wait = 0; wait < wait_names.size(); ++wait) {
        for (const AtNode& arrival : first) {
            passage.waits.at(wait) += arrival.waited(wait);
        }
        passage.waits.at(wait) /= std::ssize(first);
        if (Wait{static_cast<std::uint8_t>(wait)} != Wait::disk &&
            arrivals.back().waited(wait) > Duration{}) {
            passage.last_wait = static_cast<Wait>(wait);
        }
    }
    return passage;
}

RadioUse radio_use(std::span<const Frame> frames, Spell spell, std::size_t nodes) {
    std::vector<double> sending(nodes);
    double receiving = 0;
    for (const Frame& frame : frames) {
        const double share = spell.contains(frame.started) ? to_seconds(frame.length) : 0;
        sending[frame.sender] += share;
        receiving += share * static_cast<double>(frame.receivers);
    }
    const double seconds = to_seconds(spell.until - spell.from);
    const double node_seconds = seconds * static_cast<double>(nodes);
    return {std::reduce(sending.begin(), sending.end()) / node_seconds, std::ranges::max(sending) / seconds,
            receiving / node_seconds};
}

// A command enters a leg (1) or leaves it (-1).
struct Turnover {
    std::size_t leg = 0;
    int change = 0;
};

void share_frames(std::vector<Frame> frames, const std::multimap<TrueTime, Turnover>& turnovers,
                  Trace& trace) {
    std::ranges::sort(frames, {}, &Frame::started);
    std::array<int, leg_names.size()> in_leg{};
    auto frame = std::ranges::lower_bound(frames, turnovers.begin()->first, {}, &Frame::started);
    for (const auto& [at, turnover] : turnovers) {
        const int under_way = std::reduce(in_leg.begin(), in_leg.end());
        for (; frame != frames.end() && frame->started < at; ++frame) {
            const auto purpose = static_cast<std::size_t>(frame->purpose);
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
    LeastTime least_time{scenario};
    Trace trace;
    std::multimap<TrueTime, Turnover> turnovers;
    TrueTime last_delivery{};
    for (std::size_t command = 0; command < scenario.commands.size(); ++command) {
        const std::vector<AtNode> arrivals = tracer.arrivals(command);
        if (arrivals.empty()) {
            continue;
        }
        trace.commands.push_back(command);
        trace.passages.push_back(passage_of(arrivals));
        trace.passages.back().least = least_time.of(scenario.commands[command], tracer.voters(command));
        last_delivery = std::max(last_delivery, arrivals.back().delivered());
        const Milestones ends = tracer.milestones(command, arrivals);
        for (std::size_t leg = 0; leg < trace.legs.size(); ++leg) {
            trace.legs.at(leg).times.push_back(ends.at(leg + 1) - ends.at(leg));
            turnovers.insert({{ends.at(leg), {leg, 1}}, {ends.at(leg + 1), {leg, -1}}});
        }
    }
    if (!turnovers.empty()) {
        share_frames(tracer.frames(), turnovers, trace);
        trace.radio =
            radio_use(tracer.frames(), {turnovers.begin()->first, last_delivery}, scenario.nodes.size());
    }
    return trace;
}

}  // namespace emberline
