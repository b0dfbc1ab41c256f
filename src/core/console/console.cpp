#include "core/console/console.h"

#include "core/log/command_body.h"

namespace emberline {

namespace {

// A receipt only moves forward, so that a target that was wiped cannot take back its "done".
bool raise(Receipt& receipt, ReceiptState heard) {
    if (receipt.state >= ReceiptState::done || heard <= receipt.state) {
        return false;
    }
    receipt.state = heard;
    return true;
}

bool is_entry_of(const Submission& submission, const Entry& entry) {
    return submission.payload == entry.payload && submission.targets == entry.targets &&
           submission.if_quiet_since == entry.if_quiet_since;
}

}  // namespace

Console::Console(const Records& records, WriteQueue& writes, const ReceiptBoard& receipts, Seed seed)
    : receipts_(receipts), book_(records, writes, seed), queue_(book_, records, writes) {}

void Console::on_own_entry(LogIndex index, const StoredEntry& entry) {
    for (BookedCommand* command : book_.find_stamped(entry.stamp)) {
        CommandUpdate& progress = command->progress;
        const bool is_news = !progress.index || (entry.verdict && !progress.verdict);
        if (!is_news || !is_entry_of(command->submission, open_entry(index, entry))) {
            continue;
        }
        progress.index = index;
        progress.verdict = entry.verdict;
        for (Receipt& receipt : progress.receipts) {
            if (const std::optional<ReceiptSheet> sheet = receipts_.sheet_of(receipt.target)) {
                raise(receipt, receipt_for(*sheet, index));
            }
            for (const auto& [target, sheet] : recent_) {
                raise(receipt, target == receipt.target ? receipt_for(sheet, index) : ReceiptState::unknown);
            }
        }
        if (progress.state == CommandState::in_doubt) {
            book_.set_state(*command, CommandState::accepted);
        } else {
            book_.save(*command);
        }
    }
}

ReceiptRequest Console::open_receipts() {
    ReceiptRequest open;
    for (const auto& [sequence, command] : book_.by_sequence()) {
        const CommandUpdate& progress = command.progress;
        for (const Receipt& receipt : progress.receipts) {
            if (progress.index && receipt.state < ReceiptState::done) {
                open.push_back({receipt.target, *progress.index, receipt.state == ReceiptState::delivered});
            }
        }
    }
    return open;
}

void Console::on_receipts(NodeId target, const ReceiptSheet& sheet) {
    recent_.push_back({target, sheet});
    for (auto& [sequence, command] : book_.by_sequence()) {
        const std::optional<LogIndex> index = command.progress.index;
        for (Receipt& receipt : command.progress.receipts) {
            if (index && receipt.target == target && raise(receipt, receipt_for(sheet, *index))) {
                book_.save(command);
            }
        }
    }
}

}  // namespace emberline
