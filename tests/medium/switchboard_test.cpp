#include "medium/switchboard.h"

#include <gmock/gmock.h>

#include <map>

#include "medium/small_field.h"

namespace emberline::airlink {
namespace {

using namespace std::chrono_literals;

class Switchboards : public testing::Test, public SwitchboardHost {
protected:
    explicit Switchboards(std::size_t runners = 0) : board_{scenario_, runners, false, *this, wall_} {}

    void send(const UdpEndpoint& /*to*/, ByteView message) override {
        sent_.push_back(decode_medium_message(message).value());
    }
    void record(const trace::Row& row) override {
        if (const auto* found = std::get_if<trace::Found>(&row)) {
            found_[found->node] = found->at;
        }
    }

    [[nodiscard]] bool is_only_held_up(ProcessId process) const override { return process == held_up_; }

    void say(PeerMessage& message) {
        ++message.count;
        board_.on_message({}, message);
    }
    // Returns the message that was admitted.
    PeerMessage join(PeerId peer, SessionId session, std::optional<TrueTime> last_turn = {},
                     std::optional<Era> awake_in = {}) {
        PeerMessage message{.peer = peer, .session = session, .join = Join{0, last_turn, awake_in, peer}};
        say(message);
        message.join->ticket = std::get<Challenge>(sent_.back()).ticket;
        say(message);
        return message;
    }
    // Only these peers speak meanwhile.
    void pass(WallDuration time, std::initializer_list<PeerMessage*> alive) {
        for (const WallTime until = wall_ + time; wall_ < until;) {
            board_.set_wall_time(wall_ += 10ms);
            for (PeerMessage* message : alive) {
                say(*message);
            }
            board_.look_after_peers();
            if (board_.is_running()) {
                board_.advance_to(lockstep_.now() + 10ms);
            }
        }
    }
    [[nodiscard]] std::vector<Turn> turns_of(SessionId session) const {
        std::vector<Turn> turns;
        for (const MediumMessage& message : sent_) {
            if (const auto* turn = std::get_if<Turn>(&message); turn != nullptr && turn->session == session) {
                turns.push_back(*turn);
            }
        }
        return turns;
    }

    Scenario scenario_ = line_of(3);
    WallTime wall_;
    std::optional<ProcessId> held_up_;  // a peer's process has its id
    std::vector<MediumMessage> sent_;
    std::map<NodeId, TrueTime> found_;
    Switchboard board_;
    const Lockstep& lockstep_ = board_.lockstep();
};

TEST_F(Switchboards, AnUnansweredTurnIsRepeatedAndTimeWaitsForAsLongAsTheNodeLives) {
    PeerMessage node = join(1, 11);
    pass(10s, {&node});
    EXPECT_EQ(lockstep_.now(), radio_turnaround);
    EXPECT_GT(turns_of(11).size(), 10);
    EXPECT_THAT(turns_of(11), testing::Each(testing::Field(&Turn::number, 1)));

    node.answered = 1;
    pass(1s, {&node});
    EXPECT_GT(lockstep_.now(), 900ms);
}

TEST_F(Switchboards, TimeWaitsForASilentNodeWhileItsProcessIsOnlyHeldUp) {
    held_up_ = 1;
    join(1, 11);
    join(2, 22);
    pass(10s, {});
    EXPECT_EQ(lockstep_.now(), radio_turnaround);
    EXPECT_EQ(lockstep_.totals().nodes_present, 1);

    held_up_.reset();
    pass(1s, {});
    EXPECT_GT(lockstep_.now(), 900ms);
    EXPECT_EQ(lockstep_.totals().nodes_present, 0);
}

TEST_F(Switchboards, SilentNodesAreGivenUpTogetherAndTakenBackWhenTheySpeak) {
    PeerMessage returning = join(1, 11);
    join(2, 22);
    pass(peer_patience + 1s, {});
    EXPECT_GT(lockstep_.now(), 900ms);
    EXPECT_EQ(lockstep_.totals().nodes_present, 0);

    // Its answer to the old turn is too late to go on air. Its clock has run on.
    const Turn old_turn = turns_of(11).back();
    returning.answered = 1;
    returning.answer.sends.push_back({{old_turn.clock + 5s, Bytes{1}}});
    pass(10ms, {&returning});
    EXPECT_GT(turns_of(11).back().clock - old_turn.clock, 900ms);
    returning.answered = 2;
    returning.answer = {};
    pass(10s, {&returning});
    EXPECT_EQ(lockstep_.totals().frames, 0);
}

TEST_F(Switchboards, NodesThatWereCutOffTogetherReturnAtOneInstantThoughTheySpeakInTurn) {
    PeerMessage first = join(1, 11);
    PeerMessage second = join(2, 22);
    pass(peer_patience + 1s, {});
    const TrueTime healed = lockstep_.now();

    pass(10ms, {&first});
    first.answered = turns_of(11).back().number;
    pass(keepalive_period, {&first});
    pass(10ms, {&first, &second});
    EXPECT_THAT(found_,
                testing::ElementsAre(testing::Pair(NodeId{1}, healed), testing::Pair(NodeId{2}, healed)));

    second.answered = turns_of(22).back().number;
    pass(2s, {&first, &second});
    EXPECT_GT(lockstep_.now(), healed + 1s);
}

TEST_F(Switchboards, ANodeThatWasLostAloneHoldsNobodyUp) {
    join(2, 22);
    pass(peer_patience + 1s, {});
    PeerMessage returning = join(1, 11);
    pass(peer_patience + 1s, {});
    say(returning);
    EXPECT_TRUE(lockstep_.is_present(0));
    EXPECT_FALSE(board_.is_regrouping());
}

TEST_F(Switchboards, AStoppedMediumDoesNotBlameItsPeers) {
    join(1, 11);
    board_.set_wall_time(wall_ += 60s);
    board_.look_after_peers();
    EXPECT_TRUE(lockstep_.is_present(0));
}

TEST_F(Switchboards, RecordedDatagramsNeitherDisplaceANodeNorKeepADeadOneAlive) {
    const PeerMessage old_boot = join(1, 11);
    const PeerMessage new_boot = join(1, 12);
    for (int replay = 0; replay < 30; ++replay) {
        board_.on_message({}, old_boot);
        board_.on_message({}, new_boot);
        pass(100ms, {});
    }
    EXPECT_THAT(turns_of(11), testing::IsEmpty());
    EXPECT_FALSE(turns_of(12).empty());
    EXPECT_FALSE(lockstep_.is_present(0));
}

TEST_F(Switchboards, ARestartedMediumCarriesOnFromTheLatestTurnThatAnyoneHad) {
    PeerMessage idle = join(1, 11, 40s);
    PeerMessage busy = join(2, 22, 42s);
    pass(1s, {&idle, &busy});
    EXPECT_EQ(turns_of(11).front().true_time, 42s);
}

TEST_F(Switchboards, AnEraGoesOnIfAllNodesWereAwakeAtItsEnd) {
    join(1, 11, 42s, 7);
    join(2, 22, 42s, 7);
    join(3, 33, 42s, 7);
    pass(1s, {});
    EXPECT_EQ(turns_of(11).front().era, 7U);
}

TEST_F(Switchboards, NeitherASleeperNorALoneNodeVouchesForTheLastMediumsTime) {
    join(1, 11, 42s, 7);
    join(2, 22, 42s);
    pass(1s, {});
    EXPECT_NE(turns_of(11).front().era, 7U);
}

// To them, a medium that ran on without them looks like one that died.
TEST_F(Switchboards, MostNodesThatWereCutOffDoNotVouchForTheLastMediumsTime) {
    join(1, 11, 42s, 7);
    join(2, 22, 42s, 7);
    pass(1s, {});
    join(3, 33, 60s, 7);
    pass(100ms, {});
    EXPECT_NE(turns_of(11).front().era, 7U);
}

TEST_F(Switchboards, AMediumThatWasStarvedAsItBeganStillGathersItsPeers) {
    board_.set_wall_time(wall_ += 5s);
    board_.look_after_peers();
    EXPECT_FALSE(board_.is_running());
}

TEST_F(Switchboards, APeerThatIsNotInTheScenarioGetsNoAnswer) {
    for (const PeerId peer : {PeerId{0}, PeerId{4}, first_runner_peer}) {
        board_.on_message({}, {.peer = peer, .session = 1, .count = 1, .join = Join{}});
    }
    EXPECT_THAT(sent_, testing::IsEmpty());
}

class TwoShares : public Switchboards {
protected:
    TwoShares() : Switchboards(2) {}
};

TEST_F(TwoShares, TimeStartsWithBothAndGoesOnWithOneButNotWithNone) {
    PeerMessage first = join(first_runner_peer, 11);
    pass(5s, {&first});
    EXPECT_FALSE(board_.is_running());

    join(first_runner_peer + 1, 22);
    pass(100ms, {&first});
    first.answered = 1;
    first.answer.deadline = Instant{2s};
    pass(5s, {&first});
    EXPECT_EQ(board_.runners_present(), 1);

    pass(10s, {});
    EXPECT_EQ(lockstep_.now(), 2s + runner_lookahead);
}

TEST_F(TwoShares, AMediumThatIsCutOffBlamesOnlyThoseWhoStaySilentAfterwards) {
    PeerMessage runner = join(first_runner_peer, 11);
    join(first_runner_peer + 1, 22);
    PeerMessage node = join(1, 33);
    pass(10s, {});
    pass(keepalive_period, {&runner});
    EXPECT_TRUE(lockstep_.is_present(0));
    EXPECT_EQ(board_.runners_present(), 2);

    pass(peer_patience, {&runner, &node});
    EXPECT_TRUE(lockstep_.is_present(0));
    EXPECT_EQ(board_.runners_present(), 1);
}

}  // namespace
}  // namespace emberline::airlink
