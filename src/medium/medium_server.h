// The medium as a process: a socket, a pace and a trace around the lockstep.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "scenario/scenario.h"

namespace emberline::airlink {

inline constexpr double speed_min = 0.01;
inline constexpr double speed_max = 1000;

struct MediumOptions {
    std::string listen = "127.0.0.1:7500";
    std::filesystem::path key_file;  // written if it is missing
    // If given, the medium keeps its trace here, and stops at the scenario's end.
    std::filesystem::path folder;
    bool frames = false;      // the trace also says who received each frame
    std::size_t runners = 0;  // time starts once this many have joined
    double speed = 1;         // the most mesh seconds to a second on the wall
    // Time waits for a silent peer until its process, which must be on this machine, is stopped or gone.
    bool patient = false;
};

struct MediumProgress {
    bool running = false;
    TrueTime now{};
    double speed = 0;
    std::size_t nodes_present = 0;
    std::size_t runners_present = 0;
    std::uint64_t frames = 0;
    std::uint64_t sends_refused = 0;       // they broke the radio port's rules
    std::uint64_t datagrams_rejected = 0;  // not under the key
};

struct MediumObserver {
    std::function<void(const std::string& address)> on_listening;
    std::function<void(const MediumProgress&)> on_progress;  // every few seconds
};

// Throws InputError if the scenario is too large, or the address or key is unusable.
MediumProgress serve_medium(const Scenario& scenario, const MediumOptions& options,
                            const MediumObserver& observer);

// Throws InputError if the scenario has more nodes than a medium serves.
void check_fits_medium(const Scenario& scenario);

// How much of the scenario, warm-up included, lies before `time`.
[[nodiscard]] double scenario_fraction(const Scenario& scenario, TrueTime time);

// Such as "real time" or "0.42 x real time (slowed: the host cannot keep up)".
[[nodiscard]] std::string speed_in_words(double speed, double speed_asked);

}  // namespace emberline::airlink
