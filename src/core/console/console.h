#pragma once

#include <boost/circular_buffer.hpp>

#include "core/console/command_queue.h"
#include "core/console/receipt_board.h"
#include "core/log/stored_entry.h"

namespace emberline {

// A console's commands from submission to receipt: the queue, and what the log and targets later say.
class Console {
public:
    Console(const Records& records, WriteQueue& writes, const ReceiptBoard& receipts, Seed seed);

    [[nodiscard]] CommandQueue& queue() { return queue_; }
    [[nodiscard]] const CommandQueue& queue() const { return queue_; }
    [[nodiscard]] CommandBook& book() { return book_; }
    [[nodiscard]] const CommandBook& book() const { return book_; }

    // An entry under this console's id.
    void on_own_entry(LogIndex index, const StoredEntry& entry);
    void on_receipts(NodeId target, const ReceiptSheet& sheet);
    // Those that may still change, oldest first.
    [[nodiscard]] ReceiptRequest open_receipts();

private:
    static constexpr std::size_t recent_sheets_max = 256;

    const ReceiptBoard& receipts_;
    // A target may deliver an entry, and answer, before this console has it.
    boost::circular_buffer<std::pair<NodeId, ReceiptSheet>> recent_{recent_sheets_max};
    CommandBook book_;
    CommandQueue queue_;
};

}  // namespace emberline
