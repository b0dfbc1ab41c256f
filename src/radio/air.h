// The medium's inside. air_sending.cpp follows a frame from the request to the end of its time on air, and
// air_hearing.cpp from there to the stations.
#pragma once

#include <deque>
#include <queue>

#include "radio/antenna.h"
#include "radio/barriers.h"
#include "radio/link_loss.h"
#include "radio/medium.h"
#include "radio/propagation.h"

namespace emberline {

class Medium::Air {
public:
    Air(Scenario scenario, MediumListener& listener);

private:
    friend class Medium;

    // One send, from the request until every station in reach has heard it or not.
    struct Flight {
        Station sender = 0;
        Send send;
        TrueTime start{};
        TrueTime end{};
        bool sensed = false;        // only_if_clear has been decided
        bool skipped = false;       // and the carrier was busy
        bool cut = false;           // its sender lost power, or paused before it started
        std::uint32_t waiting = 0;  // verdicts still to come
        std::vector<Arrival> arrivals;
        std::vector<NodeId> received_by;
        AirRecord record;
    };

    // At equal times events play in this order, so frames that only touch do not overlap.
    enum class Step : std::uint8_t { end, poll, sense, start };
    struct Event {
        TrueTime at{};
        Step step{};
        std::uint64_t sequence = 0;
        std::uint32_t subject = 0;  // a station for a poll, otherwise a flight
        auto operator<=>(const Event&) const = default;
    };

    // Something for a station to hear, once its node has said what it sends before then.
    struct News {
        enum class Kind : std::uint8_t { frame, noise, skipped };
        Kind kind{};
        TrueTime at{};
        TrueTime since{};  // a frame's start, or the carrier's rise
        FlightId flight = 0;
        float power = 0;
    };

    struct OwnSend {
        FlightId flight = 0;
        TrueTime start{};
        TrueTime end{};
        Instant asked_end;  // where the node believes that it ends
    };

    struct Radio {
        Random random;
        DriftingClock clock;
        bool powered = false;
        TrueTime listening_since = forever;  // forever while down or paused
        std::vector<OwnSend> sends;          // waiting, on air or just past; in order
        bool report_noise = false;
        std::optional<TrueTime> noise_since;  // the carrier's rise, until a poll finds it gone
        TrueTime last_reception = TrueTime::min();
        bool held = false;
        std::optional<TrueTime> lagging_at;
        std::vector<News> kept;  // a turnaround's worth
    };

    void schedule(TrueTime at, Step step, std::uint32_t subject);
    void play(const Event& event);
    [[nodiscard]] TrueTime time_at(Station station) const {
        return radios_[station].lagging_at.value_or(now_);
    }

    SendVerdict send(Station station, Send send);
    FlightId new_flight();
    void sense(FlightId id);
    void report_sensing(FlightId id);
    void start_frame(FlightId id);
    void end_frame(FlightId id);
    void settle(FlightId id);
    void silence(Station station, bool cut_frame_on_air);

    void await_quiet_poll(Station station);
    void poll(Station station);
    void post(Station station, const News& news);
    void release(Station station, TrueTime until);
    void tell(Station station, const News& news);
    void tell_frame(Station station, const News& news);
    void tell_noise(Station station, const News& news);
    [[nodiscard]] TrueTime hearing_since(const Radio& radio, TrueTime time) const;

    Scenario scenario_;
    MediumListener& listener_;
    Propagation propagation_;
    LinkLoss link_loss_;
    Barriers barriers_;
    TrueTime now_;
    std::vector<Antenna> antennas_;
    std::vector<Radio> radios_;
    std::deque<Flight> flights_;  // a deque, because a listener may send while it views a frame
    std::vector<FlightId> spare_flights_;
    std::vector<Arrival> decoded_;
    std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
    std::uint64_t next_sequence_ = 0;
};

}  // namespace emberline
