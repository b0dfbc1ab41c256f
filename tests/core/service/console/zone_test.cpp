#include <gmock/gmock.h>

#include "core/base/short_text.h"
#include "core/entry/address.h"
#include "core/entry/command_body.h"
#include "core/entry/try_tag.h"
#include "core/service/console/addressing.h"
#include "core/service/receipt/receipt_waves.h"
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
    EXPECT_EQ(complete_address(submission, RosterLog{FoundingRoster{directory_of(members)}}), std::nullopt);
    return submission;
}

TEST(Zone, AnOlderCommandIsSupersededOnlyAtTheMembersThatAnUrgentOneNamed) {
    for (const std::size_t taken : {1U, 19U}) {
        ConsoleRig rig;
        const Ticket open = rig.submit(to_north(lasting("open"), 20));
        std::vector<NodeId> first_units(taken);
        std::ranges::generate(first_units, [id = 0]() mutable { return static_cast<NodeId>(++id); });
        rig.submit(urgent("close", first_units));
        rig.admit();
        rig.deliver(rig.stamp_entry());
        rig.deliver(rig.stamp_entry());
        rig.sync();
        EXPECT_EQ(rig.progress(open).index, 2U);
        EXPECT_EQ(rig.progress(open).receipts[taken - 1].state, ReceiptState::cancelled);
        EXPECT_EQ(rig.progress(open).receipts[taken].state, ReceiptState::unknown);
    }
}

TEST(Zone, TheNameAndTheSubjectCountAsTheirBytesAlone) {
    Submission submission = to_north(lasting(""), 600);
    submission.subject = "sector-3";
    submission.if_quiet_since = 4'000'000;
    submission.payload.resize(command_bytes_max - 13);
    EXPECT_EQ(submission_fault(submission), std::nullopt);
    submission.payload.push_back(0);
    EXPECT_NE(submission_fault(submission), std::nullopt);
}

TEST(Zone, ARetryIsKnownThoughTheRosterHasChanged) {
    ConsoleRig rig;
    Submission keyed = lasting("open");
    keyed.retry_key = "k";
    const Ticket first = rig.submit(to_north(keyed, units_max));
    rig.boot();
    EXPECT_EQ(rig.progress(first).receipts.size(), units_max);
    EXPECT_EQ(rig.offer(to_north(keyed, 21)).command.ticket, first);
    EXPECT_NE(rig.submit(keyed), first);
}

TEST(Zone, TheMembersAreNotAskedWhileTheyWaitTheirTurns) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(to_north(lasting("open"), 600));
    rig.deliver(rig.stamp_entry());
    EXPECT_EQ(open_receipts(rig.console->book()).front().spread, wave_wait_max);
}

TEST(Zone, ALargeZoneThatIsOffLeavesABoundedListThatStillHasEachTarget) {
    ConsoleRig rig;
    rig.admit();
    for (int count = 0; count < 40; ++count) {
        rig.submit(to_north(lasting("open"), 3000));
        rig.deliver(rig.stamp_entry());
    }
    rig.submit(urgent("close", {NodeId{4000}}));
    rig.deliver(rig.stamp_entry());
    const ReceiptRequest open = open_receipts(rig.console->book());
    EXPECT_LT(open.size(), 50'000U);
    EXPECT_EQ(open.back().target, NodeId{4000});
}

TEST(Zone, TheLongestCommandThatAConsoleTakesFitsAMessageWithItsSignature) {
    constexpr std::size_t signature_bytes = 64;
    std::vector<NodeId> eight(few_targets_max);
    std::ranges::generate(eight, [id = 0]() mutable { return static_cast<NodeId>(++id); });
    Submission guarded = lasting("", eight);
    guarded.quiet_zones.resize(few_targets_max * zones_per_unit_max);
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
        entry.retry_tag = packed({});
        entry.long_wait_s = entry.expires_after_s = carried_seconds_max;
        entry.lead = carried_lead_max;
        EXPECT_LE(seal(entry).body.size() + signature_bytes, unmarked_bytes_max);
        entry.unseen = unseen_max;
        EXPECT_LE(fragment_count(seal(entry).body.size() + signature_bytes), 5U);
        entry.stamp = Stamp{1} << 40;
        entry.span = Span{0, entry.stamp / 2};
        entry.giver.emplace();
        entry.topic.assign(short_text_bytes_max, 'x');
        EXPECT_LE(seal(entry).body.size() + signature_bytes, message_bytes_max);
    }
}

TEST(Zone, AConditionOnAUnitCoversItsZonesUnlessItHasASubject) {
    Submission submission = lasting("open", {NodeId{1}, NodeId{2}});
    submission.if_quiet_since = 4;
    ASSERT_EQ(complete_address(submission, RosterLog{FoundingRoster{directory_of(2)}}), std::nullopt);
    EXPECT_THAT(submission.quiet_zones, ElementsAre(code_of("north")));
    submission.subject = "sector-3";
    ASSERT_EQ(complete_address(submission, RosterLog{FoundingRoster{directory_of(2)}}), std::nullopt);
    EXPECT_THAT(submission.quiet_zones, ElementsAre());
}

}  // namespace
}  // namespace emberline
