#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/console/receipt_writer.h"
#include "core/support/console_rig.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum ReceiptState;

constexpr NodeId gate{7};

// The gate's node.
struct Target {
    LogRig log;
    Instant now;
    std::unique_ptr<ReceiptWriter> writer;

    Target() { boot(); }

    void boot() {
        log.boot();
        writer = std::make_unique<ReceiptWriter>(gate, *log.log, log.disk.records, *log.writes);
        writer->on_log_changed(now);
    }

    void deliver(const Entry& entry) {
        log.append(entry);
        log.sync();
        writer->on_log_changed(now);
        log.sync();
    }

    std::vector<Notice> notices() {
        std::vector<Notice> posted;
        while (const std::optional<Instant> due = writer->next_deadline()) {
            posted.push_back(writer->take_notice(now = *due).value());
        }
        log.sync();
        return posted;
    }
};

ReceiptState receipt_in(const Notice& notice, LogIndex index) {
    GossipStore gossip_store;
    return receipt_for(ReceiptBoard{gossip_store}.offer(notice).value(), index);
}

TEST(Receipts, OnlyATargetPostsAndAQuickOutcomeSharesItsOneTinyNotice) {
    Target target;
    target.deliver({.payload = bytes_of("for everyone")});
    target.deliver(sent_to({NodeId{8}}));
    EXPECT_TRUE(target.notices().empty());

    target.deliver(sent_to({gate}));
    target.writer->report(target.now += 100ms, {3, Outcome::done});
    const std::vector<Notice> notices = target.notices();
    ASSERT_EQ(notices.size(), 1U);
    EXPECT_LE(notices[0].body.size(), 2U);
    EXPECT_EQ(receipt_in(notices[0], 3), done);
    EXPECT_EQ(receipt_in(notices[0], 4), unknown);
}

TEST(Receipts, ABurstOfOutcomesIsSpreadOverNoticesAndSurvivesARestart) {
    Target target;
    for (LogIndex index = 1; index <= 40; ++index) {
        target.deliver(sent_to({gate}));
        target.writer->report(target.now, {index, Outcome::failed});
    }
    target.log.sync();
    target.boot();
    const std::vector<Notice> notices = target.notices();
    ASSERT_EQ(notices.size(), 3U);
    for (LogIndex index = 1; index <= 40; ++index) {
        EXPECT_EQ(receipt_in(notices[(index - 1) / sheet_outcomes_max], index), failed);
    }
    target.boot();
    EXPECT_TRUE(target.notices().empty());
    EXPECT_EQ(target.writer->last_notice(), notices.back());
}

TEST(Receipts, ALateStarterVouchesForNothingBeforeItsFirstIndex) {
    Target target;
    target.log.log->jump_to({.index = 50, .hash = 1});
    target.log.log->start_at_present();
    target.deliver(sent_to({gate}));
    const Notice notice = target.notices().at(0);
    EXPECT_EQ(receipt_in(notice, 50), unknown);
    EXPECT_EQ(receipt_in(notice, 51), delivered);
}

TEST(Receipts, ATargetWithAnOldDiskOutbidsItsForgottenNoticeOnce) {
    Target target;
    target.deliver(sent_to({gate}));
    const Notice forgotten = receipt_notice(gate, target.notices().at(0).version + 5, {});
    target.writer->hear_own(target.now, forgotten);
    const Notice again = target.notices().at(0);
    EXPECT_GT(again, forgotten);
    target.writer->hear_own(target.now, receipt_notice(gate, again.version + 1, {}));
    EXPECT_TRUE(target.notices().empty());
}

TEST(Receipts, AConsoleNeverTakesOneBack) {
    ConsoleRig console;
    console.admit();
    const Ticket ticket = console.submit(lasting("close", {gate, NodeId{8}}));
    const Draft draft = console.stamp().value();
    console.board.offer(receipt_notice(gate, 5 * receipt_versions_per_index, {.through = 5}));
    console.console->on_own_entry(5, {.stamp = console.source.stamp, .kind = draft.kind, .body = draft.body});
    EXPECT_EQ(console.progress(ticket).receipts,
              (std::vector<Receipt>{{gate, delivered}, {NodeId{8}, unknown}}));

    console.console->on_receipts(gate, {.through = 5, .outcomes = {{5, Outcome::failed}}});
    console.console->on_receipts(gate, {.through = 9});
    console.sync();
    console.boot();
    EXPECT_EQ(console.progress(ticket).receipts,
              (std::vector<Receipt>{{gate, failed}, {NodeId{8}, unknown}}));
}

RC_GTEST_PROP(ReceiptsProperty, GossipStoresAgreeWhateverOrderTheyHearIn, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    const LogIndex tip = receipt_lifetime_entries + random.below(2 * receipt_lifetime_entries);
    std::vector<Notice> notices;
    for (std::uint64_t left = random.below(4 * receipt_notices_max); left > 0; --left) {
        const std::uint64_t version = random.below(tip * receipt_versions_per_index);
        notices.push_back(receipt_notice(static_cast<NodeId>(1 + random.below(600)), version, {}));
    }
    GossipStore early;
    GossipStore late;
    ReceiptBoard early_board{early};
    ReceiptBoard late_board{late};
    early_board.retire_outdated(tip);
    for (std::size_t at = 0; at < notices.size(); ++at) {
        early_board.offer(notices[at]);
        late_board.offer(notices[notices.size() - 1 - at]);
    }
    late_board.retire_outdated(tip);
    RC_ASSERT(early.notices() == late.notices());
    RC_ASSERT(early.notices().size() <= receipt_notices_max);
}

}  // namespace
}  // namespace emberline
