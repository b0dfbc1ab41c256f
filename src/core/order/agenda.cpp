#include "core/order/agenda.h"

#include "core/order/placement.h"

namespace emberline::ordering {

namespace {

// A lost voter keeps its voter index until there is a volunteer: fewer voter indexes would tolerate fewer
// stale disks.
std::vector<Seating> next_seating(const ViewChangeState& view_change) {
    const View& view = view_change.view();
    const auto spare = view_change.ranked_volunteers();
    const VoterSet silent = silent_voter_indexes(view_change);
    auto next_spare = spare.begin();
    std::vector<Seating> seated;
    for (VoterIndex voter_index = 0; voter_index < voters_max; ++voter_index) {
        const auto promise = view_change.promises().find(voter_index);
        if (promise != view_change.promises().end() && promise->second.memory != Memory::named) {
            seated.push_back({voter_index, {view.voters[voter_index].node, promise->second.boot}});
        } else if ((voter_index >= view.voters.size() || (silent & bit(voter_index)) != 0) &&
                   next_spare != spare.end()) {
            seated.push_back({voter_index, {next_spare->first, next_spare->second.boot}});
            ++next_spare;
        }
    }
    if (seated.empty()) {
        for (const auto& [member, move] : chosen_moves(view_change)) {
            seated.push_back({move.voter_index, member});
        }
    }
    return seated;
}

}  // namespace

VoterSet silent_voter_indexes(const ViewChangeState& view_change) {
    VoterSet silent = view_change.call().voter_indexes;
    for (VoterIndex voter_index = 0; silent != 0 && voter_index < view_change.view().voter_index_count();
         ++voter_index) {
        if (view_change.promises().contains(voter_index) ||
            view_change.offers().contains(view_change.view().voters[voter_index].node)) {
            silent &= ~bit(voter_index);
        }
    }
    return silent;
}

bool wants_volunteers(const ViewChangeState& view_change) {
    const std::size_t open = static_cast<std::size_t>(std::popcount(silent_voter_indexes(view_change))) +
                             voters_max - view_change.view().voters.size();
    return open > 0 && open > view_change.ranked_volunteers().size();
}

SourceSet contested_source_indexes(const ViewChangeState& view_change) {
    SourceSet contested = 0;
    for (const auto& [console, request] : view_change.requests()) {
        const std::optional<SourceIndex> source_index = view_change.view().source_index_of(console);
        if (source_index && view_change.view().sources[*source_index].member.boot != request.boot) {
            contested |= bit(*source_index);
        }
    }
    return contested;
}

Change next_change(const ViewChangeState& view_change, SourceSet dropped) {
    const View& view = view_change.view();
    const SourceSet swapped = dropped & contested_source_indexes(view_change);
    const std::size_t source_indexes_free =
        consoles_max - view.source_count() + static_cast<std::size_t>(std::popcount(dropped));
    Change change{.dropped = dropped, .seated = next_seating(view_change)};
    for (const auto& [console, request] : view_change.requests()) {
        const std::optional<SourceIndex> source_index = view.source_index_of(console);
        if ((!source_index || (swapped & bit(*source_index)) != 0) &&
            change.joined.size() < source_indexes_free) {
            change.joined.push_back({console, request.boot});
        }
    }
    return change;
}

bool is_change_due(const ViewChangeState& view_change) {
    if (!view_change.promises().empty()) {
        return true;
    }
    const Change change = next_change(view_change, 0);
    return !change.joined.empty() || !change.seated.empty();
}

}  // namespace emberline::ordering
