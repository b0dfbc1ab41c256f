#include "daemon/host/radio_alarms.h"

#include <gmock/gmock.h>

#include "core/transport/mac/lateness.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> alarms_after(std::initializer_list<std::pair<int, Duration>> runs) {
    Lateness lateness;
    for (const auto& [frames, each] : runs) {
        for (int count = 0; count < frames; ++count) {
            lateness.note(each);
        }
    }
    return radio_alarms({}, {.lateness = lateness.usual()}, 1);
}

TEST(RadioAlarms, TakeMostOfTheLatestFrames) {
    EXPECT_THAT(alarms_after({{8, 5ms}}), ElementsAre(HasSubstr("radio is too late")));
    EXPECT_THAT(alarms_after({{8, -2ms}}), ElementsAre(HasSubstr("early")));
    EXPECT_THAT(alarms_after({{7, 5ms}}), IsEmpty());
    EXPECT_THAT(alarms_after({{100, 5ms}, {8, -200us}}), IsEmpty());
}

TEST(RadioAlarms, IgnoreANeighbourThatNeedsTheTime) {
    EXPECT_THAT(alarms_after({{100, 1min}}), IsEmpty());
}

TEST(RadioAlarms, NameTheOneNeighbourThatStaysLate) {
    LateNeighbours late;
    for (int second = 0; second <= 20; ++second) {
        const Instant now{second * 1s};
        late.note_late(now, NodeId{7}, BootId{1}, second);
        late.note_late(now, NodeId{8}, BootId{1}, 0);                              // a replay
        late.note_late(now, NodeId{9}, static_cast<BootId>(second / 10), second);  // it keeps restarting
    }
    const auto alarms_at = [&](Duration time) {
        return radio_alarms({}, {.late = late.list(Instant{time})}, 1);
    };
    EXPECT_THAT(alarms_at(20s), ElementsAre(HasSubstr("Node 7's frames all miss")));
    EXPECT_THAT(alarms_at(4min), IsEmpty());
    late.note_timely(NodeId{7});
    EXPECT_THAT(alarms_at(20s), IsEmpty());
}

TEST(RadioAlarms, NameAComputerThatMissesItsSlots) {
    EXPECT_THAT(radio_alarms({.late_share = 0.1}, {}, 1), IsEmpty());
    EXPECT_THAT(radio_alarms({.late_share = 0.5}, {}, 1), ElementsAre(HasSubstr("computer is too late")));
}

}  // namespace
}  // namespace emberline
