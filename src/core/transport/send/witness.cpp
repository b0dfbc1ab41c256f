#include "core/transport/send/witness.h"

#include "core/transport/mac/reserved_slots.h"
#include "core/transport/sync/packet_kind.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

// While clocks ride, a console that is waited for speaks in every cycle. One that is called answers at once.
constexpr Slot riding_patience = 56;
constexpr Slot awaited_time_min = 24;
constexpr Slot called_patience = 16;
// Challenges jam the air that a console needs to be heard, and so could breed more. Each false alarm
// therefore adds to a node's patience, and wears off slowly.
constexpr Slot false_alarm_caution = 12;
constexpr Slot false_alarm_memory = 8s / stamp_tick;
// At a post each console has a single slot, and the air is full.
constexpr Slot post_caution = 4 * cycle_slots;
// A console says hello more often, so it has driven out of range.
constexpr Duration in_range_time = 10s;

constexpr unsigned source_index_order = 3;
constexpr unsigned age_order = 5;

constexpr int console_answers = 3;
constexpr double console_chance = 0.8;
constexpr double borrowing_chance = 0.3;
constexpr unsigned late_steps_max = 12;

}  // namespace

Witness::Witness(OrderFeed& order, FrameWriter& frames, const Live& live, Seed seed)
    : order_(order), frames_(frames), neighbours_(frames.link().neighbours()), live_(live), random_(seed) {}

void Witness::follow_view() {
    if (std::exchange(view_, order_.membership().number) != order_.membership().number) {
        watches_.clear();
        before_send_.reset();
    }
    watches_.resize(order_.membership().source_indexes.size());
}

const Neighbour* Witness::console_in_range(SourceIndex source_index) const {
    const NodeId id = console_at(source_index);
    const Neighbour* const console = id != no_node ? neighbours_.find(id) : nullptr;
    return console != nullptr && tended_ - console->heard < in_range_time ? console : nullptr;
}

bool Witness::is_at_post(SourceIndex source_index) const {
    const Neighbour* const console = console_in_range(source_index);
    const auto is_source = [&](const Link& link) {
        return order_.membership().source_index_of(link.from).has_value();
    };
    return neighbours_.mobile_count() >= post_neighbours_min ||
           (console != nullptr && console->hello &&
            std::ranges::count_if(console->hello->links, is_source) >= post_neighbours_min);
}

Slot Witness::caution(Slot slot, SourceIndex source_index) const {
    return std::max<Slot>(cautious_until_ - slot, 0) * false_alarm_caution / false_alarm_memory +
           (is_at_post(source_index) ? post_caution : 0);
}

void Witness::gather_signs(Instant now, Slot slot, SourceIndex source_index) {
    const Neighbour* const console = console_in_range(source_index);
    Inquiry& inquiry = watches_[source_index].inquiry;
    // One that has gone out of range may be anywhere, and alive.
    inquiry.note_sign(console != nullptr ? slot - (now - console->heard) / stamp_tick : slot);
    inquiry.note_sign(std::min(slot, order_.watermarks().sources[source_index].clock));
}

void Witness::suspect(Instant now, Slot slot, SourceIndex source_index, Slot patience) {
    const Neighbour* const console = console_in_range(source_index);
    // A follower may not hear the challenges.
    if (!may_judge_ || console == nullptr || !console->hello || console->is_follower()) {
        return;
    }
    gather_signs(now, slot, source_index);
    Inquiry& inquiry = watches_[source_index].inquiry;
    if (slot >= inquiry.last_sign() + patience + caution(slot, source_index)) {
        inquiry.open(slot);
        busy_until_ = inquiry.is_open() ? slot + cycle_slots : busy_until_;
    }
}

void Witness::tend(Instant now, Slot slot, bool may_judge) {
    follow_view();
    tended_ = now;
    may_judge_ = may_judge && (!neighbours_.is_mobile() || neighbours_.mobile_count() < post_neighbours_min);
    const bool waits = may_judge && order_.backlog() > 0;
    for (SourceIndex index = 0; index < watches_.size(); ++index) {
        std::optional<Slot>& since = watches_[index].awaited_since;
        const bool is_awaited =
            waits && live_.buffer().newest_stamp() > order_.watermarks().sources[index].clock;
        since = is_awaited ? std::optional{since.value_or(slot)} : std::nullopt;
        // Between collections a console is silent.
        if (since && slot >= *since + awaited_time_min && !live_.is_in_collections()) {
            suspect(now, slot, index, riding_patience + live_.sweep_period() / stamp_tick);
        }
    }
}

void Witness::hear_call(SourceIndex source_index, Slot slot) {
    follow_view();
    std::optional<Slot>& called_at = watches_.at(source_index).called_at;
    called_at = called_at.value_or(slot);
    busy_until_ = slot + cycle_slots;
}

void Witness::pursue(Instant now, Slot slot, SourceIndex source_index) {
    Watch& watch = watches_[source_index];
    if (watch.called_at && slot >= *watch.called_at + called_patience + caution(slot, source_index)) {
        suspect(now, slot, source_index,
                slot - caution(slot, source_index) - *watch.called_at + Inquiry::fresh_time);
        watch.called_at.reset();
    }
    if (watch.inquiry.take_false_alarm()) {
        cautious_until_ = std::max(cautious_until_, slot) + false_alarm_memory;
    }
    if (!watch.inquiry.is_open()) {
        return;
    }
    busy_until_ = slot + cycle_slots;
    gather_signs(now, slot, source_index);
    // A console may have driven away from one or two nodes.
    if (const auto since = watch.inquiry.take_verdict(slot); since && watch.inquiry.is_seconded()) {
        // A denial is as slow to leave a post as to come from further off.
        order_.report_absence(source_index, *since, is_at_post(source_index) ? 1 : 0);
    }
}

void Witness::hear_challenge(Instant now, const Origin& origin, SourceIndex source_index) {
    const bool is_own = console_at(source_index) == neighbours_.self();
    if (!is_own && console_in_range(source_index) == nullptr) {
        return;
    }
    Watch& watch = watches_[source_index];
    gather_signs(now, origin.slot, source_index);
    if (is_own || watch.inquiry.is_fresh(origin.slot)) {
        watch.answers_owed = is_own ? console_answers : 1;
        watch.challenged_at = origin.slot;
        busy_until_ = origin.slot + cycle_slots;
    } else {
        suspect(now, origin.slot, source_index, Inquiry::fresh_time);
    }
    watch.inquiry.hear_challenge(origin.slot, origin.node);
}

bool Witness::hear(Instant now, const Incoming& frame) {
    BitReader in = frame.body;
    if (static_cast<PacketKind>(in.bits(packet_kind_bits)) != PacketKind::challenge) {
        return false;
    }
    follow_view();
    const auto source_index = static_cast<SourceIndex>(in.number_up_to(consoles_max - 1, source_index_order));
    const bool is_answer = in.flag();
    const auto age = static_cast<Slot>(is_answer ? in.number_up_to(2 * cycle_slots, age_order) : 0);
    if (!in.ok() || frame.origin.view != view_ || source_index >= watches_.size() ||
        console_at(source_index) == no_node) {
        return true;
    }
    Watch& watch = watches_[source_index];
    if (!is_answer) {
        hear_challenge(now, frame.origin, source_index);
        return true;
    }
    watch.inquiry.note_sign(frame.origin.slot - age);
    if (console_at(source_index) != neighbours_.self()) {
        watch.answers_owed = 0;
    }
    return true;
}

std::optional<Slot> Witness::borrows_at(Instant /*now*/, Slot first) const {
    return first <= busy_until_ ? std::optional{first} : std::nullopt;
}

std::optional<Bid> Witness::offer(const Turn& turn) {
    if (turn.slot > busy_until_ && !turn.is_own()) {
        return std::nullopt;
    }
    follow_view();
    std::optional<Bid> bid;
    for (SourceIndex index = 0; index < watches_.size(); ++index) {
        pursue(turn.now, turn.slot, index);
        const Watch& watch = watches_[index];
        const bool speaks =
            watch.owes_answer(turn.slot) || (!bid && watch.inquiry.wants_to_challenge(turn.slot));
        const double chance = console_at(index) == neighbours_.self() ? console_chance : borrowing_chance;
        if (speaks && (turn.is_own() || (!is_at_post(index) && random_.chance(chance)))) {
            bid = {
                !turn.is_own() && watch.owes_answer(turn.slot) ? priority::vouched : priority::pressing - 1,
                [this, &turn, index] { return write(turn, index); }};
        }
    }
    return bid;
}

Send Witness::write(const Turn& turn, SourceIndex source_index) {
    Watch& watch = watches_[source_index];
    before_send_ = {source_index, watch};
    const auto steps = turn.is_own() ? 0 : static_cast<unsigned>(1 + random_.below(late_steps_max));
    BitWriter out = frames_.begin({FrameKind::repair, steps});
    write_kind(out, PacketKind::challenge);
    out.number(source_index, source_index_order);
    out.flag(watch.owes_answer(turn.slot));
    if (watch.owes_answer(turn.slot)) {
        --watch.answers_owed;
        const bool is_own = console_at(source_index) == neighbours_.self();
        const Slot age =
            is_own ? 0 : std::clamp<Slot>(turn.slot - watch.inquiry.last_sign(), 0, 2 * cycle_slots);
        out.number(static_cast<std::uint64_t>(age), age_order);
    } else {
        watch.inquiry.on_challenged(turn.slot);
    }
    return sensing(
        {frames_.link().seal(frames_.origin_at(turn.slot), steps, out.bytes(), true), Purpose::request},
        steps > 0);
}

void Witness::on_send_skipped(Instant /*now*/) {
    if (before_send_) {
        auto& [source_index, before] = *before_send_;
        before.inquiry.note_sign(watches_[source_index].inquiry.last_sign());
        watches_[source_index] = before;
    }
}

}  // namespace emberline
