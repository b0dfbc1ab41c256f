#include "core/time/clock_handshake.h"

#include <gtest/gtest.h>

#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Instant now{1h};

struct Unit {
    explicit Unit(std::uint64_t number, Stamp mesh_time = 1000) : boot{number} {
        clock.observe(now, mesh_time);
    }

    Bytes hello() {
        BitWriter out;
        handshake.write(now, out);
        return std::move(out).take();
    }
    void hear(BootId sender, const Bytes& hello) {
        BitReader in{hello};
        handshake.hear(now, sender, in, 1);
    }
    void hear(Unit& sender) { hear(sender.boot, sender.hello()); }

    BootId boot;
    OwnClock clock{boot};
    ClockHandshake handshake{clock, Seed{1}};
};

class Handshake : public testing::Test {
protected:
    Handshake() { console.clock.coin(); }

    Unit console{1};
    Unit relay{2};
};

TEST_F(Handshake, ANameIsTakenOnlyFromAHelloThatEchoesOnesOwn) {
    relay.hear(console);
    EXPECT_EQ(relay.clock.lag_of(console.clock.name()), std::nullopt);
    EXPECT_TRUE(relay.handshake.hello_due());
    console.hear(relay);
    relay.hear(console);
    EXPECT_EQ(relay.clock.name(), console.clock.name());
}

// It waits for the next hello that it hears, and a relay says one every 36 s.
TEST_F(Handshake, OpenBugAQuestionThatWasLostIsAskedAgain) {
    relay.hear(console);
    relay.hello();
    ASSERT_TRUE(relay.handshake.awaits_echo());
    expect_open_bug([&] { EXPECT_TRUE(relay.handshake.hello_due()); });  // known issue: clock-unshared
}

TEST_F(Handshake, ARecordedEchoCountsForNoneOfAMillionOtherBoots) {
    console.hear(relay);
    const Bytes recorded = console.hello();
    for (std::uint64_t boot = 3; boot < 1'000'003; ++boot) {
        Unit later{boot};
        later.hear(console.boot, recorded);
        ASSERT_FALSE(later.clock.rank()) << boot;
    }
}

TEST_F(Handshake, ANeighbourThatWasHeardBeforeAStepGetsNoEcho) {
    console.hear(relay);
    console.clock.observe(now, 5000);
    console.clock.coin();
    relay.hear(console);
    EXPECT_FALSE(relay.clock.rank());
}

TEST_F(Handshake, AnEchoThatStepsItsHearerDoesNotCount) {
    console.hear(relay);
    relay.clock.observe(now, 5000);
    relay.hear(console);
    EXPECT_FALSE(relay.clock.rank());
}

TEST_F(Handshake, TwoEchoesByOthersAreEnough) {
    const Bytes question = relay.hello();
    console.hear(relay.boot, question);
    const Bytes echo = console.hello();
    console.hear(relay.boot, question);
    for (const BootId other : {BootId{3}, BootId{4}}) {
        EXPECT_TRUE(console.handshake.hello_due());
        console.hear(other, echo);
    }
    EXPECT_FALSE(console.handshake.hello_due());
}

TEST_F(Handshake, ADeafNeighbourGetsFewEchoesAndHoldsUpNoOther) {
    for (int round = 0; round < 20; ++round) {
        console.hear(relay);
        console.hello();
    }
    console.hear(relay);
    EXPECT_GE(console.handshake.hello_due(), now + 10s);
    Unit other{3};
    console.hear(other);
    EXPECT_LT(console.handshake.hello_due().value(), now + 1s);
}

TEST_F(Handshake, TheOlderNameWinsAndPassesToAllThatHadTheYounger) {
    Unit young{3, 1000 + rank_ticks};
    young.clock.coin();
    young.hear(relay);
    relay.hear(young);
    const ClockName first = relay.clock.name();
    console.hear(young);
    young.hear(console);
    relay.hear(young);
    EXPECT_EQ(relay.clock.name(), OwnClock::private_name(console.boot, 0));
    EXPECT_EQ(relay.clock.lag_of(first), 0);
}

TEST(OwnClock, AStepChangesTheNameAndIsMeasured) {
    OwnClock clock{BootId{1}};
    clock.observe(now, 1000);
    clock.coin();
    const ClockName first = clock.name();
    clock.observe(now + 100 * stamp_tick, 1600);
    clock.observe(now + 200 * stamp_tick, 1750);
    EXPECT_NE(clock.name(), first);
    EXPECT_EQ(clock.lag_of(first), 550);
}

TEST(OwnClock, DaysOfFollowingAFasterCrystalAreNoStep) {
    OwnClock clock{BootId{1}};
    for (Duration passed{}; passed < 72h; passed += 1s) {
        clock.observe(now + passed, (passed + passed / 10'000) / stamp_tick);
    }
    EXPECT_EQ(clock.steps(), 0);
}

TEST(OwnClock, SmallMovesInQuickSuccessionAreAStep) {
    OwnClock clock{BootId{1}};
    for (const Stamp moves : {0, 1, 2}) {
        clock.observe(now, moves * (clock_step_min - 1));
    }
    EXPECT_EQ(clock.steps(), 1);
}

TEST(OwnClock, ASecondAfterAnHoursFreezeIsAStep) {
    OwnClock clock{BootId{1}};
    clock.observe(now, 0);
    clock.observe(now + 1h, 3601s / stamp_tick);
    EXPECT_EQ(clock.steps(), 1);
}

}  // namespace
}  // namespace emberline
