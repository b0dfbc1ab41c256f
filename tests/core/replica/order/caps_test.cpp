// What ordering does at each of its caps. docs/maintainers/limits.md lists them.
#include <gtest/gtest.h>

#include "core/replica/order/mesh.h"
#include "core/replica/stamping/salvage.h"
#include "core/replica/timeline/claims.h"
#include "core/replica/timeline/pool.h"
#include "core/replica/timeline/source_history.h"
#include "core/replica/view/codec.h"
#include "core/transport/sync/coded_blob.h"

namespace emberline::order_test {
namespace {

using namespace ordering;

TEST(OrderCaps, FullClaimsKeepTheOldestAndTheNewest) {
    const std::size_t cap = Caps{}.open_claims;
    Claims claims;
    for (std::uint64_t count = 1; count <= 3 * cap; ++count) {
        claims.add({static_cast<Stamp>(10 * count), count}, cap);
    }
    const auto having = [](std::uint64_t messages) {
        return [messages](Stamp clock) { return std::min(messages, static_cast<std::uint64_t>(clock / 10)); };
    };
    EXPECT_EQ(claims.match(0, having(1)), 10);
    EXPECT_EQ(claims.match(10, having(2 * cap)), 10 * (cap - 1));
    EXPECT_EQ(claims.match(10, having(3 * cap)), 30 * cap);
}

TEST(OrderCaps, AFullPoolKeepsTheEarliestMessages) {
    const auto cap = static_cast<Stamp>(Caps{}.pooled_messages);
    WriteQueue writes;
    RecordKeeper records{writes};
    Pool pool{records, Caps{}.pooled_messages};
    for (Stamp stamp = 2 * cap; stamp > 0; --stamp) {
        EXPECT_NE(pool.add({.stamp = stamp, .body = {1}}, false), nullptr);
    }
    EXPECT_EQ(pool.add({.stamp = 3 * cap, .body = {1}}, false), nullptr);
    EXPECT_EQ(pool.size(), cap);
    EXPECT_EQ(pool.count_through(cap), cap);
}

TEST(OrderCaps, ACountThatASourcesHistoryHasLostIsUnknownAndNeverWrong) {
    for (const Stamp gap : {1, 100}) {
        constexpr Stamp count = 10'000;
        SourceHistory history;
        for (Stamp message = 1; message <= count; ++message) {
            history.add(message * gap);
        }
        EXPECT_EQ(history.count_after(gap), std::nullopt);
        EXPECT_EQ(history.count_after((count - 20) * gap), 20);
        for (Stamp message = 0; message <= count; ++message) {
            ASSERT_EQ(history.count_after(message * gap).value_or(count - message), count - message);
        }
    }
}

TEST(OrderCaps, AConsoleThatKeepsTooManySkippedMessagesStampsNoCommandUntilItsLogIsWhole) {
    Mesh mesh{{.nodes = 4, .consoles = 1, .founders = 3}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_accepted(mesh.submit(0), 30s));
    mesh.run_for(2s);
    mesh.crash(0);
    Disk& disk = mesh[0].disk;
    disk.state.log.front().reset();
    for (Stamp stamp = 1; std::cmp_less_equal(stamp, skipped_messages_max); ++stamp) {
        BitWriter kept;
        kept.number(1);
        code_all(kept, Mesh::id(0));
        kept.raw(encode(Message{.stamp = stamp, .body = {0xFF, 0xFF}}));
        disk.records["order/skipped/1/" + std::to_string(stamp)] = std::move(kept).take();
    }
    mesh[0].uptake.entries = 0;
    mesh.boot(0);
    const Serial command = mesh.submit(0);
    EXPECT_FALSE(mesh.run_until_accepted(command, 25s));
    EXPECT_EQ(mesh.status(0).admission, SourceState::admitted);
    mesh[0].uptake.entries = 1;
    EXPECT_TRUE(mesh.run_until_accepted(command, 3s));
}

TEST(OrderCaps, VotersRememberTheirSeatsThroughMoreBootsThanTheyList) {
    Mesh mesh{{.nodes = 10, .consoles = 1}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    for (std::size_t voter = 1; voter < mesh.size(); ++voter) {
        mesh.crash(voter);
    }
    for (std::size_t voter = 1; voter < mesh.size(); ++voter) {
        for (std::size_t boots = 0; boots < boots_kept + 2; ++boots) {
            mesh.boot(voter);
            mesh.run_for(400ms);
            mesh.crash(voter);
        }
    }
    for (std::size_t voter = 1; voter < mesh.size(); ++voter) {
        mesh.boot(voter);
    }
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(0), 60s));
}

TEST(OrderCaps, OneConsoleTooManyWaitsForAPlaceAndDisturbsNobody) {
    Mesh mesh{{.nodes = consoles_max + 10, .consoles = consoles_max + 1}, Seed{1}};
    mesh.crash(consoles_max);
    ASSERT_TRUE(mesh.run_until_admitted(60s));
    mesh.boot(consoles_max);
    const Serial waiting = mesh.submit(consoles_max);
    EXPECT_FALSE(mesh.run_until_accepted(waiting, 30s));
    const ViewNumber view = mesh.witness().newest_view().number;
    EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(0), 5s));
    mesh.run_for(30s);
    EXPECT_EQ(mesh.witness().newest_view().number, view);

    mesh.order(0).sign_off();
    EXPECT_TRUE(mesh.run_until_accepted(waiting, 30s));
}

TEST(OrderCaps, ACommandWaitsWhileItsStampWouldBeFarAheadOfMeshTime) {
    Mesh mesh{{}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh[0].clock_lead = usual_lead_max + 10s / stamp_tick;
    mesh.run_for(2s);
    mesh[0].clock_lead = 0;
    const Serial command = mesh.submit(1);
    EXPECT_FALSE(mesh.run_until_accepted(command, 7s));
    EXPECT_TRUE(mesh.run_until_accepted(command, 7s));
}

TEST(OrderCaps, ARestartedVoterStartsTimePastWhatItHadHeld) {
    Mesh mesh{{.nodes = 10, .consoles = 1}, Seed{1}};
    ASSERT_TRUE(mesh.run_until_admitted());
    mesh.run_for(20s);
    const Stamp held = std::ranges::min(mesh.order(1).watermarks().held);
    mesh.crash(1);
    mesh.boot(1);
    EXPECT_GE(mesh.order(1).newest_stamp(), held);
}

TEST(OrderCaps, EveryNumberOfSourcesIsReadAsItWasWritten) {
    for (std::size_t sources = 1; sources <= consoles_max; ++sources) {
        const SourceSet ends = bit(0) | bit(sources - 1);
        const View view = decode<View>(encode(View{.sources = std::vector<Source>(sources),
                                                   .voters = {Member{}},
                                                   .source_indexes_changed = ends}))
                              .value();
        EXPECT_EQ(view.sources.size(), sources);
        EXPECT_EQ(view.source_indexes_changed, ends);
        const Decision written{.counts = std::vector<std::uint64_t>(sources, 7), .change = {.dropped = ends}};
        const Decision decision = decode<Decision>(encode(written)).value();
        EXPECT_EQ(decision.counts, written.counts);
        EXPECT_EQ(decision.change.dropped, ends);
    }
}

// Each number is as large as a mesh's life allows.
TEST(OrderCaps, TheLargestPromiseFitsANoticeAndTheLargestCheckpointABlob) {
    constexpr std::size_t former_consoles = 400;
    constexpr Stamp stamp = Stamp{1} << 40U;
    constexpr std::uint64_t count = std::uint64_t{1} << 32U;
    constexpr Member member{NodeId{0xFFFF}, BootId{~std::uint64_t{0}}};
    const Decision decision{.length = stamp,
                            .counts = std::vector(consoles_max, count),
                            .change = {.dropped = ~SourceSet{0},
                                       .joined = std::vector(consoles_max, member),
                                       .seated = std::vector(voters_max, Seating{voters_max - 1, member})},
                            .ends = std::vector(consoles_max, stamp)};
    constexpr std::size_t rest_of_a_promise_bytes = 80;
    EXPECT_LE(encode(decision).size() + rest_of_a_promise_bytes, notice_bytes_max);

    Checkpoint checkpoint{.decision = decision};
    checkpoint.committed_state.view.sources.assign(consoles_max, {member, ~ViewNumber{0}, count, stamp});
    checkpoint.committed_state.view.voters.assign(voters_max, member);
    checkpoint.committed_state.commit_point.source_indexes.assign(consoles_max, {count, stamp});
    checkpoint.committed_state.past_last.assign(former_consoles,
                                                {member.node, {member.boot, ~ViewNumber{0}, stamp}});
    EXPECT_LE(encode(checkpoint).size(), blob_bytes_max);
}

}  // namespace
}  // namespace emberline::order_test
