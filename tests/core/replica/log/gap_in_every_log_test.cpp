// The relays' cards have lost what a console leapt over, so the messages that it kept are the only copy.
#include <gtest/gtest.h>

#include "core/replica/stamping/salvage.h"
#include "core/support/log_rig.h"

namespace emberline::ordering {
namespace {

using namespace std::chrono_literals;

std::optional<LogIndex> gap_left_after_salvage_of(std::size_t count, std::size_t on_absent_console = 0) {
    constexpr NodeId self{1};
    LogRig lost;
    LogRig console;
    std::vector<SkippedMessage> messages;
    for (Stamp stamp = 1; messages.size() < count; ++stamp) {
        lost.log->append(self,
                         messages.emplace_back(SkippedMessage{self, {.stamp = stamp, .body = {7}}}).message);
    }
    console.log->jump_to(lost.log->tip());
    GossipStore gossip;
    Salvage salvage{self, *console.writes, console.disk.records, gossip, *console.log, Instant{}};
    messages.resize(count - on_absent_console);
    salvage.keep(messages, count);
    for (Instant now; now < Instant{2min}; now += 1s) {
        Timers timers{now};
        salvage.step(timers);
        console.sync();
    }
    return console.log->first_missing();
}

TEST(GapInEveryLog, ClosesHoweverManyCommandsTheCardsLost) {
    for (const std::size_t count : {std::size_t{1025}, 2 * skipped_messages_max}) {
        EXPECT_EQ(gap_left_after_salvage_of(count), std::nullopt) << count;
    }
}

// No unit that runs has the command, and a gate may have obeyed it.
TEST(GapInEveryLog, StaysOpenIfTheOnlyCopyOfACommandNeverReturns) {
    EXPECT_NE(gap_left_after_salvage_of(10, 1), std::nullopt);
}

}  // namespace
}  // namespace emberline::ordering
