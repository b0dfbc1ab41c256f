// The voters' cards are copied, the field runs with no command, and the copies are put back. The other relays
// return from a view that the mesh has lost.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

class RestoredVoters : public testing::Test {
protected:
    void SetUp() override {
        warm_up(mesh);
        ASSERT_TRUE(makes_progress(mesh));
        mesh.run_for(5s);
        const std::vector<NodeId> voters = mesh.status(console).voters;
        for (const NodeId one : mesh.nodes()) {
            (one == console || std::ranges::count(voters, one) > 0 ? restored : others).push_back(one);
        }
    }

    void switch_off(const std::vector<NodeId>& units) {
        std::ranges::for_each(units, [&](NodeId one) { mesh.crash(one); });
    }

    void switch_on(const std::vector<NodeId>& units) {
        std::ranges::for_each(units, [&](NodeId one) { mesh.boot(one); });
    }

    // It leaves every unit off.
    void hold_drill(int boots) {
        switch_off(mesh.nodes());
        std::ranges::for_each(restored, [&](NodeId one) { mesh.act(ActionKind::copy_disk, one); });
        for (; boots > 0; --boots) {
            switch_on(mesh.nodes());
            mesh.run_for(40s);
            lost_view = mesh.status(others.front()).view;
            switch_off(mesh.nodes());
        }
        std::ranges::for_each(restored, [&](NodeId one) { mesh.act(ActionKind::restore_disk, one); });
    }

    void resume_in(ViewNumber view) {
        switch_on(restored);
        ASSERT_TRUE(makes_progress(mesh, 90s));
        while (mesh.status(console).view < view) {
            switch_off({restored.back()});
            switch_on({restored.back()});
            mesh.run_for(30s);
        }
    }

    static constexpr NodeId console = node(1);
    Mesh mesh{field(yard_of(13), 1)};
    std::vector<NodeId> restored;
    std::vector<NodeId> others;
    ViewNumber lost_view = 0;
};

TEST_F(RestoredVoters, TheOtherRelaysWaitForNoPulseOfTheirOwnOrder) {
    hold_drill(1);
    resume_in(lost_view + 1);
    switch_on(others);
    mesh.run_for(20s);
    for (const NodeId one : others) {
        EXPECT_EQ(mesh.delivered_count(one), mesh.delivered_count(console));
    }
}

TEST_F(RestoredVoters, ADrillOfManyPowerCutsDoesNotStopTheMesh) {
    hold_drill(20);
    resume_in(0);
    switch_on(others);
    mesh.run_for(3min);
    EXPECT_LT(mesh.status(console).view, lost_view);
    EXPECT_TRUE(mesh.status(others.front()).halted);
    switch_off(others);
    EXPECT_TRUE(makes_progress(mesh));
}

TEST_F(RestoredVoters, OpenBugRelaysRejoinAViewOfTheSameNumber) {
    hold_drill(1);
    resume_in(lost_view);
    ASSERT_EQ(mesh.status(console).view, lost_view);
    switch_on(others);
    expect_open_bug([&] { EXPECT_TRUE(makes_progress(mesh, 4min)); });  // known issue: restored-cards
}

TEST_F(RestoredVoters, OpenBugTheMeshResumesThoughTheyAreOnWhenItStarts) {
    hold_drill(1);
    switch_on(mesh.nodes());
    expect_open_bug([&] { EXPECT_TRUE(makes_progress(mesh, 4min)); });  // known issue: restored-cards
}

}  // namespace
}  // namespace emberline
