#include "core/console/receipt_inbox.h"

namespace emberline {

void ReceiptInbox::add(const TargetReceipt& receipt) {
    if (waiting_.size() == waiting_max) {
        waiting_.pop_front();
    }
    waiting_.push_back(receipt);
}

std::vector<std::pair<NodeId, ReceiptSheet>> ReceiptInbox::take(Log& log) {
    using enum TargetReceipt::Word;
    std::vector<std::pair<NodeId, ReceiptSheet>> sheets;
    for (const auto& [index, place, word, boot] : waiting_) {
        const std::optional<Entry> entry = index <= log.delivered() ? log.entry(index) : std::nullopt;
        if (entry && (entry->zone || place < entry->targets.size())) {
            ReceiptSheet sheet{.first = index, .through = index, .boot = boot, .minds_zones = true};
            if (word != delivered) {
                sheet.outcomes = {{index, word == done ? Outcome::done : Outcome::failed}};
            }
            sheets.emplace_back(entry->zone ? NodeId{place} : entry->targets[place], std::move(sheet));
        }
    }
    std::erase_if(waiting_, [&](const TargetReceipt& receipt) { return receipt.index <= log.delivered(); });
    return sheets;
}

}  // namespace emberline
