#include "sim/ip_network.h"

#include "core/base/require.h"
#include "core/ip/packet.h"
#include "scenario/streams.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// Of IP, TCP and TLS, and the packet's length.
constexpr std::size_t overhead_bytes = 78;
constexpr std::size_t segment_bytes = 1400;
constexpr std::size_t handshake_bytes = 300;
constexpr Duration tending_gap = 100ms;
constexpr Duration dial_gap = 1s;
constexpr std::size_t greeting_bytes = 512;
constexpr Duration dial_patience = 5s;  // on top of its round trips
// TCP tries again ever more seldom, so an outage holds bytes up for up to this share longer.
constexpr int retransmission_divisor = 2;

TrueTime past_outages(const IpLink& link, TrueTime from, TrueTime until) {
    const Duration flight = until - from;
    for (const auto& [start, end] : link.outages) {
        if (start < until && from < end) {
            from = end + (end - std::max(from, start)) / retransmission_divisor;
            until = from + flight;
        }
    }
    return until;
}

}  // namespace

IpNetwork::IpNetwork(const Scenario& scenario, const std::deque<SimulatedHost>& hosts, const Medium& medium,
                     SimulationObserver& observer, Visit call)
    : hosts_(hosts),
      medium_(medium),
      observer_(observer),
      call_(std::move(call)),
      random_(stream_of(scenario.seed, emberline::Stream::ip_link)) {
    for (const IpLink& spec : scenario.ip_links) {
        Link& link = links_.emplace_back(Link{spec,
                                              {static_cast<Station>(scenario.index_of(spec.dialler)),
                                               static_cast<Station>(scenario.index_of(spec.listener))}});
        at(medium.now(), [this, &link] { tend(link); });
    }
}

bool IpNetwork::has_end_at(Station station) const {
    return std::ranges::any_of(
        links_, [&](const Link& link) { return std::ranges::count(link.stations, station) > 0; });
}

void IpNetwork::run_next() {
    events_.extract(events_.begin()).mapped()();
}

bool IpNetwork::lives(const Stream& stream, End end) const {
    const SimulatedHost& host = hosts_[stream.link->stations.at(end)];
    return host.is_up() && host.boots() == stream.boots.at(end);
}

void IpNetwork::cross(ip::StreamId id, End from, std::size_t bytes, std::function<void(Stream&)> work) {
    Stream& stream = streams_.at(id);
    Link& link = *stream.link;
    const std::size_t on_wire = bytes + overhead_bytes * (1 + bytes / segment_bytes);
    observer_.on_link_bytes(medium_.now(), on_wire);
    TrueTime& free_at = link.free_at.at(from);
    free_at = std::max(free_at, medium_.now()) +
              from_seconds(static_cast<double>(8 * on_wire) / (1000 * link.spec.kbit_s));
    const TrueTime due = free_at + link.spec.delays.at(from) + random_.between({}, link.spec.jitter);
    TrueTime& arrives_at = stream.arrives_at.at(from);
    arrives_at = std::max(arrives_at, past_outages(link.spec, free_at, due));
    at(arrives_at,
       [this, id, from, work = std::move(work)] { arrive(id, from == dialler ? listener : dialler, work); });
}

void IpNetwork::arrive(ip::StreamId id, End end, const std::function<void(Stream&)>& work) {
    const auto found = streams_.find(id);
    if (found == streams_.end() || !lives(found->second, end)) {
        return;
    }
    // A paused node's kernel keeps what comes, and nothing may pass that.
    Stream& stream = found->second;
    stream.held.at(end).push_back(work);
    hand_over(id, end);
}

void IpNetwork::hand_over(ip::StreamId id, End end) {
    for (auto found = streams_.find(id); found != streams_.end() && !found->second.held.at(end).empty();
         found = streams_.find(id)) {
        Stream& stream = found->second;
        if (!lives(stream, end) || !hosts_[stream.link->stations.at(end)].is_running()) {
            return;
        }
        const std::function<void(Stream&)> work = std::move(stream.held.at(end).front());
        stream.held.at(end).pop_front();
        work(stream);
    }
}

void IpNetwork::tend(Link& link) {
    at(medium_.now() + tending_gap, [this, &link] { tend(link); });
    std::vector<ip::StreamId> dialled;
    for (const ip::StreamId id : std::vector{link.streams}) {
        hand_over(id, dialler);
        hand_over(id, listener);
        const Stream& stream = streams_.at(id);
        const bool is_dialling = medium_.now() < stream.dials_until && lives(stream, dialler);
        if (is_dialling || (stream.is_open[dialler] && lives(stream, dialler))) {
            dialled.push_back(id);
        } else if (!stream.is_open[listener] || !lives(stream, listener)) {
            streams_.erase(id);
            std::erase(link.streams, id);
        }
    }
    const SimulatedHost& host = hosts_[link.stations[dialler]];
    if (!host.is_running() || medium_.now() < link.dials_at || dialled.size() > 1) {
        return;
    }
    if (dialled.empty()) {
        dial(link, std::nullopt);
    } else if (const Stream& present = streams_.at(dialled.front());
               present.is_open[dialler] && host.node().mesh_keys().rbegin()->first > present.key) {
        dial(link, present.key);
    }
}

// TCP takes one round trip, and the greetings another.
void IpNetwork::dial(Link& link, std::optional<KeyNumber> after) {
    const ip::StreamId id{++last_id_};
    const Duration trip = link.spec.delays[dialler] + link.spec.delays[listener];
    streams_[id] = {&link,
                    {hosts_[link.stations[dialler]].boots(), hosts_[link.stations[listener]].boots()},
                    medium_.now() + 3 * trip + dial_patience};
    link.streams.push_back(id);
    link.dials_at = medium_.now() + dial_gap;
    cross(id, dialler, 0, [this, id, after](Stream&) {
        cross(id, listener, 0, [this, id, after](Stream&) {
            cross(id, dialler, greeting_bytes,
                  [this, id, after](Stream& stream) { shake_hands(id, stream, after); });
        });
    });
}

void IpNetwork::shake_hands(ip::StreamId id, Stream& stream, std::optional<KeyNumber> after) {
    if (!lives(stream, dialler)) {
        return;
    }
    const SimulatedHost& caller = hosts_[stream.link->stations[dialler]];
    const SimulatedHost& called = hosts_[stream.link->stations[listener]];
    const ip::Greeting callers = caller.node().greeting();
    const ip::Greeting calleds = called.node().greeting();
    const std::optional<KeyNumber> key = ip::common_key(callers, calleds);
    const bool shares_key = key && caller.node().mesh_keys().at(*key) == called.node().mesh_keys().at(*key);
    if (!shares_key && !ip::obstacle(callers, calleds)) {
        refuse(id, dialler, key ? callers : caller.node().second_greeting(calleds));
        refuse(id, listener, key ? calleds : called.node().second_greeting(callers));
    }
    if (ip::obstacle(callers, calleds) || !key || !shares_key || key <= after) {
        cross(id, dialler, 0, [this, id](Stream&) {
            cross(id, listener, 0, [](Stream& refused) { refused.dials_until = TrueTime::min(); });
        });
        return;
    }
    stream.key = *key;
    const ip::Session callers_session{calleds.node, *key, caller.node().mesh_keys().at(*key), true,
                                      callers.history};
    const ip::Session calleds_session{callers.node, *key, callers_session.key, false, callers.history};
    cross(id, listener, greeting_bytes, [=, this](Stream&) {
        cross(id, dialler, handshake_bytes, [=, this](Stream&) {
            cross(id, listener, handshake_bytes, [=, this](Stream& shaken) {
                cross(id, dialler, 0,
                      [=, this](Stream& finished) { open(id, finished, listener, calleds_session); });
                open(id, shaken, dialler, callers_session);
            });
        });
    });
}

void IpNetwork::refuse(ip::StreamId id, End from, const ip::Greeting& greeting) {
    const std::size_t bytes = std::max(greeting_bytes, ip::encode_greeting(greeting).size());
    cross(id, from, bytes, [this, from, greeting](const Stream& stream) {
        call_(stream.link->stations.at(1 - from),
              [&](Node& node, Instant now) { node.on_link_refused(now, greeting, from == dialler); });
    });
}

void IpNetwork::open(ip::StreamId id, Stream& stream, End end, const ip::Session& session) {
    stream.is_open.at(end) = true;
    stream.dials_until = TrueTime::min();
    call_(stream.link->stations.at(end),
          [&](Node& node, Instant now) { node.on_stream_opened(now, id, session); });
}

void IpNetwork::carry_out(Station station, ip::StreamEffects effects) {
    const auto end_of = [&](ip::StreamId id) {
        return streams_.at(id).link->stations[dialler] == station ? dialler : listener;
    };
    for (auto& [id, packet] : effects.packets) {
        const End from = end_of(id);
        const std::size_t bytes = packet.size();
        require(bytes <= ip::packet_bytes_max, "a packet fits its bound");
        cross(id, from, bytes, [this, name = id, from, sent = std::move(packet)](const Stream& stream) {
            call_(stream.link->stations.at(1 - from),
                  [&](Node& node, Instant now) { node.on_packet(now, name, sent); });
        });
    }
    for (const auto& [id, ending] : effects.ended) {
        require(ending != ip::Ending::malformed, "no node sends a malformed packet");
        const End from = end_of(id);
        streams_.at(id).is_open.at(from) = false;
        cross(id, from, 0, [this, name = id, from](Stream& stream) {
            stream.is_open.at(1 - from) = false;
            call_(stream.link->stations.at(1 - from),
                  [&](Node& node, Instant now) { node.on_stream_closed(now, name); });
        });
    }
}

}  // namespace emberline
