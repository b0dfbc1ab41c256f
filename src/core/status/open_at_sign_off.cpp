#include "core/status/open_at_sign_off.h"

namespace emberline {

void OpenAtSignOff::take_stock(const CommandBook& book) {
    tickets_.clear();
    for (const auto& [sequence, command] : book.by_sequence()) {
        if (!is_settled(command.told.state)) {
            tickets_.push_back(command.progress.ticket);
        }
    }
}

void OpenAtSignOff::describe(const CommandBook& book, NodeStatus& status) const {
    std::size_t queued = 0;
    std::size_t pending = 0;
    for (const Ticket ticket : tickets_) {
        const BookedCommand* const command = book.find(ticket);
        if (command == nullptr || (command->told.state == CommandState::accepted &&
                                   command->progress.verdict != Verdict::overridden)) {
            continue;
        }
        if (is_settled(command->told.state)) {
            status.dropped_in_sign_off.push_back(ticket);
        } else {
            ++(command->told.state == CommandState::pending ? pending : queued);
        }
    }
    if (queued + pending > status.queued + status.pending) {
        status.queued = queued;
        status.pending = pending;
    }
}

}  // namespace emberline
