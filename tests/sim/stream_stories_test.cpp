// A region that was cut off refills together, with a console among its nodes.
#include "sim/stories.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// The truck and the relays that do not vote have just missed 600 commands.
class HealedRegion : public testing::Test {
protected:
    HealedRegion() {
        warm_up(mesh);
        std::vector<NodeId> region{truck};
        const std::vector<NodeId> voters = mesh.status(post).voters;
        for (const NodeId relay : nodes(3, 16)) {
            if (std::ranges::count(voters, relay) == 0) {
                region.push_back(relay);
            }
        }
        mesh.cut(FaultKind::partition, region);
        Random random{Seed{1}};
        for (LogIndex sent = 0; sent < missed; ++sent) {
            Bytes payload(180);
            std::ranges::generate(payload, [&] { return static_cast<std::uint8_t>(random.below(256)); });
            mesh.submit(post, Submission{.payload = payload});
            mesh.run_for(100ms);
        }
        mesh.run_for(10s);
    }

    bool is_accepted(Mesh::Label command) const {
        return mesh.submitted().at(command).accepted_at.has_value();
    }

    static constexpr LogIndex missed = 600;
    NodeId post = node(1);
    NodeId truck = node(2);
    Mesh mesh{field(yard_of(16), 2)};
};

TEST_F(HealedRegion, NobodyWaitsForItsConsoleUntilItHasRefilled) {
    const Mesh::Label command = mesh.submit(truck, "open gate 7");
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(truck) > missed * 3 / 4; }, 30s));
    EXPECT_FALSE(is_accepted(command));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(truck) >= missed; }, 30s));
    EXPECT_TRUE(mesh.run_until([&] { return is_accepted(command); }, 8s));
}

TEST_F(HealedRegion, TheRegionsConsoleSendsAnUrgentCommandMeanwhile) {
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(truck) > 0; }, 30s));
    const Mesh::Label command = mesh.submit(truck, Submission{.payload = Bytes(20, 'u'), .urgent = true});
    EXPECT_TRUE(mesh.run_until([&] { return is_accepted(command); }, 8s));
    EXPECT_LT(mesh.delivered_count(truck), missed);
}

TEST_F(HealedRegion, TheRegionsConsoleSendsACommandThatWouldExpireMeanwhile) {
    mesh.heal();
    const Mesh::Label command = mesh.submit(truck, Submission{.payload = Bytes(20, 'e'), .expiry = 8s});
    EXPECT_TRUE(mesh.run_until([&] { return is_accepted(command); }, 10s));
    EXPECT_LT(mesh.delivered_count(truck), missed);
}

}  // namespace
}  // namespace emberline
