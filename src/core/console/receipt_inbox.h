#pragma once

#include <deque>

#include "core/console/receipt_sheet.h"
#include "core/log/log.h"
#include "core/log/target_receipt.h"

namespace emberline {

// The receipts that have come to a console by unicast. Only its log can say whose each is, and a target may
// deliver an entry, and answer, before the console has it.
class ReceiptInbox {
public:
    static constexpr std::size_t waiting_max =
        1024;  // past this the oldest is dropped, and asked for in the end

    void add(const TargetReceipt& receipt);
    // Those that the log can explain by now, each as its target's sheet.
    [[nodiscard]] std::vector<std::pair<NodeId, ReceiptSheet>> take(Log& log);

private:
    std::deque<TargetReceipt> waiting_;
};

}  // namespace emberline
