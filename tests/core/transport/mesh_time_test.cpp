#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline::testing {
namespace {

TEST(MeshTime, LeapsToAnOrderThatIsFarAheadButNotToAHeadStart) {
    FakeNode node{NodeId{1}};
    const Instant now{};
    const std::unique_ptr<Transport> transport = make_transport(node.context(now));
    const Stamp before = transport->mesh_time(now);

    node.known.holding.through = before + 300;
    transport->on_change(now);
    EXPECT_EQ(transport->mesh_time(now), before);

    node.known.holding.through = before + 40'000;
    transport->on_change(now);
    EXPECT_EQ(transport->mesh_time(now), before + 40'000);
}

}  // namespace
}  // namespace emberline::testing
