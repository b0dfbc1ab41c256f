#include "core/replica/stamping/salvage.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "core/support/log_rig.h"

namespace emberline::ordering {
namespace {

using namespace std::chrono_literals;

constexpr NodeId self{1};
constexpr NodeId other{2};

SkippedMessage message(NodeId console, Stamp stamp, std::size_t bytes = 1) {
    return {console, {.stamp = stamp, .body = Bytes(bytes, 7)}};
}

// A node that has leapt over all of `messages`.
class Leaper {
public:
    explicit Leaper(const std::vector<SkippedMessage>& messages, NodeId node = self) : id(node) {
        for (const SkippedMessage& one : messages) {
            whole.log->append(one.console, one.message);
        }
        rig.log->jump_to(whole.log->tip());
        restart();
    }

    void restart() {
        rig.sync();
        rig.boot();
        gossip = {};
        salvage = std::make_unique<Salvage>(id, *rig.writes, rig.disk.records, gossip, *rig.log, now);
        step_after(0s);
    }

    void step_after(Duration time) {
        now += time;
        Timers timers{now};
        salvage->step(timers);
        rig.sync();
    }

    void hear(const Leaper& from) const {
        for (const auto& [key, notice] : from.gossip.notices()) {
            salvage->hear(now, notice);
        }
    }

    [[nodiscard]] std::size_t kept(const std::string& console = "") const {
        return static_cast<std::size_t>(std::ranges::count_if(rig.disk.records, [&](const auto& record) {
            return record.first.starts_with("order/skipped/" + console);
        }));
    }

    NodeId id;
    LogRig whole;
    LogRig rig;
    GossipStore gossip;
    std::unique_ptr<Salvage> salvage;
    Instant now;
};

TEST(Salvage, TwoConsolesPoolWhatTheyKeptThroughARestartAndThenForgetIt) {
    const std::vector messages{message(self, 10, message_bytes_max), message(other, 20)};
    Leaper first{messages};
    Leaper second{messages, other};
    first.salvage->keep({messages[0]}, 2);
    second.salvage->keep({messages[1]}, 2);
    first.restart();
    second.restart();
    first.step_after(29s);
    EXPECT_TRUE(first.gossip.notices().empty());

    first.step_after(1s);
    second.step_after(30s);
    EXPECT_FALSE(second.rig.log->is_whole());
    second.hear(first);
    second.step_after(1s);
    EXPECT_TRUE(second.rig.log->is_whole());

    second.rig.writes->put("anything", {});
    second.step_after(1s);
    EXPECT_TRUE(second.gossip.notices().empty());
    EXPECT_EQ(second.kept(), 0U);
}

TEST(Salvage, OnlyALogThatHasAGapAndStandsStillCarriesTheNotices) {
    const std::vector messages{message(self, 10), message(other, 20)};
    Leaper console{messages};
    console.salvage->keep({messages[0]}, 2);
    console.restart();
    console.step_after(30s);
    ASSERT_EQ(console.gossip.notices().size(), 1U);

    Leaper whole{{}};
    whole.step_after(30s);
    whole.hear(console);
    EXPECT_TRUE(whole.gossip.notices().empty());

    Leaper relay{messages};
    relay.hear(console);
    EXPECT_TRUE(relay.gossip.notices().empty());
    relay.step_after(15s);
    relay.hear(console);
    EXPECT_EQ(relay.gossip.digest(), console.gossip.digest());
    relay.rig.log->append(other, message(other, 30).message);
    relay.step_after(1s);
    EXPECT_TRUE(relay.gossip.notices().empty());
}

// Neither has all the messages, and a third of the pages never arrive.
TEST(Salvage, ARelayAddsUpThePagesOfTwoConsoles) {
    std::vector<SkippedMessage> messages;
    for (Stamp stamp = 1; stamp <= 3000; ++stamp) {
        messages.push_back(
            message(stamp % 2 == 0 ? self : other, stamp, stamp % 50 < 2 ? message_bytes_max : 1));
    }
    Leaper first{messages};
    Leaper second{messages, other};
    Leaper relay{messages, NodeId{3}};
    for (const SkippedMessage& one : messages) {
        (one.console == self ? first : second).salvage->keep({one}, messages.size());
    }
    Random random{Seed{1}};
    while (!relay.rig.log->is_whole() && relay.now < Instant{2h}) {
        for (Leaper* node : {&first, &second, &relay}) {
            node->step_after(4s);
        }
        if (!random.chance(1.0 / 3)) {
            relay.hear(first);
            relay.hear(second);
        }
        ASSERT_LE(relay.gossip.notices().size(), 2 * salvage_page_notices);
    }
    EXPECT_TRUE(relay.rig.log->is_whole());
}

TEST(Salvage, PastItsCapsItKeepsAllItsOwnMessagesAndRefusesNotices) {
    constexpr auto cap = static_cast<Stamp>(skipped_messages_max);
    Leaper console{{message(self, 1), message(other, 9 * cap)}};
    std::vector<SkippedMessage> skipped;
    for (Stamp stamp = 1; stamp <= cap + 1; ++stamp) {
        skipped.insert(skipped.end(), {message(self, stamp), message(other, stamp)});
    }
    EXPECT_FALSE(console.salvage->is_full());
    console.salvage->keep(skipped, 2);
    console.restart();
    EXPECT_TRUE(console.salvage->is_full());
    EXPECT_EQ(console.kept("1/"), skipped_messages_max + 1);
    EXPECT_EQ(console.kept("2/"), others_skipped_messages_max);
    EXPECT_FALSE(console.rig.disk.records.contains("order/skipped/2/1"));

    console.step_after(30s);
    for (std::uint64_t count = 0; count < 2 * salvage_notices_max; ++count) {
        const NoticeKey key{Topic::salvage, static_cast<NodeId>(2 + count / 100), count % 100};
        console.salvage->hear(console.now, {key, 0, Bytes(count % 9, 0xFF)});
    }
    console.step_after(1s);
    EXPECT_EQ(console.gossip.notices().size(), salvage_notices_max);
    EXPECT_EQ(console.rig.log->first_missing(), 1U);
}

}  // namespace
}  // namespace emberline::ordering
