// More voters come back with old disks than the order bears, so two logs of one history differ.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

// A gate has done "open" on the side that is forgotten. The rest give its index to "close".
class ForkByOldDisks : public testing::Test {
protected:
    void SetUp() override {
        warm_up(mesh);
        mesh.run_for(20s);
        const std::vector<NodeId> voters = mesh.status(node(1)).voters;
        const LogIndex kept = mesh.delivered_count(node(1));
        gate = voters[0];
        std::map<NodeId, decltype(SimulatedDisk::folder)> backups;
        std::vector<NodeId> apart{gate, node(2)};
        for (const NodeId voter : std::span{voters}.subspan(1, 4)) {
            backups[voter] = mesh.host(voter).disk().folder;
            apart.push_back(voter);
        }
        for (const NodeId one : mesh.running()) {
            if (std::ranges::count(apart, one) == 0) {
                mesh.crash(one);
            }
        }
        mesh.submit(node(2), {.payload = {'o'}, .targets = {gate}});
        ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) > kept; }, 90s));
        mesh.call(gate, [&](Node& target, Instant now) {
            ASSERT_TRUE(target.report_outcome(now, kept + 1, Outcome::failed, "jammed"));
        });
        mesh.run_for(5s);
        std::ranges::for_each(apart, [&](NodeId one) { mesh.crash(one); });
        for (const auto& [voter, backup] : backups) {
            mesh.host(voter).disk().folder = backup;
        }
        mesh.host(node(1)).agreement().give_up_after(kept);
        for (const NodeId one : mesh.nodes()) {
            if (one != gate && one != node(2)) {
                mesh.boot(one);
            }
        }
        mesh.run_for(90s);
        mesh.submit(node(1), {.payload = {'c'}, .targets = {gate}});
        ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(1)) == kept + 1; }, 90s));
    }

    Mesh mesh{field(yard_of(24), 2)};
    NodeId gate{};
};

TEST_F(ForkByOldDisks, NoReceiptCrossesIt) {
    mesh.boot(gate);
    mesh.run_for(60s);
    mesh.call(node(1), [](Node& console, Instant now) { console.want_census(now, true); });
    mesh.run_for(60s);
    mesh.call(node(1), [&](Node& console, Instant now) {
        EXPECT_EQ(console.commands(1).at(0).progress.receipts.at(0).state, ReceiptState::unknown);
        EXPECT_EQ(console.unit(now, gate).last_command.value().receipt, ReceiptState::unknown);
    });
}

// No view marks the two sides, and neither does one after an order to go on of an earlier release.
TEST_F(ForkByOldDisks, OpenBugAnEmptiedUnitThatFirstHearsTheOtherSideEndsInTheMesh) {
    const NodeId emptied = mesh.running().back();
    mesh.crash(emptied);
    mesh.act(ActionKind::wipe_disk, emptied);
    mesh.cut(FaultKind::partition, {gate, emptied});
    mesh.boot(gate);
    mesh.boot(emptied);
    mesh.run_for(60s);
    ASSERT_EQ(mesh.status(emptied).tip, mesh.status(gate).tip);
    mesh.crash(gate);
    mesh.heal();
    mesh.run_for(90s);
    expect_open_bug([&] { EXPECT_EQ(mesh.status(emptied).tip, mesh.status(node(1)).tip); });
}

}  // namespace
}  // namespace emberline
