#include "core/order/agenda.h"

#include <tuple>

namespace emberline::ordering {

namespace {

// The best first.
std::vector<Member> volunteers(const Board& board) {
    std::vector<std::tuple<std::uint64_t, NodeId, BootId>> ranked;
    for (const auto& [node, offer] : board.offers()) {
        if (!board.view().seat_of(node)) {
            ranked.emplace_back(offer.drawback, node, offer.boot);
        }
    }
    std::ranges::sort(ranked);
    std::vector<Member> members;
    members.reserve(ranked.size());
    for (const auto& [drawback, node, boot] : ranked) {
        members.push_back({node, boot});
    }
    return members;
}

// A lost voter keeps its seat until there is a volunteer: fewer seats would tolerate fewer stale disks.
std::vector<Seating> next_seating(const Board& board) {
    const View& view = board.view();
    const std::vector<Member> spare = volunteers(board);
    const SeatSet silent = silent_seats(board);
    auto next_spare = spare.begin();
    std::vector<Seating> seated;
    for (Seat seat = 0; seat < voters_max; ++seat) {
        const auto promise = board.promises().find(seat);
        if (promise != board.promises().end() && promise->second.memory != Memory::named) {
            seated.push_back({seat, {view.voters[seat].node, promise->second.boot}});
        } else if ((seat >= view.voters.size() || (silent & bit(seat)) != 0) && next_spare != spare.end()) {
            seated.push_back({seat, *next_spare++});
        }
    }
    return seated;
}

}  // namespace

SeatSet silent_seats(const Board& board) {
    SeatSet silent = board.call().seats;
    for (Seat seat = 0; silent != 0 && seat < board.view().seat_count(); ++seat) {
        if (board.promises().contains(seat) || board.offers().contains(board.view().voters[seat].node)) {
            silent &= ~bit(seat);
        }
    }
    return silent;
}

bool wants_volunteers(const Board& board) {
    const std::size_t open = static_cast<std::size_t>(std::popcount(silent_seats(board))) + voters_max -
                             board.view().voters.size();
    return board.view().number > 0 && open > 0 && open > volunteers(board).size();
}

LaneSet contested_lanes(const Board& board) {
    LaneSet contested = 0;
    for (const auto& [console, request] : board.requests()) {
        const std::optional<Lane> lane = board.view().lane_of(console);
        if (lane && board.view().sources[*lane].member.boot != request.boot) {
            contested |= bit(*lane);
        }
    }
    return contested;
}

Change next_change(const Board& board, LaneSet dropped) {
    const View& view = board.view();
    const LaneSet swapped = dropped & contested_lanes(board);
    const std::size_t lanes_free =
        consoles_max - view.source_count() + static_cast<std::size_t>(std::popcount(dropped));
    Change change{.dropped = dropped, .seated = next_seating(board)};
    for (const auto& [console, request] : board.requests()) {
        const std::optional<Lane> lane = view.lane_of(console);
        if ((!lane || (swapped & bit(*lane)) != 0) && change.joined.size() < lanes_free) {
            change.joined.push_back({console, request.boot});
        }
    }
    return change;
}

bool is_change_due(const Board& board) {
    if (!board.promises().empty()) {
        return true;
    }
    const Change change = next_change(board, 0);
    return !change.joined.empty() || !change.seated.empty();
}

}  // namespace emberline::ordering
