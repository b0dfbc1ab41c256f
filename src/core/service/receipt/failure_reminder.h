#pragma once

#include "core/service/console/command_book.h"
#include "core/service/receipt/receipt_board.h"

namespace emberline {

// A swapped unit must learn what had failed at the old one. The mesh forgets that unit's own notice in a
// power cut, or as the log grows. The console's request then has its newest failures in its place.
class FailureReminder {
public:
    FailureReminder(NodeId console, const CommandBook& book, ReceiptBoard& board)
        : console_(console), book_(book), board_(board) {}

    // Call it about once a second.
    void look();
    // Posts the request, with as many reminders as fit.
    void post(ReceiptRequest request);

private:
    [[nodiscard]] ReceiptRequest forgotten() const;
    [[nodiscard]] ReceiptRequest with_reminders(ReceiptRequest request) const;

    NodeId console_;
    const CommandBook& book_;
    ReceiptBoard& board_;
    unsigned looks_ = 0;
};

}  // namespace emberline
