#include <gtest/gtest.h>

#include "core/transport/sync/notice_codec.h"
#include "core/transport/sync/notice_gossip.h"
#include "core/transport/sync/packet_kind.h"
#include "core/transport/sync/repair_mesh.h"

namespace emberline::testing {
namespace {

using namespace std::chrono_literals;

Notice notice(Topic topic, std::uint16_t author, std::size_t bytes, std::uint64_t version = 1) {
    return {{topic, NodeId{author}}, version, random_bytes(author + version, bytes)};
}

auto holds_count(std::size_t count) {
    return [count](const FakeNode& node) { return node.notices.notices().size() == count; };
}

auto holds(const Notice& wanted) {
    return [wanted](const FakeNode& node) {
        const auto found = node.notices.notices().find(wanted.key);
        return found != node.notices.notices().end() && found->second == wanted;
    };
}

TEST(NoticeCodec, KeepsTheWidestFields) {
    const Notice widest{{Topic::receipt, NodeId{65535}, ~std::uint64_t{0}},
                        ~std::uint64_t{0},
                        random_bytes(1, notice_bytes_max)};
    const Bytes encoded = encode_notice(widest);
    BitReader in(encoded);
    EXPECT_EQ(read_notice(in), widest);
    EXPECT_TRUE(in.ok());
}

TEST(Notices, OneCrossesAStripWithFewerFramesThanNodes) {
    RepairMesh mesh(30, 6);
    const Notice promise = notice(Topic::promise, 1, 40);
    mesh.node(0).notices.post(promise);
    EXPECT_TRUE(mesh.run_until_all(20s, holds(promise)));
    mesh.run_for(5s);
    EXPECT_LT(mesh.take_count(Purpose::notice), mesh.size() * 3 / 4);
}

TEST(Notices, AFloodSurvivesALineOfLossyLinks) {
    RepairMesh mesh(40, 1);
    mesh.set_hello_interval(1000h);
    const Notice promise = notice(Topic::promise, 1, 40);
    mesh.node(0).notices.post(promise);
    EXPECT_TRUE(mesh.run_until_all(20s, holds(promise)));
}

TEST(Notices, ShortOnesShareFrames) {
    RepairMesh mesh(30, 6);
    for (std::uint16_t voter = 1; voter <= 9; ++voter) {
        mesh.node(0).notices.post(notice(Topic::acceptance, voter, 16));
    }
    EXPECT_TRUE(mesh.run_until_all(20s, holds_count(9)));
    EXPECT_LT(mesh.take_count(Purpose::notice), mesh.size());
}

TEST(Notices, EveryLengthArrivesIntact) {
    for (const std::size_t bytes : {0, 1, 219, 220, 221, 222, 223, 400, 1024}) {
        RepairMesh mesh(10, 3);
        const Notice view = notice(Topic::view, 0, bytes);
        mesh.node(0).notices.post(view);
        EXPECT_TRUE(mesh.run_until_all(30s, holds(view))) << bytes;
    }
}

// How many long notices a node with a full store gathers, if their symbols arrive in turn.
std::size_t gathered_of(std::uint16_t voters, int turns) {
    std::deque<FakeNode> nodes;
    std::deque<NoticeGossip> senders;
    for (std::uint16_t voter = 1; voter <= voters; ++voter) {
        nodes.emplace_back(NodeId{voter}).notices.post(notice(Topic::promise, voter, 600));
        senders.emplace_back(nodes.back(), nodes.back(), Seed{voter}, Caps{}).follow_gossip_store({});
    }
    FakeNode listener(static_cast<NodeId>(voters + 1));
    NoticeGossip gossip(listener, listener, Seed{1}, Caps{.stray_notices = 1});
    Instant now;
    for (int turn = 0; turn < turns; ++turn) {
        for (NoticeGossip& sender : senders) {
            now += 10ms;
            sender.resend(now, sender.held().front(), true);
            BitWriter out;
            sender.compose(now, out);
            const Bytes packet = std::move(out).take();
            BitReader in(packet);
            in.bits(packet_kind_bits);
            gossip.hear_symbol(now, in);
        }
    }
    return listener.notices.notices().size();
}

TEST(Notices, LongOnesThatArriveInTurnDoNotPushEachOtherOutOfAFullStore) {
    EXPECT_EQ(gathered_of(90, 60), 90U);
}

TEST(Notices, ABallotsLongPromisesAreGatheredSideBySide) {
    EXPECT_EQ(gathered_of(9, 6), 9U);
}

TEST(Notices, AGreaterVersionReplacesALesser) {
    RepairMesh mesh(10, 3);
    const Notice greater = notice(Topic::promise, 1, 300, 2);
    mesh.node(0).notices.post(notice(Topic::promise, 1, 300, 1));
    mesh.node(29).notices.post(greater);
    EXPECT_TRUE(mesh.run_until_all(30s, holds(greater)));
}

TEST(Notices, ANodeThatSleptThroughHundredsGetsThemAllInAQuietMesh) {
    RepairMesh mesh(4, 4);
    mesh.set_deaf(5, true);
    for (std::uint16_t author = 1; author <= 300; ++author) {
        mesh.node(0).notices.post(notice(Topic::receipt, author, 8));
    }
    mesh.run_for(120s);
    ASSERT_TRUE(mesh.node(5).notices.notices().empty());
    mesh.set_deaf(5, false);
    EXPECT_TRUE(mesh.run_until_all(30s, holds_count(300)));
}

// Two votes whose digests are equal.
std::pair<Notice, Notice> clashing_votes() {
    const auto digest_of = [](const Notice& only) {
        FakeNode node(NodeId{1});
        node.notices.post(only);
        Repair repair(node.context({}));
        EXPECT_EQ(repair.poll({}), Urgency::pressing);
        return repair.summary().notices;
    };
    const Notice first = notice(Topic::promise, 1, 40);
    std::uint16_t author = 2;
    while (digest_of(notice(Topic::promise, author, 40)) != digest_of(first)) {
        ++author;
    }
    return {first, notice(Topic::promise, author, 40)};
}

// Two nodes, each with a vote that the other has missed.
RepairMesh after_a_cut(const Notice& first, const Notice& second, Seed seed) {
    RepairMesh mesh(2, 1, seed);
    mesh.set_deaf(0, true);
    mesh.set_deaf(1, true);
    mesh.node(0).notices.post(first);
    mesh.node(1).notices.post(second);
    mesh.run_for(10s);
    mesh.set_deaf(0, false);
    mesh.set_deaf(1, false);
    return mesh;
}

TEST(Notices, VotesSpreadWhenDigestsClashAlthoughOtherNoticesKeepComing) {
    const auto [first, second] = clashing_votes();
    RepairMesh mesh = after_a_cut(first, second, Seed{1});
    for (std::uint64_t round = 1; round <= 10; ++round) {
        for (std::size_t place = 0; place < mesh.size(); ++place) {
            mesh.node(place).notices.post(notice(Topic::proposal, 0, 40, round));
        }
        mesh.run_for(6s);
    }
    EXPECT_TRUE(mesh.all(holds_count(3)));
}

TEST(Notices, VotesSpreadWhenDigestsClashInAQuietMesh) {
    const auto [first, second] = clashing_votes();
    RepairMesh mesh = after_a_cut(first, second, Seed{1});
    EXPECT_TRUE(mesh.run_until_all(300s, holds_count(2)));
}

TEST(Notices, TriesThatFailedOnAOneWayLinkDoNotHoldAVoteBack) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        RepairMesh mesh(2, 1, Seed{seed});
        mesh.set_hello_interval(5s);
        mesh.set_deaf(1, true);
        mesh.node(0).notices.post(notice(Topic::promise, 1, 40));
        mesh.run_for(300s);
        mesh.set_deaf(1, false);
        EXPECT_TRUE(mesh.run_until_all(20s, holds_count(1))) << seed;
    }
}

TEST(Notices, MinutesOfFailedTriesDoNotHoldAVoteBack) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        RepairMesh mesh(2, 1, Seed{seed});
        mesh.set_hello_interval(2s);
        mesh.node(1).refuses_notices = true;
        mesh.node(0).notices.post(notice(Topic::promise, 1, 40));
        mesh.run_for(300s);
        mesh.node(1).refuses_notices = false;
        EXPECT_TRUE(mesh.run_until_all(20s, holds_count(1))) << seed;
    }
}

TEST(Notices, ANewViewsDecisionIsRepeatedOftenWhileANeighbourIsHeardInTheOldOne) {
    RepairMesh mesh(2, 1);
    mesh.set_hello_interval(100ms);
    mesh.run_for(100s);
    mesh.set_deaf(1, true);
    mesh.node(0).notices.post(notice(Topic::view, 0, 40));
    ++mesh.node(0).view.number;
    mesh.run_for(2s);
    mesh.take_count(Purpose::notice);
    mesh.run_for(4s);
    EXPECT_GE(mesh.take_count(Purpose::notice), 12);
    mesh.run_for(10min);
    mesh.take_count(Purpose::notice);
    mesh.run_for(60s);
    EXPECT_LE(mesh.take_count(Purpose::notice), 4);
}

// Every node also sends five other frames a second, each of which shows the difference again.
std::size_t frames_in_a_late_minute(RepairMesh& mesh) {
    mesh.set_hello_interval(200ms);
    mesh.node(0).notices.post(notice(Topic::view, 0, 40));
    mesh.run_for(180s);
    mesh.take_count(Purpose::notice);
    mesh.run_for(60s);
    return mesh.take_count(Purpose::notice);
}

TEST(Notices, NeighboursOfADeafNodeFallNearlySilent) {
    RepairMesh mesh(5, 5);
    mesh.set_deaf(12, true);
    EXPECT_LE(frames_in_a_late_minute(mesh), 12);
}

TEST(Notices, NeighboursOfANodeThatRefusesANoticeFallNearlySilent) {
    RepairMesh mesh(5, 5);
    mesh.node(12).refuses_notices = true;
    EXPECT_LE(frames_in_a_late_minute(mesh), 20);
}

// They can keep no notice until they have a view, and so ask for all of them again and again.
TEST(Notices, EmptiedNeighboursThatAskForThemDoNotStarveTheirOwnCheckpoint) {
    constexpr Duration cycle = 280ms;  // in which each has one slot
    Instant now{};
    std::deque<FakeNode> nodes;
    std::deque<Repair> repairs;
    for (std::uint16_t id = 1; id <= 6; ++id) {
        repairs.emplace_back(nodes.emplace_back(NodeId{id}).context(now));
        nodes.back().refuses_notices = true;
    }
    nodes[0].view.number = 5;
    nodes[0].checkpoint_bytes = 1500;
    for (std::uint16_t author = 1; author <= 20; ++author) {
        nodes[0].notices.post(notice(Topic::key_page, author, 200));
    }
    const auto speak = [&](std::size_t from, std::size_t first, std::size_t last) {
        BitWriter packet;
        if (repairs[from].poll(now) != Urgency::none) {
            repairs[from].compose(now, packet);
        }
        for (std::size_t to = first; to <= last; ++to) {
            repairs[to].hear_summary(now, nodes[from].config.id, repairs[from].summary());
            if (BitReader in(packet.bytes()); !packet.bytes().empty()) {
                EXPECT_TRUE(repairs[to].hear(now, nodes[from].config.id, in));
            }
        }
    };
    for (; now < Instant{2min}; now += cycle) {
        speak(0, 1, 0);  // to nobody, until its own floods have ended
    }
    for (; now < Instant{7min}; now += cycle) {
        speak(0, 1, 5);
        for (std::size_t emptied = 1; emptied <= 5; ++emptied) {
            speak(emptied, 0, 0);
        }
    }
    for (const FakeNode& node : nodes) {
        EXPECT_EQ(node.view.number, 5U);
    }
}

TEST(Notices, AMeshInAgreementSendsNothing) {
    RepairMesh mesh(5, 5);
    EXPECT_EQ(frames_in_a_late_minute(mesh), 0);
}

}  // namespace
}  // namespace emberline::testing
