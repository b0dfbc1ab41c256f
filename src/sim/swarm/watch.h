#pragma once

#include "sim/swarm/plot.h"
#include "sim/swarm/trial.h"
#include "sim/swarm/voter_budget.h"

namespace emberline {

// Looks on during a trial: it learns the views, notes the rare branches, and tells the story if asked.
// It only reads, so a traced run is the same run.
class Watch {
public:
    Watch(Mesh& mesh, const TrialOptions& options, VoterBudget& budget, TrialResult& result);

    void reach(Branch branch, bool reached = true);
    void say(NodeId node, std::string_view words) const;
    void describe(const Plot& plot) const;
    void tell_command(const Mesh::Submitted& command) const;

    void see_frame(const AirRecord& record);
    void see_action(const Action& action);
    void see_end();

private:
    void check_ages(NodeId node, LogIndex delivered);
    void see_node(NodeId node);
    void see_membership(NodeId node, const Membership& membership);

    Mesh& mesh_;
    const TrialOptions& options_;
    VoterBudget& budget_;
    TrialResult& result_;
    TrueTime next_round_ = TrueTime::min();  // of looking at every node
    Membership newest_;
    std::set<NodeId> founding_;                           // the founders that have yet to save a later view
    std::map<NoticeKey, std::uint64_t> first_proposals_;  // the round of each view's first
    std::map<NodeId, std::string> last_said_;
    std::uint64_t ages_checked_ = 0;
};

}  // namespace emberline
