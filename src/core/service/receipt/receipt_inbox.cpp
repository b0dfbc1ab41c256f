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
    if (!sheet.macs.contains(console_)) {
        return;
    }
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
    std::vector<std::pair<NodeId, ReceiptSheet>> proven;
    for (auto& [target, sheet] : std::exchange(sheets_, {})) {
        const std::optional<Entry> skipped = skipped_entry(sheet.through, log, book);
        const std::optional<LogHash> hash =
            skipped ? skipped->hash : log.entry_store().hash_at(sheet.through);
        if (is_proven_to(console_, keys_(target), hash, sheet)) {
            proven.emplace_back(target, std::move(sheet));
        } else if (sheet.through >= log.first_index() && !log.entry_store().holds(sheet.through)) {
            sheets_.emplace_back(target, std::move(sheet));
        }
    }
    for (const TargetReceipt& receipt : waiting_) {
        const LogIndex index = receipt.index;
        const bool is_delivered = index >= log.first_index() && index <= log.delivered();
        const std::optional<Entry> entry = is_delivered ? log.entry(index) : skipped_entry(index, log, book);
        if (auto opened = entry ? open(receipt, *entry) : std::nullopt) {
            proven.push_back(std::move(*opened));
        }
    }
    std::erase_if(waiting_, [&](const TargetReceipt& receipt) { return receipt.index <= log.delivered(); });
    return proven;
}

std::optional<std::pair<NodeId, ReceiptSheet>> ReceiptInbox::open(const TargetReceipt& receipt,
                                                                  const Entry& entry) const {
    using enum TargetReceipt::Word;
    if (!entry.zone && receipt.place >= entry.targets.size()) {
        return std::nullopt;
    }
    const NodeId target = entry.zone ? NodeId{receipt.place} : entry.targets[receipt.place];
    if (const std::optional<PairKey> key = keys_(target);
        !key || receipt.mac != mac_of(*key, entry.hash, receipt)) {
        return std::nullopt;
    }
    ReceiptSheet sheet{.first = entry.index,
                       .through = entry.index,
                       .installation = receipt.installation,
                       .boot = receipt.boot};
    if (receipt.word != delivered) {
        sheet.outcomes = {{entry.index, receipt.word == done ? Outcome::done : Outcome::failed}};
        sheet.state = unpack_state(receipt.state, entry);
    }
    return std::pair{target, std::move(sheet)};
}

}  // namespace emberline
