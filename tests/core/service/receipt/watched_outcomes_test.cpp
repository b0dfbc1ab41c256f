#include "core/service/receipt/watched_outcomes.h"

#include <gtest/gtest.h>

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr Instant start{1h};
constexpr NodeId gate{100};

Entry entry_at(LogIndex index) {
    Entry entry;
    entry.index = index;
    entry.hash = 1000 + index;
    return entry;
}

std::vector<Receipt> unknown_gates(std::uint16_t count) {
    std::vector<Receipt> open;
    open.reserve(count);
    for (std::uint16_t place = 0; place < count; ++place) {
        open.push_back({static_cast<NodeId>(100 + place), ReceiptState::unknown});
    }
    return open;
}

ReceiptRequest open_at(WatchedOutcomes& watched, Instant now, Duration excess = {}) {
    return watched.take_open(
        now, [](LogIndex, LogHash) { return true; }, excess);
}

TEST(WatchedOutcomes, ManyWaitForACensusThatWasCalledAfterTheLook) {
    WatchedOutcomes watched{NodeId{12}};
    const std::vector<Receipt> open = unknown_gates(WatchedOutcomes::prompt_max + 1);
    watched.want(start, {.mesh_time = 50, .census = 40}, entry_at(1), open);
    EXPECT_TRUE(watched.must_wait(start + 30s, open_at(watched, start + 30s).front()));
    watched.want(start + 30s, {.mesh_time = 70, .census = 60}, entry_at(1), open);
    EXPECT_FALSE(watched.must_wait(start + 30s, open_at(watched, start + 30s).front()));
}

TEST(WatchedOutcomes, TheyGiveWayToAnothersRequestAndToFloodsAndEndWithTheLook) {
    WatchedOutcomes watched{NodeId{12}};
    watched.want(start, {}, entry_at(1), unknown_gates(1));
    const ReceiptRequest open = open_at(watched, start);
    watched.hear_request(start, {{gate, 2}});
    EXPECT_FALSE(watched.must_wait(start, open.front()));
    watched.hear_request(start, open);
    EXPECT_TRUE(watched.must_wait(start + 7s, open.front()));
    EXPECT_FALSE(watched.must_wait(start + 8s, open.front()));
    EXPECT_TRUE(watched.must_wait(start + 9s, open_at(watched, start + 9s, 1s).front()));
    EXPECT_TRUE(open_at(watched, start + WatchedOutcomes::life).empty());
}

TEST(WatchedOutcomes, ASheetCountsOnlyForTheEntryThatWasLookedAt) {
    WatchedOutcomes watched{NodeId{1}};
    watched.want(start, {}, entry_at(1), unknown_gates(1));
    watched.hear(gate, {.through = 1, .outcomes = {{1, Outcome::failed, "jammed"}}});
    EXPECT_EQ(watched.heard(entry_at(1), gate), std::pair(ReceiptState::failed, std::string{"jammed"}));
    EXPECT_TRUE(open_at(watched, start).empty());
    Entry of_another_history = entry_at(1);
    ++of_another_history.hash;
    EXPECT_EQ(watched.heard(of_another_history, gate).first, ReceiptState::unknown);
}

TEST(WatchedOutcomes, OneEntryTooManyDropsTheOneThatWasLookedAtLongestAgo) {
    WatchedOutcomes watched{NodeId{1}};
    for (LogIndex index = 1; index <= WatchedOutcomes::entries_max + 1; ++index) {
        watched.want(start + std::chrono::milliseconds{index}, {}, entry_at(index), unknown_gates(1));
    }
    const ReceiptRequest open = open_at(watched, start + 1s);
    EXPECT_EQ(open.size(), WatchedOutcomes::entries_max);
    EXPECT_EQ(open.front().index, 2);
}

}  // namespace
}  // namespace emberline
