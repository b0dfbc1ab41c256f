#pragma once

#include <deque>

#include "core/service/command/judged_log.h"
#include "core/service/console/command_book.h"
#include "core/service/receipt/receipt_mac.h"

namespace emberline {

// By its mark, which proves nothing. False, too, while the log lacks the sheet's last entry.
[[nodiscard]] bool is_of_log(const ReceiptSheet& sheet, Log& log);

// Lets through the receipts that their targets have proven to this console. That takes its log, which says
// whose a unicast is, and has the hash that a MAC covers. A target may deliver an entry, and answer, before
// the console has it, or knows who holds that id.
class ReceiptInbox {
public:
    // Past this the oldest is dropped, and asked for in the end.
    static constexpr std::size_t waiting_max = 1024;

    ReceiptInbox(NodeId console, PairKeys keys) : console_(console), keys_(std::move(keys)) {}

    void add(const TargetReceipt& receipt);
    void add(NodeId target, ReceiptSheet sheet);
    // Those that are proven by now, each as its target's sheet. Of the entries that a start at the present
    // gave up, it can go by those in the `book`.
    [[nodiscard]] std::vector<std::pair<NodeId, ReceiptSheet>> take(Log& log,
                                                                    const CommandBook* book = nullptr);

private:
    struct Waiting {
        TargetReceipt receipt;
        NodeId target = no_node;  // once its entry has said
    };

    NodeId console_;
    PairKeys keys_;
    std::deque<Waiting> waiting_;
    std::deque<std::pair<NodeId, ReceiptSheet>> sheets_;
};

}  // namespace emberline
