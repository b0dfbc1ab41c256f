#include "core/transport/sync/vote_relay.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

VoteRelay relay_at(std::optional<float> distance) {
    VoteRelay relay;
    relay.set_distances([distance](VoterIndex /*leader*/) { return distance; });
    return relay;
}

class VoteRelayTest : public ::testing::Test {
protected:
    void SetUp() override { ASSERT_TRUE(voter.start(now, promise, 2)); }

    Bytes packet_of(VoteRelay& sender) const {
        BitWriter out;
        sender.compose(now, out, 100);
        return std::move(out).take();
    }
    std::vector<Notice> hear(VoteRelay& listener, const Bytes& packet) const {
        BitReader in(packet);
        std::vector<Notice> arrived = listener.hear(now, in);
        EXPECT_TRUE(in.ok());
        return arrived;
    }

    Instant now;
    Notice promise{{Topic::promise, NodeId{9}, 4}, 3, Bytes(5)};
    VoteRelay voter = relay_at(4);
};

TEST_F(VoteRelayTest, OnlyNearerNodesOfferToPassAVoteOnAndTheNearestMostEagerly) {
    VoteRelay behind = relay_at(5);
    VoteRelay beside = relay_at(3.25F);
    VoteRelay ahead = relay_at(2.5F);
    const Bytes packet = packet_of(voter);
    for (VoteRelay* const relay : {&behind, &beside, &ahead}) {
        EXPECT_TRUE(hear(*relay, packet).empty());
    }
    EXPECT_FALSE(behind.is_busy(now));
    EXPECT_GT(beside.eagerness(now), 0);
    EXPECT_GT(ahead.eagerness(now), beside.eagerness(now));

    const Bytes passed_on = packet_of(ahead);
    for (VoteRelay* const relay : {&voter, &beside}) {
        hear(*relay, passed_on);
        EXPECT_FALSE(relay->is_busy(now));
    }
}

TEST_F(VoteRelayTest, ItIsRepeatedUntilTheLeaderAcknowledgesIt) {
    VoteRelay leader = relay_at(0);
    packet_of(voter);
    EXPECT_EQ(voter.eagerness(now), 0);
    now += 100ms;
    ASSERT_GT(voter.eagerness(now), 0);
    EXPECT_THAT(hear(leader, packet_of(voter)), ::testing::ElementsAre(promise));
    hear(voter, packet_of(leader));
    EXPECT_FALSE(voter.is_busy(now) || leader.is_busy(now));
}

TEST_F(VoteRelayTest, WithNoWayItIsLeftToAFlood) {
    EXPECT_FALSE(relay_at(std::nullopt).start(now, promise, 2));
}

}  // namespace
}  // namespace emberline
