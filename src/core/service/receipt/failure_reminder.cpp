#include "core/service/receipt/failure_reminder.h"

namespace emberline {

namespace {
constexpr unsigned looks_between = 10;
constexpr int commands_of_a_target_max = 4;  // its newest, since it may have several topics
}  // namespace

void FailureReminder::look() {
    if (++looks_ % looks_between != 0) {
        return;
    }
    const ReceiptRequest posted = board_.request_of(console_);
    const ReceiptRequest wanted = with_reminders(posted);
    if (std::ranges::any_of(wanted,
                            [&](const OpenReceipt& one) { return std::ranges::count(posted, one) == 0; })) {
        board_.post_request(console_, wanted);
    }
}

void FailureReminder::post(ReceiptRequest request) {
    board_.post_request(console_, with_reminders(std::move(request)));
}

ReceiptRequest FailureReminder::with_reminders(ReceiptRequest request) const {
    std::erase_if(request, [](const OpenReceipt& one) { return one.failed; });
    std::ranges::copy(forgotten(), std::back_inserter(request));
    request.resize(std::min(request.size(), request_receipts_max));
    return request;
}

ReceiptRequest FailureReminder::forgotten() const {
    const auto has_failure = [](const auto& booked) {
        return std::ranges::count(booked.second.progress.receipts, ReceiptState::failed, &Receipt::state) > 0;
    };
    const auto& commands = book_.by_sequence();
    const auto oldest = std::ranges::find_if(commands, has_failure);
    ReceiptRequest failures;
    std::map<NodeId, int> newer;
    for (auto booked = commands.end(); booked != oldest && failures.size() < request_receipts_max;) {
        const CommandUpdate& progress = (--booked)->second.progress;
        if (!progress.index || !book_.has_checked_index(progress.ticket)) {
            continue;
        }
        for (const Receipt& receipt : progress.receipts) {
            if (newer[receipt.target]++ < commands_of_a_target_max && receipt.state == ReceiptState::failed &&
                receipt_for(board_.sheet_of(receipt.target).value_or(ReceiptSheet{}), *progress.index) !=
                    ReceiptState::failed) {
                failures.push_back({.target = receipt.target, .index = *progress.index, .failed = true});
            }
        }
    }
    return failures;
}

}  // namespace emberline
