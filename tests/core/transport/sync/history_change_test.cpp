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

TEST(HistoryChange, ARefillMixesInNoSymbolOfALogThatItHasGivenUp) {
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
            node->view.number = 2;
        }
        mesh.write_log(log_of(2), [](std::size_t place) { return place == 0; });
        ASSERT_TRUE(mesh.run_until_all(120s, [](const FakeNode& node) { return !node.first_gap(); }));
        EXPECT_TRUE(emptied.entries == server.entries);
    }
}

}  // namespace
}  // namespace emberline::testing
