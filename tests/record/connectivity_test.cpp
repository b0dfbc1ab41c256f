#include "record/connectivity.h"

#include "record/told_run.h"

namespace emberline {
namespace {

using testing::ElementsAre;

std::vector<std::size_t> connected_ids(const Scenario& scenario, TrueTime time) {
    const Connectivity connectivity{scenario};
    std::vector<std::size_t> ids;
    for (std::size_t node = 0; node < scenario.nodes.size(); ++node) {
        if (connectivity.is_connected(node, time)) {
            ids.push_back(node + 1);
        }
    }
    return ids;
}

TEST(Connectivity, ASilencedRelayCutsOffTheSmallerEnd) {
    for (const FaultKind kind : {FaultKind::crash, FaultKind::wipe, FaultKind::rollback, FaultKind::pause,
                                 FaultKind::partition, FaultKind::jam, FaultKind::mute}) {
        Scenario scenario = told_line(5, {});
        scenario.faults = {fault_on(kind, {2}, 10s, 20s)};
        EXPECT_THAT(connected_ids(scenario, 10s), ElementsAre(3, 4, 5));
        EXPECT_THAT(Connectivity{scenario}.spells(0), ElementsAre(Spell{0s, 10s}, Spell{20s, forever}));
    }
}

TEST(Connectivity, AFullDiskDisconnectsNobody) {
    Scenario scenario = told_line(3, {});
    scenario.faults = {fault_on(FaultKind::disk_full, {2}, 10s)};
    EXPECT_THAT(connected_ids(scenario, 11s), ElementsAre(1, 2, 3));
}

TEST(Connectivity, OverlappingPartitionsAllApplyAndTheLargestPieceMayBeInside) {
    Scenario scenario = told_line(6, {});
    scenario.faults = {fault_on(FaultKind::partition, {1, 2, 3, 4}, 10s),
                       fault_on(FaultKind::partition, {1, 6}, 20s)};
    EXPECT_THAT(connected_ids(scenario, 15s), ElementsAre(1, 2, 3, 4));
    EXPECT_THAT(connected_ids(scenario, 25s), ElementsAre(2, 3, 4));
}

TEST(Connectivity, AConsoleDrivesOutOfRangeAndBack) {
    Scenario scenario = told_line(3, {});
    scenario.nodes[0].moves = {{10s, {0, 0}}, {20s, {100, 0}}};
    EXPECT_THAT(Connectivity{scenario}.spells(0), ElementsAre(Spell{0s, 5s}, Spell{15s, forever}));
}

TEST(Connectivity, AListedNodeMustBothHearAndBeHeard) {
    Scenario scenario = told_line(5, {});
    const auto link = [](int from, int to, double loss) {
        return ListedLink{static_cast<NodeId>(from), static_cast<NodeId>(to), loss};
    };
    scenario.radio.links = {link(1, 2, 0.9), link(2, 3, 0), link(3, 1, 0),
                            link(3, 4, 0),   link(5, 1, 0), link(1, 5, 1)};
    EXPECT_THAT(connected_ids(scenario, 0s), ElementsAre(1, 2, 3));
}

TEST(Connectivity, WithoutAWarmUpNodesCountOnlyOnceBooted) {
    Scenario scenario = told_line(3, {});
    scenario.warmup = 0s;
    EXPECT_THAT(connected_ids(scenario, 0s), ElementsAre());
    EXPECT_THAT(connected_ids(scenario, 10s), ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace emberline
