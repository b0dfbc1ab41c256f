#pragma once

#include "core/transport/mac/neighbours.h"
#include "core/transport/transport.h"
#include "core/wire/hello.h"
#include "core/wire/plan_summary.h"

namespace emberline {

// A node's part in the latest slot plan.
struct OwnPlan {
    PlanSummary summary;
    SlotSet slots = 0;  // none if the plan has left it out, or its page never came
    bool operator==(const OwnPlan&) const = default;
};

// Keeps a settled node's hello and plan on disk. After a power cut the field then wakes with its roles and
// slots in place, and need not negotiate them while a backlog of commands fills the air.
class SavedSchedule {
public:
    explicit SavedSchedule(const TransportContext& context);

    [[nodiscard]] const std::optional<Hello>& last() const { return last_; }
    [[nodiscard]] const OwnPlan& plan() const { return plan_; }
    // Saves it if its schedule is new, but not often.
    void offer(Instant now, const Hello& hello, const OwnPlan& plan, const Neighbours& neighbours);
    [[nodiscard]] const std::vector<Origin>& boots() const { return boots_; }

private:
    std::function<void(Bytes)> keep_;
    std::optional<Hello> last_;
    OwnPlan plan_;
    std::vector<Origin> boots_;
    Instant next_save_;
};

}  // namespace emberline
