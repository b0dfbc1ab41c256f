#pragma once

#include <map>

#include "core/console/receipt_board.h"

namespace emberline {

// Decides when a console asks for the receipts that it lacks. A receipt's unicast dies with the node that
// holds it, and only the console can tell. Asking and answering are floods, so it waits, and backs off.
class ReceiptRequests {
public:
    // A command of this console may now be waiting for a receipt.
    void watch(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const { return next_look_; }
    // Takes every receipt that is not final, oldest first, and returns those to ask for now.
    [[nodiscard]] ReceiptRequest look(Instant now, const ReceiptRequest& open, LogIndex tip);

private:
    std::optional<Instant> next_look_;
    std::map<LogIndex, Instant> open_since_;
    std::optional<Instant> asked_;
    ReceiptRequest asked_for_;
    bool has_looked_ = false;  // in this boot
    Duration gap_{};
    std::size_t turn_ = 0;  // where the next request starts, if they do not all fit one
};

}  // namespace emberline
