#include "core/service/receipt/receipt_request.h"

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
constexpr Duration outcome_patience = 1min;
// A target that is gone for good costs its console one flood in this long.
constexpr Duration gap_min = 1min;
constexpr Duration gap_max = 16min;
constexpr Duration answered_gap = 15s;
constexpr Duration prompt_gap = 5s;
// After a fire each console has new questions, and all in vain. So they share one ration of unanswered ones.
constexpr Duration request_price = 16s;
constexpr Duration request_allowance = 2 * request_price;
constexpr int request_turns = 4;

Duration delivery_patience_for(LogIndex index, LogIndex tip) {
    return tip < index + quiet_entries_max ? quiet_delivery_patience : delivery_patience;
}

}  // namespace

void ReceiptRequests::watch(Instant now) {
    next_look_ = next_look_.value_or(now + look_gap);
}

void ReceiptRequests::count_request(Instant now) {
    paid_until_ = std::clamp(paid_until_, now, now + request_allowance) + request_price;
}

void ReceiptRequests::count_answer(Instant now) {
    paid_until_ = std::max(paid_until_, now) - request_price;
}

void ReceiptRequests::follow(Instant now, const ReceiptRequest& open) {
    const std::map<LogIndex, Watched> before = std::exchange(watched_, {});
    for (const OpenReceipt& receipt : open) {
        ++watched_[receipt.index].open;
        watched_[receipt.index].unknown += receipt.delivered ? 0 : 1;
    }
    for (auto& [index, watched] : watched_) {
        if (const auto seen = before.find(index); seen != before.end()) {
            watched.is_asked = seen->second.is_asked;
            watched.since =
                watched.unknown < seen->second.unknown && !watched.is_asked ? now : seen->second.since;
            watched.last_outcome = watched.open < seen->second.open ? now : seen->second.last_outcome;
        } else {
            // Whatever was sent while this console was down is lost.
            watched.since = has_looked_ ? now : now - outcome_patience;
        }
    }
    has_looked_ = true;
}

// Once some targets have reported and no more do, the others' reports are probably lost.
bool ReceiptRequests::is_overdue(Instant now, const OpenReceipt& receipt, LogIndex tip) const {
    const Watched& watched = watched_.at(receipt.index);
    const Duration patience = delivery_patience_for(receipt.index, tip);
    const Duration waited = now - watched.since - receipt.spread;
    if (!receipt.delivered) {
        return waited >= patience;
    }
    return waited >= outcome_patience || (watched.last_outcome && now - *watched.last_outcome >= patience);
}

bool ReceiptRequests::is_new(const OpenReceipt& receipt) const {
    const auto asked = asked_through_.find({receipt.target, receipt.delivered});
    return asked == asked_through_.end() || asked->second < receipt.index;
}

// A target that has left a request unanswered is probably gone, and where no target has reported, probably
// none will. Asking promptly for those would cost a flood for every command.
Duration ReceiptRequests::gap_for(const ReceiptRequest& overdue, Duration excess) const {
    Duration gap = gap_;
    std::set<NodeId> silent;
    for (const OpenReceipt& receipt : overdue) {
        if (is_new(receipt)) {
            const bool is_likely_lost = receipt.delivered
                                            ? watched_.at(receipt.index).last_outcome.has_value()
                                            : !silent.contains(receipt.target);
            gap = std::min(gap, is_likely_lost ? prompt_gap : gap_min);
        } else if (!receipt.delivered) {
            silent.insert(receipt.target);
        }
    }
    return gap + excess;
}

// First each target's newest that is new, then the other new ones. The rest take turns. No question for an
// outcome, new or not, takes half the room from those that are unknown: any number may never be reported.
ReceiptRequest ReceiptRequests::choose(const ReceiptRequest& overdue) {
    if (overdue.size() <= request_receipts_max) {
        return overdue;
    }
    ReceiptRequest chosen;
    ReceiptRequest others;
    ReceiptRequest unknown;
    ReceiptRequest delivered;
    std::set<NodeId> targets;
    for (const OpenReceipt& receipt : overdue | std::views::reverse) {
        if (is_new(receipt)) {
            (targets.insert(receipt.target).second ? chosen : others).push_back(receipt);
        } else {
            (receipt.delivered ? delivered : unknown).push_back(receipt);
        }
    }
    std::ranges::stable_sort(chosen, {}, &OpenReceipt::delivered);
    chosen.insert(chosen.end(), others.begin(), others.end());
    const std::size_t reserved = std::min(unknown.size(), request_receipts_max / 2);
    std::size_t place = 0;
    std::erase_if(chosen, [&](const OpenReceipt& receipt) {
        return ++place > request_receipts_max - reserved && receipt.delivered;
    });
    chosen.resize(std::min(chosen.size(), request_receipts_max));
    const std::size_t room = request_receipts_max - chosen.size();
    const std::size_t outcomes = std::min(delivered.size(), room - std::min(reserved, room));
    std::generate_n(std::back_inserter(chosen), room - outcomes,
                    [&] { return unknown[unknown_turn_++ % unknown.size()]; });
    std::generate_n(std::back_inserter(chosen), outcomes,
                    [&] { return delivered[delivered_turn_++ % delivered.size()]; });
    return chosen;
}

ReceiptRequest ReceiptRequests::look(Instant now, const ReceiptRequest& open, LogIndex tip, Duration excess,
                                     const std::function<bool(const OpenReceipt&)>& must_wait) {
    next_look_ = open.empty() ? std::nullopt : std::optional{now + look_gap};
    follow(now, open);
    ReceiptRequest overdue;
    std::ranges::copy_if(open, std::back_inserter(overdue),
                         [&](const OpenReceipt& receipt) { return is_overdue(now, receipt, tip); });
    // A request that was answered shows a loss, and not a target that is gone.
    if (std::ranges::any_of(asked_for_,
                            [&](const OpenReceipt& asked) { return std::ranges::count(open, asked) == 0; })) {
        asked_for_.clear();
        gap_ = answered_gap;
        count_answer(now);
    }
    if (overdue.empty()) {
        gap_ = {};
        return {};
    }
    std::erase_if(overdue, [&](const OpenReceipt& one) { return must_wait && must_wait(one); });
    if (overdue.empty()) {
        return {};
    }
    const bool has_news = std::ranges::any_of(overdue, [&](const OpenReceipt& one) { return is_new(one); });
    // Those that have waited longest go first.
    const Duration waited = asked_ ? now - *asked_ : request_allowance * request_turns;
    if (paid_until_ > now + (has_news ? std::min(request_allowance, waited / request_turns) : 0s) ||
        (asked_ && now < *asked_ + gap_for(overdue, excess))) {
        return {};
    }
    count_request(now);
    asked_ = now;
    asked_for_ = choose(overdue);
    gap_ = has_news ? gap_min : std::clamp(2 * gap_, gap_min, gap_max);
    for (const OpenReceipt& receipt : asked_for_) {
        watched_.at(receipt.index).is_asked = true;
        LogIndex& through = asked_through_[{receipt.target, receipt.delivered}];
        through = std::max(through, receipt.index);
    }
    return asked_for_;
}

}  // namespace emberline
