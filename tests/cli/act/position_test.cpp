// What `act` says of a position that a sensor, or another program, knows better.
#include "cli/act/unit_rig.h"

namespace emberline::act {
namespace {

TEST(PostedState, OutlivesRestartsOfActAndOfItsNodeUntilTheNextMove) {
    UnitRig gate;
    gate.add("close");
    gate.step();
    gate.posted = "open";
    gate.step_at({5});
    for (const auto restart : {&UnitRig::restart, &UnitRig::restart_node}) {
        (gate.*restart)();
        gate.step_at({gate.now_s + 30});
        EXPECT_EQ(gate.state, "open");
    }
    gate.posted = "jammed";
    gate.add("close");
    gate.step();
    EXPECT_EQ(std::pair(gate.moves, gate.state_reported), std::pair(Words(2, "close"), std::string{"close"}));
}

// Each reading takes a second.
class Sensor : public testing::Test, public UnitRig {
protected:
    Sensor() {
        sense = [this] {
            on_reading();
            return ++now_s < closes_s ? "open" : "Closed";
        };
        restart();
    }

    double closes_s = 1000;
    std::function<void()> on_reading = [] {};
};

TEST_F(Sensor, AMoveIsDoneOnlyOnceItAgrees) {
    closes_s = 12;
    add("close");
    step();
    EXPECT_EQ(std::tuple(reports, state_reported, now_s), std::tuple(Words{"1 done"}, "Closed", 12));
}

TEST_F(Sensor, AMoveFailsIfItNeverAgrees) {
    add("close");
    step();
    EXPECT_EQ(std::tuple(reports, state_reported, now_s),
              std::tuple(Words{"1 sensor says open"}, "open", 30));
}

TEST_F(Sensor, AGateThatIsOpenedByHandSaysSoAndIsNotMoved) {
    closes_s = 0;
    add("close");
    step();
    closes_s = 1000;
    step_at({10});
    EXPECT_EQ(std::pair(moves, state), std::pair(Words{"close"}, std::string{"open"}));
}

TEST_F(Sensor, ACloseDoesNotWaitForAnOpenThatJams) {
    closes_s = 0;
    on_reading = [&] {
        if (now_s == 3) {
            add("close");
        }
    };
    add("open");
    step();
    step();
    EXPECT_EQ(reports, (Words{"1 sensor says Closed", "2 done"}));
    EXPECT_LT(now_s, 7);
}

}  // namespace
}  // namespace emberline::act
