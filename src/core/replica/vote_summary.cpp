#include "core/replica/vote_summary.h"

namespace emberline {

VoteSummary pack_votes(const OrderFeed& order, Tally tally) {
    const Watermarks& known = order.watermarks();
    VoteSummary votes{.tally = tally,
                      .all_hold = known.held.empty() ? 0 : std::ranges::min(known.held),
                      .is_committed = known.stable >= tally.through};
    for (std::size_t voter = 0; voter < known.held.size(); ++voter) {
        votes.holders |= known.held[voter] >= tally.through ? 1U << voter : 0;
    }
    return votes;
}

void unpack_votes(const VoteSummary& votes, OrderFeed& order) {
    if (votes.is_committed) {
        order.hear_commit_point(votes.tally);
    } else {
        order.hear_tally(votes.tally);
    }
    for (VoterIndex voter = 0; voter < order.watermarks().held.size(); ++voter) {
        order.hear_held(voter, std::max(votes.all_hold, votes.is_held_by(voter) ? votes.tally.through : 0));
    }
}

}  // namespace emberline
