#include "core/ip/log_sync.h"

#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline::ip {
namespace {

using namespace std::chrono_literals;

TEST(LogSync, PassesOverItsOwnHistorysCheckpointWhileAPeerShowsAChosenOne) {
    for (const bool hears_chosen : {false, true}) {
        Instant now;
        testing::FakeNode node{NodeId{1}};
        testing::FakeNode lost{NodeId{2}};
        lost.view.number = 5;
        const std::unique_ptr<Transport> radio = make_transport(node.context(now));
        LogSync with_lost{node, node, node.forks, *radio, lost.config.id};
        LogSync with_chosen{node, node, node.forks, *radio, NodeId{3}};
        const Flow flow{now};
        Packet given_up;
        given_up.view = lost.view.number;
        given_up.checkpoint = lost.checkpoint(false);
        Packet chosen;
        chosen.view = hears_chosen ? go_on_view_step : 0;
        for (; now < Instant{14s}; now += 1s) {
            with_chosen.hear(now, chosen, flow);
            with_lost.hear(now, given_up, flow);
        }
        EXPECT_EQ(node.view.number, hears_chosen ? 0 : lost.view.number);
    }
}

}  // namespace
}  // namespace emberline::ip
