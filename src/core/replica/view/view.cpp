#include "core/replica/view/view.h"

#include <xxhash.h>

#include <numeric>
#include <utility>

#include "core/base/require.h"
#include "core/replica/message.h"
#include "core/replica/view/codec.h"

namespace emberline::ordering {

static_assert(head_start >= epoch_stamps);

namespace {

std::uint32_t hash(ByteView bytes, std::uint64_t seed) {
    return static_cast<std::uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

bool change_sources(View& view, const Change& change) {
    view.source_indexes_changed = change.dropped;
    for (std::size_t source_index = 0; source_index < consoles_max; ++source_index) {
        if ((change.dropped & bit(source_index)) != 0) {
            if (!view.has_source(source_index)) {
                return false;
            }
            view.sources[source_index] = {};
        }
    }
    view.sources.resize(consoles_max);
    for (const Member& member : change.joined) {
        const std::optional<SourceIndex> source_index = view.source_index_of(no_node);
        if (!source_index || view.source_index_of(member.node)) {
            return false;
        }
        view.sources[*source_index] = {
            .member = member, .admitted = view.number, .head_start_end = view.start.through + head_start};
        view.source_indexes_changed |= bit(*source_index);
    }
    while (!view.sources.empty() && !view.has_source(view.sources.size() - 1)) {
        view.sources.pop_back();
    }
    view.sources.shrink_to_fit();
    return true;
}

bool change_voters(View& view, const Change& change) {
    if (view.has_spare_founders()) {
        view.voters.clear();
    }
    for (const auto& [voter_index, member] : change.seated) {
        if (voter_index > view.voters.size() || voter_index >= voters_max ||
            (member.node != no_node &&
             view.voter_index_of(member.node).value_or(voter_index) != voter_index)) {
            return false;
        }
        view.voters.resize(std::max<std::size_t>(view.voters.size(), voter_index + 1U));
        view.voters[voter_index] = member;
    }
    std::erase_if(view.voters, [](const Member& voter) { return voter.node == no_node; });
    return !view.voters.empty();
}

bool has_fitting_ends(const View& view, const Decision& decision) {
    if (decision.ends.size() != view.sources.size() || decision.ends.empty()) {
        return decision.ends.empty();
    }
    const SourceSet kept = view.source_indexes_in_use() & ~decision.change.dropped;
    for (std::size_t source_index = 0; source_index < decision.ends.size(); ++source_index) {
        if ((kept & bit(source_index)) != 0 && decision.ends[source_index] != decision.length) {
            return false;
        }
    }
    return std::ranges::max(decision.ends) == decision.length;
}

void record_sitting(View& next, const View& ended) {
    const auto has_left = [&](const Member& voter) { return std::ranges::count(next.voters, voter) == 0; };
    if (std::cmp_less(std::ranges::count_if(ended.voters, has_left), ended.majority())) {
        return;
    }
    if (next.sittings.size() == sittings_max) {
        next.sittings.erase(next.sittings.begin());
    }
    constexpr std::uint32_t reserved = static_cast<std::uint32_t>(SittingName::first) + 1;
    constexpr std::uint32_t names = (1U << sitting_name_bits) - reserved;
    next.sittings.push_back({next.number, static_cast<SittingName>(reserved + next.name % names)});
}

}  // namespace

Lineage View::lineage() const {
    constexpr std::uint32_t foundings = (1U << Lineage::founding_bits) - 1;
    return {static_cast<std::uint8_t>(founding == 0 ? 0 : 1 + founding % foundings),
            static_cast<std::uint16_t>(number == 0 ? 0 : lowest_bits(name, Lineage::view_bits))};
}

SourceSet View::source_indexes_in_use() const {
    SourceSet source_indexes = 0;
    for (std::size_t source_index = 0; source_index < sources.size(); ++source_index) {
        source_indexes |= has_source(source_index) ? bit(source_index) : 0;
    }
    return source_indexes;
}

std::optional<SourceIndex> View::source_index_of(NodeId console) const {
    const auto found =
        std::ranges::find(sources, console, [](const Source& source) { return source.member.node; });
    return found == sources.end() ? std::nullopt
                                  : std::optional{static_cast<SourceIndex>(found - sources.begin())};
}

std::optional<VoterIndex> View::voter_index_of(NodeId node) const {
    const auto found = std::ranges::find(voters, node, &Member::node);
    return found == voters.end() ? std::nullopt
                                 : std::optional{static_cast<VoterIndex>(found - voters.begin())};
}

View founding_view(const NodeConfig& config) {
    require(!config.founders.empty() && config.founders.size() <= founders_max,
            "a mesh has 1 to 31 founders");
    View view;
    for (const Founder& founder : config.founders) {
        view.voters.push_back({founder.node, founder.boot});
    }
    view.name = hash(encode(view), static_cast<std::uint64_t>(config.mesh));
    return view;
}

Tally cut_of(const View& view, const Decision& decision) {
    return {view.start.through + decision.length,
            std::accumulate(decision.counts.begin(), decision.counts.end(), view.start.messages)};
}

bool fits(const View& view, const Change& change) {
    View changed = view;
    return change_sources(changed, change) && change_voters(changed, change);
}

std::optional<View> next_view(const View& view, const Decision& decision) {
    if (decision.parent != view.name || decision.counts.size() != view.sources.size() ||
        !has_fitting_ends(view, decision)) {
        return std::nullopt;
    }
    View next = view;
    next.number = view.number + 1;
    next.name = hash(encode(decision), 0);
    next.founding = view.number == 0 ? next.name : view.founding;
    next.start = cut_of(view, decision);
    next.ends = decision.ends;
    for (Stamp& end : next.ends) {
        end += view.start.through;
    }
    for (std::size_t source_index = 0; source_index < view.sources.size(); ++source_index) {
        next.sources[source_index].count += decision.counts[source_index];
        if (next.sources[source_index].head_start_end <= next.start.through) {
            next.sources[source_index].head_start_end = 0;  // which keeps checkpoints short
        }
    }
    if (next.start.through > stamp_max || !change_sources(next, decision.change) ||
        !change_voters(next, decision.change)) {
        return std::nullopt;
    }
    record_sitting(next, view);
    return next;
}

}  // namespace emberline::ordering
