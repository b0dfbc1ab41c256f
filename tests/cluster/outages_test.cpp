#include "cluster/run/outages.h"

#include <gmock/gmock.h>

namespace emberline::cluster {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;

constexpr NodeId one{1};
constexpr NodeId two{2};

Outages after(std::initializer_list<trace::Row> rows) {
    Outages outages;
    for (const trace::Row& row : rows) {
        outages.see(row);
    }
    return outages;
}

auto is_fault(TrueTime at, TrueTime until, FaultKind kind, const std::vector<NodeId>& nodes) {
    return FieldsAre(at, until, kind, nodes, Duration::zero(), Duration::zero());
}

TEST(Outages, TheScenariosOwnBootsAreNone) {
    const Outages outages = after({trace::Booted{0s, one}, trace::Found{1s, one}, trace::Booted{9s, one}});
    EXPECT_THAT(outages.faults(60s), testing::IsEmpty());
    EXPECT_EQ(outages.boots_by(one, 8s), 1);
    EXPECT_EQ(outages.boots_by(one, 9s), 2);
}

TEST(Outages, ASilenceIsAPauseThatNodesShare) {
    EXPECT_THAT(after({trace::Lost{5s, one}, trace::Lost{5s, two}, trace::Found{8s, one},
                       trace::Found{8s, two}, trace::Lost{20s, two}})
                    .faults(60s),
                ElementsAre(is_fault(5s, 8s, FaultKind::pause, {one, two}),
                            is_fault(20s, forever, FaultKind::pause, {two})));
}

TEST(Outages, ASilenceThatABootEndsIsACrashOrAWipe) {
    EXPECT_THAT(
        after({trace::Booted{9s, one, false, false}, trace::Booted{9s, two, false, true},
               trace::Lost{5s, one}, trace::Lost{5s, two}, trace::Found{10s, one}, trace::Found{10s, two}})
            .faults(60s),
        ElementsAre(is_fault(5s, 9s, FaultKind::crash, {one}), is_fault(5s, 9s, FaultKind::wipe, {two})));
}

TEST(Outages, AWipeCountsEvenIfTheMediumNeverMissedTheNode) {
    EXPECT_THAT(after({trace::Booted{9s, one, false, true}}).faults(60s),
                ElementsAre(is_fault(9s - 1us, 9s, FaultKind::wipe, {one})));
}

TEST(Outages, AnOldProcessThatIsMissedAfterItsSuccessorsBootMakesNoPause) {
    EXPECT_THAT(after({trace::Booted{9s, one, false, true}, trace::Lost{10s, one}, trace::Found{11s, one},
                       trace::Lost{20s, one}, trace::Found{22s, one}})
                    .faults(60s),
                ElementsAre(is_fault(9s - 1us, 9s, FaultKind::wipe, {one}),
                            is_fault(20s, 22s, FaultKind::pause, {one})));
}

}  // namespace
}  // namespace emberline::cluster
