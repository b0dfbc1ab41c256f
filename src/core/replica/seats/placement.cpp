#include "core/replica/seats/placement.h"

namespace emberline::ordering {

namespace {

// So far apart, five voters do not fit in a fifth of the reference field.
constexpr int hops_apart_min = 5;
// Nearer than this to another voter, no place is worth a move. So in a small field there are none.
constexpr int hops_apart_for_a_move = 3;
// A place costs the sum of its hops to the eight other voters, and this for each hop that one is too near.
constexpr int cost_per_hop_too_near = 16;
// Hop counts are estimates. A move must gain more than they waver.
constexpr int move_gain_min = 12;
// A majority of the voters stay, so the order goes on even if every newcomer fails at once.
constexpr std::size_t moves_max = 4;
// The mean among nine voters that stand as near as they may.
constexpr int usual_hops_apart = 8;
constexpr int drawback_per_hop_too_near = 3;
constexpr int drawback_unsited = 4;
// Its vote would hang on an IP link, so it offers after all that have a radio neighbour.
constexpr int drawback_off_air = 48;

int cost_of(int hops) {
    return hops + cost_per_hop_too_near * std::max(0, hops_apart_min - hops);
}

int cost_of(const Hops& place, std::size_t voter_index) {
    int cost = 0;
    for (std::size_t other = 0; other < voters_max; ++other) {
        cost += other == voter_index ? 0 : cost_of(place[other]);
    }
    return cost;
}

// Two nodes are at least as far apart as their distances to any one voter differ.
std::uint8_t hops_between(const Hops& one, const Hops& other) {
    int hops = 0;
    for (std::size_t voter_index = 0; voter_index < voters_max; ++voter_index) {
        hops = std::max(hops, std::abs(one[voter_index] - other[voter_index]));
    }
    return static_cast<std::uint8_t>(hops);
}

struct Candidate {
    Member member;
    Hops measured;
    Hops after_moves = measured;
};

// Each voter that would give way, as far as it is from the voters after the moves so far.
using Leavers = std::map<VoterIndex, Hops>;

struct Move {
    std::size_t candidate = 0;
    VoterIndex voter_index = 0;
    int gain = 0;
};

Move best_move(const Leavers& leavers, const std::vector<Candidate>& candidates) {
    Move best;
    for (const auto& [voter_index, place] : leavers) {
        for (std::size_t candidate = 0; candidate < candidates.size(); ++candidate) {
            const int gain =
                cost_of(place, voter_index) - cost_of(candidates[candidate].after_moves, voter_index);
            if (gain > best.gain && !is_cramped(candidates[candidate].after_moves, voter_index)) {
                best = {candidate, voter_index, gain};
            }
        }
    }
    return best;
}

}  // namespace

std::uint64_t placement_drawback(const Siting& siting, VoterSet leaving) {
    if (siting.is_off_air) {
        return drawback_off_air;
    }
    int nearest = hops_apart_min;
    int total = 0;
    int known = 0;
    for (std::size_t voter_index = 0; voter_index < std::min(siting.hops_to_voters.size(), voters_max);
         ++voter_index) {
        if (const auto hops = siting.hops_to_voters[voter_index]; hops && (leaving & bit(voter_index)) == 0) {
            nearest = std::min<int>(nearest, *hops);
            total += *hops;
            ++known;
        }
    }
    return static_cast<std::uint64_t>(known == 0 ? drawback_unsited
                                                 : (hops_apart_min - nearest) * drawback_per_hop_too_near +
                                                       std::max(0, total / known - usual_hops_apart));
}

std::optional<Hops> place_of(const Siting& siting) {
    if (siting.hops_to_voters.size() != voters_max ||
        std::ranges::count(siting.hops_to_voters, std::optional<std::uint8_t>{}) > 0) {
        return std::nullopt;
    }
    Hops place{};
    std::ranges::transform(siting.hops_to_voters, place.begin(), [](auto hops) { return hops.value_or(0); });
    return place;
}

bool has_room_to_move(const Hops& place) {
    return std::ranges::max(place) > hops_apart_for_a_move;
}

bool is_cramped(const Hops& place, VoterIndex voter_index) {
    return hops_apart_min - hops_too_near(place, voter_index) < hops_apart_for_a_move;
}

int hops_too_near(const Hops& place, VoterIndex voter_index) {
    int most = 0;
    for (std::size_t other = 0; other < voters_max; ++other) {
        most = other == voter_index ? most : std::max(most, hops_apart_min - place[other]);
    }
    return most;
}

Moves choose_moves(const ViewChangeState& view_change, const std::optional<Hops>& candidate) {
    Leavers leavers;
    std::vector<Candidate> candidates;
    for (const auto& [node, offer] : view_change.offers()) {
        const std::optional<VoterIndex> voter_index = view_change.view().voter_index_of(node);
        if (offer.place && voter_index) {
            leavers[*voter_index] = *offer.place;
        } else if (offer.place && view_change.is_fresh(offer) && !view_change.barred().unseats(node)) {
            candidates.push_back({{node, offer.boot}, *offer.place});
        }
    }
    if (candidate) {
        candidates.push_back({.measured = *candidate});
    }
    Moves moves;
    while (moves.seated.size() < moves_max) {
        const Move move = best_move(leavers, candidates);
        if (move.gain < move_gain_min) {
            break;
        }
        const Candidate mover = candidates[move.candidate];
        moves.seated.push_back({move.voter_index, mover.member});
        moves.gain += move.gain;
        leavers.erase(move.voter_index);
        candidates.erase(candidates.begin() + static_cast<std::ptrdiff_t>(move.candidate));
        for (auto& [voter_index, place] : leavers) {
            place[move.voter_index] = mover.measured[voter_index];
        }
        for (Candidate& other : candidates) {
            other.after_moves[move.voter_index] = hops_between(other.measured, mover.measured);
        }
    }
    return moves;
}

int gain_of_offering(const ViewChangeState& view_change, const Hops& place) {
    const int gain = choose_moves(view_change, place).gain - choose_moves(view_change).gain;
    return gain < move_gain_min ? 0 : gain;
}

}  // namespace emberline::ordering
