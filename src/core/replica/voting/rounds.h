#pragma once

#include "core/replica/voting/absences.h"
#include "core/replica/voting/evidence.h"
#include "core/replica/voting/lag_watch.h"

namespace emberline::ordering {

// A frozen voter's part in one view's ballots, apart from its answers: which ballot to promise, and what to
// propose when it leads.
class Rounds {
public:
    // It leads only rounds after `promised`, since this boot may have proposed in that one.
    Rounds(const Common& common, const LagWatch& lag, const Absences& absences, VoterIndex voter_index,
           Memory memory, Ballot promised)
        : common_(common),
          lag_(lag),
          absences_(absences),
          voter_index_(voter_index),
          memory_(memory),
          evidence_(common),
          proposed_(promised) {}

    // At least `promised`.
    [[nodiscard]] Ballot choose_ballot(Timers& timers, Ballot promised);
    void lead(Timers& timers, Ballot ballot);

    // A proposal from before a power cut may have been overtaken by one that only a console remembers.
    [[nodiscard]] bool may_accept(Ballot ballot) const {
        return memory_ == Memory::named || evidence_.allows_acceptance(ballot) ||
               common_.view_change.latest_round().has_named_majority();
    }
    [[nodiscard]] int failed() const { return rounds_failed_; }

private:
    [[nodiscard]] Ballot first_ballot(Timers& timers) const;
    [[nodiscard]] Ballot ballot_after(std::uint64_t round) const;
    [[nodiscard]] bool is_in_round(VoterIndex voter_index, std::uint64_t round) const;
    [[nodiscard]] bool has_failed(Timers& timers, Ballot ballot);
    [[nodiscard]] SourceSet source_indexes_to_drop() const;
    [[nodiscard]] std::optional<Decision> choose_decision(Ballot ballot, bool rests_on_disks) const;

    const Common& common_;
    const LagWatch& lag_;
    const Absences& absences_;
    VoterIndex voter_index_;
    Memory memory_;
    Evidence evidence_;
    Ballot timed_;
    ConditionTimer majority_in_round_;

    ConditionTimer doubt_;
    ConditionTimer stragglers_;
    bool has_outbid_earlier_boot_ = false;
    bool saw_majority_ = false;
    int rounds_failed_ = 0;
    Ballot proposed_;
};

}  // namespace emberline::ordering
