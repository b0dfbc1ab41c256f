#include "radio/medium.h"

#include "core/base/require.h"
#include "radio/air.h"
#include "scenario/streams.h"

namespace emberline {
namespace {

// About twelve days: a boot's clock is unrelated to any earlier one, and overflows 32 bits.
constexpr std::uint64_t clock_origin_bound = std::uint64_t{1} << 40U;

}  // namespace

Medium::Air::Air(Scenario scenario, MediumListener& listener)
    : scenario_(std::move(scenario)),
      listener_(listener),
      propagation_(scenario_),
      link_loss_(scenario_),
      barriers_(scenario_),
      now_(-scenario_.warmup),
      antennas_(scenario_.nodes.size()) {
    for (Station station = 0; station < scenario_.nodes.size(); ++station) {
        Radio& radio = radios_.emplace_back(Radio{stream_of(scenario_.seed, Stream::clock, station)});
        radio.clock.drift_ppb =
            static_cast<std::int64_t>(radio.random.below(2 * drift_ppb_max + 1)) - drift_ppb_max;
    }
}

void Medium::Air::schedule(TrueTime at, Step step, std::uint32_t subject) {
    events_.push({std::max(at, now_), step, next_sequence_++, subject});
}

void Medium::Air::play(const Event& event) {
    now_ = event.at;
    switch (event.step) {
        case Step::end:
            end_frame(event.subject);
            break;
        case Step::poll:
            poll(event.subject);
            break;
        case Step::sense:
            report_sensing(event.subject);
            break;
        case Step::start:
            start_frame(event.subject);
            break;
    }
}

Medium::Medium(const Scenario& scenario, MediumListener& listener)
    : air_(std::make_unique<Air>(scenario, listener)) {}

Medium::~Medium() = default;

TrueTime Medium::now() const {
    return air_->now_;
}

TrueTime Medium::next_event() const {
    return air_->events_.empty() ? forever : air_->events_.top().at;
}

void Medium::advance_to(TrueTime time) {
    require(time >= now(), "the medium's time never goes back");
    while (!air_->events_.empty() && air_->events_.top().at <= time) {
        const Air::Event event = air_->events_.top();
        air_->events_.pop();
        air_->play(event);
    }
    air_->now_ = time;
}

void Medium::power_on(Station station, std::optional<DriftingClock> given) {
    power_off(station);
    Air::Radio& radio = air_->radios_[station];
    radio.clock.booted = now();
    radio.clock.origin = Instant{Duration{radio.random.below(clock_origin_bound)}};
    radio.clock = given.value_or(radio.clock);
    radio.powered = true;
    radio.listening_since = now();
}

void Medium::power_off(Station station) {
    air_->silence(station, true);
    air_->radios_[station].powered = false;
    air_->radios_[station].report_noise = false;
}

void Medium::set_paused(Station station, bool paused) {
    Air::Radio& radio = air_->radios_[station];
    if (paused) {
        air_->silence(station, false);
    } else if (radio.powered) {
        radio.listening_since = std::min(radio.listening_since, now());
    }
}

void Medium::hold_clock(Station station, Duration stood) {
    air_->radios_[station].clock.origin -= stood;
}

const DriftingClock& Medium::clock(Station station) const {
    return air_->radios_[station].clock;
}

void Medium::configure(Station station, const RadioSettings& settings) {
    Air::Radio& radio = air_->radios_[station];
    if (radio.report_noise != settings.report_noise) {
        radio.report_noise = settings.report_noise;
        radio.noise_since.reset();
        // A held station asked before anything that the medium has played since.
        if (const TrueTime rise = air_->antennas_[station].last_rise();
            radio.report_noise && rise > time_at(station)) {
            radio.noise_since = rise;
        }
    }
}

SendVerdict Medium::send(Station station, Send send) {
    return air_->send(station, std::move(send));
}

void Medium::hold(Station station) {
    air_->radios_[station].lagging_at = time_at(station);
    air_->radios_[station].held = true;
}

void Medium::release(Station station, TrueTime until) {
    air_->release(station, until);
}

TrueTime Medium::time_at(Station station) const {
    return air_->time_at(station);
}

void Medium::adopt(const Scenario& scenario) {
    air_->scenario_.nodes = scenario.nodes;
    for (const Fault& fault : scenario.faults) {
        add_fault(fault);
    }
}

void Medium::add_fault(Fault fault) {
    air_->barriers_.add(std::move(fault));
}

void Medium::heal() {
    air_->barriers_.heal(now());
}

}  // namespace emberline
