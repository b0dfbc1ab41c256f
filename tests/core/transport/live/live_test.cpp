#include "core/transport/live/live.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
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

// A silence would bring a NACK too, but the neighbours of a stuck node keep talking. Here a collection that
// is not yet due excuses the silence.
TEST(Live, AStuckNodeAsksForALackThatItsBacklogHides) {
    const auto asks = [](bool lacks) {
        FakeNode node{NodeId{1}};
        node.view.source_indexes = {NodeId{2}};
        node.known.sources.resize(1);
        node.released = {{.stamp = 5, .body = Bytes{1}}};
        node.waiting = 1;
        node.lacks = lacks;
        Neighbours neighbours{NodeId{1}, false};
        Instant now{};
        Live live{node.context(now), neighbours, Seed{1}};
        live.expect({.patience = std::chrono::minutes{1}});
        for (int second = 0; second < 10; ++second) {
            now += std::chrono::seconds{1};
            live.follow_order(now, 5);
            live.tend(now, 5);
            std::ignore = live.intent(now, 5, true);
        }
        return live.report(now, 5).is_nacking_full_report();
    };
    EXPECT_TRUE(asks(true));
    EXPECT_FALSE(asks(false));
}

TEST(Live, TheHundredWhoHearAHillPayForItsFrameOnce) {
    FakeNode node{NodeId{1}};
    node.known.commit_point = node.known.holding = {1, 1};
    Neighbours neighbours{NodeId{1}, false};
    Live live{node.context(Instant{}), neighbours, Seed{1}};
    const Hello hill{.links = {strong_link(NodeId{3}, {})}, .hearing = Hearing::swamped};
    const float before = live.budget().balance();
    live.note_frame({.index = hear_hello_from(neighbours, NodeId{2}, hill)});
    EXPECT_NEAR(100 * (before - live.budget().balance()), 1, 0.1);
}

struct NoRider final : Piggyback {
    void write(Slot /*slot*/, std::size_t /*items_max*/, BitWriter& /*out*/) const override {}
    void on_ridden(Slot /*slot*/, std::size_t /*items_max*/) override {}
    void hear(Incoming& /*frame*/) override {}
};

TEST(Live, ALightFloodsFrameLeavesASlowRadioTimeToTurnRound) {
    const auto time_left = [](Duration turnaround) {
        constexpr Slot slot = 1000;
        FakeNode node{NodeId{1}};
        node.config.radio.turnaround = turnaround;
        node.counts[0] = 0;
        for (int source = 0; source < 40; ++source) {
            node.view.source_indexes.push_back(static_cast<NodeId>(2 + source));
            node.known.sources.push_back({.clock = slot - source * clock_step});
        }
        node.released = {{.stamp = slot - 1, .body = Bytes(200, 1)}};
        Neighbours neighbours{NodeId{1}, false};
        const Instant now{};
        Live live{node.context(now), neighbours, Seed{1}};
        NoRider rider;
        live.set_rider(rider);
        live.expect({.patience = std::chrono::seconds{4}});
        live.follow_order(now, slot);
        live.tend(now, slot);
        const Origin origin{.node = NodeId{1}, .slot = slot};
        BitWriter out;
        live.write_data(now, origin, {}, live.intent(now, slot, false).value().generations.value(), out);
        return stamp_tick -
               air_time(frame_bytes_max - body_bytes_max(origin, LabelForm::tiny) + out.bytes().size());
    };
    constexpr Duration slow{500};
    EXPECT_LT(time_left(radio_turnaround), slow);
    EXPECT_GT(time_left(slow), slow);
}

TEST(Live, APoolThatIsReleasedAgainTakesNoMoreSlots) {
    const auto frames_after = [](int releases) {
        FakeNode node{NodeId{1}};
        node.view.source_indexes = {NodeId{2}};
        node.known.sources.resize(1);
        Neighbours neighbours{NodeId{1}, false};
        const Instant now{};
        Live live{node.context(now), neighbours, Seed{1}};
        NoRider rider;
        live.set_rider(rider);
        for (int release = 0; release < releases; ++release) {
            node.released = {{.stamp = 5, .body = Bytes{1}}};
            live.follow_order(now, 5);
        }
        int frames = 0;
        for (auto intent = live.intent(now, 5, false); intent && intent->generations && frames < 100;
             intent = live.intent(now, 5, false)) {
            BitWriter out;
            live.write_data(now, {.node = NodeId{1}, .slot = 5}, {}, intent->generations.value(), out);
            ++frames;
        }
        return frames;
    };
    EXPECT_GT(frames_after(1), 0);
    EXPECT_EQ(frames_after(10), frames_after(1));
}

}  // namespace
}  // namespace emberline::testing
