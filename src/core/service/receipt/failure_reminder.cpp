#include "core/service/receipt/failure_reminder.h"

#include <set>

namespace emberline {

namespace {
constexpr unsigned looks_between = 10;
constexpr std::size_t failures_of_a_target_max =
    8;  // its newest that differ, since it may have several topics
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
    const auto& commands = book_.by_sequence();
    ReceiptRequest failures;
    std::map<NodeId, std::set<Bytes>> newer;
    for (auto booked = commands.rbegin(); booked != commands.rend() && failures.size() < request_receipts_max;
         ++booked) {
        const CommandUpdate& progress = booked->second.progress;
        for (const Receipt& receipt : progress.receipts) {
            if (receipt.state != ReceiptState::failed || !progress.index ||
                !book_.has_checked_index(progress.ticket)) {
                continue;
            }
            std::set<Bytes>& payloads = newer[receipt.target];
            if (payloads.size() < failures_of_a_target_max &&
                payloads.insert(booked->second.submission.payload).second &&
                receipt_for(board_.sheet_of(receipt.target).value_or(ReceiptSheet{}), *progress.index) !=
                    ReceiptState::failed) {
                failures.push_back({.target = receipt.target, .index = *progress.index, .failed = true});
            }
        }
    }
    return failures;
}

}  // namespace emberline
