#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline::testing {
namespace {

TEST(CodedTransport, TimeLeapsToAnOrderThatIsFarAheadButNotToAHeadStart) {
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

// A host that is a process hands over a slot's frames only then, and each may move the mesh's clock a little.
TEST(CodedTransport, WhatItHearsJustAfterItShouldHaveWokenDoesNotCostItTheSlot) {
    FakeNode node{NodeId{1}};
    const std::unique_ptr<Transport> transport = make_transport(node.context(Instant{}));
    const Instant wake = transport->next_deadline().value();
    transport->on_change(wake + std::chrono::microseconds{20});
    EXPECT_EQ(transport->next_deadline(), wake);
}

TEST(CodedTransport, AStalledOrderIsOfferedTheSolvedMessagesOnceMore) {
    FakeNode node{NodeId{1}};
    node.view.source_indexes = {NodeId{2}};
    node.known.sources.resize(1);
    const Instant start{};
    const std::unique_ptr<Transport> transport = make_transport(node.context(start));
    const std::vector<Message> solved{{.stamp = 5, .body = Bytes(3 * fragment_bytes, 7)}};
    node.released = solved;
    node.waiting = 1;
    transport->on_change(start);
    node.heard.clear();
    transport->on_change(start + std::chrono::seconds{1});
    EXPECT_TRUE(node.heard.empty());

    transport->on_change(start + std::chrono::seconds{10});
    transport->on_change(start + std::chrono::seconds{20});
    EXPECT_EQ(node.heard, solved);
}

}  // namespace
}  // namespace emberline::testing
