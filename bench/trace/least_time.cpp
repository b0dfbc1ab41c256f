#include "trace/least_time.h"

#include <utility>

#include "sim/simulated_disk.h"

namespace emberline {
namespace {

constexpr std::size_t short_frame_bytes = 16;

Duration hop_time(std::size_t bytes) {
    return air_time(bytes) + radio_turnaround;
}

}  // namespace

void LeastTime::move_to(TrueTime time) {
    if (std::exchange(time_, time) == time) {
        return;
    }
    hops_.clear();
    listeners_.assign(scenario_.nodes.size(), {});
    for (const LinkSpell& link : links_) {
        if (link.spell.contains(time)) {
            listeners_[link.sender].push_back(link.receiver);
        }
    }
}

const std::vector<int>& LeastTime::hops_from(NodeId node) {
    const auto [found, is_new] = hops_.try_emplace(node, scenario_.nodes.size(), -1);
    std::vector<int>& hops = found->second;
    std::vector<std::size_t> reached;
    if (is_new) {
        hops[reached.emplace_back(scenario_.index_of(node))] = 0;
    }
    for (std::size_t next = 0; next < reached.size(); ++next) {
        for (const std::size_t listener : listeners_[reached[next]]) {
            if (hops[listener] < 0) {
                hops[listener] = hops[reached[next]] + 1;
                reached.push_back(listener);
            }
        }
    }
    return hops;
}

Duration LeastTime::of(const OfferedCommand& command, std::span<const NodeId> voters) {
    move_to(std::chrono::floor<std::chrono::seconds>(command.at));
    const Duration long_hop = hop_time(std::min(command.bytes, frame_bytes_max));
    const Duration short_hop = hop_time(short_frame_bytes);
    const std::vector<int>& from_console = hops_from(command.console);

    std::map<NodeId, Duration> voted;
    for (const NodeId voter : voters) {
        const std::size_t place = scenario_.index_of(voter);
        Duration holds = from_console[place] * long_hop;
        for (const ScenarioNode& node : scenario_.nodes) {
            holds =
                node.role == Role::console ? std::max(holds, hops_from(node.id)[place] * short_hop) : holds;
        }
        voted[voter] = holds + sync_time;
    }
    Duration last{};
    for (std::size_t node = 0; node < scenario_.nodes.size(); ++node) {
        std::vector<Duration> votes;
        votes.reserve(voted.size());
        for (const auto& [voter, at] : voted) {
            votes.push_back(at + hops_from(voter)[node] * short_hop);
        }
        std::ranges::sort(votes);
        last =
            std::max({last, from_console[node] * long_hop, votes.empty() ? last : votes[votes.size() / 2]});
    }
    return sync_time + last + sync_time;
}

}  // namespace emberline
