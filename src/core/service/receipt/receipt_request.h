#pragma once

#include <map>

#include "core/service/receipt/receipt_board.h"

namespace emberline {

// Decides when a console asks for the receipts that it lacks. A receipt's unicast dies with the node that
// holds it, and only the console can tell. Asking and answering are floods, so it waits, and backs off.
// A receipt that has not been asked for yet ends the backoff.
class ReceiptRequests {
public:
    // A command of this console may now be waiting for a receipt.
    void watch(Instant now);
    // Another console's, and any unit's sheet.
    void count_request(Instant now);
    void count_answer(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const { return next_look_; }
    // Takes every receipt that is not final, oldest first, and returns those to ask for now. `excess`
    // is that of the FloodPace. One that `must_wait` is not asked for, and ends no backoff.
    [[nodiscard]] ReceiptRequest look(Instant now, const ReceiptRequest& open, LogIndex tip,
                                      Duration excess = {},
                                      const std::function<bool(const OpenReceipt&)>& must_wait = {});

private:
    // A target, and whether it is asked only for outcomes.
    using Question = std::pair<NodeId, bool>;
    struct Watched {
        std::size_t open = 0;  // receipts
        std::size_t unknown = 0;
        Instant since;  // or since one of those came unasked
        bool is_asked = false;
        std::optional<Instant> last_outcome;
    };

    void follow(Instant now, const ReceiptRequest& open);
    [[nodiscard]] bool is_overdue(Instant now, const OpenReceipt& receipt, LogIndex tip) const;
    [[nodiscard]] bool is_new(const OpenReceipt& receipt) const;
    [[nodiscard]] Duration gap_for(const ReceiptRequest& overdue, Duration excess) const;
    [[nodiscard]] ReceiptRequest choose(const ReceiptRequest& overdue);

    std::optional<Instant> next_look_;
    std::map<LogIndex, Watched> watched_;
    std::optional<Instant> asked_;
    Instant paid_until_ = Instant::min();
    ReceiptRequest asked_for_;
    std::map<Question, LogIndex> asked_through_;  // one answer covers the earlier entries too
    bool has_looked_ = false;                     // in this boot
    Duration gap_{};
    // Where the next request starts, if they do not all fit one.
    std::size_t unknown_turn_ = 0;
    std::size_t delivered_turn_ = 0;
};

}  // namespace emberline
