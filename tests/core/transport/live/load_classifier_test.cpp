#include "core/transport/live/load_classifier.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

struct LoadClassifierStory : ::testing::Test {
    LoadClassifier load_classifier_of(Role role) {
        node.config.role = role;
        return {node.context(now), neighbours, nack_timer};
    }

    void load(LoadClassifier& load_classifier, int fragments_a_second, bool own) {
        for (int fragment = 0; fragment < 10 * fragments_a_second; ++fragment) {
            load_classifier.count(now += Duration{1s} / fragments_a_second, 1, own);
        }
        load_classifier.update(now, false, 0);
    }

    void stand_among(int others, bool mobile) {
        for (int other = 0; other < others; ++other) {
            hear_hello_from(neighbours, static_cast<NodeId>(2 + other), {.mobile = mobile});
        }
        std::ignore = neighbours.review(now);
    }

    Instant now;
    testing::FakeNode node{NodeId{1}};
    Neighbours neighbours{NodeId{1}, false};
    NackTimer nack_timer;
};

TEST_F(LoadClassifierStory, AQuietConsoleOwnsSpareSlotsUntilTheLoadIsHeavy) {
    LoadClassifier console = load_classifier_of(Role::console);
    load(console, 10, false);
    EXPECT_GT(console.load(now).slots_needed, 1);
    load(console, 30, false);
    EXPECT_EQ(console.load(now).slots_needed, 1);
}

TEST_F(LoadClassifierStory, ABusyConsoleAsksForSlotsUnderAnyLoad) {
    LoadClassifier console = load_classifier_of(Role::console);
    load(console, 30, true);
    EXPECT_GT(console.load(now).slots_needed, 10);
}

TEST_F(LoadClassifierStory, ConsolesAtOnePostShareTheSpareSlots) {
    stand_among(11, true);
    EXPECT_EQ(load_classifier_of(Role::console).load(now).slots_needed, 1);
}

TEST_F(LoadClassifierStory, FramesHaveALeastPriceOnlyInADenseSpot) {
    const LoadClassifier relay = load_classifier_of(Role::relay);
    stand_among(12, false);
    EXPECT_EQ(relay.price_min(now), 0);
    stand_among(24, false);
    EXPECT_GT(relay.price_min(now), 0);
}

}  // namespace
}  // namespace emberline
