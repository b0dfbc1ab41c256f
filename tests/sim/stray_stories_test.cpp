// After a drill, every card but one is written anew from the same bundles, and the mesh is founded again.
#include <fmt/core.h>

#include "sim/past.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

struct Histories {
    int drill_commands = 0;
    int drill_restarts = 0;  // each adds views
    int fire_commands = 0;

    friend std::ostream& operator<<(std::ostream& out, const Histories& both) {
        return out << both.drill_commands << '_' << both.drill_restarts << '_' << both.fire_commands;
    }
};

class UnitLeftFromADrill : public testing::TestWithParam<Histories> {
protected:
    void SetUp() override {
        warm_up(mesh);
        for (int restart = 0; restart < GetParam().drill_restarts; ++restart) {
            mesh.crash(console);
            mesh.boot(console);
            send(1);
        }
        send(GetParam().drill_commands);
        mesh.run_for(10s);
        drill = mesh.status(stray).tip;
        std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });
        mesh.host(console).agreement() = {};
        for (const NodeId one : sound) {
            mesh.host(one).disk().folder = {.records = records_after({}, mesh.host(one).config())};
            mesh.boot(one);
        }
        mesh.run_for(40s);
        send(GetParam().fire_commands);
    }

    void send(int count) {
        for (; count > 0; --count) {
            const Mesh::Label command = mesh.submit(console, fmt::format("at {}", mesh.now().count()));
            ASSERT_TRUE(
                mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 60s));
        }
    }

    void expect_only_the_stray_to_halt() {
        EXPECT_TRUE(mesh.run_until([&] { return mesh.status(stray).halted; }, 120s));
        send(3);
        mesh.run_for(20s);
        for (const NodeId one : sound) {
            EXPECT_FALSE(mesh.status(one).halted);
            EXPECT_EQ(mesh.delivered_count(one), GetParam().fire_commands + 3U);
        }
        EXPECT_EQ(mesh.status(stray).tip, drill);
        EXPECT_THAT(mesh.status(console).alarms, Contains(HasSubstr("takes nothing from node 16,")));
    }

    Mesh mesh{field(yard_of(16), 2)};
    const NodeId console = node(1);
    const NodeId stray = node(16);
    const std::vector<NodeId> sound = nodes(1, 15);
    LogPosition drill;
};

TEST_P(UnitLeftFromADrill, IsShunnedUntilItIsEmptied) {
    mesh.boot(stray);
    expect_only_the_stray_to_halt();

    mesh.crash(stray);
    mesh.act(ActionKind::wipe_disk, stray);
    mesh.boot(stray);
    mesh.run_for(60s);
    EXPECT_EQ(mesh.delivered(stray), mesh.delivered(console));
    EXPECT_THAT(mesh.status(console).alarms, IsEmpty());
}

// Neither side's order works at first.
TEST_P(UnitLeftFromADrill, DoesNotKeepTheMeshFromResumingAfterAPowerCut) {
    mesh.run_for(5s);
    std::ranges::for_each(sound, [&](NodeId one) { mesh.crash(one); });
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.boot(one); });
    expect_only_the_stray_to_halt();

    mesh.crash(stray);
    mesh.run_for(6min);
    EXPECT_THAT(mesh.status(console).alarms, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Stray, UnitLeftFromADrill,
                         testing::Values(Histories{3, 0, 6}, Histories{6, 0, 3}, Histories{6, 0, 0},
                                         Histories{0, 0, 3}, Histories{6, 4, 0}, Histories{1, 4, 9}));

// A drill runs on spare cards in the other units, while five of the nine voters are on, and so paused.
TEST(Stray, VotersThatHaltedBesideASecondMeshResumeWithTheirOwn) {
    Mesh mesh{field(yard_of(30), 2)};
    warm_up(mesh);
    mesh.submit(node(2), "before");
    mesh.run_for(10s);
    const std::vector<NodeId> voters = mesh.status(node(2)).voters;
    const std::span paused = std::span{voters}.first(5);
    std::vector<NodeId> drill = mesh.nodes();
    std::erase_if(drill, [&](NodeId one) { return one == node(2) || std::ranges::count(voters, one) > 0; });
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });

    Agreement own_order = std::exchange(mesh.host(node(1)).agreement(), {});
    for (const NodeId one : drill) {
        mesh.host(one).disk().folder = {.records = records_after({}, mesh.host(one).config())};
        mesh.boot(one);
    }
    mesh.submit(node(1), "drill");
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(1)) == 1; }, 3min));
    std::ranges::for_each(paused, [&](NodeId one) { mesh.boot(one); });
    const auto is_halted = [&](NodeId one) { return mesh.status(one).halted; };
    ASSERT_TRUE(mesh.run_until([&] { return std::ranges::all_of(paused, is_halted); }, 5min));

    ASSERT_FALSE(mesh.run_until([&] { return !std::ranges::all_of(paused, is_halted); }, 6min));

    std::ranges::for_each(drill, [&](NodeId one) { mesh.crash(one); });
    mesh.host(node(1)).agreement() = std::move(own_order);
    std::ranges::for_each(std::span{voters}.subspan(paused.size()), [&](NodeId one) { mesh.boot(one); });
    mesh.boot(node(2));
    EXPECT_TRUE(makes_progress(mesh, 8min));
}

}  // namespace
}  // namespace emberline
