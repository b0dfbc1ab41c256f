#include "core/replica/order/silence.h"

namespace emberline::ordering {

namespace {
// With no source a live voter's `held` follows the time, and rides on hellos: slowly, but at no cost.
// With much less patience, live voters would be called so often that the idle bound broke.
constexpr Duration unheard_max = std::chrono::seconds{70};
}  // namespace

void Silence::start_view() {
    const View& view = common_.view();
    const std::vector<Sign> before = std::exchange(signs_, {});
    if (!view.voter_index_of(common_.self.node) || view.has_spare_founders()) {
        return;
    }
    for (const Member& voter : view.voters) {
        const auto known = std::ranges::find(before, voter, &Sign::voter);
        // A new view sets every `held` to its start, which says nothing of whether the voter lives.
        signs_.push_back(
            {voter, {.held = view.start.through}, known == before.end() ? std::nullopt : known->at});
    }
}

void Silence::update(Instant now) {
    const ViewChangeState& view_change = common_.view_change;
    for (VoterIndex voter_index = 0; voter_index < signs_.size(); ++voter_index) {
        Sign& sign = signs_[voter_index];
        Words words = sign.words;
        words.held = common_.timeline.watermarks().held[voter_index];
        if (const auto offer = view_change.offers().find(sign.voter.node);
            offer != view_change.offers().end()) {
            words.call = offer->second.call;
        }
        if (const auto promise = view_change.promises().find(voter_index);
            promise != view_change.promises().end()) {
            words.round = promise->second.ballot.round;
        }
        if (std::exchange(sign.words, words) != words || !sign.at) {
            sign.at = now;
        }
    }
}

VoterSet Silence::long_unheard(Timers& timers) const {
    VoterSet unheard = 0;
    for (std::size_t voter_index = 0; voter_index < signs_.size(); ++voter_index) {
        const std::optional<Instant>& at = signs_[voter_index].at;
        unheard |= at && timers.reached(*at + unheard_max) ? bit(voter_index) : 0;
    }
    return unheard;
}

}  // namespace emberline::ordering
