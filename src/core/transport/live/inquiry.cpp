#include "core/transport/live/inquiry.h"

#include <algorithm>
#include <utility>

namespace emberline {

namespace {

constexpr int challenges_min = 8;
// The answer to another's challenge may not reach this node.
constexpr int own_challenges_min = 3;
// Slots that are left for an answer. A node that has begun goes first, so that some node soon finishes.
constexpr Slot answer_gap = 3;
constexpr Slot newcomer_gap = 5;
constexpr Slot own_gap = 6;
// Longer than a cycle, in which the console has a slot of its own.
constexpr Slot inquiry_time_min = 36;
constexpr Slot inquiry_time_max = 160;
// The voters have acted on a report by then, or have reason not to.
constexpr Slot rest_time = 1000;

}  // namespace

void Inquiry::open(Slot slot) {
    if (!opened_ && slot >= rests_until_ && !is_fresh(slot)) {
        opened_ = slot;
        challenges_ = own_challenges_ = 0;
        last_challenger_ = no_node;
        is_seconded_ = false;
    }
}

void Inquiry::note_sign(Slot slot) {
    sign_ = std::max(sign_, slot);
    if (opened_ && is_fresh(*opened_)) {
        opened_.reset();
        was_answered_ = true;
    }
}

void Inquiry::hear_challenge(Slot slot, NodeId challenger) {
    ++challenges_;
    last_challenge_ = slot;
    if (opened_ && slot >= *opened_ + inquiry_time_min / 2) {
        const NodeId before = std::exchange(last_challenger_, challenger);
        is_seconded_ = is_seconded_ || (before != no_node && before != challenger);
    }
}

void Inquiry::on_challenged(Slot slot) {
    ++challenges_;
    ++own_challenges_;
    last_challenge_ = last_own_challenge_ = slot;
}

bool Inquiry::has_challenged_enough() const {
    return challenges_ >= challenges_min && own_challenges_ >= own_challenges_min &&
           last_own_challenge_ + own_gap >= opened_.value_or(0) + inquiry_time_min;
}

bool Inquiry::wants_to_challenge(Slot slot) const {
    return opened_ && !has_challenged_enough() && slot >= last_own_challenge_ + own_gap &&
           slot >= last_challenge_ + (own_challenges_ > 0 ? answer_gap : newcomer_gap);
}

std::optional<Slot> Inquiry::take_verdict(Slot slot) {
    const bool is_unanswered = has_challenged_enough() && slot >= last_own_challenge_ + own_gap;
    const bool is_stale = opened_ && slot > *opened_ + inquiry_time_max;
    if (!opened_ || !(is_unanswered || is_stale)) {
        return std::nullopt;
    }
    rests_until_ = slot + rest_time;
    const std::optional<Slot> opened = std::exchange(opened_, std::nullopt);
    return is_stale ? std::nullopt : opened;
}

}  // namespace emberline
