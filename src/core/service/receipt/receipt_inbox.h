#pragma once

#include <deque>

#include "core/replica/log/log.h"
#include "core/service/console/command_book.h"
#include "core/service/receipt/receipt_sheet.h"
#include "core/service/receipt/target_receipt.h"

namespace emberline {

// False, too, while the log lacks the sheet's last entry.
[[nodiscard]] bool is_of_log(const ReceiptSheet& sheet, Log& log);

// The receipts that have come to a console. Only its log can say whose a unicast is, and whether a receipt
// means that log's entry. A target may deliver an entry, and answer, before the console has it.
class ReceiptInbox {
public:
    static constexpr std::size_t waiting_max =
        1024;  // past this the oldest is dropped, and asked for in the end

    void add(const TargetReceipt& receipt);
    void add(NodeId target, ReceiptSheet sheet);
    // Those that the log can explain by now, each as its target's sheet. Of the entries that a start at the
    // present gave up, it can explain those in the `book`.
    [[nodiscard]] std::vector<std::pair<NodeId, ReceiptSheet>> take(Log& log,
                                                                    const CommandBook* book = nullptr);

private:
    std::deque<TargetReceipt> waiting_;
    std::deque<std::pair<NodeId, ReceiptSheet>> sheets_;
};

}  // namespace emberline
