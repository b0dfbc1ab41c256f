#include "core/transport/live/commit_point_news.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"

namespace emberline {
namespace {

constexpr NodeId self{1};
constexpr NodeId left{2};
constexpr NodeId right{3};

class CommitPointNewsStory : public ::testing::Test {
public:
    NeighbourIndex meet(NodeId id, std::vector<Link> links = {}, Schedule schedule = {}) {
        links.push_back(strong_link(self, {}));
        return hear_hello_from(neighbours, id, {.schedule = schedule, .links = std::move(links)});
    }

    Neighbours neighbours{self, false};
    CommitPointNews news;
};

TEST_F(CommitPointNewsStory, EachTellingIsWorthLessUntilTheCommitPointMovesAgain) {
    meet(left);
    const float fresh = news.value(neighbours, 5);
    news.expect_mine_heard(neighbours, 5);
    EXPECT_LT(news.value(neighbours, 5), fresh / 2);
    EXPECT_GT(news.value(neighbours, 5), 0);
    EXPECT_EQ(news.value(neighbours, 6), fresh);
}

TEST_F(CommitPointNewsStory, ANeighbourNeedsTellingUntilItShowsThatItKnows) {
    const NeighbourIndex index = meet(left);
    news.hear(neighbours, index, 4, 5);
    EXPECT_GT(news.value(neighbours, 5), 0);
    news.hear(neighbours, index, 5, 5);
    EXPECT_EQ(news.value(neighbours, 5), 0);
}

TEST_F(CommitPointNewsStory, ANeighbourThatMayHaveOverheardItCountsForLess) {
    const NeighbourIndex teller = meet(left);
    meet(right);
    news.hear(neighbours, teller, 5, 5);
    const float out_of_earshot = news.value(neighbours, 5);

    meet(right, {strong_link(left, {})});
    news.hear(neighbours, teller, 6, 6);
    EXPECT_LT(news.value(neighbours, 6), out_of_earshot);
}

TEST_F(CommitPointNewsStory, AForwarderCountsForMoreThanALeaf) {
    meet(left);
    const float leaf = news.value(neighbours, 5);
    meet(left, {}, {.forwarder = true});
    EXPECT_GT(news.value(neighbours, 5), leaf);
}

TEST_F(CommitPointNewsStory, OnlyAForwarderWithNoOtherSourceCountsAsBehindANeck) {
    meet(left, {}, {.forwarder = true});
    EXPECT_FLOAT_EQ(news.value(neighbours, 5, 10), 10 * news.value(neighbours, 5));
    meet(left, {strong_link(right, {.forwarder = true})}, {.forwarder = true});
    EXPECT_FLOAT_EQ(news.value(neighbours, 5, 10), news.value(neighbours, 5));
}

}  // namespace
}  // namespace emberline
