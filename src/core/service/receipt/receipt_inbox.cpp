#include "core/service/receipt/receipt_inbox.h"

#include <utility>

#include "core/entry/command_body.h"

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

NodeId writer_of(const TargetReceipt& receipt, const Entry& entry) {
    if (entry.zone) {
        return NodeId{receipt.place};
    }
    return receipt.place < entry.targets.size() ? entry.targets[receipt.place] : no_node;
}

ReceiptSheet as_sheet(const TargetReceipt& receipt, const Entry& entry) {
    using enum TargetReceipt::Word;
    ReceiptSheet sheet{.first = receipt.earlier.empty() ? entry.index : receipt.earlier.back(),
                       .through = entry.index,
                       .installation = receipt.installation,
                       .boot = receipt.boot};
    if (receipt.word != delivered) {
        sheet.outcomes = {{entry.index, receipt.word == done ? Outcome::done : Outcome::failed}};
        for (const LogIndex index : receipt.earlier) {
            sheet.outcomes.push_back({index, sheet.outcomes.front().outcome});
        }
        sheet.state = unpack_state(receipt.state, entry);
    }
    return sheet;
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
    waiting_.push_back({receipt});
}

std::vector<std::pair<NodeId, ReceiptSheet>> ReceiptInbox::take(Log& log, const CommandBook* book) {
    std::vector<std::pair<NodeId, ReceiptSheet>> proven;
    for (auto& [target, sheet] : std::exchange(sheets_, {})) {
        const std::optional<PairKey> key = keys_(target);
        if (!key || (sheet.through >= log.first_index() && !log.entry_store().holds(sheet.through))) {
            sheets_.emplace_back(target, std::move(sheet));
            continue;
        }
        const std::optional<Entry> skipped = skipped_entry(sheet.through, log, book);
        if (is_proven_to(console_, key, skipped ? skipped->hash : log.entry_store().hash_at(sheet.through),
                         sheet)) {
            proven.emplace_back(target, std::move(sheet));
        }
    }
    for (Waiting& waiting : std::exchange(waiting_, {})) {
        auto& [receipt, target] = waiting;
        const LogIndex index = receipt.index;
        if (index > log.delivered() || (target != no_node && !keys_(target))) {
            waiting_.push_back(std::move(waiting));
            continue;
        }
        const std::optional<Entry> entry =
            index >= log.first_index() ? log.entry(index) : skipped_entry(index, log, book);
        target = entry ? writer_of(receipt, *entry) : no_node;
        if (target == no_node) {
            continue;
        }
        if (const std::optional<PairKey> key = keys_(target); !key) {
            waiting_.push_back(std::move(waiting));
        } else if (receipt.mac == mac_of(*key, entry.value().hash, receipt)) {
            proven.emplace_back(target, as_sheet(receipt, *entry));
        }
    }
    return proven;
}

}  // namespace emberline
