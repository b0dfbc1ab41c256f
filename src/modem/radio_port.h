// What a node's program needs of a radio and a clock. docs/maintainers/radio-port.md says how to put another
// kind of modem behind it.
#pragma once

#include <functional>
#include <string>

#include "core/transport/transport.h"

namespace emberline {

// The node, as its radio sees it. After each call, it passes its sends and writes to the port.
class RadioClient {
public:
    virtual ~RadioClient() = default;

    virtual void on_frame(Instant now, const Reception& reception) = 0;
    virtual void on_noise(Instant now, Noise noise) = 0;
    virtual void on_send_skipped(Instant now) = 0;
    virtual void on_timer(Instant now) = 0;

    // The port asks again after every call and every task.
    [[nodiscard]] virtual std::optional<Instant> next_deadline() const = 0;
    [[nodiscard]] virtual RadioSettings radio_settings() const = 0;
    // With which a modem authenticates what it adds to a frame. The first is in use.
    [[nodiscard]] virtual MeshKeys mesh_keys() const { return {}; }
    // Those of its own mesh, so far.
    [[nodiscard]] virtual std::uint64_t frames_opened() const { return 0; }
};

// What a mesh bears, on the node's clock. Frames are refused from 5.35 ms on.
inline constexpr Duration lateness_max{4000};
inline constexpr Duration earliness_max{1000};
inline constexpr double late_share_max = 0.25;

// What a port knows of a real modem.
struct ModemReport {
    std::string fault;                 // why it does not answer; empty if it does
    int slowdown_min = 1;              // that lets a full frame fit its slot
    std::uint64_t frames_dropped = 0;  // too late, or not taken
    double late_share = 0;             // of the node's latest wakes, those too late to send in
};

// The port owns the node's clock, so it makes every call into the node. All of it runs on one thread.
class RadioPort {
public:
    using Task = std::function<void(Instant now)>;

    virtual ~RadioPort() = default;

    // Starts the calls. The client must stay alive while the event loop runs.
    virtual void attach(RadioClient& client) = 0;
    // The clock's latest reading, also before attach(). It never goes back. Outside a call it may be old.
    [[nodiscard]] virtual Instant now() const = 0;
    [[nodiscard]] virtual RadioTiming timing() const { return {}; }
    // The most seconds that the clock counts in one of the machine's, apart from its jumps.
    [[nodiscard]] virtual double speed_max() const { return 1; }
    // The clock is the machine's, over the slow-down. So each reading also says when it was taken.
    [[nodiscard]] virtual bool has_machine_clock() const { return false; }
    // False while the radio does not answer, or now() may have missed a suspend.
    [[nodiscard]] virtual bool working() const = 0;
    // Whether now() can be believed. A medium's clock stops with it.
    [[nodiscard]] virtual bool keeps_time() const { return working(); }
    [[nodiscard]] virtual std::optional<ModemReport> report() const { return std::nullopt; }

    // Only during RadioClient::on_timer.
    virtual void transmit(const Send& send) = 0;
    // Runs outside work, such as a submit, with a fresh reading of the clock. Tasks keep their order,
    // and run even if the radio does not work.
    virtual void soon(Task task) = 0;

    // Bracket each disk write, one at a time. `report` runs once the write's real duration has passed on the
    // node's clock, which matters where that clock is not the wall's.
    virtual void write_started() = 0;
    virtual void write_finished(Task report) = 0;
};

}  // namespace emberline
