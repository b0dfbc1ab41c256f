#include "core/transport/collect/unicast_sender.h"

namespace emberline {

std::optional<Slot> UnicastSender::borrows_at(Instant /*now*/, Slot /*first*/) const {
    return convergecast_.next_slot();
}

std::optional<Bid> UnicastSender::offer(const Turn& turn) {
    const auto hop = turn.access == Access::claimed ? std::nullopt
                                                    : convergecast_.anypath_forwarder().take_turn(turn.slot);
    if (!hop) {
        return std::nullopt;
    }
    return Bid{priority::relayed, [this, slot = turn.slot, hop] { return write(slot, *hop); }};
}

void UnicastSender::on_send_skipped(Instant /*now*/) {
    convergecast_.anypath_forwarder().on_send_skipped();
}

Send UnicastSender::write(Slot slot, const AnypathForwarder::Turn& hop) {
    const Origin origin = frames_.origin_at(slot);
    BitWriter out = frames_.begin({FrameKind::unicast, hop.delay_steps});
    write_unicast(out, origin, hop.frame);
    const Send send{frames_.link().seal(origin, hop.delay_steps, out.bytes(), false), Purpose::unicast};
    convergecast_.anypath_forwarder().note_air_time(air_time(send.transmission.frame.size()));
    return sensing(send, hop.senses);
}

}  // namespace emberline
