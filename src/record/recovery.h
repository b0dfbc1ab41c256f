// How fast the mesh came back after each fault: catch-up and resume times.
#pragma once

#include "record/connectivity.h"
#include "record/order_check.h"
#include "record/report.h"

namespace emberline {

// A heal is any moment at which a fault ends or a node becomes connected again. This needs the deliveries
// twice: first to learn what had been delivered at each heal, then to see each node catch up with that.
class CatchUp {
public:
    CatchUp(const Scenario& scenario, const Connectivity& connectivity);

    [[nodiscard]] bool has_heals() const { return !times_.empty(); }
    void see_first_time(const Sighting& sighting);
    void see_second_time(const Sighting& sighting);
    [[nodiscard]] std::vector<Heal> conclude(const OrderCheck& order) const;

private:
    struct Chase {
        LogIndex delivered = 0;  // since the heal, up to its target
        TrueTime last{};
    };

    [[nodiscard]] Heal heal_at(std::size_t heal, const OrderCheck& order) const;

    const Scenario& scenario_;
    const Connectivity& connectivity_;
    std::vector<TrueTime> times_;
    std::vector<LogIndex> targets_;  // the highest index that any node had delivered at each heal
    std::vector<Chase> chases_;      // by heal, then node
};

// One for each power cut that ended, and that a command followed. Overlapping cuts count as one.
[[nodiscard]] std::vector<Resume> resume_times(const Scenario& scenario,
                                               std::span<const CommandTiming> timings);

}  // namespace emberline
