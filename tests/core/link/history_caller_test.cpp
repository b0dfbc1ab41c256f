// Two units of two histories, with nothing but their calls between them.
#include "core/link/history_caller.h"

#include <gtest/gtest.h>

#include "core/base/deadline.h"
#include "core/entry/admin_record.h"
#include "core/port/crypto.h"
#include "core/port/radio.h"
#include "core/service/admin/key_wrap.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

using Kind = HistoryWatch::Stake::Kind;

constexpr SigningKey authority{1};
constexpr LogPosition past_base{5, 55};

History history_of(std::uint16_t count) {
    const History history{.serial = 1, .count = count, .roster = 10, .ends = {{}}, .first = NodeId{2}};
    return history_reader(public_key_of(authority))(sign_admin_record(authority, history)).value();
}

// Each node's own key is its id.
struct Keys : KeyFeed {
    explicit Keys(const NodeConfig& config) : KeyFeed(config), self(config.id) {}

    static NodeKey key_of(NodeId node) { return {static_cast<std::uint8_t>(node)}; }
    void change_to(KeyNumber later, const MeshKey& key, NodeId without = no_node) {
        add_key(later, key);
        forget_before(later);
        revoked = without;
    }
    [[nodiscard]] std::optional<KeyWrap> wrap_for(NodeId node) const override {
        return node == revoked || number() == 0
                   ? std::nullopt
                   : std::optional{wrap_key(key_of(node), number(), keys().at(number()))};
    }
    [[nodiscard]] std::optional<MeshKey> open(KeyNumber wrapped, const KeyWrap& wrap) const override {
        return unwrap_key(key_of(self), wrapped, wrap);
    }

    NodeId self;
    NodeId revoked = no_node;
};

struct Unit {
    Unit(std::uint16_t id, Instant now, const Records& records = {})
        : config{.id = NodeId{id}, .founders = {{NodeId{1}, BootId{77}}}},
          watch(records, writes, gossip, history_reader(public_key_of(authority)), now),
          caller({config, watch, keys, [this](LogIndex) { return hash; }, [](Instant, ByteView) {},
                  [this] { return voters; },
                  [this](KeyNumber, SeatedUnit one) {
                      return knows_orders ? std::optional{shut_out.contains(one.id)} : std::nullopt;
                  }},
                 BootId{id + static_cast<std::uint64_t>(now.time_since_epoch().count())}) {}

    std::optional<History> step(Instant now, bool can_follow, Kind stake = Kind::full) {
        return watch.step(now, now.time_since_epoch() / stamp_tick,
                          {stake, can_follow ? LogPosition{} : past_base});
    }
    void work(Instant now) {
        watch.follow_seats(keys.number(), std::array{voters[0].id, voters[1].id, voters[2].id});
        watch.follow_order(now, now.time_since_epoch() / stamp_tick, now, 9);
    }

    NodeConfig config;
    WriteQueue writes;
    GossipStore gossip;
    HistoryWatch watch;
    Keys keys{config};
    HistoryCaller caller;
    std::optional<LogHash> hash;
    std::vector<SeatedUnit> voters{{NodeId{7}}, {NodeId{8}}, {NodeId{9}}};
    std::set<NodeId> shut_out;
    bool knows_orders = true;
};

class TwoHistories : public testing::Test {
protected:
    void SetUp() override { rival.watch.enter(now, history); }

    Bytes exchange() {
        now += 3s;
        Bytes answer = rival.caller.answer(now, unit.caller.question(now));
        unit.caller.hear_call(now, answer);
        return answer;
    }
    // Both call when they are due, for that many seconds.
    void talk(int seconds) {
        for (int step = 0; step < 10 * seconds; ++step) {
            rival.work(now += 100ms);
            for (const auto& [from, to] : {std::pair{&unit, &rival}, std::pair{&rival, &unit}}) {
                if (is_due(now, from->caller.call_due(now))) {
                    to->caller.hear_unopened(now, from->caller.call(now));
                }
            }
            std::ignore = unit.step(now, false);
        }
    }
    void let_rival_work() { rival.work(now += 3s); }

    Instant now{1h};
    History history = history_of(9);
    Unit unit{1, now};
    Unit rival{2, now};
};

TEST_F(TwoHistories, ARecordAloneMovesNobody) {
    exchange();
    exchange();
    EXPECT_EQ(unit.watch.met(), std::vector{history});
    EXPECT_FALSE(unit.step(now, true));
    EXPECT_FALSE(unit.step(now, false));
    EXPECT_FALSE(unit.watch.halted_by());
}

TEST_F(TwoHistories, OneCallOfAWorkingHistoryIsFollowedAndItTakesAMoveAfterItToHalt) {
    let_rival_work();
    exchange();
    exchange();
    EXPECT_EQ(unit.step(now, true), history);
    EXPECT_FALSE(unit.step(now, false));
    EXPECT_FALSE(unit.watch.halted_by());
    let_rival_work();
    exchange();
    EXPECT_FALSE(unit.step(now, false));
    EXPECT_EQ(unit.watch.halted_by(), history);
}

TEST_F(TwoHistories, WorkFromBeforeAUnitsBootDoesNotMoveIt) {
    let_rival_work();
    Unit restored{1, now += 1s};
    now += 3s;
    restored.caller.hear_call(now, rival.caller.answer(now, restored.caller.question(now)));
    EXPECT_FALSE(restored.step(now, true));
}

TEST_F(TwoHistories, ARecordedCallMovesNeitherALaterBootNorTheSameOneLater) {
    Unit other_boot{1, now + 1ms};
    let_rival_work();
    now += 3s;
    const Bytes recorded = rival.caller.answer(now, unit.caller.question(now));
    other_boot.caller.hear_call(now, recorded);
    EXPECT_FALSE(other_boot.step(now, true));
    unit.caller.hear_call(now += 1min, recorded);
    EXPECT_FALSE(unit.step(now, true));
}

TEST_F(TwoHistories, OnlyAnEmptiedUnitTriesAPausedHistoryAndItGoesBackToOneThatWorks) {
    rival.watch.follow_order(now += 10s, 1, std::nullopt, 9);
    exchange();
    EXPECT_FALSE(unit.step(now, true, Kind::on_trial));
    ASSERT_EQ(unit.step(now, true, Kind::none), history);
    unit.watch.enter(now, history);
    Unit mesh{3, now};
    mesh.work(now += 3s);
    unit.caller.hear_call(now, mesh.caller.answer(now, unit.caller.question(now)));
    EXPECT_FALSE(unit.step(now, true, Kind::full));
    EXPECT_EQ(unit.step(now, true, Kind::on_trial), History{});
}

TEST_F(TwoHistories, AUnitThatIsPastTheBaseFollowsOnlyIfTheOtherHasItsHashThere) {
    for (const LogHash theirs : {past_base.hash + 1, past_base.hash}) {
        rival.hash = theirs;
        for (int calls = 0; calls < 2; ++calls) {
            std::ignore = unit.step(now, false);
            let_rival_work();
            exchange();
        }
        EXPECT_EQ(unit.step(now, false).has_value(), theirs == past_base.hash);
    }
}

TEST_F(TwoHistories, AUnitAsksEverMoreRarelyUnlessTheOtherIsSaidToWork) {
    for (const bool works : {false, true}) {
        int asks = 0;
        for (int second = 0; second < 300; ++second) {
            now += 1s;
            rival.watch.follow_order(now, 0, works ? std::optional{now} : std::nullopt, 9);
            unit.caller.hear_call(now, rival.caller.answer(now, {}));
            if (is_due(now, unit.caller.call_due(now))) {
                std::ignore = unit.caller.call(now);
                ++asks;
            }
        }
        EXPECT_TRUE(works ? asks > 40 && asks < 100 : asks < 15) << asks;
    }
}

TEST_F(TwoHistories, AHaltOutlastsARestartAndItsNoticeLapsesWithTheCalls) {
    for (int calls = 0; calls < 2; ++calls) {
        let_rival_work();
        exchange();
    }
    std::ignore = unit.step(now, false);
    const Notice notice = unit.gossip.notices().at(HistoryWatch::key_of(history.name));
    Records saved;
    for (const WriteBatch batch = unit.writes.take_batch().value();
         const auto& [key, value] : batch.records) {
        saved[key] = value.value();
    }
    EXPECT_EQ(Unit(1, now, saved).watch.halted_by(), history);
    for (const Duration late : {0min, 4min}) {
        Unit far{3, now};
        far.watch.hear_notice(now, (now + late).time_since_epoch() / stamp_tick, notice);
        EXPECT_EQ(far.watch.halted_by().has_value(), late == 0min);
    }
    std::ignore = unit.step(now + 4min, false);
    EXPECT_TRUE(unit.gossip.notices().empty());
}

TEST_F(TwoHistories, ANoticeOfAHistoryThatFewAnsweredHaltsNobody) {
    const History small = history_of(2);
    BitWriter claim;
    claim.number(2);
    claim.number(0);
    claim.bits(0, 32);
    claim.raw(small.signed_record);
    unit.watch.follow_order(now, 1, now, 9);
    Bytes body = std::move(claim).take();
    unit.watch.hear_notice(now += 90s, 100, {HistoryWatch::key_of(small.name), 100, body});
    EXPECT_EQ(unit.watch.met(), std::vector{small});
    EXPECT_FALSE(unit.watch.halted_by());
}

TEST_F(TwoHistories, AUnitThatIsShutOutHaltsNobodyWithARecordThatItHasHeard) {
    unit.keys.change_to(1, {1}, rival.config.id);
    exchange();
    talk(300);
    EXPECT_FALSE(unit.watch.halted_by());
    EXPECT_FALSE(unit.step(now, true));
}

TEST_F(TwoHistories, AUnitThatIsShutOutHaltsNobodyWithAnEarlierKeyOrASoundUnitsAnswer) {
    rival.keys.change_to(1, {1});
    Unit sound{3, now};
    for (Unit* const one : {&unit, &sound}) {
        one->keys.change_to(2, {2}, rival.config.id);
    }
    for (int round = 0; round < 3; ++round) {
        let_rival_work();
        sound.work(now += 3s);
        HistoryQuestion question = unit.caller.question(now);
        question.key = 0;
        unit.caller.hear_call(now, rival.caller.answer(now, question));
        const MeshKey key = call_key(unit.config);
        HistoryCall call =
            read_history_call(key, sound.caller.answer(now, unit.caller.question(now))).value();
        call.record = history.signed_record;
        unit.caller.hear_call(now, write_history_call(key, call));
    }
    std::ignore = unit.step(now, false);
    EXPECT_FALSE(unit.watch.halted_by());
    EXPECT_FALSE(unit.step(now, true));
}

TEST_F(TwoHistories, AUnitWithALaterKeyHaltsThoughItsLogLeadsThere) {
    unit.keys.change_to(1, {1});
    exchange();
    talk(15);
    EXPECT_EQ(unit.watch.halted_by(), history);
    EXPECT_FALSE(unit.step(now, true));
}

TEST_F(TwoHistories, AUnitVouchesUnderABorrowedKeyOnlyForVotersOfWhichMostAreKnownToKeepIt) {
    unit.keys.change_to(1, {1});
    unit.knows_orders = false;
    exchange();
    talk(100);
    EXPECT_FALSE(unit.watch.halted_by());
    unit.knows_orders = true;
    unit.shut_out = {NodeId{7}, NodeId{8}};
    talk(100);
    EXPECT_FALSE(unit.watch.halted_by());
    rival.voters[0].id = NodeId{6};
    talk(100);
    EXPECT_EQ(unit.watch.halted_by(), history);
}

TEST_F(TwoHistories, ARulingHoldsOnlyForTheVotersThatWereNamed) {
    unit.keys.change_to(1, {1});
    unit.shut_out = {NodeId{5}, NodeId{6}};
    for (int round = 0; round < 2; ++round) {
        rival.caller.hear_call(now, unit.caller.answer(now, rival.caller.question(now)));
    }
    rival.voters = {{NodeId{5}}, {NodeId{6}}, {NodeId{9}}};
    let_rival_work();
    exchange();
    EXPECT_FALSE(unit.watch.strongest(now));
}

TEST_F(TwoHistories, ARecordedCallWithALaterKeyHoldsDeliveryBackOnlyOnce) {
    rival.keys.change_to(1, {1});
    let_rival_work();
    const Bytes recorded = rival.caller.answer(now, {});
    for (int second = 0; second < 600; ++second) {
        unit.caller.hear_call(now += 1s, recorded);
        ASSERT_EQ(unit.caller.doubts_own_order(now), second < 30);
    }
}

TEST_F(TwoHistories, HearsayIsProvedUnderNoLaterKeyThanItCameWith) {
    for (const bool is_borrowed : {true, false}) {
        Unit between{3, now};
        let_rival_work();
        between.caller.hear_call(now, rival.caller.answer(now, between.caller.question(now)));
        ASSERT_TRUE(between.watch.strongest(now));
        Unit plain{4, now - 10s};
        plain.caller.hear_call(now, between.caller.answer(now, plain.caller.question(now)));
        EXPECT_TRUE(plain.watch.strongest(now));

        unit.keys.change_to(1, {1});
        if (is_borrowed) {
            const History other = history_of(1);
            unit.watch.enter(now, other);
            between.caller.hear_call(now, unit.caller.answer(now, between.caller.question(now)));
        } else {
            between.keys.change_to(1, {1});
        }
        unit.caller.hear_call(now, between.caller.answer(now, unit.caller.question(now)));
        EXPECT_FALSE(unit.watch.strongest(now));
    }
}

// An idle order moves only when it is asked, and a meeting asks.
TEST_F(TwoHistories, AUnitFollowsALighterHistoryOnlyAfterItsOrderHasStoodSinceTheyMet) {
    rival.watch.enter(now, history_of(1));
    unit.work(now);
    now += 90s;
    const Instant met = now;
    while (!unit.step(now, true) && now < met + 2min) {
        rival.watch.follow_order(now, 1, now, 1);
        exchange();
    }
    EXPECT_GE(now, met + 70s);
    EXPECT_LT(now, met + 80s);
}

TEST_F(TwoHistories, ARivalThatDoesNotGiveWayIsLastingAfterFiveMinutes) {
    rival.watch.enter(now, history_of(1));
    for (const Instant met = now; now < met + 6min;) {
        unit.work(now);
        let_rival_work();
        exchange();
        ASSERT_TRUE(now > met + 5min || !unit.watch.lasting_rival(now));
    }
    EXPECT_TRUE(unit.watch.lasting_rival(now));
    EXPECT_FALSE(unit.watch.lasting_rival(now + 5min));
}

TEST(TwoKeys, DoNotKeepSoundUnitsFromMeeting) {
    struct Meeting : TwoHistories {
        bool halts(KeyNumber own, KeyNumber others) {
            SetUp();
            if (own > 0) {
                unit.keys.change_to(own, {1});
            }
            if (others > 0) {
                rival.keys.change_to(others, {2});
            }
            exchange();
            talk(15);
            return unit.watch.halted_by() == history;
        }
        void TestBody() override {}
    };
    for (const KeyNumber own : {0, 1, 2}) {
        for (const KeyNumber others : {0, 1, 2}) {
            EXPECT_TRUE(Meeting{}.halts(own, others)) << own << " beside " << others;
        }
    }
}

TEST(Letter, TheLongestFitsAFrameShowsNothingAndOpensOnlyUnchangedUnderItsKey) {
    const Bytes appeal(letter_bytes_max, 7);
    const Bytes frame = seal_letter({1}, appeal);
    EXPECT_LE(frame.size(), frame_bytes_max);
    EXPECT_LT(std::ranges::count(frame, 7), 10);
    EXPECT_EQ(open_letter({1}, frame), appeal);
    EXPECT_TRUE(open_letter({2}, frame).empty());
    for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
        Bytes changed = frame;
        changed[bit / 8] ^= 1U << bit % 8;
        EXPECT_TRUE(open_letter({1}, changed).empty());
    }
}

TEST(HistoryCall, TheLongestFitsAFrameAndIsReadOnlyInItsMeshAndOnlyUnchanged) {
    constexpr KeyNumber key = (1U << 24U) - 1;
    HistoryCall call{.record = Bytes(history_bytes_max, 7),
                     .question = {{NodeId{9}, key, 5, 5, LogIndex{1} << 36U,
                                   std::vector(voters_max, SeatedUnit{NodeId{9}, 255})}},
                     .weight = units_max,
                     .key = key};
    EXPECT_LE(write_history_call({1}, call).size(), frame_bytes_max);
    EXPECT_EQ(read_history_call({1}, write_history_call({1}, call)), call);
    call = {call.record, {},   true, true,   true, true,
            units_max,   true, 100s, {8, 9}, key,  {{NodeId{9}, KeyWrap{3}}},
            {4, 5},      {6}};
    const Bytes frame = write_history_call({1}, call);
    EXPECT_LE(frame.size(), frame_bytes_max);
    EXPECT_EQ(read_history_call({1}, frame), call);
    EXPECT_FALSE(read_history_call({2}, frame));
    for (std::size_t bit = 0; bit < 8 * frame.size(); ++bit) {
        Bytes changed = frame;
        changed[bit / 8] ^= 1U << bit % 8;
        EXPECT_FALSE(read_history_call({1}, changed));
    }
}

}  // namespace
}  // namespace emberline
