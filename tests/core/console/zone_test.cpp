#include <gmock/gmock.h>

#include "core/console/addressing.h"
#include "core/log/command_body.h"
#include "core/support/console_rig.h"

namespace emberline {
namespace {

using testing::ElementsAre;

Directory directory_of(std::size_t members, const std::vector<std::string>& zones = {"north"}) {
    Directory directory;
    for (std::size_t id = 1; id <= members; ++id) {
        directory.add({static_cast<NodeId>(id), "", zones});
    }
    return directory;
}

Submission to_north(Submission submission, std::size_t members) {
    submission.zone = "North";
    EXPECT_EQ(complete_address(submission, directory_of(members)), std::nullopt);
    return submission;
}

TEST(Zone, AnUrgentCommandTakesItsTargetOutOfAQueuedOne) {
    ConsoleRig rig;
    const Ticket open = rig.submit(to_north(lasting("open"), 20));
    rig.submit(urgent("close", {NodeId{3}}));
    rig.admit();
    rig.stamp({.commands_max = 1});
    const StoredEntry stored = rig.stamp_entry();
    EXPECT_EQ(open_entry(1, stored).zone, (ZoneAddress{"north", 20, {NodeId{3}}}));
    rig.deliver(stored);
    rig.sync();
    EXPECT_EQ(rig.progress(open).index, 1U);
    EXPECT_EQ(rig.progress(open).receipts[2].state, ReceiptState::cancelled);
    EXPECT_EQ(rig.progress(open).receipts[3].state, ReceiptState::unknown);
}

TEST(Zone, ACommandThatWouldLeaveOutTooManyIsCancelledForAll) {
    for (const std::size_t taken : {targets_max, targets_max + 1}) {
        ConsoleRig rig;
        const Ticket open = rig.submit(to_north(lasting("open"), 20));
        rig.submit(to_north(urgent("close"), taken));
        EXPECT_EQ(rig.state(open), taken > targets_max ? CommandState::cancelled : CommandState::queued);
    }
}

TEST(Zone, ARetryIsKnownThoughTheRosterHasChanged) {
    ConsoleRig rig;
    Submission keyed = lasting("open");
    keyed.retry_key = "k";
    const Ticket first = rig.submit(to_north(keyed, units_max));
    rig.boot();
    EXPECT_EQ(rig.progress(first).receipts.size(), units_max);
    EXPECT_EQ(rig.offer(to_north(keyed, 21)).command.ticket, first);
    EXPECT_EQ(rig.offer(keyed).refusal, Refusal::key_reused);
}

TEST(Zone, ItsMembersAreNotAskedWhileTheyWaitTheirTurns) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(to_north(lasting("open"), 600));
    rig.deliver(rig.stamp_entry());
    EXPECT_EQ(rig.console->open_receipts().front().spread, 600 * zone_receipt_gap);
}

TEST(Zone, TheLongestCommandThatAConsoleTakesFitsAMessageWithItsSignature) {
    constexpr std::size_t signature_bytes = 64;
    std::vector<NodeId> eight(targets_max);
    std::ranges::generate(eight, [id = 0]() mutable { return static_cast<NodeId>(++id); });
    Submission guarded = lasting("", eight);
    guarded.quiet_zones.resize(targets_max * zones_per_unit_max);
    Submission zoned = to_north(lasting(""), units_max);
    zoned.subject = "sector-3";
    for (Submission submission : {guarded, zoned}) {
        submission.if_quiet_since = log_index_max;
        submission.payload.resize(command_bytes_max);
        ASSERT_NE(submission_fault(submission), std::nullopt);
        while (submission_fault(submission)) {
            submission.payload.pop_back();
        }
        Entry entry = entry_of(submission);
        entry.retry_tag = retry_tag_of(submission, 1);
        entry.expires_after_s = 1;
        if (entry.zone) {
            entry.zone->except = eight;
        }
        EXPECT_LE(seal(entry).body.size() + signature_bytes, message_bytes_max);
    }
}

TEST(Zone, AConditionOnAUnitCoversItsZonesUnlessItHasASubject) {
    Submission submission = lasting("open", {NodeId{1}, NodeId{2}});
    submission.if_quiet_since = 4;
    ASSERT_EQ(complete_address(submission, directory_of(2)), std::nullopt);
    EXPECT_THAT(submission.quiet_zones, ElementsAre(code_of("north")));
    submission.subject = "sector-3";
    ASSERT_EQ(complete_address(submission, directory_of(2)), std::nullopt);
    EXPECT_THAT(submission.quiet_zones, ElementsAre());
}

}  // namespace
}  // namespace emberline
