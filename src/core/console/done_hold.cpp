#include "core/console/done_hold.h"

#include "core/base/deadline.h"

namespace emberline {

namespace {
// The far twin delivers a crossing later, waits for its application, and its receipt crosses back.
constexpr std::chrono::seconds other_boot_wait{3};
// A question, an answer and a proof each cross the field.
constexpr std::chrono::seconds proof_wait{15};
// Boots that were heard further apart than this raise no question.
constexpr std::chrono::seconds boot_memory{30};
}  // namespace

void DoneHold::hear(Instant now, NodeId target, const ReceiptSheet& sheet, LogIndex first_live) {
    const auto [place, is_first] = last_.try_emplace(target);
    Heard& last = place->second;
    // A kept sheet says nothing of which boots run when a later entry is answered.
    const bool follows_kept = is_first || last.through < std::min(sheet.through, first_live);
    const bool is_kept = sheet.through < std::min(last.through, first_live);
    if (follows_kept || last.boot != sheet.boot) {
        const bool has_rival = !follows_kept && !is_kept && now <= last.at + boot_memory;
        Instant& until = held_[target].until;
        until = std::max(until, now + (has_rival ? proof_wait : other_boot_wait));
    }
    if (!is_kept) {
        last = {sheet.boot, sheet.through, now};
    }
}

bool DoneHold::hold(NodeId target, LogIndex index) {
    const auto held = held_.find(target);
    if (held != held_.end()) {
        held->second.done.insert(index);
    }
    return held != held_.end();
}

std::optional<Instant> DoneHold::next_deadline() const {
    std::optional<Instant> deadline;
    for (const auto& [target, held] : held_) {
        deadline = earliest({deadline, held.until});
    }
    return deadline;
}

std::vector<std::pair<NodeId, ReceiptSheet>> DoneHold::release(Instant now, std::span<const NodeId> twins) {
    std::vector<std::pair<NodeId, ReceiptSheet>> sheets;
    std::erase_if(held_, [&](const auto& one) {
        const auto& [target, held] = one;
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
