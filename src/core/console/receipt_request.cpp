#include "core/console/receipt_request.h"

#include <ranges>
#include <set>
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
constexpr Duration prompt_gap = 5s;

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

bool ReceiptRequests::is_new(const OpenReceipt& receipt) const {
    const auto asked = asked_through_.find({receipt.target, receipt.delivered});
    return asked == asked_through_.end() || asked->second < receipt.index;
}

// A target that has left a request unanswered is probably gone, and a missing outcome was probably never
// reported. Asking promptly for those would cost a flood for every command.
Duration ReceiptRequests::gap_for(const ReceiptRequest& overdue, Duration excess) const {
    Duration gap = gap_;
    std::set<NodeId> silent;
    for (const OpenReceipt& receipt : overdue) {
        if (is_new(receipt)) {
            gap = std::min(gap, receipt.delivered || silent.contains(receipt.target) ? gap_min : prompt_gap);
        } else if (!receipt.delivered) {
            silent.insert(receipt.target);
        }
    }
    return gap + excess;
}

// First each target's newest that is new, then the other new ones. The rest take turns.
ReceiptRequest ReceiptRequests::choose(const ReceiptRequest& overdue) {
    if (overdue.size() <= request_receipts_max) {
        return overdue;
    }
    ReceiptRequest chosen;
    ReceiptRequest others;
    ReceiptRequest old;
    std::set<NodeId> targets;
    for (const OpenReceipt& receipt : overdue | std::views::reverse) {
        if (is_new(receipt)) {
            (targets.insert(receipt.target).second ? chosen : others).push_back(receipt);
        } else {
            old.push_back(receipt);
        }
    }
    std::ranges::stable_sort(chosen, {}, &OpenReceipt::delivered);
    chosen.insert(chosen.end(), others.begin(), others.end());
    chosen.resize(std::min(chosen.size(), request_receipts_max));
    while (chosen.size() < request_receipts_max) {
        chosen.push_back(old[turn_++ % old.size()]);
    }
    return chosen;
}

ReceiptRequest ReceiptRequests::look(Instant now, const ReceiptRequest& open, LogIndex tip, Duration excess) {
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
    if (asked_ && now < *asked_ + gap_for(overdue, excess)) {
        return {};
    }
    asked_ = now;
    asked_for_ = choose(overdue);
    const bool has_new = std::ranges::any_of(asked_for_, [&](const OpenReceipt& one) { return is_new(one); });
    gap_ = has_new ? gap_min : std::clamp(2 * gap_, gap_min, gap_max);
    for (const OpenReceipt& receipt : asked_for_) {
        LogIndex& through = asked_through_[{receipt.target, receipt.delivered}];
        through = std::max(through, receipt.index);
    }
    return asked_for_;
}

}  // namespace emberline
