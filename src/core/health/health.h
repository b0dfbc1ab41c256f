#pragma once

#include "core/health/catch_up.h"
#include "core/health/contact.h"
#include "core/health/pacemaker.h"
#include "core/service/roster/duplicate_ids.h"
#include "core/transport/transport.h"

namespace emberline {

struct HealthReport {
    bool caught_up = false;
    // The last moment at which the order is known to have worked, with this node in step. Nothing until then.
    std::optional<Instant> evidence;
    Contact::Finding contact = Contact::Finding::good;
    Instant contact_good_at;
    std::optional<Instant> applicant_since;  // while this console waits for admission
    std::vector<NodeId> twins;
    std::optional<Instant> log_evidence;  // it has delivered all that was in order by then
};

// Joins the parts that tell what a node can prove about itself, and gives them their share of each hello.
// The order's safety depends on none of them. docs/maintainers/time.md has the rules.
class Health final : public HelloFeed {
public:
    // The references outlive it. What `passenger` has to say follows its own rider.
    Health(NodeId self, BootId boot, Order& order, const Log& log, Timekeeper& time, GossipStore& gossip,
           HelloFeed& passenger, Instant now);

    [[nodiscard]] bool has_news() const {
        return order_.watermarks().commit_point != commit_point_ || order_.membership().number != view_ ||
               pacemaker_.has_news() || time_.has_news();
    }
    // Call it about once a second, and when the order has changed and has_news().
    void look(Instant now, Stamp mesh_time);
    // An idle order is made to pass the present, unless it has yet to pass the time of an earlier call.
    void renew_evidence(Stamp mesh_time);
    // What it has proved was of the history that it leaves.
    void enter_history();
    void hear_notice(Stamp mesh_time, const Notice& notice);
    // A target's receipts through `index`, from the boot with that tag.
    void hear_receipts(Stamp mesh_time, NodeId target, BootTag tag, LogIndex index);

    [[nodiscard]] Bytes rider(Instant now, Stamp mesh_time) override;
    void hear_rider(Instant now, Stamp mesh_time, NodeId sender, BootId boot, ByteView rider) override;
    // One that came by IP link. It is late, so it says nothing of its sender's clock.
    void hear_far_rider(Instant now, Stamp mesh_time, NodeId sender, BootId boot, ByteView rider);
    void watch_riders(std::function<void(ByteView)> watcher) { watcher_ = std::move(watcher); }
    [[nodiscard]] std::optional<Instant> hello_due() const override;
    [[nodiscard]] bool wants_own_slot(Instant now) const override { return passenger_.wants_own_slot(now); }

    // It has seen the order work since it started.
    [[nodiscard]] bool is_current() const { return catch_up_.owed().has_value(); }
    // Its applications have been given every entry that any node had delivered when this boot began.
    [[nodiscard]] bool is_caught_up() const { return catch_up_.is_caught_up(); }
    [[nodiscard]] std::vector<NodeId> twins() const { return twins_.ids(); }
    [[nodiscard]] DuplicateIds& twin_watch() { return twins_; }
    [[nodiscard]] std::optional<Instant> log_evidence() const;
    [[nodiscard]] HealthReport report(Instant now, const OrderStatus& order) const;

private:
    void follow_order(Instant now, Stamp mesh_time, OrderRoles roles);
    void watch_for_twins(Instant now, Stamp mesh_time, OrderRoles roles);
    [[nodiscard]] std::size_t neighbours(Instant now) const;

    NodeId self_;
    Order& order_;
    const Log& log_;
    Timekeeper& time_;
    HelloFeed& passenger_;
    Random random_;
    Instant booted_;
    CatchUpProof catch_up_;
    Pacemaker pacemaker_;
    Contact contact_;
    DuplicateIds twins_;
    std::function<void(ByteView)> watcher_;

    std::optional<Instant> twin_sought_at_;
    bool has_sought_twin_ = false;
    bool is_voter_ = false;
    std::optional<Instant> evidence_;
    // The evidence counts for the log once the entries that were in order with it are delivered.
    std::optional<Instant> log_evidence_;
    std::optional<Instant> next_log_evidence_;
    LogIndex next_log_evidence_tip_ = 0;
    Stamp evidence_wanted_ = 0;
    ViewNumber view_ = 0;
    Tally commit_point_;
    Instant busy_at_;  // when messages last waited, or were put in order
    std::optional<Instant> applicant_since_;
};

}  // namespace emberline
