#include "core/service/receipt/receipt_inbox.h"

#include <utility>

#include "core/service/command/command_body.h"

namespace emberline {

namespace {

// The disk still has what the log had before it was given up. It may also have entries of another history.
std::optional<Entry> skipped_entry(LogIndex index, const Log& log, const CommandBook* book) {
    const std::optional<StoredEntry> stored =
        book != nullptr && index < log.first_index() ? log.entry_store().peek(index) : std::nullopt;
    const auto is_there = [index](const BookedCommand* command) { return command->progress.index == index; };
    return stored && std::ranges::any_of(book->find_stamped(stored->stamp), is_there)
               ? std::optional{open_entry(index, *stored)}
               : std::nullopt;
}

}  // namespace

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

std::vector<std::pair<NodeId, ReceiptSheet>> ReceiptInbox::take(Log& log, const CommandBook* book) {
    using enum TargetReceipt::Word;
    std::vector<std::pair<NodeId, ReceiptSheet>> sheets;
    for (auto& flooded : std::exchange(sheets_, {})) {
        const LogIndex through = flooded.second.through;
        const std::optional<Entry> skipped = skipped_entry(through, log, book);
        if (skipped ? mark_of(skipped->hash) == flooded.second.mark : is_of_log(flooded.second, log)) {
            sheets.push_back(std::move(flooded));
        } else if (through >= log.first_index() && !log.entry_store().holds(through)) {
            sheets_.push_back(std::move(flooded));
        }
    }
    for (const auto& [index, place, word, boot, mark] : waiting_) {
        const bool is_delivered = index >= log.first_index() && index <= log.delivered();
        const std::optional<Entry> entry = is_delivered ? log.entry(index) : skipped_entry(index, log, book);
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
