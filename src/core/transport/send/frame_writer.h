#pragma once

#include "core/transport/live/live.h"
#include "core/transport/sync/repair.h"

namespace emberline {

// Starts and seals the frames of every sender, so that all carry the same head and pay the budget.
class FrameWriter {
public:
    FrameWriter(const OrderFeed& order, LinkLayer& link, Live& live, const Repair& repair)
        : order_(order), link_(link), live_(live), repair_(repair) {}

    // For a frame whose body only nodes of this view may read.
    [[nodiscard]] Origin origin_at(Slot slot) const {
        Origin origin = link_.origin_at(slot, order_.membership().number);
        origin.badge = Badge::bound_to(order_.membership().lineage);
        return origin;
    }
    [[nodiscard]] Origin origin_across_views(Slot slot) const {
        Origin origin = origin_at(slot);
        origin.badge = Badge::across_views(order_.membership().lineage);
        return origin;
    }
    // The first slot that is decided after `instant`.
    [[nodiscard]] Slot slot_after(Instant instant) const { return link_.clock().slot_at(instant) + 2; }

    // `head` gives the kind, the delay and the form. The rest is filled in.
    [[nodiscard]] FrameHead complete(FrameHead head) {
        head.counter = link_.counter();
        head.committed_messages = order_.watermarks().commit_point.messages;
        head.notices = repair_.summary().notices;
        live_.note_own_frame();
        return head;
    }
    [[nodiscard]] BitWriter begin(const FrameHead& head) {
        BitWriter out;
        write_head(out, complete(head));
        return out;
    }

    [[nodiscard]] LinkLayer& link() { return link_; }

private:
    const OrderFeed& order_;
    LinkLayer& link_;
    Live& live_;
    const Repair& repair_;
};

// The room in a frame with the full label that starts late, and must still end within its slot.
[[nodiscard]] inline std::size_t bytes_max_after(const Origin& origin, unsigned delay_steps) {
    return introduced_bytes_max(origin) - delay_steps * delay_step / byte_air_time;
}

// The frame goes only if no other is on the air.
[[nodiscard]] inline Send sensing(Send send, bool senses = true) {
    send.transmission.only_if_clear |= senses;
    return send;
}

}  // namespace emberline
