#include "core/transport/live/runners.h"

#include <algorithm>

#include "core/base/deadline.h"

namespace emberline {

namespace {

constexpr std::size_t runners_max = 8;
// In slots. A frame's callees have had their turns by then. A lost frame among them extends the quiet.
constexpr Slot turns = callees_max;
constexpr Slot sensed_turns = 2;
// A fragment is worth a baton for this long after it has come.
constexpr Slot fresh_time = 40;
// A new runner must lead to so many nodes.
constexpr int start_gain = 2;

}  // namespace

Runners::Runner& Runners::runner_of(Column column) {
    if (const auto known = std::ranges::find(runners_, column, &Runner::column); known != runners_.end()) {
        return *known;
    }
    if (runners_.size() == runners_max) {
        runners_.erase(runners_.begin());
    }
    return runners_.emplace_back(Runner{column, {neighbours_, 1}});
}

void Runners::note_solved(Slot slot, NodeId sender, Column column) {
    Runner& runner = runner_of(column);
    runner.came = slot;
    runner.bringer = sender;
    runner.is_news = true;
    runner.baton.hear(slot, sender, {});
}

void Runners::hear(Slot slot, NodeId sender, Column column, const Callees& callees) {
    Runner& runner = runner_of(column);
    runner.baton.hear(slot, sender, callees);
    // A baton that has turned round meets nodes that have had the fragment for a while, and ends there.
    runner.is_news = runner.is_news && (sender == runner.bringer || slot <= runner.came + turns);
    if (!callees.signs.empty()) {
        runner.has_baton = true;
        passed_at_ = slot;
        quiet_from_ = slot + turns + 1;
    }
}

void Runners::sense(Slot slot) {
    for (Runner& runner : runners_) {
        runner.baton.sense(slot);
        runner.has_baton = runner.has_baton || slot <= runner.came + turns;
    }
    quiet_from_ = is_passing(slot) ? std::max(quiet_from_, slot + sensed_turns + 1) : quiet_from_;
}

bool Runners::has_passed(Slot slot) const {
    return slot < passed_at_ + fresh_time;
}

std::optional<Slot> Runners::due(Slot first) const {
    std::optional<Slot> next;
    for (const Runner& runner : runners_) {
        next = earliest<Slot>({next, runner.baton.due(first, quiet_from_)});
    }
    return next;
}

bool Runners::is_called(Slot slot) const {
    return std::ranges::any_of(runners_, [&](const Runner& runner) {
        return runner.baton.is_called() && runner.baton.due(slot, quiet_from_) == slot;
    });
}

Runners::Run Runners::pass(Runner& runner, Slot slot, const Baton::Hops& hops, Random& random) {
    runner.is_news = false;
    passed_at_ = slot;
    quiet_from_ = std::max(quiet_from_, runner.baton.last_turn(slot, hops.size()) + 1);
    return {runner.column, runner.baton.pass(slot, hops, random)};
}

std::optional<Runners::Run> Runners::take(Slot slot, bool may_call, Random& random) {
    const bool answers = is_called(slot);
    for (Runner& runner : runners_) {
        if (runner.baton.due(slot, quiet_from_) == slot && runner.baton.is_called() == answers) {
            const bool goes_on = may_call && (runner.is_news || !answers);
            return pass(runner, slot, goes_on ? runner.baton.onwards(1) : Baton::Hops{}, random);
        }
    }
    for (Runner& runner : runners_) {
        if (may_call && runner.is_news && !runner.has_baton && slot < runner.came + fresh_time) {
            if (const Baton::Hops hops = runner.baton.onwards(start_gain); !hops.empty()) {
                return pass(runner, slot, hops, random);
            }
        }
    }
    return std::nullopt;
}

}  // namespace emberline
