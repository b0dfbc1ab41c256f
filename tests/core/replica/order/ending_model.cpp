#include "core/replica/order/ending_model.h"

#include <xxhash.h>

#include <boost/container/static_vector.hpp>
#include <functional>
#include <unordered_set>

#include "core/replica/view/quorum.h"

namespace emberline::order_test {

namespace {

using ordering::Memory;
using Small = std::uint8_t;

// Stamps: the view starts at 0, its command has stamp 1 and its plan stamp 2.
constexpr Small plan_stamp = 2;
constexpr std::size_t model_voters_max = 5;

struct ModelBallot {
    Small round = 0;
    Small leader_boot = 0;
    auto operator<=>(const ModelBallot&) const = default;
};

// Two leaders never drop the same sources, so their ends differ even at one cut.
struct End {
    Small cut = 0;
    ModelBallot made_in;  // none if it is the plan
    auto operator<=>(const End&) const = default;
};

constexpr End planned_end{plan_stamp, {}};

struct SavedVote {
    Small held = 0;
    ModelBallot promised;
    ModelBallot accepted;
    End end;
    auto operator<=>(const SavedVote&) const = default;
};

struct ModelVoter {
    SavedVote vote;
    Memory memory = Memory::named;
    Small boot = 0;
    Small published = 0;   // which no fault takes back
    ModelBallot answered;  // the last promise of this boot
    ModelBallot proposed;  // and its last proposal
};

enum class Kind : Small { promise, proposal, acceptance };

struct Said {
    Kind kind{};
    ModelBallot ballot;
    Small voter = 0;
    Memory memory = Memory::named;
    SavedVote vote;  // of a proposal or an acceptance, only the end
    auto operator<=>(const Said&) const = default;
};

struct State {
    std::array<ModelVoter, model_voters_max> voters{};
    std::array<Small, 3> faults{};                   // restarts, old disks and wipes so far
    boost::container::static_vector<Said, 32> said;  // sorted

    void say(const Said& words) {
        if (const auto at = std::ranges::lower_bound(said, words); at == said.end() || *at != words) {
            said.insert(at, words);
        }
    }
    [[nodiscard]] std::uint64_t hash() const {
        return XXH3_64bits_withSeed(
            said.data(), said.size() * sizeof(Said),
            XXH3_64bits(voters.data(), sizeof voters) + XXH3_64bits(&faults, sizeof faults));
    }
};

static_assert(std::has_unique_object_representations_v<Said> &&
              std::has_unique_object_representations_v<ModelVoter>);

using Answers = boost::container::static_vector<Said, model_voters_max>;

class Explorer {
public:
    explicit Explorer(const Bounds& bounds) : bounds_(bounds) {}

    Verdict run() {
        visit({});
        while (!open_.empty() && !verdict_.violation) {
            const State state = std::move(open_.back());
            open_.pop_back();
            judge(state);
            for (Small voter = 0; voter < bounds_.voters; ++voter) {
                confirm(state, voter);
                promise(state, voter);
                propose(state, voter);
                accept(state, voter);
                fail(state, voter);
            }
        }
        verdict_.states = seen_.size();
        return verdict_;
    }

private:
    [[nodiscard]] bool keeps(Rule rule) const { return bounds_.without != rule; }
    [[nodiscard]] static Small leader_of(ModelBallot ballot) { return ballot.round - 1; }

    // Promises to a leader that is gone, or has proposed, can have no effect, and would only multiply states.
    void visit(State state) {
        const auto is_spent = [&](const Said& words) {
            const ModelVoter& leader = state.voters[leader_of(words.ballot)];
            return words.kind == Kind::promise && keeps(Rule::boot_in_the_ballot) &&
                   (words.ballot.leader_boot != leader.boot || words.ballot <= leader.proposed);
        };
        state.said.erase(std::remove_if(state.said.begin(), state.said.end(), is_spent), state.said.end());
        if (seen_.insert(state.hash()).second) {
            open_.push_back(std::move(state));
        }
    }

    [[nodiscard]] bool is_quorum(const Answers& answers) const {
        ordering::Quorum quorum{bounds_.voters};
        for (const Said& answer : answers) {
            const bool passes_for_sound = answer.memory == Memory::blank && !keeps(Rule::blank_answers);
            const Memory memory = passes_for_sound ? Memory::restarted : answer.memory;
            quorum.add(keeps(Rule::larger_quorums) ? memory : Memory::named);
        }
        return quorum.is_reached();
    }

    // Every choice of at most one answer from each voter that makes a quorum.
    void for_each_quorum(const State& state, const std::function<bool(const Said&)>& counts,
                         const std::function<void(const Answers&)>& use) const {
        std::vector<Answers> choices(1);
        for (const Said& words : state.said) {
            for (std::size_t at = counts(words) ? choices.size() : 0; at-- > 0;) {
                if (std::ranges::count(choices[at], words.voter, &Said::voter) == 0) {
                    choices.push_back(choices[at]);
                    choices.back().push_back(words);
                }
            }
        }
        for (const Answers& answers : choices) {
            if (is_quorum(answers)) {
                use(answers);
            }
        }
    }

    [[nodiscard]] Small stable_in(const State& state) const {
        std::array<Small, model_voters_max> published{};
        std::ranges::transform(state.voters, published.begin(), &ModelVoter::published);
        std::ranges::sort(published, std::greater{});
        return published[bounds_.voters / 2];
    }

    void judge(const State& state) {
        const Small stable = stable_in(state);
        std::optional<End> decided;
        const auto decide = [&](End end) {
            if (decided.value_or(end) != end) {
                verdict_.violation = "the view ended in two ways";
            } else if (stable > end.cut) {
                verdict_.violation = "a stable stamp lies past the cut";
            }
            decided = end;
        };
        if (stable >= plan_stamp) {
            verdict_.reached_planned_end = true;
            decide(planned_end);
        }
        for (const Said& proposal : state.said) {
            const auto accepts_it = [&](const Said& words) {
                return words.kind == Kind::acceptance && words.ballot == proposal.ballot;
            };
            if (proposal.kind == Kind::proposal) {
                for_each_quorum(state, accepts_it, [&](const Answers& /*answers*/) {
                    verdict_.reached_forced_end = true;
                    decide(proposal.vote.end);
                });
            }
        }
    }

    void confirm(const State& state, Small voter) {
        const ModelVoter& self = state.voters[voter];
        const Small limit = keeps(Rule::holding_stops_at_a_plan) ? plan_stamp : plan_stamp + 1;
        if (self.vote.held < limit && (self.memory == Memory::named || !keeps(Rule::named_boot_only)) &&
            (self.vote.promised.round == 0 || !keeps(Rule::freeze))) {
            State next = state;
            ModelVoter& changed = next.voters[voter];
            changed.published = std::max(changed.published, ++changed.vote.held);
            visit(std::move(next));
        }
    }

    void promise(const State& state, Small voter) {
        const ModelVoter& self = state.voters[voter];
        for (Small round = 1; round <= bounds_.rounds; ++round) {
            const Small boots = keeps(Rule::boot_in_the_ballot) ? state.voters[round - 1].boot : 0;
            for (Small boot = 0; boot <= boots; ++boot) {
                if (const ModelBallot ballot{round, boot};
                    ballot >= self.vote.promised && ballot > self.answered) {
                    State next = state;
                    ModelVoter& changed = next.voters[voter];
                    changed.answered = changed.vote.promised = ballot;
                    next.say({Kind::promise, ballot, voter, self.memory, changed.vote});
                    visit(std::move(next));
                }
            }
        }
    }

    [[nodiscard]] End choose_end(const Answers& promises, const ModelVoter& leader, Small round) const {
        const auto latest =
            std::ranges::max_element(promises, {}, [](const Said& one) { return one.vote.accepted; });
        if (latest->vote.accepted.round > 0 && keeps(Rule::adopt_proposals)) {
            return latest->vote.end;
        }
        const auto furthest =
            std::ranges::max_element(promises, {}, [](const Said& one) { return one.vote.held; });
        const Small cut = keeps(Rule::largest_held) ? furthest->vote.held : leader.vote.held;
        return cut >= plan_stamp && keeps(Rule::keep_the_plan) ? planned_end : End{cut, {round, leader.boot}};
    }

    void propose(const State& state, Small voter) {
        const ModelVoter& self = state.voters[voter];
        const ModelBallot ballot{static_cast<Small>(voter + 1),
                                 keeps(Rule::boot_in_the_ballot) ? self.boot : Small{0}};
        if (ballot <= self.proposed) {
            return;
        }
        const auto is_for_it = [&](const Said& words) {
            return words.kind == Kind::promise && words.ballot == ballot;
        };
        for_each_quorum(state, is_for_it, [&](const Answers& promises) {
            State next = state;
            next.voters[voter].proposed = ballot;
            next.say({.kind = Kind::proposal,
                      .ballot = ballot,
                      .vote = {.end = choose_end(promises, self, ballot.round)}});
            visit(std::move(next));
        });
    }

    void accept(const State& state, Small voter) {
        const ModelVoter& self = state.voters[voter];
        for (const Said& proposal : state.said) {
            if (proposal.kind == Kind::proposal && proposal.ballot >= self.vote.promised) {
                State next = state;
                const End end = proposal.vote.end;
                next.voters[voter].answered = proposal.ballot;
                next.voters[voter].vote = {std::max(self.vote.held, end.cut), proposal.ballot,
                                           proposal.ballot, end};
                next.say({Kind::acceptance, proposal.ballot, voter, self.memory, {.end = end}});
                visit(std::move(next));
            }
        }
    }

    void restart(const State& state, Small voter, std::size_t fault, Memory memory, SavedVote vote) {
        State next = state;
        ++next.faults[fault];
        ModelVoter& changed = next.voters[voter];
        // Only a leader's boot is ever compared.
        changed = {.vote = vote,
                   .memory = std::max(changed.memory, memory),
                   .boot = static_cast<Small>(changed.boot + (voter < bounds_.rounds ? 1 : 0)),
                   .published = changed.published};
        visit(std::move(next));
    }

    void fail(const State& state, Small voter) {
        if (state.faults[0] < bounds_.restarts) {
            restart(state, voter, 0, Memory::restarted, state.voters[voter].vote);
        }
        if (state.faults[1] < bounds_.old_disks) {
            restart(state, voter, 1, Memory::restarted, {});
            for (const Said& words : state.said) {
                if (words.kind == Kind::acceptance && words.voter == voter) {
                    restart(state, voter, 1, Memory::restarted,
                            {words.vote.end.cut, words.ballot, words.ballot, words.vote.end});
                }
            }
        }
        if (state.faults[2] < bounds_.wipes) {
            restart(state, voter, 2, Memory::blank, {});
        }
    }

    Bounds bounds_;
    Verdict verdict_;
    std::unordered_set<std::uint64_t> seen_;
    std::vector<State> open_;
};

}  // namespace

Verdict explore_endings(const Bounds& bounds) {
    return Explorer{bounds}.run();
}

}  // namespace emberline::order_test
