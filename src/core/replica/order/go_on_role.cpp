#include "core/replica/order/go_on_role.h"

namespace emberline::ordering {

void GoOnRole::start_view() {
    serial_ = 0;
    voter_.reset();
}

// What it accepted in the view's ballot may have been chosen, so the survivors finish that first.
Vote GoOnRole::first_vote(const Voter* seated) const {
    Vote vote = seated != nullptr ? seated->vote() : Vote{.view = common_.view().number};
    if (vote_.view == vote.view) {
        vote.held = vote_.held.through > vote.held.through ? vote_.held : vote.held;
        vote.promised = std::max(vote.promised, vote_.promised);
        vote.accepted = vote_.accepted ? vote_.accepted : vote.accepted;
    }
    return vote;
}

void GoOnRole::follow_order(Instant now, const Voter* seated) {
    ViewChangeState& view_change = common_.view_change;
    if (std::exchange(serial_, view_change.open_ballot()) == view_change.open_ballot()) {
        return;
    }
    if (voter_) {
        vote_ = std::exchange(voter_, nullptr)->vote();
    }
    if (serial_ == 0) {
        vote_ = {};
        proposal_.reset();
        common_.records.erase_go_on();
        return;
    }
    heard_.fill({.last = now});
    if (const std::optional<VoterIndex> voter_index = view_change.voter_index_of(common_.self.node)) {
        voter_ =
            std::make_unique<Voter>(common_, lag_, silence_, *voter_index,
                                    seated != nullptr ? seated->memory() : Memory::blank, first_vote(seated));
    }
    if (proposal_ && proposal_->electorate == view_change.go_on().value().electorate() &&
        proposal_->proposal.decision.parent == common_.view().name) {
        view_change.post(proposal_->proposal);
    }
}

WriteId GoOnRole::save(const Proposal& proposal) {
    proposal_ = GoOnProposal{common_.view_change.go_on().value().electorate(), proposal};
    return common_.records.save_go_on_proposal(*proposal_);
}

bool GoOnRole::is_a_survivor_silent(Timers& timers) {
    const ViewChangeState& view_change = common_.view_change;
    const VoterSet survivors = view_change.stand_in() != no_node
                                   ? 1
                                   : common_.view().all_voters() & ~view_change.go_on().value().gone;
    bool is_silent = false;
    for (VoterIndex voter_index = 0; voter_index < common_.view().voter_index_count(); ++voter_index) {
        Heard& heard = heard_.at(voter_index);
        if (const std::uint64_t times = view_change.times_heard(voter_index); times != heard.times) {
            heard = {times, timers.now()};
        }
        is_silent |= (survivors & bit(voter_index)) != 0 && timers.reached(heard.last + life_sign_awaited);
    }
    return is_silent;
}

// If the survivors cannot finish, nobody else could withdraw the order. One that returns waits for testimony
// first, and so hears that it is void. Blank voters could not end the view in its place.
void GoOnRole::object_if_due(Timers& timers, Memory memory) {
    ViewChangeState& view_change = common_.view_change;
    if (view_change.open_ballot() == 0 || memory == Memory::blank || !common_.timeline.has_reached_view()) {
        return;
    }
    const std::optional<Proposal>& proposal = view_change.proposal();
    if (is_a_survivor_silent(timers) || (proposal && common_.timeline.has_ordered_past(proposal->decision))) {
        view_change.post_objection(common_.self.node);
    }
}

}  // namespace emberline::ordering
