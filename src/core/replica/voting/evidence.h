#pragma once

#include "core/replica/timeline/common.h"
#include "core/replica/view/timers.h"

namespace emberline::ordering {

// A quorum that rests on disks may have forgotten what was stable. Before it decides, it collects what the
// consoles and other nodes' logs still have. Promises outlive the boots that made them, so the wait counts
// only if the boots that began it answer a further round after it.
//
//     a quorum promises round R ---- the wait ---- the same boots promise a later round ---- proposal
class Evidence {
public:
    explicit Evidence(const Common& common);

    // Call it at every step of a frozen voter.
    void update(Timers& timers, Duration crossing);
    [[nodiscard]] bool is_awaited() const { return wait_ && !is_complete_; }
    // That ballot only began the wait.
    [[nodiscard]] bool is_preliminary(Ballot ballot) const {
        return wait_ && ballot.round <= wait_->began_in;
    }
    // The wait is over, and that ballot's promises may be older than its end.
    [[nodiscard]] bool needs_round_after(Ballot ballot) const {
        return is_complete_ && ballot.round <= wait_.value().ended_in;
    }
    [[nodiscard]] bool allows_proposal(Ballot ballot) const;
    [[nodiscard]] bool allows_acceptance(Ballot ballot) const {
        return is_complete_ && !is_preliminary(ballot);
    }

private:
    struct Wait {
        Instant since;
        std::map<VoterIndex, BootId> boots;  // that had promised by then
        std::uint64_t began_in = 0;          // the newest round then
        std::optional<std::uint64_t> ended_in;
        ConditionTimer other_boots;
        ConditionTimer no_quorum;
        ConditionTimer messages_missing;
        ConditionTimer checkpoint_missing;
    };

    void follow_quorum(Timers& timers, Duration crossing);
    [[nodiscard]] bool has_steady_quorum(std::uint64_t round) const;
    // What the width adds to each wait.
    [[nodiscard]] Duration longest_trip() const;
    [[nodiscard]] bool has_every_console_spoken() const;
    [[nodiscard]] bool has_waited_for_consoles(Timers& timers, Instant since);

    const Common& common_;
    std::optional<Wait> wait_;
    unsigned quorum_gaps_ = 0;
    std::optional<Instant> console_heard_;
    Instant moved_ = Instant::min();  // the commit point, or else this voter's first step
    std::optional<std::uint64_t> messages_;
    bool is_complete_ = false;
};

}  // namespace emberline::ordering
