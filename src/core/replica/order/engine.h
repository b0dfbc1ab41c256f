#pragma once

#include "core/replica/order/diagnosis.h"
#include "core/replica/order/order.h"
#include "core/replica/seats/mover.h"
#include "core/replica/seats/volunteer.h"
#include "core/replica/stamping/console_role.h"
#include "core/replica/stamping/salvage.h"
#include "core/replica/voting/announcer.h"
#include "core/replica/voting/voter.h"

namespace emberline::ordering {

// Holds ordering's parts together, and runs their rules whenever there is news or a timer is due.
class Engine {
public:
    Engine(const OrderContext& context, const Recovered& recovered, Instant now);

    [[nodiscard]] bool has_work(Instant now) const {
        return timeline_.has_news() || view_change_.has_news() || now >= deadline_ ||
               announcer_.has_finished_write() ||
               (console_ && (console_->has_news(mesh_time_) || records_.is_failing() != was_failing_)) ||
               (voter_ && (voter_->has_finished_write() || common_.log.is_whole() != was_whole_));
    }
    // Something changed that the roles cannot see coming.
    void wake() { view_change_.set_news(); }
    void run(Instant now);
    void adopt(Instant now, const Checkpoint& checkpoint);
    // It votes and stamps no more, and only follows the others' commit point.
    void halt(Instant now);
    // Erases what it has saved and posted. Only a new engine can go on after this.
    void forget(Instant now);

private:
    friend class emberline::Order;  // the public face of this class

    void record_boot();
    [[nodiscard]] Memory memory_of(BootId named) const;
    void start_view(Instant now, Stamp void_after);
    void seat_voter();
    void run_voter(Timers& timers);
    void release_pool();
    void follow_decisions(Instant now);
    [[nodiscard]] bool is_provisional() const { return common_.log.is_provisional(); }
    void hear_testimonies();
    void prepare_history(Instant now);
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
    Seats seats_;
    Volunteer volunteer_;
    Mover mover_;
    Announcer announcer_;
    Diagnosis diagnosis_;
    Salvage salvage_;
    std::unique_ptr<Voter> voter_;
    std::unique_ptr<ConsoleRole> console_;
    std::vector<Message> released_;
    Instant deadline_;
    Stamp mesh_time_ = 0;
    std::uint64_t go_on_serial_ = 0;
    bool is_halted_ = false;
    bool was_damaged_;
    bool was_whole_ = false;
    bool was_failing_ = false;
};

}  // namespace emberline::ordering
