#pragma once

#include "core/transport/mac/saved_schedule.h"

namespace emberline {

// The plan that this node follows: it takes its slots from the pages, and notices when the field has changed.
// A node that misses its page only goes on with the slot game.
class PlanKeeper {
public:
    // The references outlive it.
    PlanKeeper(Instant now, const Neighbours& neighbours, const OwnPlan& saved)
        : neighbours_(neighbours), booted_(now), plan_(saved), is_resumed_(saved.summary.number > 0) {}

    void tend(Instant now, const GossipStore& notices);
    void hear(const PlanSummary& summary);

    [[nodiscard]] const OwnPlan& plan() const { return plan_; }

private:
    struct Company {
        std::vector<NodeId> all;
        std::vector<NodeId> sure;
    };

    void read_pages(const GossipStore& notices);
    [[nodiscard]] Company company() const;
    [[nodiscard]] bool has_company_changed() const;

    const Neighbours& neighbours_;
    Instant booted_;
    OwnPlan plan_;
    bool is_resumed_;  // from the disk, and perhaps in another place
    std::uint64_t notices_digest_ = 0;
    std::optional<Company> planned_among_;
    Instant next_look_ = Instant::min();
};

// Fainter links come and go.
inline constexpr float sure_signal_db = 12;

}  // namespace emberline
