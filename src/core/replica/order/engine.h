#pragma once

#include "core/replica/order/announcer.h"
#include "core/replica/order/console_role.h"
#include "core/replica/order/diagnosis.h"
#include "core/replica/order/mover.h"
#include "core/replica/order/order.h"
#include "core/replica/order/salvage.h"
#include "core/replica/order/split_watch.h"
#include "core/replica/order/volunteer.h"
#include "core/replica/order/voter.h"

namespace emberline::ordering {

// Holds ordering's parts together, and runs their rules whenever there is news or a timer is due.
class Engine {
public:
    Engine(const OrderContext& context, const Recovered& recovered, Instant now);

    [[nodiscard]] bool has_work(Instant now) const {
        const Voter* const voter = acting_voter();
        return timeline_.has_news() || view_change_.has_news() || now >= deadline_ ||
               announcer_.has_finished_write() ||
               (console_ && (console_->has_news(mesh_time_) || records_.is_failing() != was_failing_)) ||
               (voter != nullptr && (voter->has_finished_write() || common_.log.is_whole() != was_whole_));
    }
    // Something changed that the roles cannot see coming.
    void wake() { view_change_.set_news(); }
    void run(Instant now);
    void adopt(Instant now, const Checkpoint& checkpoint);

private:
    friend class emberline::Order;  // the public face of this class

    void record_boot();
    [[nodiscard]] Memory memory_of(BootId named) const;
    void start_view(Instant now, Stamp void_after);
    void seat_voter();
    [[nodiscard]] Voter* acting_voter() const {
        return view_change_.open_ballot() == 0 ? voter_.get() : go_on_.voter();
    }
    void run_voters(Timers& timers);
    [[nodiscard]] bool refuses(const Decision& decision) const;
    void release_pool();
    void follow_decisions(Instant now);
    void recognise_decision(const View& theirs);
    void watch_for_split(const View& theirs);
    [[nodiscard]] bool is_stranded() const;
    [[nodiscard]] bool is_provisional() const { return common_.log.is_provisional(); }
    void describe_split(OrderStatus& status) const;
    void watch_for_dead_end(Timers& timers);
    void hear_testimonies();
    void run_roles(Instant now);

    RecordKeeper records_;
    Saved saved_;
    Timeline timeline_;
    ViewChangeState view_change_;
    Width width_;
    VoterWatch voter_watch_{width_};
    LagWatch lag_watch_{width_};
    Siting siting_;
    Common common_;
    Silence silence_;
    Seats seats_;
    Volunteer volunteer_;
    Mover mover_;
    GoOnRole go_on_;
    Announcer announcer_;
    Diagnosis diagnosis_;
    Salvage salvage_;
    SplitWatch split_watch_;
    std::unique_ptr<Voter> voter_;
    std::unique_ptr<ConsoleRole> console_;
    std::vector<Message> released_;
    Instant booted_;
    Instant deadline_;
    Stamp mesh_time_ = 0;
    bool was_damaged_;
    bool was_whole_ = false;
    bool was_failing_ = false;
};

}  // namespace emberline::ordering
