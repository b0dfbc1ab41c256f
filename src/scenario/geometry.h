// Where nodes are, and who can hear whom on a silent channel. The medium and the judge both use this.
#pragma once

#include "core/base/random.h"
#include "scenario/scenario.h"

namespace emberline {

inline constexpr double sinr_reception_db = 6;  // over noise and interference; also the mean at range_m

[[nodiscard]] double distance_m(Point from, Point to);
[[nodiscard]] Point position_at(const ScenarioNode& node, TrueTime time);

[[nodiscard]] double standard_normal(Random& random);
// A pair's fixed shadowing under sinr, the same in both directions.
[[nodiscard]] double shadowing_db(const Scenario& scenario, NodeId one, NodeId other);
// What a pair's slow fading adds to that at `time`, the same in both directions.
[[nodiscard]] double fading_db(const Scenario& scenario, NodeId one, NodeId other, TrueTime time);
// Mean received power over noise under sinr, before shadowing.
[[nodiscard]] double mean_signal_db(const RadioSpec& radio, double distance);
// How far apart a pair may be and still hear each other: range_m, scaled by their shadowing under sinr.
[[nodiscard]] double reach_m(const Scenario& scenario, NodeId one, NodeId other);

}  // namespace emberline
