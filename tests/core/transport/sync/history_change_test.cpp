#include <gtest/gtest.h>

#include "core/transport/sync/repair_mesh.h"

namespace emberline::testing {
namespace {

using namespace std::chrono_literals;

std::vector<Bytes> log_of(std::uint64_t history) {
    std::vector<Bytes> entries;
    for (std::uint64_t entry = 0; entry < 200; ++entry) {
        entries.push_back(random_bytes(1000 * history + entry, 150));
    }
    return entries;
}

TEST(HistoryChange, ARefillMixesInNoSymbolOfTheHistoryThatItLeft) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        RepairMesh mesh(2, 1, Seed{seed});
        FakeNode& server = mesh.node(0);
        FakeNode& emptied = mesh.node(1);
        mesh.set_hello_interval(2s);
        server.view.number = 3;
        mesh.write_log(log_of(1), [](std::size_t place) { return place == 0; });
        ASSERT_TRUE(mesh.run_until_all(60s, [&](const FakeNode&) { return !emptied.entries.empty(); }));
        mesh.run_for(500ms);
        ASSERT_TRUE(emptied.first_gap());

        for (FakeNode* node : {&server, &emptied}) {
            node->entries.clear();
            node->lose_entry(1);
            node->view.number += go_on_view_step;
        }
        mesh.write_log(log_of(2), [](std::size_t place) { return place == 0; });
        ASSERT_TRUE(mesh.run_until_all(120s, [](const FakeNode& node) { return !node.first_gap(); }));
        EXPECT_TRUE(emptied.entries == server.entries);
    }
}

// The lost unit's checkpoint is brief, and would come first.
TEST(HistoryChange, ANodeThatHearsBothTakesTheHistoryThatWentOn) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        RepairMesh mesh(5, 1, Seed{seed});
        FakeNode& sleeper = mesh.node(2);
        FakeNode& lost = mesh.node(4);
        mesh.set_hello_interval(1s);
        for (const std::size_t place : {1, 3, 4}) {
            mesh.set_deaf(place, true);
        }
        mesh.node(0).view.number = go_on_view_step + 3;
        mesh.node(0).checkpoint_bytes = 3000;
        sleeper.view.number = lost.view.number = 3;
        sleeper.refuses_checkpoints = lost.refuses_checkpoints = true;
        mesh.run_for(5s);
        lost.advance_to(1000);
        mesh.set_deaf(4, false);
        sleeper.refuses_checkpoints = false;
        ASSERT_TRUE(mesh.run_until_all(60s, [&](const FakeNode&) { return sleeper.adoptions > 0; }));
        EXPECT_EQ(sleeper.view.number, mesh.node(0).view.number);
    }
}

TEST(HistoryChange, ANodeThatCannotFollowThatHistoryCatchesUpInItsOwn) {
    RepairMesh mesh(5, 1);
    mesh.set_hello_interval(1s);
    mesh.node(0).view.number = go_on_view_step + 3;
    mesh.node(2).view.number = mesh.node(4).view.number = 3;
    for (const std::size_t place : {0, 1, 3, 4}) {
        mesh.set_deaf(place, true);
    }
    mesh.run_for(5s);
    mesh.node(4).advance_to(1000);
    mesh.set_deaf(4, false);
    EXPECT_TRUE(mesh.run_until_all(30s, [&](const FakeNode&) { return mesh.node(2).tip().index == 1000; }));
}

}  // namespace
}  // namespace emberline::testing
