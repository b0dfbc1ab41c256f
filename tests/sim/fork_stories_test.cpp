// More voters come back with old disks than the order bears, so two logs of one history differ.
#include <fmt/core.h>

#include "sim/stories.h"

namespace emberline {
namespace {

// What each side does besides its one command.
struct Sides {
    LogIndex more_forgotten = 0;
    LogIndex more_kept = 0;
    int views_forgotten = 0;

    friend std::ostream& operator<<(std::ostream& out, const Sides& sides) {
        return out << sides.more_forgotten << '_' << sides.more_kept << '_' << sides.views_forgotten;
    }
};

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
        send(node(2), sides.more_forgotten);
        for (int view = 0; view < sides.views_forgotten; ++view) {
            mesh.crash(node(2));
            mesh.boot(node(2));
            send(node(2), 1);
        }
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
        send(node(1), sides.more_kept);
    }

    void send(NodeId console, LogIndex count) {
        for (; count > 0; --count) {
            const Mesh::Label command = mesh.submit(console, fmt::format("at {}", mesh.now().count()));
            ASSERT_TRUE(
                mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 90s));
        }
    }

    Sides sides;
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

class ForkAndAReturningUnit : public ForkByOldDisks, public testing::WithParamInterface<Sides> {
protected:
    void SetUp() override {
        sides = GetParam();
        ForkByOldDisks::SetUp();
    }
};

TEST_P(ForkAndAReturningUnit, OnlyThatUnitHalts) {
    const std::vector<NodeId> sound = mesh.running();
    mesh.boot(gate);
    const LogIndex forgotten = mesh.delivered_count(gate);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(gate).halted; }, 90s));
    EXPECT_EQ(demand_progress(mesh, sound, 90s, {}), std::nullopt);
    EXPECT_EQ(mesh.delivered_count(gate), forgotten);
}

INSTANTIATE_TEST_SUITE_P(ForkByOldDisks, ForkAndAReturningUnit,
                         testing::Values(Sides{}, Sides{.more_forgotten = 5}, Sides{.more_kept = 5},
                                         Sides{.views_forgotten = 1}, Sides{.views_forgotten = 5}));

// No view marks the two sides, and neither does one after an order to go on of an earlier release.
class ForkAndAnEmptiedUnit : public ForkByOldDisks, public testing::WithParamInterface<Sides> {
protected:
    void SetUp() override {
        sides = GetParam();
        ForkByOldDisks::SetUp();
        emptied = mesh.running().back();
        mesh.crash(emptied);
        mesh.act(ActionKind::wipe_disk, emptied);
        mesh.cut(FaultKind::partition, {gate, emptied});
        mesh.boot(gate);
        mesh.boot(emptied);
        mesh.run_for(60s);
        ASSERT_EQ(mesh.status(emptied).tip, mesh.status(gate).tip);
        mesh.crash(gate);
        mesh.heal();
    }

    NodeId emptied{};
};

TEST_P(ForkAndAnEmptiedUnit, ThatFirstHearsTheOtherSideEndsInTheMesh) {
    mesh.run_for(90s);
    EXPECT_EQ(mesh.status(emptied).tip, mesh.status(node(1)).tip);
    EXPECT_EQ(demand_progress(mesh, mesh.running(), 90s, {}), std::nullopt);
    EXPECT_EQ(mesh.delivered(emptied), mesh.delivered(node(1)));
}

INSTANTIATE_TEST_SUITE_P(ForkByOldDisks, ForkAndAnEmptiedUnit,
                         testing::Values(Sides{}, Sides{.more_forgotten = 5}, Sides{.more_kept = 5}));

class ForkAndALaterView : public ForkAndAnEmptiedUnit {};

// It has to go back to an earlier view.
TEST_P(ForkAndALaterView, AnEmptiedUnitThatFirstHearsTheOtherSideEndsInTheMesh) {
    ASSERT_GT(mesh.status(emptied).view, mesh.status(node(1)).view);
    const LogPosition kept = mesh.status(node(1)).tip;
    mesh.run_for(90s);
    EXPECT_EQ(mesh.status(emptied).tip, kept);
    EXPECT_EQ(demand_progress(mesh, mesh.running(), 90s, {}), std::nullopt);
    EXPECT_EQ(mesh.delivered(emptied), mesh.delivered(node(1)));
}

INSTANTIATE_TEST_SUITE_P(ForkByOldDisks, ForkAndALaterView, testing::Values(Sides{.views_forgotten = 5}));

}  // namespace
}  // namespace emberline
