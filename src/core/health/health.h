#pragma once

#include "core/health/contact.h"
#include "core/health/pulse_request.h"
#include "core/health/vote_news.h"
#include "core/health/voter_evidence.h"
#include "core/replica/log/log.h"
#include "core/replica/order/order.h"
#include "core/service/roster/duplicate_ids.h"
#include "core/time/saved_time.h"
#include "core/time/time_offers.h"
#include "core/time/trusted_time.h"
#include "core/transport/transport.h"

namespace emberline {

struct HealthReport {
    bool caught_up = false;
    // The last moment at which the order is known to have worked, with this node in step. Nothing until then.
    std::optional<Instant> evidence;
    std::optional<Instant>
        voters_evidence;  // when all the voters that are not missing are known to have lived
    Contact::Finding contact = Contact::Finding::good;
    Instant contact_good_at;
    std::optional<Instant> applicant_since;  // while this console waits for admission
    std::vector<NodeId> twins;
};

// What a node can prove about itself: that it has caught up since it started, how lately the order worked,
// and how old an entry is. Nothing in the order depends on it. docs/maintainers/health.md has the rules.
class Health final : public HelloFeed {
public:
    // The references outlive it. What `passenger` has to say follows its own rider.
    Health(NodeId self, BootId boot, Order& order, const Log& log, GossipStore& gossip, HelloFeed& passenger,
           const std::optional<SavedTime>& saved, Instant now);

    // Mesh time has reached this, at the least, and the boot begins there.
    [[nodiscard]] Stamp time_at_boot() const { return time_at_boot_; }
    // For every batch of writes.
    [[nodiscard]] SavedTime time_to_save(Stamp mesh_time) const {
        return {mesh_time, time_.known_break(), time_.last_landing()};
    }

    [[nodiscard]] bool has_news() const {
        return order_.watermarks().commit_point.through != commit_point_ ||
               order_.membership().number != view_ || vote_news_.is_news(votes_for_pulse());
    }
    // Call it about once a second, and when the order has changed and has_news().
    void look(Instant now, Stamp mesh_time);
    void hear_notice(Stamp mesh_time, const Notice& notice);
    // A target's receipts through `index`, from the boot with that tag.
    void hear_receipts(Stamp mesh_time, NodeId target, BootTag tag, LogIndex index);

    [[nodiscard]] Bytes rider(Instant now, Stamp mesh_time) override;
    void hear_rider(Instant now, Stamp mesh_time, NodeId sender, BootId boot, ByteView rider) override;
    [[nodiscard]] std::optional<Instant> hello_due() const override;
    [[nodiscard]] bool wants_own_slot(Instant now) const override { return passenger_.wants_own_slot(now); }

    // It has seen the order work since it started.
    [[nodiscard]] bool is_current() const { return owed_.has_value(); }
    // Its applications have been given every entry that any node had delivered when this boot began.
    [[nodiscard]] bool is_caught_up() const {
        return owed_ && log_.delivered() >= *owed_ && !order_.is_stranded();
    }
    [[nodiscard]] const TrustedTime& time() const { return time_; }
    [[nodiscard]] Freshness freshness(Instant now, Stamp mesh_time, const Entry& entry, int slowdown) const;
    // The entry would read as expired, or lack an age, only for want of a time that may yet be given.
    [[nodiscard]] bool doubts_expiry(Instant now, Stamp mesh_time, const Entry& entry, int slowdown) const;
    // Once it has caught up: no command that was submitted before this boot has a later submitted_stamp().
    [[nodiscard]] std::optional<Stamp> boot_stamp(Instant now, Stamp mesh_time, int slowdown) const;
    // Once it has caught up: the order's time may have leapt since this node last ran.
    [[nodiscard]] bool may_have_missed_leap() const;
    [[nodiscard]] std::vector<NodeId> twins() const { return duplicate_ids_.ids(); }
    [[nodiscard]] HealthReport report(Instant now, const OrderStatus& order) const;

private:
    // No command that was stamped before this boot has a later stamp. Nothing until the time is trusted.
    [[nodiscard]] std::optional<Stamp> last_stamp_before_boot() const;
    [[nodiscard]] bool has_no_source() const { return order_.membership().source_indexes.empty(); }
    [[nodiscard]] VoteNews::Count votes_for_pulse() const;
    void observe_time(Instant now, Stamp mesh_time);
    void vouch_as_member(Instant now, Stamp unbroken);
    void doubt_late_proof(Stamp mesh_time, Stamp commit_point);
    void hear_boot(Stamp mesh_time);
    [[nodiscard]] bool may_trust_view() const;
    void seek_present(Instant now, Stamp mesh_time, Stamp commit_point);
    void seek_own_twin(Instant now, Stamp mesh_time);
    void follow_order(Instant now, Stamp mesh_time);
    void seek_evidence(Instant now, Stamp mesh_time);
    void follow_own_admission(bool is_source, Stamp commit_point);
    [[nodiscard]] bool rests_on_unanswered_view(Stamp stamp) const;
    [[nodiscard]] bool owes_offer(Instant now) const;
    [[nodiscard]] bool is_alone() const;
    [[nodiscard]] bool asks_for_earlier_run() const;
    void want_time_hello(Instant now, bool is_wanted);
    [[nodiscard]] bool has_break_to_tell() const {
        return time_.known_break() > break_told_ || time_.last_landing() > landing_told_;
    }

    NodeId self_;
    Order& order_;
    const Log& log_;
    HelloFeed& passenger_;
    Random random_;
    Instant booted_;
    Stamp time_at_boot_;
    Stamp saved_commit_point_;
    TrustedTime time_;
    TimeOffers offers_;
    PulseRequest pulses_;
    Contact contact_;
    DuplicateIds duplicate_ids_;
    VoteNews vote_news_;
    VoterEvidence voters_;

    std::optional<LogIndex> owed_;  // the log's tip when the commit point first proved to be the present one
    std::optional<Stamp> waiting_anew_;  // for a commit point past this, in place of its first trusted time
    Stamp proof_patience_;
    std::optional<Instant> twin_sought_at_;
    bool has_sought_twin_ = false;
    std::optional<Instant> evidence_;
    ViewNumber view_ = 0;
    Stamp commit_point_ = 0;
    Stamp break_told_;
    Stamp landing_told_ = 0;
    Stamp break_at_boot_;
    std::vector<BootId> voters_at_boot_;
    std::vector<BootId> voters_before_doubt_;
    std::uint64_t messages_ = 0;
    Instant busy_at_;                 // when messages last waited, or were put in order
    bool has_been_answered_ = false;  // by a hello that names it, or a commit point that took its own clock
    bool rests_on_own_seat_ = false;  // for its trust, in a later view than the founding's, with no source
    Stamp admitted_at_ = 0;
    bool is_source_ = false;
    bool is_voter_ = false;
    std::optional<Instant> applicant_since_;
    std::optional<Instant> pulse_wanted_since_;
    Instant pulsed_at_ = Instant::min();
};

}  // namespace emberline
