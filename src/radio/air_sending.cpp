#include <algorithm>

#include "radio/air.h"

namespace emberline {

SendVerdict Medium::Air::send(Station station, Send send) {
    Radio& radio = radios_[station];
    const Transmission& asked = send.transmission;
    const TrueTime asked_at = time_at(station);
    const Duration turnaround = scenario_.radio.turnaround;
    if (radio.listening_since == forever) {
        return SendVerdict::station_off;
    }
    if (asked.frame.empty() || asked.frame.size() > frame_bytes_max) {
        return SendVerdict::bad_length;
    }
    if (asked.at < radio.clock.reading_at(asked_at) + radio_turnaround) {
        return SendVerdict::too_soon;
    }
    if (!radio.sends.empty() && asked.at < radio.sends.back().asked_end) {
        return SendVerdict::overlaps;
    }
    const auto is_waiting = [&](const OwnSend& own) { return own.start > asked_at; };
    if (static_cast<std::size_t>(std::ranges::count_if(radio.sends, is_waiting)) >= sends_waiting_max) {
        return SendVerdict::too_many;
    }

    // A fast clock or a slow radio makes a send late, never early.
    const TrueTime previous_end = radio.sends.empty() ? now_ : radio.sends.back().end;
    const TrueTime start =
        std::max({radio.clock.time_of(asked.at), asked_at + turnaround, previous_end, now_});
    if (start == forever) {
        return SendVerdict::taken;  // no run lasts until then
    }
    const Duration length = air_time(asked.frame.size());
    const FlightId id = new_flight();
    // Of the sends that have ended only the latest can still deafen, and it goes on covering the others.
    while (radio.sends.size() > 1 && radio.sends[1].end <= asked_at) {
        radio.sends.erase(radio.sends.begin());
    }
    radio.sends.push_back({id, start, start + length, asked.at + length});

    Flight& flight = flights_[id];
    flight.sender = station;
    flight.start = start;
    flight.end = start + length;
    flight.sensed = !asked.only_if_clear;
    flight.send = std::move(send);
    if (flight.sensed) {
        schedule(start, Step::start, id);
        return SendVerdict::taken;
    }
    schedule(start - turnaround, Step::sense, id);
    if (start - turnaround <= now_) {
        sense(id);  // at once, because what a held station has heard since depends on the outcome
    }
    if (flight.skipped && radio.held) {
        // It learns of this when it sensed, however far the medium has run on since.
        const News news{.kind = News::Kind::skipped, .at = start - turnaround};
        radio.kept.insert(std::ranges::upper_bound(radio.kept, news.at, {}, &News::at), news);
        flight.cut = true;
    }
    return SendVerdict::taken;
}

FlightId Medium::Air::new_flight() {
    if (spare_flights_.empty()) {
        flights_.emplace_back();
        return static_cast<FlightId>(flights_.size() - 1);
    }
    const FlightId id = spare_flights_.back();
    spare_flights_.pop_back();
    Flight& flight = flights_[id];
    flight.received_by.clear();
    flight = Flight{.arrivals = std::move(flight.arrivals), .received_by = std::move(flight.received_by)};
    return id;
}

void Medium::Air::sense(FlightId id) {
    Flight& flight = flights_[id];
    std::vector<OwnSend>& sends = radios_[flight.sender].sends;
    const TrueTime time = flight.start - scenario_.radio.turnaround;
    const auto is_own_carrier = [&](const OwnSend& own) {
        return own.start < flight.start && time < own.end + carrier_window;
    };
    flight.sensed = true;
    flight.skipped =
        antennas_[flight.sender].senses_carrier(time) || std::ranges::any_of(sends, is_own_carrier);
    if (flight.skipped) {
        std::erase_if(sends, [&](const OwnSend& own) { return own.start == flight.start; });
    }
}

void Medium::Air::report_sensing(FlightId id) {
    const Flight& flight = flights_[id];
    if (!flight.sensed && !flight.cut) {
        sense(id);
    }
    if (!flight.skipped && !flight.cut) {
        schedule(flight.start, Step::start, id);
        return;
    }
    if (!flight.cut) {
        post(flight.sender, {.kind = News::Kind::skipped, .at = now_, .since = now_});
    }
    spare_flights_.push_back(id);
}

void Medium::Air::start_frame(FlightId id) {
    Flight& flight = flights_[id];
    if (flight.cut) {
        spare_flights_.push_back(id);
        return;
    }
    flight.waiting = 1;  // for its own end
    propagation_.spread(flight.sender, now_, flight.arrivals);
    if (barriers_.update(now_)) {
        std::erase_if(flight.arrivals, [&](const Arrival& arrival) {
            return barriers_.blocks(flight.sender, arrival.station);
        });
    }
    for (const auto [station, power] : flight.arrivals) {
        if (antennas_[station].frame_starts(now_, id, power) && radios_[station].report_noise) {
            radios_[station].noise_since = radios_[station].noise_since.value_or(now_);
        }
    }
    schedule(flight.end, Step::end, id);
}

void Medium::Air::end_frame(FlightId id) {
    Flight& flight = flights_[id];
    // A barrier that rose in mid-frame stops the frame too.
    const bool any_barrier = barriers_.update(now_);
    decoded_.clear();
    for (const Arrival arrival : flight.arrivals) {
        Antenna& antenna = antennas_[arrival.station];
        if (!antenna.is_decoding(id)) {
            flight.record.collided += arrival.power >= reception_ratio ? 1 : 0;
        } else if (flight.cut || (any_barrier && barriers_.blocks(flight.sender, arrival.station))) {
            ++flight.record.lost;
        } else {
            decoded_.push_back(arrival);
        }
        if (antenna.frame_ends(now_, id, arrival.power) && radios_[arrival.station].noise_since) {
            await_quiet_poll(arrival.station);
        }
    }
    flight.waiting += static_cast<std::uint32_t>(decoded_.size());
    for (const auto [station, power] : decoded_) {
        post(station, {News::Kind::frame, now_, flight.start, id, power});
    }
    settle(id);
}

void Medium::Air::settle(FlightId id) {
    Flight& flight = flights_[id];
    if (--flight.waiting > 0) {
        return;
    }
    std::ranges::sort(flight.received_by);
    flight.record.started = flight.start;
    flight.record.sender = flight.sender;
    flight.record.purpose = flight.send.purpose;
    flight.record.frame = flight.send.transmission.frame;
    flight.record.received_by = flight.received_by;
    listener_.on_transmitted(flight.record);
    spare_flights_.push_back(id);
}

void Medium::Air::silence(Station station, bool cut_frame_on_air) {
    Radio& radio = radios_[station];
    radio.listening_since = forever;
    std::erase_if(radio.sends, [&](OwnSend& own) {
        own.asked_end = Instant::min();  // the next boot has another clock
        if (own.end <= now_) {
            return false;
        }
        Flight& flight = flights_[own.flight];
        const bool on_air = flight.waiting > 0;
        flight.cut |= cut_frame_on_air || !on_air;
        return !on_air;
    });
    release(station, forever);  // it hears none of what was kept
}

}  // namespace emberline
