#include "core/transport/live/random_access.h"

namespace emberline {

namespace {

// Over two cycles, so a node with one good slot has had two tries and their answers.
constexpr Slot unanswered_slots_max = 80;
// Neighbours that heard the last frame need a few slots to say so.
constexpr Slot gap_slots_min = 4;
// The callers of one spot then take about an eighth of the slots between them.
constexpr std::size_t gap_slots_per_caller = 16;
constexpr unsigned calls_per_doubling = 3;
constexpr unsigned doublings_max = 5;  // from one caller to a full table of neighbours
constexpr Slot pause_slots = 3 * cycle_slots;
constexpr unsigned hello_turn = 3;

}  // namespace

bool RandomAccess::is_unechoed(Slot slot, const CodingBuffer& buffer) const {
    return slot - buffer.oldest_after(echo_).value_or(slot) > unanswered_slots_max;
}

void RandomAccess::hear_forwarder(Slot slot, Tally theirs, Tally mine) {
    const bool is_rise = theirs.messages > forwarders_.holding.messages;
    const bool is_first = slot - forwarders_.heard > unanswered_slots_max;
    if (theirs.through > forwarders_.holding.through) {
        forwarders_.holding = theirs;
    }
    if (is_rise || is_first || forwarders_.holding.messages >= mine.messages) {
        forwarders_.content = slot;
    }
    forwarders_.heard = slot;
}

std::optional<Generation> RandomAccess::withheld(Slot slot) const {
    const bool stands = forwarders_.heard - forwarders_.content > unanswered_slots_max;
    const bool is_fresh = slot - forwarders_.heard <= unanswered_slots_max;
    return stands && is_fresh ? std::optional{first_generation_past(forwarders_.holding)} : std::nullopt;
}

void RandomAccess::plan(Slot slot, std::size_t rivals, std::size_t rivals_max) {
    if (next_) {
        return;
    }
    running_ = slot - planned_ > pause_slots ? 0 : running_ + 1;
    const unsigned doublings = std::min(running_ / calls_per_doubling, doublings_max);
    const std::size_t callers = std::min((1 + rivals) << doublings, 1 + rivals_max);
    next_ = planned_ =
        slot + gap_slots_min + static_cast<Slot>(random_.below(gap_slots_per_caller * callers));
}

bool RandomAccess::take_due(Slot slot) {
    const bool is_due = next_ && *next_ <= slot;
    next_ = is_due ? std::nullopt : next_;
    return is_due;
}

bool RandomAccess::take_hello_turn() {
    return ++repeats_ % hello_turn == 0;
}

}  // namespace emberline
