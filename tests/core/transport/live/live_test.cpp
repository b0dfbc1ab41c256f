#include "core/transport/live/live.h"

#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"
#include "core/transport/tuning.h"

namespace emberline::testing {
namespace {

// Each failed ballot releases a voter's whole pool again, which may be far more than its slots can carry.
TEST(Live, WhatWasReleasedTakesNoSlotsOnceItsGenerationIsRetired) {
    constexpr Stamp later = 10 * epoch_stamps;
    FakeNode node{NodeId{1}};
    node.view.source_indexes = {NodeId{2}};
    node.known.sources.resize(1);
    Neighbours neighbours{NodeId{1}, false};
    Instant now{};
    Live live{node.context(now), neighbours, Seed{1}};
    const auto next_generation = [&] {
        live.tend(now, later);
        return live.intent(now, later, true).value().generations.value().first;
    };
    node.released = {{.stamp = 5, .body = Bytes{1}}, {.stamp = later, .body = Bytes{2}}};
    live.follow_order(now, later);

    node.known.commit_point = node.known.holding = {later - 1, 1};
    EXPECT_EQ(next_generation(), short_generation_of(5));  // a neighbour may still lack it
    now += 2 * generation_keep_time;
    EXPECT_EQ(next_generation(), short_generation_of(later));
}

}  // namespace
}  // namespace emberline::testing
