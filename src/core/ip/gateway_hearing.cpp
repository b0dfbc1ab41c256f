// What a gateway does with a packet.
#include <ranges>

#include "core/ip/gateway_stream.h"

namespace emberline::ip {

namespace {

using namespace std::chrono_literals;

// A step gives the island's clock a new name, so a small lead is borne.
constexpr Stamp lead_max = 200ms / stamp_tick;
// A rider is an answer or a question of the moment. One that an outage has held up proves nothing.
constexpr Duration fresh_trip_max = 3s;
constexpr float near_frames = 25;
constexpr Duration receipt_memory = 3s;

}  // namespace

void Gateway::hear(Instant now, StreamId id, ByteView bytes) {
    const auto found = streams_.find(id);
    if (found == streams_.end() || !holds_key_of(*found->second)) {
        return;
    }
    Stream& stream = *found->second;
    const std::optional<Packet> packet = decode_packet(bytes);
    if (!packet || (!stream.boot && !packet->report) ||
        !stream.flow.hear(now, packet->timing, bytes.size())) {
        end(id, Ending::malformed);
        return;
    }
    last_heard_ = now;
    follow_time(now, packet->time);
    if (packet->report) {
        stream.boot = packet->report->boot;
        stream.badge = packet->report->badge;
    }
    const Origin origin{stream.session.peer, stream.boot.value_or(BootId{}),
                        packet->time,        packet->view,
                        packet->key,         stream.badge};
    host_.forks.hear_label(now, origin);
    hear_report(now, stream, origin, *packet);
    if (host_.forks.shuns(stream.session.peer)) {
        stream.ways.forget();
        stream.log.stop_fetching();
        stream.live.on_view_change();
        return;
    }
    // Admission's gauge fades by its sender's time, or a loop of links would keep it alive.
    radio_->hear_peer(packet->time, packet->worst_backlog);
    follow_view();
    hear_messages(now, *packet);
    stream.live.hear(now, *packet, stream.flow);
    stream.notices.hear(now, *packet, stream.flow, host_.forks.vouches_for(origin));
    stream.log.hear(now, *packet, stream.flow);
    stream.ways.hear(*packet);
    hear_receipts(now, *packet);
    hear_riders(now, stream, *packet);
    if (packet->key == stream.session.key_number && packet->key > host_.keys.number()) {
        host_.keys.hear_key(now, packet->key);
    }
}

void Gateway::hear_part(Instant now, StreamId id) {
    if (const auto found = streams_.find(id); found != streams_.end()) {
        found->second->flow.hear_part(now);
    }
}

// A peer's time at sending is a lower bound, so following it cannot push a loop of links ahead, as adding
// half the round trip would. Whole slots keep the island's grid.
void Gateway::follow_time(Instant now, Stamp theirs) {
    if (const Stamp lead = theirs - radio_->mesh_time(now); lead > lead_max) {
        radio_->skip_time(now, lead);
    }
    host_.time.observe(now, radio_->mesh_time(now));
}

void Gateway::hear_report(Instant now, Stream& stream, const Origin& origin, const Packet& packet) {
    if (!packet.report) {
        return;
    }
    host_.forks.hear_claim(now, origin, packet.report->claim);

    const Stamp mesh_time = radio_->mesh_time(now);
    host_.time.note_peer();
    stream.clock.hear(now, mesh_time, host_.time.clock_name(), packet);
    if (const std::optional<ClockBridge> bridge = stream.clock.bridge(now);
        bridge && !stream.session.has_dialled && !host_.forks.shuns(origin.node)) {
        host_.time.bridges().offer(mesh_time, host_.config.id, origin.node, *bridge);
    }
}

void Gateway::hear_messages(Instant now, const Packet& packet) {
    const Membership& view = host_.order.membership();
    if (packet.view != view.number) {
        return;
    }
    for (const Message& message : packet.messages) {
        if (keep(message)) {
            const bool has_console = message.source_index < view.source_indexes.size();
            const auto distance =
                has_console ? radio_->distance_to(view.source_indexes[message.source_index]) : std::nullopt;
            air_queue_.add(now, message, *radio_,
                           distance && *distance < near_frames &&
                               distance != distance_to(view.source_indexes[message.source_index]));
        }
        host_.order.hear_message(message);
    }
}

void Gateway::hear_receipts(Instant now, const Packet& packet) {
    for (const auto& [console, receipt] : packet.receipts) {
        while (!passed_on_.empty() &&
               (passed_on_.size() == receipts_max || now - passed_on_.front().first > receipt_memory)) {
            passed_on_.pop_front();
        }
        if (console == host_.config.id) {
            host_.notices.hear_receipt(receipt);
        } else if (console != no_node && std::ranges::count(passed_on_ | std::views::values, receipt) == 0) {
            passed_on_.emplace_back(now, receipt);
            std::ignore = radio_->unicast(now, console, receipt);
        }
    }
}

void Gateway::hear_riders(Instant now, const Stream& stream, const Packet& packet) {
    if (stream.flow.round_trip().value_or(Duration::max()) > fresh_trip_max) {
        return;
    }
    for (const Bytes& rider : packet.riders) {
        host_.health.hear_far_rider(now, std::max(radio_->mesh_time(now), packet.time), stream.session.peer,
                                    stream.boot.value_or(BootId{}), rider);
    }
}

}  // namespace emberline::ip
