// The air that all nodes share, with no I/O: the simulator and the medium process both drive it.
// docs/maintainers/simulator.md states its rules.
#pragma once

#include <memory>

#include "core/transport/transport.h"
#include "radio/node_clock.h"
#include "radio/station.h"

namespace emberline {

// One transmission, and what became of it at the stations that would hear it on a silent channel.
struct AirRecord {
    TrueTime started{};
    Station sender = 0;
    Purpose purpose = Purpose::data;
    ByteView frame;
    std::span<const NodeId> received_by;
    std::uint32_t collided = 0;  // another frame overlapped it
    std::uint32_t lost = 0;      // the link dropped it
    std::uint32_t unheard = 0;   // the station was sending, paused or down
};

// The calls come from within Medium::advance_to() and release(), and may call anything of the medium but
// those. Medium::time_at() is the event's true time. Views last for the call.
class MediumListener {
public:
    virtual ~MediumListener() = default;
    // `now` and all times in the event are on that station's clock: pass them to its node unchanged.
    virtual void on_frame(Station station, Instant now, const Reception& reception) = 0;
    virtual void on_noise(Station station, Instant now, Noise noise) = 0;
    virtual void on_send_skipped(Station station, Instant now) = 0;
    // For the record, never for a node. Once for each transmission, when it ends.
    virtual void on_transmitted(const AirRecord& record) = 0;
};

enum class SendVerdict : std::uint8_t {
    taken,
    station_off,  // down or paused
    bad_length,   // empty, or over frame_bytes_max
    too_soon,     // less than radio_turnaround from now
    overlaps,     // it starts before the station's previous send ends
    too_many,     // sends_waiting_max are waiting already
};
inline constexpr std::size_t sends_waiting_max = 16;
inline constexpr std::array<std::string_view, 6> send_verdict_names{"taken",
                                                                    "the station is off",
                                                                    "the frame's length is out of range",
                                                                    "it starts within the turnaround",
                                                                    "it starts before the previous send ends",
                                                                    "too many sends are waiting"};

class Medium {
public:
    // Starts at the warm-up's beginning, with every station off. It follows the scenario's moves and its
    // partition, jam and mute faults by itself; the driver plays the rest (radio/script.h).
    Medium(const Scenario& scenario, MediumListener& listener);
    ~Medium();
    Medium(const Medium&) = delete;
    Medium& operator=(const Medium&) = delete;

    [[nodiscard]] TrueTime now() const;
    // When advance_to() next has something to do; `forever` if the air is empty.
    [[nodiscard]] TrueTime next_event() const;
    // Plays every event up to and including `time`, which must not lie before now().
    void advance_to(TrueTime time);

    // All of the following take effect at now().

    // Gives the station a new clock, or the `given` one. It reports no noise until asked.
    void power_on(Station station, std::optional<DriftingClock> given = std::nullopt);
    // Forgets its waiting sends. Nobody receives a frame that it has on air.
    void power_off(Station station);
    // A paused station is deaf, and its waiting sends are dropped. Its clock runs.
    void set_paused(Station station, bool paused);
    // Its clock has stood for so long, as that of a paused virtual machine may.
    void hold_clock(Station station, Duration stood);
    [[nodiscard]] const DriftingClock& clock(Station station) const;

    void configure(Station station, const RadioSettings& settings);
    // Anything but `taken` is a breach of the radio port, and nothing goes on air.
    [[nodiscard]] SendVerdict send(Station station, Send send);

    // For a driver whose nodes think while the medium moves on. A held station stays at its present time:
    // its events are kept, and its sends count as asked for then. The medium must not be advanced more than
    // radio_turnaround past a held station, or the station's sends start late.
    void hold(Station station);
    // Hands over the kept events up to `until`, and stops if the listener holds the station again. If it
    // does not, and `until` is not after now(), the station is left held at `until`, as for a timer.
    void release(Station station, TrueTime until = forever);
    // now(), or earlier while the station is held or being released.
    [[nodiscard]] TrueTime time_at(Station station) const;

    // Takes on the moves and faults of another scenario on the same field. None of them may have begun.
    void adopt(const Scenario& scenario);
    // A partition, jam or mute beyond the scenario's.
    void add_fault(Fault fault);
    // Ends every partition, jam and mute now in force.
    void heal();

private:
    class Air;
    std::unique_ptr<Air> air_;
};

}  // namespace emberline
