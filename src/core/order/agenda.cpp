#include "core/order/agenda.h"

#include "core/order/placement.h"

namespace emberline::ordering {

namespace {

// A lost voter keeps its seat until there is a volunteer: fewer seats would tolerate fewer stale disks.
std::vector<Seating> next_seating(const Board& board) {
    const View& view = board.view();
    const auto spare = board.ranked_volunteers();
    const SeatSet silent = silent_seats(board);
    auto next_spare = spare.begin();
    std::vector<Seating> seated;
    for (Seat seat = 0; seat < voters_max; ++seat) {
        const auto promise = board.promises().find(seat);
        if (promise != board.promises().end() && promise->second.memory != Memory::named) {
            seated.push_back({seat, {view.voters[seat].node, promise->second.boot}});
        } else if ((seat >= view.voters.size() || (silent & bit(seat)) != 0) && next_spare != spare.end()) {
            seated.push_back({seat, {next_spare->first, next_spare->second.boot}});
            ++next_spare;
        }
    }
    if (seated.empty()) {
        for (const auto& [member, move] : chosen_moves(board)) {
            seated.push_back({move.seat, member});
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
    return open > 0 && open > board.ranked_volunteers().size();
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
