#include <gtest/gtest.h>

#include "core/service/receipt/receipt_board.h"
#include "core/service/receipt/receipt_inbox.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

constexpr NodeId sender{1};
constexpr PairKey pair_key{5};

// With a unicast and a sheet of node 7, for each of these hashes of entry 1. Its place is its installation.
ReceiptInbox inbox_with(
    const std::vector<LogHash>& hashes, PairKeys keys = [](NodeId) { return pair_key; }) {
    ReceiptInbox inbox{sender, std::move(keys)};
    for (std::uint16_t place = 0; place < hashes.size(); ++place) {
        TargetReceipt receipt{.index = 1, .installation = InstallationNonce{place}};
        receipt.mac = mac_of(pair_key, hashes[place], receipt);
        inbox.add(receipt);
        ReceiptSheet sheet{.through = 1, .installation = receipt.installation};
        sheet.macs[sender] = mac_of(sender, pair_key, hashes[place], sheet);
        inbox.add(NodeId{7}, sheet);
    }
    return inbox;
}

TEST(ReceiptHistory, ABoardForgetsTheSheetsAndRequestsOfTheHistoryThatItLeaves) {
    constexpr NodeId gate{7};
    const Notice old = receipt_notice(gate, 9 * receipt_versions_per_index, {.through = 9});
    GossipStore gossip;
    ReceiptBoard board{gossip};
    ASSERT_TRUE(board.offer(old));
    board.post_request(NodeId{1}, {{gate, 3}});

    board.clear();
    EXPECT_EQ(board.sheet_of(gate), std::nullopt);
    EXPECT_TRUE(gossip.notices().empty());

    EXPECT_TRUE(board.offer(receipt_notice(gate, 3 * receipt_versions_per_index, {.through = 3})));
    EXPECT_EQ(board.sheet_of(gate).value().through, 3U);
}

TEST(ReceiptHistory, AConsoleTakesOnlyReceiptsOfItsOwnEntriesOnceItHasThem) {
    constexpr NodeId gate{7};
    LogRig console;
    LogRig same;
    LogRig forked;
    const Entry close{.payload = bytes_of("close"), .targets = {gate}};
    same.append(close);
    forked.append({.payload = bytes_of("open"), .targets = {gate}});
    ReceiptInbox inbox = inbox_with({forked.log->tip().hash, same.log->tip().hash});
    EXPECT_TRUE(inbox.take(*console.log).empty());

    console.append(close);
    console.sync();
    const auto taken = inbox.take(*console.log);
    ASSERT_EQ(taken.size(), 2U);
    for (const auto& [target, sheet] : taken) {
        EXPECT_EQ(sheet.installation, InstallationNonce{1});
    }
    EXPECT_TRUE(inbox.take(*console.log).empty());
}

TEST(ReceiptHistory, ReceiptsWaitUntilTheConsoleKnowsWhoHoldsTheId) {
    for (const PairKey& holders : {pair_key, PairKey{6}}) {
        LogRig console;
        console.append(sent_to({NodeId{7}}));
        console.sync();
        std::optional<PairKey> known;
        ReceiptInbox inbox = inbox_with({console.log->tip().hash}, [&](NodeId) { return known; });
        EXPECT_TRUE(inbox.take(*console.log).empty());
        known = holders;
        EXPECT_EQ(inbox.take(*console.log).size(), holders == pair_key ? 2U : 0U);
    }
}

TEST(ReceiptHistory, AfterAStartAtThePresentItTakesOnlyThoseOfTheCommandsInItsBook) {
    constexpr NodeId gate{7};
    LogRig console;
    console.append(sent_to({gate}));
    const LogHash hash = console.log->tip().hash;
    console.log->jump_to({9, 9});
    console.log->start_at_present();
    console.sync();
    CommandBook book{{}, *console.writes, Seed{1}};
    const auto taken_with = [&](LogHash theirs) {
        return inbox_with({theirs}).take(*console.log, &book).size();
    };
    EXPECT_EQ(taken_with(hash), 0U);

    BookedCommand& command = book.add({}, {.payload = bytes_of("close"), .targets = {gate}});
    book.set_id(command, CommandId{.stamp = 10});
    command.progress.index = 1;
    EXPECT_EQ(taken_with(hash), 2U);
    EXPECT_EQ(taken_with(9), 0U);
}

}  // namespace
}  // namespace emberline
