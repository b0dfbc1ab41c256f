#include "core/replica/order/testimony_model.h"

#include <xxhash.h>

#include <unordered_set>

#include "core/replica/view/quorum.h"

namespace emberline::order_test {

namespace {

using Small = std::uint8_t;

// All three make the only quorum. The first two lead rounds in turn.
constexpr Small voters = 3;
constexpr Small leaders = 2;
constexpr Small rounds = 3;
constexpr Small wait_ticks = 2;

struct Wait {
    bool has_begun = false;
    Small ticks = 0;
    Small ended_in = 0;  // the newest round then
    std::array<Small, voters> boots{};
};

struct ModelVoter {
    bool is_on = false;
    Small boot = 0;
    // Its last promise, on air and on its disk.
    Small promised_round = 0;
    Small promised_boot = 0;
    // What a leader keeps in memory.
    bool has_testimony = false;
    Wait wait;
};

struct State {
    std::array<ModelVoter, voters> all{};
    Small power_cuts = 0;
    Small ticks_unheard = 0;  // since a quorum began to run together

    [[nodiscard]] Small newest_round() const {
        return std::ranges::max(all, {}, &ModelVoter::promised_round).promised_round;
    }
    [[nodiscard]] bool has_quorum(const auto& counts) const {
        ordering::Quorum quorum{voters};
        for (Small voter = 0; voter < voters; ++voter) {
            if (counts(voter)) {
                quorum.add(ordering::Memory::restarted);
            }
        }
        return quorum.is_reached();
    }
    [[nodiscard]] bool has_quorum_in(Small round) const {
        return round > 0 && has_quorum([&](Small voter) { return all[voter].promised_round == round; });
    }
};

static_assert(std::has_unique_object_representations_v<State>);

class Explorer {
public:
    explicit Explorer(const PowerBounds& bounds) : bounds_(bounds) {}

    PowerVerdict run() {
        visit({});
        while (!open_.empty() && !verdict_.lost_the_command) {
            const State state = open_.back();
            open_.pop_back();
            tick(state, true);
            tick(state, false);
            for (Small voter = 0; voter < voters; ++voter) {
                switch_power(state, voter);
                if (state.all[voter].is_on) {
                    promise(state, voter);
                }
                if (state.all[voter].is_on && voter < leaders) {
                    begin_wait(state, voter);
                    end_wait(state, voter);
                    propose(state, voter);
                }
            }
        }
        verdict_.states = seen_.size();
        return verdict_;
    }

private:
    void visit(const State& state) {
        if (seen_.insert(XXH3_64bits(&state, sizeof state)).second) {
            open_.push_back(state);
        }
    }

    void tick(State state, bool is_console_heard) {
        const bool runs = state.has_quorum([&](Small voter) { return state.all[voter].is_on; });
        state.ticks_unheard =
            runs && !is_console_heard && bounds_.is_console_in_time ? state.ticks_unheard + 1 : 0;
        if (state.ticks_unheard == wait_ticks) {
            return;
        }
        for (ModelVoter& leader : std::span{state.all}.first(leaders)) {
            leader.has_testimony = leader.has_testimony || (leader.is_on && is_console_heard);
            leader.wait.ticks += leader.wait.has_begun && leader.wait.ticks < wait_ticks ? 1 : 0;
        }
        visit(state);
    }

    void switch_power(State state, Small voter) {
        ModelVoter& self = state.all[voter];
        if (self.is_on && state.power_cuts++ == bounds_.power_cuts) {
            return;
        }
        self.is_on = !self.is_on;
        self.boot += self.is_on ? 1 : 0;
        self.has_testimony = false;
        self.wait = {};
        state.ticks_unheard = 0;
        visit(state);
    }

    void promise(State state, Small voter) {
        ModelVoter& self = state.all[voter];
        self.promised_boot = self.boot;
        for (Small round = std::max<Small>(self.promised_round, 1); round <= rounds; ++round) {
            self.promised_round = round;
            visit(state);
        }
    }

    // It may begin again at any time.
    void begin_wait(State state, Small voter) {
        if (state.has_quorum_in(state.newest_round())) {
            Wait& wait = state.all[voter].wait = {.has_begun = true};
            std::ranges::transform(state.all, wait.boots.begin(), &ModelVoter::promised_boot);
            visit(state);
        }
    }

    void end_wait(State state, Small voter) {
        ModelVoter& self = state.all[voter];
        // The other consoles may have testified at any time.
        const bool have_sources_testified = self.has_testimony || !bounds_.is_console_remembered;
        if (self.wait.has_begun && self.wait.ended_in == 0 &&
            (self.wait.ticks == wait_ticks || (have_sources_testified && !bounds_.rules.whole_wait))) {
            self.wait.ended_in = state.newest_round();
            visit(state);
        }
    }

    void propose(const State& state, Small voter) {
        const ModelVoter& self = state.all[voter];
        const Small round = self.promised_round;
        const auto counts = [&](Small other) {
            return state.all[other].promised_round == round &&
                   (state.all[other].promised_boot == self.wait.boots[other] || !bounds_.rules.same_boots);
        };
        if (self.wait.ended_in > 0 && (round - 1) % leaders == voter && self.promised_boot == self.boot &&
            (round > self.wait.ended_in || !bounds_.rules.second_round) && state.has_quorum(counts)) {
            (self.has_testimony ? verdict_.kept_the_command : verdict_.lost_the_command) = true;
        }
    }

    PowerBounds bounds_;
    PowerVerdict verdict_;
    std::unordered_set<std::uint64_t> seen_;
    std::vector<State> open_;
};

}  // namespace

PowerVerdict explore_power_cuts(const PowerBounds& bounds) {
    return Explorer{bounds}.run();
}

}  // namespace emberline::order_test
