#include "core/transport/send/key_sender.h"

#include "core/base/deadline.h"
#include "core/transport/send/frame_writer.h"

namespace emberline {

KeySender::KeySender(const TransportContext& context, LinkLayer& link, Presence& presence)
    : order_(context.order),
      link_(link),
      presence_(presence),
      answerer_(context.now, context.config, context.boot, link.keys()),
      histories_(context.histories) {}

void KeySender::hear_unopened(Instant now, ByteView frame) {
    const KeyAnswerer::News news = answerer_.hear_unopened(now, frame);
    if (news == KeyAnswerer::News::rejoined) {
        // Those under the new key must learn its boot, and those under the old one that there is news.
        presence_.on_discord(now, Discord::leap);
    }
    if (news != KeyAnswerer::News::none) {
        presence_.hurry_hello(now);
    }
    if (histories_ != nullptr) {
        histories_->hear_unopened(now, frame);
    }
}

std::optional<Slot> KeySender::borrows_at(Instant now, Slot /*first*/) const {
    std::optional<Instant> due = earliest({answerer_.call_due(now), answerer_.answer_due(now)});
    if (due) {
        due = std::max(*due, answerer_.quiet_until());
    }
    if (const std::optional<Instant> call = history_call_due(now)) {
        due = earliest({due, *call + cycle_slots * stamp_tick});
    }
    return due ? std::optional{link_.clock().slot_at(*due) + 2} : std::nullopt;
}

std::optional<Bid> KeySender::offer(const Turn& turn) {
    const Instant now = turn.now;
    const ViewNumber view = order_.membership().number;
    if (is_due(now, answerer_.call_due(now))) {
        return bid(turn, true, [this, now, view] { return answerer_.call(now, view); });
    }
    // Another's slot does only for a node that has waited a whole cycle for one of its own.
    const Instant due_by = turn.is_own() ? now : now - cycle_slots * stamp_tick;
    if (now >= answerer_.quiet_until() && is_due(due_by, answerer_.answer_due(now))) {
        return bid(turn, !turn.is_own(), [this, now, view] { return answerer_.answer(now, view, order_); });
    }
    if (is_due(due_by, history_call_due(now))) {
        return bid(turn, !turn.is_own(), [this, now] { return histories_->call(now); });
    }
    return std::nullopt;
}

Bid KeySender::bid(const Turn& turn, bool senses, std::function<Bytes()> frame) {
    return {priority::hello, [this, slot = turn.slot, senses, frame = std::move(frame)] {
                return sensing({link_.in_the_clear(slot, frame()), Purpose::hello}, senses);
            }};
}

}  // namespace emberline
