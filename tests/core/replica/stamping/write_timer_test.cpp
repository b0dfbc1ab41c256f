#include "core/replica/stamping/write_timer.h"

#include <gtest/gtest.h>

namespace emberline::ordering {
namespace {

using namespace std::chrono_literals;

// A console that always has something to save, and stamps whenever it may.
class WriteTimerTest : public testing::Test {
protected:
    // Gives how long a clock had to stand for that write.
    Duration write(Duration usual, Duration if_unhurried) {
        writes.put("record", {});
        const WriteBatch batch = writes.take_batch().value();
        const std::optional<Instant> due = std::exchange(first_due, std::nullopt);
        unhurried += batch.is_hurried ? 0 : 1;
        for (const Instant end = now + (batch.is_hurried ? usual : if_unhurried); now < end; now += 10ms) {
            update();
            if (timer.can_foresee() && !first_due) {
                first_due = now + timer.lead(now) * stamp_tick;
                timer.expect_message();
                ++stamps;
            }
        }
        writes.on_durable(batch.id);
        update();
        return std::max(now - due.value_or(now), Duration{});
    }
    Duration write(Duration time) { return write(time, time); }
    void write_quickly_for(Duration time) {
        for (const Instant end = now + time; now < end;) {
            write(10ms);
        }
    }
    void update() {
        Timers timers{now};
        timer.update(timers, others_wait);
    }

    WriteQueue writes;
    RecordKeeper records{writes};
    WriteTimer timer{records};
    Instant now;
    bool others_wait = true;
    std::optional<Instant> first_due;  // of the stamps in the open batch
    int stamps = 0;
    int unhurried = 0;
};

TEST_F(WriteTimerTest, ASlowCardIsTidiedNowAndThenWhileNoStampWaits) {
    for (int count = 0; count < 3; ++count) {
        write(2400ms);
    }
    stamps = unhurried = 0;
    for (int count = 0; count < 200; ++count) {
        ASSERT_LE(write(2400ms, 6s), 200ms) << count;
        ASSERT_LE(timer.lead(now) * stamp_tick, 2400ms) << count;
    }
    EXPECT_EQ(unhurried, 3);
    EXPECT_GE(stamps, 190);
}

TEST_F(WriteTimerTest, AQuickCardIsNeverHurried) {
    write_quickly_for(2s);
    EXPECT_EQ(unhurried, 200);
    EXPECT_EQ(timer.lead(now), 0);
}

TEST_F(WriteTimerTest, AStallIsAllowedForDuringTwoMinutes) {
    write(3500ms);
    write_quickly_for(110s);
    EXPECT_LE(write(3500ms), 200ms);
    write_quickly_for(121s);
    EXPECT_EQ(timer.lead(now), 0);
}

TEST_F(WriteTimerTest, OneStallIsNotCountedTwice) {
    write_quickly_for(1s);
    write(3500ms);
    for (int count = 0; count < 3; ++count) {
        write(10ms);
        EXPECT_LE(first_due.value_or(now), now + 3500ms) << count;
    }
}

TEST_F(WriteTimerTest, ACardThatTurnsSlowHoldsClocksUpOnce) {
    write_quickly_for(1s);
    write(2s);
    for (int count = 0; count < 5; ++count) {
        // The first has what was stamped as the card turned slow.
        EXPECT_LE(write(2s), count == 0 ? 4s : 200ms) << count;
    }
}

TEST_F(WriteTimerTest, ALoneSourceAllowsForNoStall) {
    others_wait = false;
    write(3500ms);
    write_quickly_for(1s);
    EXPECT_EQ(timer.lead(now), 0);
}

TEST_F(WriteTimerTest, APauseOfTheProcessIsNoStallOfTheCard) {
    writes.put("record", {});
    const WriteId paused = writes.take_batch().value().id;
    update();
    now += 3s;
    update();
    writes.on_durable(paused);
    update();
    write_quickly_for(1s);
    EXPECT_EQ(timer.lead(now), 0);
}

}  // namespace
}  // namespace emberline::ordering
