#include "core/service/receipt/done_hold.h"

#include "core/base/deadline.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {
// The far twin delivers a crossing later, waits for its application, and its receipt crosses back.
constexpr std::chrono::seconds other_boot_wait{3};
// A question, an answer and a proof each cross the field.
constexpr std::chrono::seconds proof_wait{15};
// Boots that were heard further apart than this raise no question.
constexpr std::chrono::seconds boot_memory{30};
}  // namespace

void DoneHold::hear(Instant now, NodeId target, const ReceiptSheet& sheet, LogIndex first_live,
                    Duration stretch) {
    if (!may_be_copy(sheet.boot)) {
        return;
    }
    const auto [place, is_first] = last_.try_emplace(target);
    Heard& last = place->second;
    // A kept sheet says nothing of which boots run when a later entry is answered.
    const bool follows_kept = is_first || last.through < std::min(sheet.through, first_live);
    const bool is_kept = sheet.through < std::min(last.through, first_live);
    const auto hold_through = [&](LogIndex through, Duration wait) {
        Instant& until = held_[{target, through}].until;
        until = std::max(until, now + wait);
    };
    if (follows_kept || last.boot != sheet.boot) {
        hold_through(log_index_max, other_boot_wait + 2 * stretch);
    }
    if (!is_first && last.boot != sheet.boot && now <= last.at + boot_memory) {
        hold_through(follows_kept || is_kept ? std::min(last.through, sheet.through) : log_index_max,
                     proof_wait + 3 * stretch);
    }
    if (!is_kept) {
        last = {sheet.boot, sheet.through, now};
    }
}

bool DoneHold::hold(NodeId target, LogIndex index) {
    const auto held = held_.lower_bound({target, index});
    if (held == held_.end() || held->first.first != target) {
        return false;
    }
    held->second.done.insert(index);
    return true;
}

std::optional<Instant> DoneHold::next_deadline() const {
    std::optional<Instant> deadline;
    for (const auto& [place, held] : held_) {
        deadline = earliest({deadline, held.until});
    }
    return deadline;
}

std::vector<std::pair<NodeId, ReceiptSheet>> DoneHold::release(Instant now, std::span<const NodeId> twins) {
    std::vector<std::pair<NodeId, ReceiptSheet>> sheets;
    std::erase_if(held_, [&](const auto& one) {
        const auto& [place, held] = one;
        const NodeId target = place.first;
        const bool ends = held.until <= now || std::ranges::count(twins, target) > 0;
        if (ends && !held.done.empty()) {
            ReceiptSheet& sheet = sheets.emplace_back(target, ReceiptSheet{}).second;
            for (const LogIndex index : held.done) {
                sheet.outcomes.push_back({index, Outcome::done});
            }
        }
        return ends;
    });
    return sheets;
}

}  // namespace emberline
