#include <gtest/gtest.h>

#include "core/base/deadline.h"
#include "core/transport/sync/coded_blob.h"
#include "core/transport/sync/repair_mesh.h"
#include "core/transport/sync/wants.h"

namespace emberline::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t usual_entry_bytes = 209;  // one slice of the shortest packet

std::vector<Bytes> log_of(std::size_t count, std::size_t entry_bytes = usual_entry_bytes) {
    std::vector<Bytes> entries;
    while (entries.size() < count) {
        entries.push_back(random_bytes(entries.size(), entry_bytes));
    }
    return entries;
}

auto has_log(const std::vector<Bytes>& entries) {
    return [&entries](const FakeNode& node) {
        return node.is_whole_through(entries.size()) &&
               std::ranges::equal(node.entries, entries, {}, [](const auto& item) { return item.second; });
    };
}

bool everyone(std::size_t /*place*/) {
    return true;
}

TEST(CatchUp, ALoneNodeAdoptsACheckpointAndRefillsPastItsWindow) {
    RepairMesh mesh(5, 5);
    const std::vector<Bytes> entries = log_of(600);
    mesh.write_log(entries, [](std::size_t place) { return place != 12; });
    EXPECT_TRUE(mesh.run_until_all(60s, has_log(entries)));
    EXPECT_EQ(mesh.node(12).adoptions, 1);
    EXPECT_EQ(mesh.node(11).adoptions, 0);
}

TEST(CatchUp, ARegionInAQuietMeshIsServedFromItsEdgeWithFewRequests) {
    RepairMesh mesh(20, 10);
    const std::vector<Bytes> entries = log_of(50);
    mesh.write_log(entries, [](std::size_t place) { return place % 20 < 5; });
    EXPECT_TRUE(mesh.run_until_all(30s, has_log(entries)));
    EXPECT_LT(mesh.take_count(Purpose::request), 30);
}

TEST(CatchUp, ACheckpointIsTakenHoweverFarAheadItIs) {
    for (unsigned exponent = 4; exponent < 32; ++exponent) {
        for (const bool in_views : {true, false}) {
            RepairMesh mesh(2, 1);
            const std::uint32_t lead = 3U << (exponent - 1);
            mesh.node(0).view.number = in_views ? lead : 0;
            mesh.node(0).advance_to(in_views ? 0 : lead);
            mesh.run_for(60s);
            EXPECT_GT(mesh.node(1).adoptions, 0) << lead << (in_views ? " views" : " messages");
        }
    }
}

TEST(CatchUp, NodesThatRefuseAnotherHistoryDoNotHandItToAnEmptiedOne) {
    for (const ViewNumber other : {9U, 100'001U}) {
        for (std::uint64_t seed = 1; seed <= 10; ++seed) {
            RepairMesh mesh(12, 3, Seed{seed});
            const std::size_t emptied = mesh.size() - 1;
            mesh.set_hello_interval(2s);
            mesh.node(0).view.number = other;
            for (std::size_t place = 1; place < emptied; ++place) {
                mesh.node(place).view.number = 3;
                mesh.node(place).refuses_checkpoints = true;
            }
            mesh.set_deaf(emptied, true);
            mesh.run_for(30s);
            mesh.set_deaf(emptied, false);
            mesh.run_for(90s);
            EXPECT_EQ(mesh.node(emptied).view.number, 3) << "seed " << seed;
        }
    }
}

TEST(CatchUp, WorksAcrossASingleLink) {
    RepairMesh mesh(2, 1);
    const std::vector<Bytes> entries = log_of(100);
    mesh.write_log(entries, [](std::size_t place) { return place == 0; });
    EXPECT_TRUE(mesh.run_until_all(120s, has_log(entries)));
}

TEST(CatchUp, RequestsThatFailedDuringACutDoNotDelayTheCatchUp) {
    RepairMesh mesh(3, 3);
    const auto outside = [](std::size_t place) { return place != 4; };
    mesh.set_hello_interval(200ms);
    mesh.write_log(log_of(5), everyone);
    mesh.run_for(1s);
    mesh.write_log(log_of(6), everyone);
    mesh.write_log(log_of(7), outside);
    for (std::size_t place = 0; place < mesh.size(); ++place) {
        mesh.set_deaf(place, outside(place));
    }
    mesh.run_for(300ms);
    for (std::size_t place = 0; place < mesh.size(); ++place) {
        mesh.set_deaf(place, true);
    }
    mesh.run_for(100s);
    ASSERT_GT(mesh.take_count(Purpose::request), 10);

    const std::vector<Bytes> entries = log_of(40);
    mesh.write_log(entries, outside);
    for (std::size_t place = 0; place < mesh.size(); ++place) {
        mesh.set_deaf(place, false);
    }
    EXPECT_TRUE(mesh.run_until_all(3s, has_log(entries)));
}

TEST(CatchUp, ANodeThatLongWentUnheardGetsItsCheckpointSoonAfterwards) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        RepairMesh mesh(2, 1, Seed{seed});
        mesh.set_hello_interval(2s);
        mesh.set_deaf(0, true);
        mesh.write_log(log_of(5), [](std::size_t place) { return place == 0; });
        mesh.run_for(200s);
        mesh.set_deaf(0, false);
        mesh.run_for(20s);
        EXPECT_EQ(mesh.node(1).adoptions, 1) << seed;
    }
}

TEST(CatchUp, ANodeThatHearsNobodyStopsAsking) {
    RepairMesh mesh(2, 1);
    mesh.set_hello_interval(2s);
    mesh.set_deaf(0, true);
    mesh.write_log(log_of(5), [](std::size_t place) { return place == 0; });
    mesh.run_for(20s);
    mesh.set_deaf(1, true);
    mesh.run_for(70s);
    ASSERT_GT(mesh.take_count(Purpose::request), 0);
    mesh.run_for(100s);
    EXPECT_EQ(mesh.take_count(Purpose::request), 0);
}

TEST(CatchUp, ABlockThatWasFinishedInALaterLayerIsNotAskedForAgain) {
    BitWriter out;
    write_wants(out,
                {.range = {15, 32}, .blocks = {{.layer = 1, .deficit = 1}, {.layer = 2}, {.deficit = 1}}}, 0);
    BitReader in{out.bytes()};
    EXPECT_EQ(read_wants(in, 0).blocks.at(1).deficit, 0);
}

TEST(CatchUp, EntriesOfEveryLengthArriveIntact) {
    RepairMesh mesh(8, 3);
    std::vector<Bytes> entries;
    for (const std::size_t bytes :
         std::vector<std::size_t>{1, 2, 208, 209, 210, 418, 419, message_bytes_max + packed_entry_overhead}) {
        entries.push_back(random_bytes(bytes, bytes));
        entries.emplace_back(bytes, 0);
        entries.push_back(random_bytes(bytes, 30));
    }
    mesh.write_log(entries, [](std::size_t place) { return place == 0; });
    EXPECT_TRUE(mesh.run_until_all(120s, has_log(entries)));
}

TEST(CatchUp, OneFrameServesNeighboursThatLackDifferentEntries) {
    const std::vector<Bytes> entries = log_of(15);
    RepairMesh logs(9, 1);
    logs.write_log(entries, everyone);
    Instant now;
    std::deque<Repair> repairs;
    for (std::size_t place = 0; place < logs.size(); ++place) {
        logs.node(place).lose_entry(place);
        EXPECT_EQ(repairs.emplace_back(logs.node(place).context(now)).poll(now), Urgency::none);
    }
    const auto hear = [&](std::size_t listener, std::size_t sender, const BitWriter& packet) {
        BitReader in(packet.bytes());
        repairs[listener].hear_summary(now, logs.node(sender).config.id, repairs[sender].summary());
        EXPECT_TRUE(repairs[listener].hear(now, logs.node(sender).config.id, in));
    };

    now += 1s;
    for (std::size_t place = 1; place < logs.size(); ++place) {
        BitWriter wants;
        EXPECT_EQ(repairs[place].compose(now, wants), Purpose::request);
        hear(0, place, wants);
    }
    BitWriter symbol;
    EXPECT_EQ(repairs[0].compose(now, symbol), Purpose::refill);
    for (std::size_t place = 1; place < logs.size(); ++place) {
        hear(place, 0, symbol);
    }
    EXPECT_TRUE(logs.all(has_log(entries)));
}

std::size_t frames_to_refill(std::size_t entry_bytes) {
    RepairMesh mesh(2, 1);
    const std::vector<Bytes> entries = log_of(160, entry_bytes);
    mesh.write_log(entries, [](std::size_t place) { return place == 0; });
    EXPECT_TRUE(mesh.run_until_all(120s, has_log(entries)));
    return mesh.take_count(Purpose::refill);
}

TEST(CatchUp, ShortEntriesAndTheEndsOfLongOnesShareFrames) {
    const std::size_t usual = frames_to_refill(usual_entry_bytes);
    EXPECT_LT(frames_to_refill(30), usual / 3);
    EXPECT_LT(frames_to_refill(usual_entry_bytes + 10), usual * 3 / 2);
}

TEST(CatchUp, ANodeKeepsWhatItOverhearsOfBlocksThatItHasNotYetAskedFor) {
    const std::vector<Bytes> entries = log_of(200);
    RepairMesh logs(3, 1);
    logs.write_log(entries, everyone);
    FakeNode& behind = logs.node(2);
    logs.node(1).lose_entry(200);
    for (LogIndex index = 1; index <= 200; ++index) {
        behind.lose_entry(index);
    }
    Instant now;
    std::deque<Repair> repairs;
    for (std::size_t place = 0; place < logs.size(); ++place) {
        EXPECT_EQ(repairs.emplace_back(logs.node(place).context(now)).poll(now), Urgency::none);
    }
    const auto pass = [&](std::size_t sender, std::size_t listener) {
        BitWriter packet;
        repairs[sender].compose(now, packet);
        BitReader in(packet.bytes());
        EXPECT_TRUE(repairs[listener].hear(now, logs.node(sender).config.id, in));
    };
    now += 1s;
    pass(1, 0);
    pass(0, 2);
    EXPECT_TRUE(behind.has_entry(200));
}

TEST(CatchUp, ANodeInTheSameViewGetsItsCheckpointInOneFrame) {
    FakeNode ahead(NodeId{1});
    FakeNode behind(NodeId{2});
    ahead.advance_to(50);
    behind.known.commit_point.through = 1;
    Repair server(ahead.context(Instant{}));
    Repair client(behind.context(Instant{}));
    const Instant now{1s};
    client.hear_summary(now, ahead.config.id, server.summary());
    // Each neighbour answers an open request by chance.
    for (Instant then = now + 1s; server.poll(then) == Urgency::none; then += 1ms) {
        Repair asker(behind.context(now));
        asker.hear_summary(now, ahead.config.id, server.summary());
        BitWriter request;
        asker.compose(then, request);
        BitReader in(request.bytes());
        ASSERT_TRUE(server.hear(now, behind.config.id, in));
    }
    BitWriter answer;
    server.compose(now, answer);
    BitReader in(answer.bytes());
    ASSERT_TRUE(client.hear(now, ahead.config.id, in));
    EXPECT_EQ(behind.adoptions, 1);
}

TEST(CatchUp, TwoDamagedLogsMendEachOther) {
    RepairMesh mesh(2, 1);
    const std::vector<Bytes> entries = log_of(40);
    mesh.write_log(entries, everyone);
    for (LogIndex index = 1; index <= entries.size(); ++index) {
        mesh.node(index % 2).lose_entry(index);
    }
    EXPECT_TRUE(mesh.run_until_all(120s, has_log(entries)));
}

TEST(CatchUp, DamageThatShowsOnlyWhileDecodingIsRefilledToo) {
    RepairMesh mesh(2, 1);
    const std::vector<Bytes> entries = log_of(12);
    mesh.write_log(entries, everyone);
    mesh.node(1).lose_entry(2);
    mesh.node(1).lose_entry(9);
    mesh.node(1).damaged = {5};
    EXPECT_TRUE(mesh.run_until_all(30s, has_log(entries)));
}

TEST(CatchUp, ReportsStayFrequentWhileANeighbourMayHaveTheEntry) {
    RepairMesh mesh(2, 1);
    const std::vector<Bytes> entries = log_of(10);
    mesh.set_hello_interval(5s);
    mesh.write_log(entries, everyone);
    mesh.node(1).lose_entry(4);
    mesh.set_deaf(0, true);
    mesh.run_for(120s);
    mesh.take_count(Purpose::request);
    mesh.run_for(30s);
    EXPECT_GE(mesh.take_count(Purpose::request), 8);
    mesh.set_deaf(0, false);
    EXPECT_TRUE(mesh.run_until_all(15s, has_log(entries)));
}

TEST(CatchUp, AGapThatNobodyCanFillIsAskedForRarely) {
    RepairMesh mesh(3, 3);
    mesh.write_log(log_of(10), everyone);
    for (std::size_t place = 0; place < mesh.size(); ++place) {
        mesh.node(place).lose_entry(4);
    }
    mesh.run_for(120s);
    mesh.take_count(Purpose::request);
    mesh.run_for(60s);
    EXPECT_LE(mesh.take_count(Purpose::request), 3 * mesh.size());
    EXPECT_EQ(mesh.take_count(Purpose::refill), 0);
}

TEST(CatchUp, ANodeTwoViewsBehindFetchesTheLargestCheckpoint) {
    RepairMesh mesh(2, 1);
    mesh.node(0).view.number = 2;
    mesh.node(0).checkpoint_bytes = blob_bytes_max - 1;
    EXPECT_TRUE(mesh.run_until_all(120s, [](const FakeNode& node) { return node.view.number == 2; }));
}

TEST(CatchUp, ACommitPointThatLagsButMovesAsksForNothing) {
    RepairMesh mesh(3, 3);
    mesh.set_hello_interval(200ms);
    mesh.run_for(5s);
    for (std::size_t step = 0; step < 40; ++step) {
        mesh.write_log(log_of(step + 30, 1), [](std::size_t place) { return place != 4; });
        mesh.write_log(log_of(step + 1, 1), [](std::size_t place) { return place == 4; });
        mesh.run_for(500ms);
    }
    EXPECT_EQ(mesh.take_count(Purpose::request), 0);
}

// How long a node takes to ask for a checkpoint, while it lags by `messages` and live rows keep trickling in.
Duration time_to_ask(Repair& repair, Instant start, std::uint64_t messages) {
    Instant now = start;
    for (; !is_due(now, repair.stray_due()); now += 50ms) {
        repair.hear_summary(now, NodeId{2}, {.committed_messages = messages});
        repair.checkpoints().on_live_progress(now);
    }
    return now - start;
}

TEST(CatchUp, ANodeThatBootsBehindDoesNotWaitForLiveTraffic) {
    FakeNode node(NodeId{1});
    Repair repair(node.context(Instant{}));
    EXPECT_LT(time_to_ask(repair, Instant{500ms}, 4), 500ms);
}

// A node that has stood at its commit point for 10 s, among neighbours that stood there too.
struct LaggingNode {
    LaggingNode() {
        for (; now < Instant{10s}; now += 1s) {
            repair.hear_summary(now, NodeId{2}, {});
        }
    }

    // Whether it asks for a checkpoint within `time`, while rows name `under_way` fragments.
    bool asks_within(Duration time, std::uint64_t lead, std::uint64_t under_way) {
        for (const Instant end = now + time; now < end; now += 50ms) {
            repair.checkpoints().on_live_progress(now, under_way);
            repair.hear_summary(now, NodeId{2}, {.committed_messages = lead});
            if (is_due(now, repair.stray_due())) {
                return true;
            }
        }
        return false;
    }

    FakeNode node{NodeId{1}};
    Instant now;
    Repair repair{node.context(now)};
};

TEST(CatchUp, AnyLagIsACutAfterASilenceThatOutlastsTheRows) {
    const auto asks_after = [](Duration silence) {
        LaggingNode deaf;
        deaf.now += silence;
        return deaf.asks_within(1s, 1, 0);
    };
    EXPECT_TRUE(asks_after(20s));
    EXPECT_FALSE(asks_after(8s));
}

// Its neighbours go on speaking, but bring it nothing.
void wait_in_company(LaggingNode& one, Duration time) {
    one.node.waiting = 10;
    for (const Instant end = one.now + time; one.now < end; one.now += 1s) {
        one.repair.hear_summary(one.now, NodeId{2}, {});
    }
}

TEST(CatchUp, AnyLagIsACutAfterAWaitThatOutlastsTheRows) {
    const auto asks_after = [](Duration wait) {
        LaggingNode healed;
        wait_in_company(healed, wait);
        return healed.asks_within(1s, 10, 10);
    };
    EXPECT_TRUE(asks_after(20s));
    EXPECT_FALSE(asks_after(8s));

    LaggingNode fed;
    fed.node.waiting = 10;
    EXPECT_FALSE(fed.asks_within(20s, 0, 10));
    EXPECT_FALSE(fed.asks_within(1s, 10, 10));
}

TEST(CatchUp, ALeapOfOneOldStepDoesNotEndSuchACut) {
    const auto asks_after_leaping = [](std::uint64_t messages) {
        LaggingNode healed;
        LaggingNode server;
        server.node.advance_to(messages);
        wait_in_company(healed, 20s);
        healed.repair.hear_summary(healed.now, NodeId{2}, server.repair.summary());
        for (int turn = 0; turn < 20 && healed.node.adoptions == 0; ++turn) {
            healed.now += 200ms;
            BitWriter request;
            healed.repair.compose_request(healed.now, request);
            BitReader asked{request.bytes()};
            server.repair.hear_summary(healed.now, NodeId{3}, {});
            EXPECT_TRUE(server.repair.hear(healed.now, NodeId{3}, asked));
            if (server.repair.poll(healed.now) == Urgency::pressing) {
                BitWriter answer;
                std::ignore = server.repair.compose(healed.now, answer);
                BitReader answered{answer.bytes()};
                EXPECT_TRUE(healed.repair.hear(healed.now, NodeId{2}, answered));
            }
        }
        EXPECT_EQ(healed.node.adoptions, 1);
        return healed.asks_within(1s, messages + 9, 10);
    };
    EXPECT_TRUE(asks_after_leaping(1));
    EXPECT_FALSE(asks_after_leaping(50));
}

TEST(CatchUp, ABurstAfterALullIsNoCutIfTheRowsNameAllThatIsMissing) {
    EXPECT_FALSE(LaggingNode{}.asks_within(2s, 25, 30));
    EXPECT_TRUE(LaggingNode{}.asks_within(2s, 25, 3));
}

TEST(CatchUp, ABurstThatEndsASilenceIsNoHeal) {
    const auto asks_after_rows_for = [](Duration time) {
        LaggingNode quiet;
        quiet.now += 8s;
        EXPECT_FALSE(quiet.asks_within(time, 0, 30));
        return quiet.asks_within(500ms, 25, 30);
    };
    EXPECT_FALSE(asks_after_rows_for(1200ms));
    EXPECT_TRUE(asks_after_rows_for(100ms));
}

TEST(CatchUp, ANodeThatRowsKeepReachingLagsTwiceAsFarBeforeItLeaps) {
    LaggingNode fed;
    EXPECT_FALSE(fed.asks_within(3s, 25, 30));
    EXPECT_FALSE(fed.asks_within(1s, 300, 300));
    EXPECT_TRUE(fed.asks_within(1s, 500, 500));
}

TEST(CatchUp, RowsFromConsolesThatWereCutOffTooDoNotHideTheCut) {
    const auto asks_after_learning_of = [](std::uint64_t messages) {
        LaggingNode fed;
        fed.node.waiting = 30;
        EXPECT_FALSE(fed.asks_within(8s, 0, 30));
        fed.node.waiting += messages;
        return fed.asks_within(1s, fed.node.waiting, 30);
    };
    EXPECT_TRUE(asks_after_learning_of(150));
    EXPECT_FALSE(asks_after_learning_of(30));
}

// If its neighbours leap and it does not, it gathers rows in vain for 13 s.
TEST(CatchUp, TheOldStepThatDropsCutOffConsolesDoesNotHideTheCut) {
    LaggingNode fed;
    fed.node.waiting = 30;
    EXPECT_FALSE(fed.asks_within(8s, 0, 30));
    fed.node.advance_to(7);
    fed.node.waiting = 0;
    EXPECT_FALSE(fed.asks_within(300ms, 7, 30));
    fed.node.waiting = 150;
    EXPECT_TRUE(fed.asks_within(1s, 157, 30));
}

TEST(CatchUp, ALaggardAtTheRimTakesTheCheckpointThatAHealedRegionAskedFor) {
    const auto leaps_when_behind_by = [](std::uint64_t messages) {
        LaggingNode rim;
        LaggingNode healed;
        LaggingNode server;
        server.node.advance_to(messages);
        rim.node.waiting = messages;
        EXPECT_FALSE(rim.asks_within(4s, messages, messages));
        const Instant now = rim.now;
        for (int turn = 0; turn < 20; ++turn) {
            healed.repair.hear_summary(now + 20s, NodeId{2}, server.repair.summary());
            BitWriter request;
            healed.repair.compose_request(now + 21s + turn * 1s, request);
            BitReader asked{request.bytes()};
            server.repair.hear_summary(now, NodeId{3}, {});
            EXPECT_TRUE(server.repair.hear(now, NodeId{3}, asked));
            if (server.repair.poll(now) == Urgency::pressing) {
                BitWriter answer;
                std::ignore = server.repair.compose(now, answer);
                BitReader overheard{answer.bytes()};
                EXPECT_TRUE(rim.repair.hear(now, NodeId{2}, overheard));
            }
        }
        return rim.node.adoptions > 0;
    };
    EXPECT_TRUE(leaps_when_behind_by(100));
    EXPECT_FALSE(leaps_when_behind_by(40));
}

TEST(CatchUp, RowsOfLaterCommandsDoNotKeepALaggardWaiting) {
    LaggingNode fed;
    fed.node.waiting = 10;
    for (const Instant end = fed.now + 5s; fed.now < end; fed.now += 50ms) {
        fed.repair.hear_summary(fed.now, NodeId{2}, {.committed_messages = 10});
        fed.repair.checkpoints().on_live_progress(fed.now, 1, 1s);
    }
    EXPECT_TRUE(is_due(fed.now, fed.repair.stray_due()));
}

TEST(CatchUp, ASwampedNodeWaitsLongerForItsSupplier) {
    for (const Duration wait : {5s, 7s}) {
        LaggingNode hill;
        hill.repair.checkpoints().set_swamped(true);
        hill.node.waiting = 10;
        for (const Instant end = hill.now + wait; hill.now < end; hill.now += 50ms) {
            hill.repair.hear_summary(hill.now, NodeId{2}, {.committed_messages = 10});
            hill.repair.checkpoints().on_live_progress(hill.now, 1, 0s);
        }
        EXPECT_EQ(is_due(hill.now, hill.repair.stray_due()), wait > 6s);
    }
}

TEST(CatchUp, AServerComparesLogsBeforeItServes) {
    RepairMesh mesh(2, 1);
    const std::vector<Bytes> entries = log_of(20);
    mesh.write_log(log_of(5), everyone);
    mesh.write_log(entries, [](std::size_t place) { return place == 0; });
    const LogPosition tip = mesh.node(1).tip();
    ASSERT_TRUE(mesh.run_until_all(120s, has_log(entries)));
    ASSERT_FALSE(mesh.node(0).tips_heard.empty());
    EXPECT_EQ(mesh.node(0).tips_heard.front(), tip);
}

}  // namespace
}  // namespace emberline::testing
