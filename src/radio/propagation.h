#pragma once

#include <optional>

#include "radio/station.h"
#include "scenario/scenario.h"

namespace emberline {

// Powers are ratios to the noise. One rule of reception then serves both models: a disc gives every
// station in range the same power and the others none, so two frames that overlap are both lost.
struct Arrival {
    Station station = 0;
    float power = 0;
};

// Under sinr every pair of stations interferes, so memory grows with the square of their number.
inline constexpr std::size_t sinr_nodes_max = 10'000;

// How strongly each station's frames arrive at the others.
class Propagation {
public:
    // `scenario` must outlive this. Throws InputError past sinr_nodes_max.
    explicit Propagation(const Scenario& scenario);

    // Replaces `arrivals` by those of a frame that starts at `time`.
    void spread(Station sender, TrueTime time, std::vector<Arrival>& arrivals);

private:
    struct Known {
        TrueTime step{};  // of the fading
        std::vector<Arrival> arrivals;
    };

    void add_arrivals(Station sender, std::span<const Station> receivers, TrueTime time,
                      std::vector<Arrival>& arrivals) const;

    const Scenario& scenario_;
    std::vector<Station> fixed_;
    std::vector<Station> moving_;
    // By sender, if it stands still: its arrivals at the fixed stations, once it has sent.
    std::vector<std::optional<Known>> known_;
};

}  // namespace emberline
