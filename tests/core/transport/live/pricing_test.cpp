#include "core/transport/live/pricing.h"

#include <gtest/gtest.h>

#include "core/transport/live/hearing.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// A forwarder of a mesh in service, with a message waiting.
class Spot {
public:
    Spot(int fragments_a_second, float balance, std::size_t nodes = 600) {
        node.config.nodes_at_founding = nodes;
        node.advance_to(1);
        node.waiting = 1;
        hear_hello_from(neighbours_, NodeId{2}, {.links = {strong_link(NodeId{1}, {})}});
        pricing_.emplace(node.context(now_), neighbours_, watermarks_, judge_);
        for (int fragment = 0; fragment < 20 * fragments_a_second; ++fragment) {
            judge_.count(now_ += Duration{1s} / fragments_a_second, 1, false);
        }
        judge_.judge(now_, {});
        pricing_->note_spoken(now_);
        pricing_->note_fragments(1);
        while (pricing_->budget().balance() < balance) {
            pricing_->budget().earn(1, false);
        }
        while (pricing_->budget().balance() > balance + 1) {
            pricing_->budget().pay(1, 0);
        }
    }

    // Enough to be worth a frame with savings of 30 frames, and no more.
    Spot& with_news() {
        node.known.commit_point.through = node.known.holding.through = 12;
        return *this;
    }

    [[nodiscard]] bool sends(Pricing::Bid bid = {}, Duration later = {}) {
        bid.newest_message = 1000;
        bid.forwarder = true;
        return pricing_->is_worth_sending(now_ + later, bid);
    }

    // As a relay that does not forward, with a symbol that is nearly worth a frame.
    [[nodiscard]] bool hurries() {
        return pricing_->is_worth_sending(now_, {.symbol_value = 3.5F, .newest_message = 1000});
    }

    testing::FakeNode node{NodeId{1}};

private:
    Instant now_;
    Neighbours neighbours_{NodeId{1}, false};
    WatermarkSharing watermarks_{node};
    RegimeJudge judge_{node.context(now_), neighbours_};
    std::optional<Pricing> pricing_;
};

TEST(Pricing, ABusyLoadSavesBeforeItHurries) {
    EXPECT_FALSE(Spot(10, 15).with_news().sends());
    EXPECT_TRUE(Spot(10, 35).with_news().sends());
}

TEST(Pricing, ADebtHoldsBackWatermarksButNoFragment) {
    EXPECT_TRUE(Spot(10, 0).with_news().sends({.symbol_value = 2.5F}));
    EXPECT_FALSE(Spot(10, -10).with_news().sends({.symbol_value = 2.5F}));
    EXPECT_FALSE(Spot(10, 0).sends({.symbol_value = 3}));
    EXPECT_TRUE(Spot(10, -70).sends({.symbol_value = 4}));
}

TEST(Pricing, NewsLeavesInTheEndWhateverTheDebt) {
    Spot spot{10, -70};
    EXPECT_FALSE(spot.with_news().sends());
    EXPECT_TRUE(spot.sends({}, 500ms));
}

TEST(Pricing, ALighterLoadLeavesTheSavingsAloneUntilTheyWouldOverflow) {
    EXPECT_FALSE(Spot(6, 40).with_news().sends());
    EXPECT_TRUE(Spot(6, 90).with_news().sends());
}

TEST(Pricing, AStuckOrderAndASmallMeshPayLessThanTheCeiling) {
    EXPECT_FALSE(Spot(10, -70).with_news().sends({.symbol_value = 2.5F}));
    EXPECT_TRUE(Spot(10, -70).with_news().sends({.symbol_value = 2.5F, .stuck = true}));
    EXPECT_TRUE(Spot(10, -70, 100).with_news().sends({.symbol_value = 2.5F}));
}

TEST(Pricing, InADeepDebtOnlyForwardersHurryWatermarksInAMeshOfAnySize) {
    for (const std::size_t nodes : {100, 600}) {
        EXPECT_TRUE(Spot(10, -10, nodes).with_news().hurries());
        EXPECT_FALSE(Spot(10, -20, nodes).with_news().hurries());
    }
}

TEST(Pricing, ALoadsLastCommitPointGoesAtOnceInAnyDebt) {
    Spot spot{10, -70};
    spot.node.advance_to(2);
    EXPECT_FALSE(spot.sends());
    spot.node.waiting = 0;
    EXPECT_TRUE(spot.sends());
}

}  // namespace
}  // namespace emberline
