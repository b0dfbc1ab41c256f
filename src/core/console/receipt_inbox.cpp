#include "core/console/receipt_inbox.h"

#include <utility>

namespace emberline {

bool is_of_log(const ReceiptSheet& sheet, Log& log) {
    const std::optional<LogHash> hash = log.entry_store().hash_at(sheet.through);
    return hash && mark_of(*hash) == sheet.mark;
}

void ReceiptInbox::add(NodeId target, ReceiptSheet sheet) {
    if (sheets_.size() == waiting_max) {
        sheets_.pop_front();
    }
    sheets_.emplace_back(target, std::move(sheet));
}

void ReceiptInbox::add(const TargetReceipt& receipt) {
    if (waiting_.size() == waiting_max) {
        waiting_.pop_front();
    }
    waiting_.push_back(receipt);
}

std::vector<std::pair<NodeId, ReceiptSheet>> ReceiptInbox::take(Log& log) {
    using enum TargetReceipt::Word;
    std::vector<std::pair<NodeId, ReceiptSheet>> sheets;
    for (auto& flooded : std::exchange(sheets_, {})) {
        const LogIndex through = flooded.second.through;
        if (is_of_log(flooded.second, log)) {
            sheets.push_back(std::move(flooded));
        } else if (through >= log.first_index() && !log.entry_store().holds(through)) {
            sheets_.push_back(std::move(flooded));
        }
    }
    for (const auto& [index, place, word, boot, mark] : waiting_) {
        const std::optional<Entry> entry = index <= log.delivered() ? log.entry(index) : std::nullopt;
        if (entry && mark == mark_of(entry->hash) && (entry->zone || place < entry->targets.size())) {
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
