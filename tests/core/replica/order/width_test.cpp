#include "core/replica/order/width.h"

#include <gtest/gtest.h>

namespace emberline::ordering {
namespace {

using namespace std::chrono_literals;

struct Surveyor {
    explicit Surveyor(std::size_t nodes = 600, SavedWidth saved = {})
        : config{.founders = {{NodeId{1}, BootId{1}}}, .nodes_at_founding = nodes},
          width{config, store, records, saved, now} {}

    void pass(Duration time) {
        for (const Instant end = now + time; now < end; now += 1s) {
            Timers timers{now};
            width.step(timers);
        }
    }
    void measure(std::size_t hops) {
        width.measure({hops, hops, true}, true);
        pass(1s);
    }
    void hear(const Surveyor& other) {
        width.hear(other.store.notices().at(Width::key));
        pass(1s);
    }
    SavedWidth saved() {
        const WriteBatch batch = writes.take_batch().value();
        const auto& [key, value] = *batch.records.begin();
        return read_records({{key, value.value()}}, config).width;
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
    EXPECT_EQ(node.width.stretch_at_most(), 0s);
    EXPECT_TRUE(node.store.notices().empty());
    EXPECT_EQ(Surveyor(600, node.saved()).width.stretch_at_most(), 0s);
}

TEST(Width, UntilItIsKnownOnlyTheNumberOfNodesBoundsIt) {
    EXPECT_EQ(Surveyor{30}.width.stretch_at_most(), 0s);
    Surveyor node;
    node.pass(5min);
    EXPECT_GT(node.width.stretch_at_most(), 20s) << "no way leads to some voter";
    node.measure(50);
    node.pass(1min);

    Surveyor restarted{600, node.saved()};
    EXPECT_EQ(restarted.width.hops(), 48);
    EXPECT_GT(restarted.width.stretch_at_most(), 20s);
    restarted.measure(50);
    restarted.pass(3min);
    EXPECT_EQ(restarted.width.stretch_at_most(), restarted.width.stretch());
}

TEST(Width, ItLastsWhileAnyNodeMeasuresItAndThenFadesSlowly) {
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
