#include "core/replica/timeline/width.h"

#include <gtest/gtest.h>

namespace emberline::ordering {
namespace {

using namespace std::chrono_literals;

struct Surveyor {
    explicit Surveyor(std::size_t nodes = 600, std::uint64_t saved = 0)
        : config{.founders = {{NodeId{1}, BootId{1}}}, .nodes_at_founding = nodes},
          width{config, store, records, saved, now} {}

    void pass(Duration time) {
        for (const Instant end = now + time; now < end; now += 1s) {
            Timers timers{now};
            width.step(timers);
        }
    }
    void measure(std::size_t hops) {
        width.measure(hops);
        pass(1s);
    }
    void hear(const Surveyor& other) {
        width.hear(other.store.notices().at(Width::key));
        pass(1s);
    }
    std::uint64_t saved() {
        const WriteBatch batch = writes.take_batch().value();
        const auto& [key, value] = *batch.records.begin();
        return read_records({{key, value.value()}}, config).width_steps;
    }

    Instant now;
    NodeConfig config;
    GossipStore store;
    WriteQueue writes;
    RecordKeeper records{writes};
    Width width;
};

TEST(Width, AUsualFieldHasNoStretchAndNoNotice) {
    Surveyor node;
    node.measure(usual_hops);
    node.pass(1h);
    node.width.raise_to(usual_hops);
    node.pass(1h);
    EXPECT_EQ(node.width.stretch(), 0s);
    EXPECT_TRUE(node.store.notices().empty());
}

TEST(Width, AFloodRaisesItAtOnceAndThroughARestartButNotPastTheNumberOfNodes) {
    Surveyor node;
    node.width.raise_to(60);
    node.width.raise_to(114);
    node.width.raise_to(50);
    node.pass(1s);
    EXPECT_EQ(node.width.hops(), 113);
    EXPECT_EQ(Surveyor(600, node.saved()).width.hops(), 113);

    Surveyor few{30};
    few.width.raise_to(114);
    few.pass(1s);
    EXPECT_EQ(few.width.stretch(), 0s);
}

TEST(Width, WhatOnlyAFloodHasShownFadesAndTheNextFloodRaisesItAgain) {
    Surveyor node;
    node.width.raise_to(114);
    node.pass(3h);
    ASSERT_EQ(node.width.hops(), usual_hops);
    node.width.raise_to(60);
    node.pass(1s);
    EXPECT_EQ(node.width.hops(), 58);
}

TEST(Width, LastsWhileAnyNodeMeasuresItAndThenFadesSlowly) {
    Surveyor end;
    Surveyor middle;
    end.measure(114);
    middle.measure(60);
    for (int minute = 0; minute < 60; ++minute) {
        middle.hear(end);
        end.pass(1min);
        middle.pass(1min);
        ASSERT_EQ(middle.width.hops(), 113);
    }
    middle.pass(11min);
    EXPECT_EQ(middle.width.hops(), 103);
    middle.pass(2h);
    EXPECT_EQ(middle.width.hops(), 58);
}

TEST(Width, NoNoticeLowersItAndAMalformedOneIsRefused) {
    Surveyor node;
    node.measure(114);
    EXPECT_TRUE(node.width.hear({Width::key, 3200}));
    EXPECT_FALSE(node.width.hear({Width::key, 3231}));
    EXPECT_FALSE(node.width.hear({Width::key, 3220, {1}}));
    node.pass(1s);
    EXPECT_EQ(node.width.hops(), 113);
}

}  // namespace
}  // namespace emberline::ordering
