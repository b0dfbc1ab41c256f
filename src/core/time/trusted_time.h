#pragma once

#include <optional>
#include <vector>

#include "core/base/types.h"

namespace emberline {

// Whether this boot's mesh time is the present one.
//
// A node boots with the last time that it saved, and so does the whole field after a power cut. Its time is
// trusted only once it has come, over any number of hops, from a boot that a view names: that view was made
// after the boot, so the order was running then.
class TrustedTime {
public:
    struct Run {
        Stamp after = 0;
        Stamp through = 0;
    };

    static constexpr std::size_t runs_told_max = 4;  // a hello has room for these

    // The disk has stamps from after that break.
    explicit TrustedTime(Stamp saved_break = 0) : saved_break_(saved_break) {}

    // Call it about once a second, and just before the others. A source or voter gives the latest stamp that
    // its order can have made so far.
    void observe(Instant now, Stamp mesh_time, Stamp ordered_max = 0);
    // This node's time has caught up with one that is trusted, and has not stood still since `unbroken`.
    void vouch(Stamp unbroken);
    // The same by its own place in the order, which says nothing of earlier stamps. A neighbour may know
    // more.
    void vouch_as_member(Stamp unbroken);
    // The neighbour that vouches also bounds the time since these stamps.
    void vouch_for_earlier(Run run);
    // The first and the last few such runs that this node has.
    [[nodiscard]] std::vector<Run> runs_to_tell() const;
    // Call it after observe(), with the commit point and the most that a stamp can lead mesh time.
    void follow_order(Stamp commit_point, Stamp lead_max, bool is_source);

    // Another node's time leapt to this stamp, and the order may have run on the time that it left.
    void hear_break(Stamp stamp) { told_break_ = std::max(told_break_, stamp); }
    // The leap of some break ended at this time.
    void hear_landing(Stamp stamp) { landing_ = std::max(landing_, stamp); }
    // A node without trust knows of a break at this stamp. If that is news, this node was cut off when the
    // mesh's time leapt. Its own lags, so it gives up its trust, unless it has seen the order run on past
    // that stamp: then the leap never reached the order.
    void hear_saved_break(Stamp stamp);
    // The view that alone gave it trust may have come late, and nothing can now show that it did not.
    void doubt_own_view();
    // When it last gave up its trust, until it has it again.
    [[nodiscard]] std::optional<Stamp> given_up_at() const { return given_up_at_; }

    // A neighbour has booted with this commit point on its disk.
    void hear_saved_commit_point(Stamp stamp, BootId boot);
    // That boot has trust now, and this run. Call it before vouch(). If its disk ended this node's run, no
    // other neighbour can mend that: it had its time from a node that knew the disk's stamps. Others may have
    // been cut off too.
    void hear_trusted_boot(BootId boot, Stamp unbroken);
    // The order has stood, or a disk has ended this node's run.
    [[nodiscard]] bool doubts_run() const { return unseen_ || gap_; }
    // Most voters are the boots that they were before that. If their order is seen to run by this node's
    // time, which has not leapt, then it never lagged behind theirs, and the run is mended too.
    void vouch_by_lasting_voters();
    // A disk has shown that the order ran on without this node. It may have missed a leap, of which the disk
    // need not know, so it gives its time to no boot until it sees the order run.
    [[nodiscard]] bool may_lag() const { return unseen_ && unseen_->through > unseen_->after; }
    // A commit point past this would show that.
    [[nodiscard]] std::optional<Stamp> awaited_proof() const;
    // By how much its time may lag behind the one that made this stamp, which a disk may have brought.
    [[nodiscard]] Stamp lag_max(Stamp stamp) const;

    // The first trusted time since the clock last leapt. All that was delivered before this boot is older.
    [[nodiscard]] std::optional<Stamp> first() const { return first_; }
    // Mesh time has moved at least as far as real time since every later stamp.
    [[nodiscard]] std::optional<Stamp> unbroken_since(Instant now, Stamp mesh_time) const;
    // The latest that it can be now by the time that made this stamp. Nothing if there is no bound.
    [[nodiscard]] std::optional<Stamp> present_for(Instant now, Stamp mesh_time, Stamp stamp) const;
    // Whether a closer one may yet become known: as when the run is so new that a neighbour may have an
    // earlier.
    [[nodiscard]] bool may_learn_more(Instant now, Stamp mesh_time, Stamp stamp) const;
    // Only a doubt that usually passes within seconds keeps this stamp from having an age.
    [[nodiscard]] bool may_soon_give_age(Stamp mesh_time, Stamp stamp) const;
    // Its run goes back to the founding, so there is no earlier one.
    [[nodiscard]] bool has_never_stood() const;
    // It began that run by itself, so it should ask them.
    [[nodiscard]] bool is_asking() const;
    // A stamp up to this one may come from a time that lagged. What has passed since is then less than it
    // seems.
    [[nodiscard]] Stamp last_break() const { return std::max(last_own_break(), told_break_); }
    // The same, for others to hear. A mere relay's leap may only show that its own clock had stood.
    [[nodiscard]] Stamp break_to_tell() const { return told_break_; }
    // The same, with what earlier boots knew. No time that has missed it can be trusted.
    [[nodiscard]] Stamp known_break() const { return std::max(saved_break_, told_break_); }
    // No leap of such a break came later. A break itself may be far earlier, since it names the time that was
    // left.
    [[nodiscard]] Stamp last_landing() const { return std::max(landing_, known_break()); }
    // The same, with this boot's own leaps. Nothing if it knows of none.
    [[nodiscard]] std::optional<Stamp> last_leap() const;

private:
    struct Question {
        Stamp since = 0;
        bool has_reply = false;  // a neighbour with trust has spoken, and knew no better
    };
    struct Gap {         // in its run, which a disk has shown
        Run stamps;      // no run that a neighbour vouches for may cross these
        BootId witness;  // whose disk reaches furthest
        Stamp heard_at = 0;
        std::optional<Stamp> unbroken;   // of the run that it ended, until the clock leaps
        std::optional<Stamp> passed_at;  // when lasting voters' order first passed that disk
    };
    struct Sighting {
        Stamp commit_point = 0;
        Stamp stamps_max = 0;  // that any disk can have held by then
    };

    [[nodiscard]] Stamp leap_to(Instant now, Stamp mesh_time) const;
    [[nodiscard]] Stamp gap_end() const { return gap_ ? gap_->stamps.through : 0; }
    [[nodiscard]] Stamp last_own_break() const { return std::max(own_break_, gap_end()); }
    [[nodiscard]] bool has_stood_for(Stamp span) const;
    void trust(Stamp unbroken);
    void end_run();
    void begin_run(Stamp mesh_time);
    void give_up();

    Instant observed_;
    Stamp observed_time_ = 0;
    std::optional<Stamp> first_;
    std::optional<Stamp> unbroken_;
    std::optional<Stamp> vouched_from_;  // as unbroken_, but no leap moves it
    std::optional<Stamp> given_up_at_;
    std::vector<Run> earlier_runs_;  // of what was in order when each ended
    std::optional<Question> question_;
    Stamp settled_at_ = 0;  // of a run that a neighbour vouched for
    Stamp commit_point_ = 0;
    Stamp moved_at_ = 0;
    std::optional<Run> unseen_;  // from where the commit point stood, to the furthest that a disk has
    std::optional<Gap> gap_;
    std::optional<Sighting> sighting_;
    Stamp seen_live_ = 0;  // the order has run this far by this node's time, and not on some disk's word
    Stamp saved_break_;
    Stamp own_break_ = 0;
    Stamp told_break_ = 0;
    Stamp landing_ = 0;
};

}  // namespace emberline
