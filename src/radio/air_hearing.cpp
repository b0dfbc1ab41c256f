#include <algorithm>
#include <cmath>

#include "radio/air.h"
#include "scenario/geometry.h"

namespace emberline {
namespace {

constexpr double signal_noise_sigma_db = 2;

// A station polls the carrier every carrier_window from its boot.
TrueTime first_poll_from(const DriftingClock& clock, TrueTime time) {
    const Duration past_poll = (time - clock.booted) % carrier_window;
    return past_poll == Duration::zero() ? time : time - past_poll + carrier_window;
}

}  // namespace

void Medium::Air::await_quiet_poll(Station station) {
    schedule(first_poll_from(radios_[station].clock, now_ + carrier_window), Step::poll, station);
}

void Medium::Air::poll(Station station) {
    Radio& radio = radios_[station];
    if (radio.noise_since && !antennas_[station].senses_carrier(now_)) {
        const TrueTime since = *radio.noise_since;
        radio.noise_since.reset();
        post(station, {.kind = News::Kind::noise, .at = now_, .since = since});
    }
}

void Medium::Air::post(Station station, const News& news) {
    if (radios_[station].held) {
        radios_[station].kept.push_back(news);
    } else {
        tell(station, news);
    }
}

void Medium::Air::release(Station station, TrueTime until) {
    Radio& radio = radios_[station];
    radio.held = false;
    while (!radio.held && !radio.kept.empty() && radio.kept.front().at <= until) {
        const News news = radio.kept.front();
        radio.kept.erase(radio.kept.begin());
        radio.lagging_at = news.at;
        tell(station, news);
    }
    if (radio.held) {
        return;
    }
    radio.held = until <= now_;
    radio.lagging_at = radio.held ? std::optional{std::max(until, time_at(station))} : std::nullopt;
}

void Medium::Air::tell(Station station, const News& news) {
    const Radio& radio = radios_[station];
    if (news.kind == News::Kind::frame) {
        tell_frame(station, news);
        settle(news.flight);
    } else if (news.kind == News::Kind::noise) {
        tell_noise(station, news);
    } else if (radio.listening_since <= news.at) {
        listener_.on_send_skipped(station, radio.clock.reading_at(news.at));
    }
}

// When the station's unbroken hearing up to `time` began. Later than `time` if it is deaf then.
TrueTime Medium::Air::hearing_since(const Radio& radio, TrueTime time) const {
    TrueTime since = radio.listening_since;
    for (const OwnSend& own : radio.sends) {
        if (own.start - scenario_.radio.turnaround < time) {
            since = std::max(since, own.end + scenario_.radio.turnaround);
        }
    }
    return since;
}

void Medium::Air::tell_frame(Station station, const News& news) {
    Radio& radio = radios_[station];
    Flight& flight = flights_[news.flight];
    if (hearing_since(radio, news.at) > news.since) {
        ++flight.record.unheard;
        return;
    }
    if (link_loss_.drops(flight.sender, station, news.at)) {
        ++flight.record.lost;
        return;
    }
    flight.received_by.push_back(scenario_.nodes[station].id);
    radio.last_reception = news.at;

    const Duration error = radio.random.between(-scenario_.radio.timing_error, scenario_.radio.timing_error);
    float signal_db = 10 * std::log10(news.power);
    if (scenario_.radio.model == RadioModel::sinr) {
        signal_db += static_cast<float>(signal_noise_sigma_db * standard_normal(radio.random));
    }
    listener_.on_frame(
        station, radio.clock.reading_at(news.at),
        {radio.clock.reading_at(news.since) + error, signal_db, flight.send.transmission.frame});
}

// Reports the first and last polls that found the carrier busy, of those since the station was last deaf.
void Medium::Air::tell_noise(Station station, const News& news) {
    const Radio& radio = radios_[station];
    const TrueTime last_busy = news.at - carrier_window;
    const TrueTime since = std::max(news.since, hearing_since(radio, last_busy));
    if (!radio.report_noise || radio.last_reception > news.since || since >= last_busy - carrier_window) {
        return;
    }
    const DriftingClock& clock = radio.clock;
    const TrueTime first_busy = first_poll_from(clock, since + Duration{1});
    listener_.on_noise(station, clock.reading_at(news.at),
                       {clock.reading_at(first_busy), clock.reading_at(last_busy)});
}

}  // namespace emberline
