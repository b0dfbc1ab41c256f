#include "cli/act/unit_rig.h"
#include "core/service/receipt/former_failures.h"

namespace emberline::act {
namespace {

constexpr std::size_t long_history = FormerFailures::kept_max + 2000;

TEST(LongHistory, IsNotHeldWhole) {
    UnitRig gate;
    for (std::size_t count = 0; count < long_history; ++count) {
        gate.add(count % 2 == 0 ? "open" : "close");
    }
    gate.status["caught_up"] = false;  // so that it gives none of them up
    gate.add("close in 60 s");
    gate.step();
    EXPECT_LT(parse_topic_state(gate.saved).value().commands.size(), long_history - 1000);
}

TEST(LongHistory, OfCommandsThatAreNotUnderstoodHidesNoEarlierClose) {
    UnitRig gate;
    gate.add("close");
    gate.add("open");
    gate.add("close");
    for (std::size_t count = 0; count < long_history; ++count) {
        gate.add("gate wiggle");
    }
    gate.step();
    EXPECT_EQ(gate.moved, std::vector<LogIndex>{3});
}

}  // namespace
}  // namespace emberline::act
