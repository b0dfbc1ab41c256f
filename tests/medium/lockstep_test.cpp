#include "medium/lockstep.h"

#include <gmock/gmock.h>

#include <map>

#include "medium/small_field.h"

namespace emberline::airlink {
namespace {

using namespace std::chrono_literals;

// Sends at random, as close to its turn as the radio allows, and sooner after it has heard something.
// All that it hears feeds its chance, so that one event out of place changes all that follows.
class Chatterer {
public:
    Chatterer(Station station, bool gridded) : random_(Seed{station}), gridded_(gridded) {}

    Answer take(const Turn& turn) {
        if (gridded_ && !answer_.settings.grid) {
            answer_.settings.grid = WakeGrid{turn.clock + random_.between(0us, 1ms), 3ms};
        }
        answer_.settings.report_noise = true;
        answer_.sends.clear();
        for (const RadioEvent& event : turn.events) {
            const auto* heard = std::get_if<HeardFrame>(&event);
            random_ =
                Random{Seed{random_.next() + (heard != nullptr ? heard->frame.front() : event.index())}};
            wake_ = std::min(wake_, turn.clock + random_.between(0us, 4ms));
        }
        if (wake_ <= turn.clock) {
            wake_ = turn.clock + random_.between(1us, random_.chance(0.3) ? 150us : 20ms);
            if (turn.clock >= free_at_ && random_.chance(0.5)) {
                const Bytes frame(1 + random_.below(40), static_cast<std::uint8_t>(random_.next()));
                answer_.sends.push_back({{turn.clock + radio_turnaround, frame, random_.chance(0.5)}});
                free_at_ = turn.clock + radio_turnaround + air_time(frame.size());
            }
        }
        answer_.deadline = next_on_grid(answer_.settings.grid, wake_);
        return answer_;
    }

private:
    Random random_;
    bool gridded_;
    Answer answer_;
    Instant wake_;
    Instant free_at_;
};

class Host final : public LockstepHost {
public:
    void give_turn(Party party, Turn turn) override {
        EXPECT_TRUE(turns.emplace(party, std::move(turn)).second);
    }
    void on_powered_off(Party party) override { turns.erase(party); }
    void on_unbarred(Party /*party*/) override {}
    void record(const trace::Row& row) override {
        if (const auto* frame = std::get_if<trace::Transmitted>(&row)) {
            frames[{frame->at, frame->node}] = frame->received_by;
        }
    }

    std::map<Party, Turn> turns;  // not answered yet
    std::map<std::pair<TrueTime, NodeId>, std::vector<NodeId>> frames;
};

// With no seed, time stops for every answer, as in one process. With one, it runs as far ahead as it may,
// and the answers come in random order.
auto chatter(bool gridded, std::optional<Seed> disorder) {
    constexpr TrueTime end = 2s;
    const Scenario scenario = line_of(12, 0.2);
    Host host;
    Lockstep lockstep{scenario, 0, true, host};
    std::vector<Chatterer> nodes;
    for (Station station = 0; station < scenario.nodes.size(); ++station) {
        nodes.emplace_back(station, gridded);
        lockstep.admit(station, true);
    }
    Random random{disorder.value_or(Seed{})};
    while (lockstep.now() < end || lockstep.is_waiting()) {
        if (disorder || host.turns.empty()) {
            lockstep.advance_to(disorder ? end : std::min(end, lockstep.next_due()));
        }
        if (!host.turns.empty()) {
            const auto pick = static_cast<std::ptrdiff_t>(disorder ? random.below(host.turns.size()) : 0);
            const auto turn = host.turns.extract(std::next(host.turns.begin(), pick));
            lockstep.take_answer(turn.key(), nodes[turn.key()].take(turn.mapped()));
        }
    }
    EXPECT_EQ(lockstep.sends_refused(), 0);
    return host.frames;
}

TEST(Lockstep, LateAnswersInAnyOrderChangeNothingOnTheAir) {
    for (const bool gridded : {false, true}) {
        const auto prompt = chatter(gridded, std::nullopt);
        ASSERT_GT(prompt.size(), 500);
        for (const Seed seed : {Seed{1}, Seed{2}, Seed{3}}) {
            EXPECT_TRUE(chatter(gridded, seed) == prompt) << "gridded: " << gridded;
        }
    }
}

class TwoNodes : public testing::Test {
protected:
    void start() {
        lockstep_.emplace(scenario_, 1, true, host_);
        lockstep_->admit(0, true);
        lockstep_->admit(1, true);
        lockstep_->advance_to(1s);
    }
    Turn take(Party party) { return std::move(host_.turns.extract(party).mapped()); }

    Scenario scenario_ = line_of(2);
    Host host_;
    std::optional<Lockstep> lockstep_;
};

TEST_F(TwoNodes, TimeWaitsForASlowNodeUntilItIsLost) {
    start();
    lockstep_->take_answer(0, {});
    lockstep_->advance_to(1s);
    EXPECT_EQ(lockstep_->now(), radio_turnaround);

    lockstep_->lose(1);
    lockstep_->advance_to(1s);
    EXPECT_EQ(lockstep_->now(), 1s);
}

TEST_F(TwoNodes, ANodeWithAGridGetsItsFramesTogetherAtTheNextGridTime) {
    start();
    const Instant sender_clock = take(0).clock;
    const Instant hearer_clock = take(1).clock;
    lockstep_->take_answer(0,
                           {.sends = {{{sender_clock + 1ms, Bytes{1}}}, {{sender_clock + 3ms, Bytes{2}}}}});
    lockstep_->take_answer(1, {.settings = {.grid = WakeGrid{hearer_clock, 10ms}}});
    lockstep_->advance_to(1s);

    const Turn turn = take(1);
    EXPECT_EQ(turn.events.size(), 2);
    EXPECT_THAT(turn.clock - hearer_clock, testing::AnyOf(10ms, 10ms + 1us));
}

TEST_F(TwoNodes, MoreFramesThanADatagramHoldsComeEarly) {
    start();
    const Instant sender_clock = take(0).clock;
    Answer sender;
    for (int frame = 1; frame <= 8; ++frame) {
        sender.sends.push_back({{sender_clock + frame * 10ms, Bytes(frame_bytes_max)}});
    }
    lockstep_->take_answer(0, sender);
    const Answer hearer{.settings = {.grid = WakeGrid{take(1).clock, 500ms}}};

    std::size_t heard = 0;
    for (lockstep_->take_answer(1, hearer), lockstep_->advance_to(1s); host_.turns.contains(1);
         lockstep_->take_answer(1, hearer), lockstep_->advance_to(1s)) {
        const Turn turn = take(1);
        heard += turn.events.size();
        EXPECT_LE(encode(MediumMessage{turn}).size(), turn_event_bytes_max);
    }
    EXPECT_EQ(heard, 8);
}

TEST_F(TwoNodes, AScenariosCrashSilencesTheNodeAtItsExactTime) {
    scenario_.faults.push_back({.at = 20s, .kind = FaultKind::crash, .nodes = {NodeId{1}}});
    start();
    const Instant clock = take(0).clock;
    take(1);
    lockstep_->take_answer(
        0, {.sends = {{{clock + 19s, Bytes{1}}}, {{clock + 21s, Bytes{2}}}}, .deadline = clock + 22s});
    lockstep_->take_answer(1, {.settings = {.grid = WakeGrid{Instant{}, 1000h}}});
    lockstep_->advance_to(30s);

    EXPECT_EQ(lockstep_->now(), 30s);
    EXPECT_EQ(host_.frames.size(), 1);
    EXPECT_TRUE(lockstep_->is_barred(0));
}

TEST_F(TwoNodes, ARunnersPartitionHoldsUntilItIsWithdrawn) {
    constexpr Party runner = 2;
    start();
    const Instant clock = take(0).clock;
    lockstep_->take_answer(0, {.sends = {{{clock + 100ms, Bytes{1}}}, {{clock + 300ms, Bytes{2}}}}});
    lockstep_->take_answer(1, {.settings = {.grid = WakeGrid{take(1).clock, 1000h}}});
    lockstep_->admit(runner, true);
    for (const std::vector<bool>& cut_off : {std::vector{true, false}, std::vector<bool>{}}) {
        lockstep_->advance_to(1s);
        lockstep_->take_answer(
            runner, {.deadline = take(runner).clock + 200ms, .orders = Orders{.cut_off = cut_off}});
    }
    lockstep_->advance_to(1s);

    ASSERT_EQ(host_.frames.size(), 2);
    EXPECT_THAT(host_.frames.begin()->second, testing::IsEmpty());
    EXPECT_THAT(host_.frames.rbegin()->second, testing::ElementsAre(NodeId{2}));
}

}  // namespace
}  // namespace emberline::airlink
