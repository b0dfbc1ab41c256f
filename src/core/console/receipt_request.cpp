#include "core/console/receipt_request.h"

#include <utility>

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration look_gap = 2500ms;
// Longer than a target takes to restart and catch up, after which it answers unasked.
constexpr Duration delivery_patience = 20s;
// With so few entries since, the air is free: a receipt takes a second or two, and a flood harms nobody. In
// busy air, asking this soon slows the receipts that are on their way, and so feeds itself.
constexpr LogIndex quiet_entries_max = 20;
constexpr Duration quiet_delivery_patience = 5s;
// An application may take its time, and some never report.
constexpr Duration outcome_patience = 5min;
// A target that is gone for good costs its console one flood in this long.
constexpr Duration gap_min = 1min;
constexpr Duration gap_max = 16min;
constexpr Duration answered_gap = 15s;

Duration patience_for(const OpenReceipt& receipt, LogIndex tip) {
    if (receipt.delivered) {
        return outcome_patience;
    }
    return tip < receipt.index + quiet_entries_max ? quiet_delivery_patience : delivery_patience;
}

}  // namespace

void ReceiptRequests::watch(Instant now) {
    next_look_ = next_look_.value_or(now + look_gap);
}

ReceiptRequest ReceiptRequests::look(Instant now, const ReceiptRequest& open, LogIndex tip) {
    next_look_ = open.empty() ? std::nullopt : std::optional{now + look_gap};
    const std::map<LogIndex, Instant> before = std::exchange(open_since_, {});
    ReceiptRequest overdue;
    for (const OpenReceipt& receipt : open) {
        const auto seen = before.find(receipt.index);
        // Whatever was sent while this console was down is lost.
        const Instant first_seen = has_looked_ ? now : now - outcome_patience;
        const Instant since = seen != before.end() ? seen->second : first_seen;
        open_since_.emplace(receipt.index, since);
        if (now - since - receipt.spread >= patience_for(receipt, tip)) {
            overdue.push_back(receipt);
        }
    }
    has_looked_ = true;
    // A request that was answered shows a loss, and not a target that is gone.
    if (std::ranges::any_of(asked_for_,
                            [&](const OpenReceipt& asked) { return std::ranges::count(open, asked) == 0; })) {
        asked_for_.clear();
        gap_ = answered_gap;
    }
    if (overdue.empty()) {
        gap_ = {};
        return {};
    }
    if (asked_ && now < *asked_ + gap_) {
        return {};
    }
    asked_ = now;
    gap_ = std::clamp(2 * gap_, gap_min, gap_max);
    if (overdue.size() > request_receipts_max) {
        // The newest are the likeliest to have been lost. The rest take turns.
        constexpr std::size_t turns = request_receipts_max / 2;
        const auto newest = overdue.end() - (request_receipts_max - turns);
        turn_ = (turn_ + turns) % static_cast<std::size_t>(newest - overdue.begin());
        std::rotate(overdue.begin(), overdue.begin() + static_cast<std::ptrdiff_t>(turn_), newest);
        overdue.erase(overdue.begin() + turns, newest);
    }
    asked_for_ = overdue;
    return overdue;
}

}  // namespace emberline
