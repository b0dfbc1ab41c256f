#include "core/order/view.h"

#include <xxhash.h>

#include <numeric>

#include "core/base/require.h"
#include "core/order/codec.h"
#include "core/order/parcel.h"

namespace emberline::ordering {

static_assert(head_start >= batch_stamps);

namespace {

std::uint32_t hash(ByteView bytes, std::uint64_t seed) {
    return static_cast<std::uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

bool change_sources(View& view, const Change& change) {
    view.lanes_changed = change.dropped;
    for (std::size_t lane = 0; lane < consoles_max; ++lane) {
        if ((change.dropped & bit(lane)) != 0) {
            if (!view.has_source(lane)) {
                return false;
            }
            view.sources[lane] = {};
        }
    }
    view.sources.resize(consoles_max);
    for (const Member& member : change.joined) {
        const std::optional<Lane> lane = view.lane_of(no_node);
        if (!lane || view.lane_of(member.node)) {
            return false;
        }
        view.sources[*lane] = {
            .member = member, .admitted = view.number, .head_start_end = view.start.through + head_start};
        view.lanes_changed |= bit(*lane);
    }
    while (!view.sources.empty() && !view.has_source(view.sources.size() - 1)) {
        view.sources.pop_back();
    }
    view.sources.shrink_to_fit();
    return true;
}

bool change_voters(View& view, const Change& change) {
    for (const auto& [seat, member] : change.seated) {
        if (seat > view.voters.size() || seat >= voters_max || member.node == no_node ||
            view.seat_of(member.node).value_or(seat) != seat) {
            return false;
        }
        view.voters.resize(std::max<std::size_t>(view.voters.size(), seat + 1U));
        view.voters[seat] = member;
    }
    return true;
}

}  // namespace

std::size_t View::source_count() const {
    return static_cast<std::size_t>(
        std::ranges::count_if(sources, [](const Source& source) { return source.member.node != no_node; }));
}

std::optional<Lane> View::lane_of(NodeId console) const {
    const auto found =
        std::ranges::find(sources, console, [](const Source& source) { return source.member.node; });
    return found == sources.end() ? std::nullopt : std::optional{static_cast<Lane>(found - sources.begin())};
}

std::optional<Seat> View::seat_of(NodeId node) const {
    const auto found = std::ranges::find(voters, node, &Member::node);
    return found == voters.end() ? std::nullopt : std::optional{static_cast<Seat>(found - voters.begin())};
}

View founding_view(const NodeConfig& config) {
    require(!config.founders.empty() && config.founders.size() <= voters_max, "a mesh has 1 to 9 founders");
    View view;
    for (const Founder& founder : config.founders) {
        view.voters.push_back({founder.node, founder.boot});
    }
    view.name = hash(encode(view), static_cast<std::uint64_t>(config.mesh));
    return view;
}

Tally cut_of(const View& view, const Decision& decision) {
    return {view.start.through + decision.length,
            std::accumulate(decision.counts.begin(), decision.counts.end(), view.start.parcels)};
}

bool fits(const View& view, const Change& change) {
    View changed = view;
    return change_sources(changed, change) && change_voters(changed, change);
}

std::optional<View> next_view(const View& view, const Decision& decision) {
    if (decision.parent != view.name || decision.counts.size() != view.sources.size()) {
        return std::nullopt;
    }
    View next = view;
    next.number = view.number + 1;
    next.name = hash(encode(decision), 0);
    next.start = cut_of(view, decision);
    for (std::size_t lane = 0; lane < view.sources.size(); ++lane) {
        next.sources[lane].count += decision.counts[lane];
        if (next.sources[lane].head_start_end <= next.start.through) {
            next.sources[lane].head_start_end = 0;  // which keeps checkpoints short
        }
    }
    if (next.start.through > stamp_max || !change_sources(next, decision.change) ||
        !change_voters(next, decision.change)) {
        return std::nullopt;
    }
    return next;
}

}  // namespace emberline::ordering
