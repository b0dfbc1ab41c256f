// A gateway keeps its streams and speaks here. It hears in gateway_hearing.cpp.
#include "core/ip/gateway.h"

#include <ranges>

#include "core/base/deadline.h"
#include "core/ip/gateway_stream.h"

namespace emberline::ip {

namespace {

using namespace std::chrono_literals;

constexpr Duration report_gap = 1s;
constexpr Duration tending_gap = 1s;

}  // namespace

Gateway::Gateway(const GatewayContext& context, Gateway* before)
    : host_(context), recent_(context.order), air_queue_(recent_) {
    if (before != nullptr) {
        effects_.ended = before->effects_.ended;
        for (const StreamId id : before->streams_ | std::views::keys) {
            effects_.ended.emplace_back(id, Ending::key_changed);
        }
    }
    host_.order.watch_messages([this](const Message& message) { keep(message); });
    // Making a rider uses up what it says, so the peers overhear the radio's.
    host_.health.watch_riders([this](ByteView rider) {
        for (const auto& stream : streams_ | std::views::values) {
            if (stream->riders.size() < riders_max) {
                stream->riders.emplace_back(rider.begin(), rider.end());
            }
        }
    });
}

Gateway::~Gateway() = default;

void Gateway::open(Instant now, StreamId id, const Session& session) {
    if (streams_.size() == streams_max) {
        end(id, Ending::too_many);
        return;
    }
    streams_[id] = std::make_unique<Stream>(Stream{session, Flow{now}, LiveSync{host_.order, recent_},
                                                   NoticeSync{host_.notices, now},
                                                   LogSync{host_.order, host_.log, *radio_, session.peer}});
}

void Gateway::close(StreamId id) {
    streams_.erase(id);
}

void Gateway::end(StreamId id, Ending ending) {
    effects_.ended.emplace_back(id, ending);
    close(id);
}

// A revoked peer is shut out by this: it lacks the next key.
bool Gateway::holds_key_of(const Stream& stream) const {
    const auto held = host_.keys.keys().find(stream.session.key_number);
    return held != host_.keys.keys().end() && held->second == stream.session.key &&
           stream.session.history == host_.keys.history();
}

void Gateway::follow_view() {
    if (recent_.follow_view()) {
        for (const auto& stream : streams_ | std::views::values) {
            stream->live.on_view_change();
            stream->notices.on_view_change();
        }
    }
}

bool Gateway::keep(const Message& message) {
    follow_view();
    const bool is_new = recent_.add(message);
    if (is_new) {
        for (const auto& stream : streams_ | std::views::values) {
            stream->live.offer(name_of(message));
        }
    }
    return is_new;
}

bool Gateway::step(Instant now) {
    follow_view();
    host_.forks.follow_order(now, radio_->mesh_time(now));
    if (now >= tended_at_ + tending_gap) {
        tended_at_ = now;
        recent_.retire(now);
        follow_radio(now);
    }
    return air_queue_.feed(now, *radio_);
}

// The radio judges a node's site only from its neighbours' hellos.
void Gateway::follow_radio(Instant now) {
    const bool is_off_air = radio_->status(now).neighbours == 0;
    if (std::exchange(is_off_air_, is_off_air) || is_off_air) {
        host_.order.set_siting({.is_off_air = is_off_air});
    }
}

Gateway::Stream* Gateway::way_to(NodeId console) const {
    Stream* best = nullptr;
    for (const auto& stream : streams_ | std::views::values) {
        const std::optional<unsigned> distance = stream->ways.distance_to(console);
        best =
            distance && (best == nullptr || distance < best->ways.distance_to(console)) ? stream.get() : best;
    }
    return best;
}

std::optional<float> Gateway::distance_to(NodeId console) const {
    const Stream* const stream = way_to(console);
    return stream != nullptr ? std::optional<float>{stream->ways.distance_to(console)} : std::nullopt;
}

void Gateway::send_receipt(NodeId console, const TargetReceipt& receipt) {
    if (Stream* const stream = way_to(console)) {
        stream->ways.send(console, receipt);
    }
}

Report Gateway::report_for(Instant now, const Stream& stream) {
    const Membership& view = host_.order.membership();
    Report report{host_.boot, Badge::bound_to(view.lineage), host_.forks.claim_to(now, stream.session.peer),
                  host_.time.clock_name(), stream.clock.lead()};
    for (const NodeId console : view.source_indexes) {
        const std::optional<float> distance = radio_->distance_to(console);
        const Stream* const next = distance && distance == distance_to(console) ? way_to(console) : nullptr;
        if (!distance || (next != nullptr && next->session.peer == stream.session.peer)) {
            continue;
        }
        if (const unsigned frames =
                static_cast<unsigned>(*distance) +
                (next != nullptr ? LinkWays::next_link_frames : LinkWays::first_link_frames);
            frames <= way_frames_max) {
            report.ways[console] = frames;
        }
    }
    return report;
}

bool Gateway::heeds(const Stream& stream) const {
    return stream.boot && !host_.forks.shuns(stream.session.peer);
}

std::optional<StreamId> Gateway::next_to_fetch(Instant now) const {
    std::optional<StreamId> next;
    Instant earliest_wait = Instant::max();
    for (const auto& [id, stream] : streams_) {
        if (stream->log.is_fetching()) {
            return std::nullopt;
        }
        const bool can_ask = heeds(*stream) && stream->flow.room() > 0;
        if (const auto since = can_ask ? stream->log.waits_since(now) : std::nullopt;
            since && *since < earliest_wait) {
            earliest_wait = *since;
            next = id;
        }
    }
    return next;
}

std::optional<Packet> Gateway::compose(Instant now, Stream& stream, bool may_fetch) {
    Packet packet;
    const std::size_t room = stream.flow.room();
    const bool is_heeded = heeds(stream);
    if (is_heeded && room > 0) {
        stream.live.write_messages(packet, room);
        stream.notices.write(packet, room);
        stream.log.write(now, packet, stream.flow, may_fetch);
        stream.ways.write(packet);
        packet.riders = std::exchange(stream.riders, {});
    }
    // The peer must compare lineages before it believes anything of a new view.
    const std::pair identity{host_.order.membership().number, host_.time.clock_name()};
    if (std::exchange(stream.reported, identity) != identity || now >= stream.report_due) {
        stream.report_due = now + report_gap;
        packet.report = report_for(now, stream);
    }
    const std::optional<Duration> gap = is_heeded && room > 0 ? stream.live.news_gap() : std::nullopt;
    const Instant due = gap ? std::min(stream.said_at + *gap, stream.report_due) : stream.report_due;
    if (!packet.has_records() && !stream.flow.owes_acknowledgement() && now < due) {
        deadline_ = earliest({deadline_, due});
        return std::nullopt;
    }
    stream.said_at = now;
    stream.live.write_watermarks(packet);
    packet.timing = stream.flow.timing(now);
    packet.time = radio_->mesh_time(now);
    packet.key = host_.keys.number();
    packet.view = identity.first;
    packet.digest = stream.notices.digest();
    packet.worst_backlog = radio_->load(now).worst_backlog;
    return packet;
}

StreamEffects Gateway::take_effects(Instant now) {
    follow_view();
    deadline_.reset();
    const std::optional<StreamId> fetcher = next_to_fetch(now);
    for (auto next = streams_.begin(); next != streams_.end();) {
        const StreamId id = next->first;
        Stream& stream = *(next++)->second;
        if (!holds_key_of(stream) || stream.flow.has_failed(now)) {
            end(id, holds_key_of(stream) ? Ending::silent : Ending::key_changed);
            continue;
        }
        while (const std::optional<Packet> packet = compose(now, stream, id == fetcher)) {
            stream.flow.on_sent(effects_.packets.emplace_back(id, encode_packet(*packet)).second.size());
        }
    }
    return std::exchange(effects_, {});
}

std::vector<LinkStatus> Gateway::links() const {
    std::vector<LinkStatus> links;
    for (const auto& [id, stream] : streams_) {
        links.push_back({id, stream->session.peer, stream->flow.round_trip()});
    }
    return links;
}

Touch Gateway::touch() const {
    Touch touch{.last_heard = last_heard_};
    for (const auto& stream : streams_ | std::views::values) {
        touch.peers += stream->boot ? 1 : 0;
    }
    return touch;
}

}  // namespace emberline::ip
