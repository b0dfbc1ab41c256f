// Commands as earlier releases saved them.
#include "core/service/console/migrate/former_record.h"

#include <gmock/gmock.h>

#include "core/support/console_rig.h"

namespace emberline {
namespace {

using enum CommandState;
using testing::ElementsAre;

constexpr NodeId gate{7};
constexpr NodeId siren{8};
constexpr Ticket ticket = 123'456'789'012;

// Each is a "close" to both units that never expires, as disk format 5 has it.
const std::string head = "000000000000e000000000000038005152000000000000006000000000000000";
const std::string words = "7d00800030006b0b636c6f736500000000b04223d397";
const std::string urgent_one = head + "c9" + words + "75009c";
const std::string routine_one = head + "89" + words + "75009c";
const std::string urgent_one_that_lost_a_target = head + "c9" + words + "3507b009";
const std::string cancelled_one = head + "89" + words + "e91c009c";
const std::string failed_one =
    "000000000000e000000000000038005152000000000000006000000000000008897d00800030006b0b636c6f736500000000b0"
    "4223d39709ee0900000000000000109c9009117500d06a616d6d6564";
const std::string one_with_every_part =
    "000000000000e0000000000000f800561f00480d00000010000000000000000000000000a00000000000005000630000000000"
    "0000990f00480100000000600000000000005ab737393a341f000000000000000060000000000000408c2c1f0020000c6b0b63"
    "6c6f736500000000b04223d39775006c24b691726f61640300aa1f03000000000000008397526f61644d00000000000000";

Bytes from_hex(const std::string& hex) {
    Bytes bytes;
    for (std::size_t place = 0; place < hex.size(); place += 2) {
        bytes.push_back(static_cast<std::uint8_t>(std::stoi(hex.substr(place, 2), nullptr, 16)));
    }
    return bytes;
}

// A keyed, queued "open" to all that never expires.
Bytes of_format_1() {
    BitWriter out;
    out.number(3);
    out.flag(false);
    for (int none = 0; none < 3; ++none) {
        out.number(0);
    }
    out.blob(bytes_of("a"));
    out.blob(bytes_of("open"));
    for (const std::uint64_t number : {ticket, static_cast<std::uint64_t>(queued), 0UL, 0UL, 0UL}) {
        out.number(number);
    }
    out.flag(false);
    return std::move(out).take();
}

Recovered upgraded(Records records) {
    return upgrade_records({std::move(records)}, NodeId{1},
                           [](const Submission&) { return std::string{gate_topic}; });
}

CommandRecord command_in(const std::string& hex) {
    return decode_command(upgraded({{command_key(ticket), from_hex(hex)}}).records.at(command_key(ticket)))
        .value();
}

class FormerRecord : public testing::Test {
protected:
    void boot_with(Bytes record) {
        rig.disk.records = upgraded({{command_key(ticket), std::move(record)}}).records;
        rig.boot();
        ASSERT_FALSE(rig.console->book().has_lost_records());
    }

    ConsoleRig rig;
};

TEST_F(FormerRecord, KeepsEveryFieldThatStillCounts) {
    const CommandRecord former = command_in(one_with_every_part);
    for (const CommandRecord& record : {former, decode_command(encode_command(former)).value()}) {
        const Submission& kept = record.submission;
        EXPECT_EQ(std::tie(kept.retry_key, kept.subject, kept.former_subject),
                  std::tuple("k", "road", "Road"));
        EXPECT_EQ(std::tie(kept.roster_number, kept.names_typed, kept.quiet_hash), std::tuple(4U, 99U, 77U));
        EXPECT_TRUE(kept.urgent && kept.by_name && kept.first_try && kept.is_passed && record.was_offered);
        EXPECT_THAT(kept.targets, ElementsAre(gate, siren));
        EXPECT_THAT(kept.named_units.value(), ElementsAre(gate));
        EXPECT_THAT(kept.numbered_units, ElementsAre(gate));
        EXPECT_THAT(kept.listed_zones, ElementsAre("north"));
        EXPECT_EQ(std::tie(record.sequence, record.saved_start), std::tuple(3U, 1000));
    }
}

TEST_F(FormerRecord, IsRewrittenOnceAndUnusedRecordsGo) {
    const Recovered first = upgraded({{command_key(ticket), from_hex(urgent_one)},
                                      {"console/keys/3", Bytes{1}},
                                      {"console/hole", Bytes{1}}});
    EXPECT_THAT(first.upgraded, ElementsAre(command_key(ticket), "console/keys/3"));
    EXPECT_EQ(first.records.size(), 2);
    EXPECT_THAT(upgraded(first.records).upgraded, ElementsAre());
}

TEST_F(FormerRecord, AQueueKeepsItsOrder) {
    const CommandRecord first = command_in(urgent_one);
    CommandRecord second = command_in(head + "d9" + words + "75009c");
    ASSERT_EQ(second.sequence, first.sequence + 1);
    ++second.progress.ticket;
    second.submission.retry_key = "another";
    rig.disk.records = {{command_key(ticket), encode_command(first)},
                        {command_key(ticket + 1), encode_command(second)}};
    rig.boot();
    rig.admit();
    const Entry older = rig.deliver(rig.stamp_entry());
    EXPECT_TRUE(is_later(rig.deliver(rig.stamp_entry()), older));
}

TEST_F(FormerRecord, AQueuedUrgentCommandGoesOutWithItsTopic) {
    boot_with(from_hex(urgent_one));
    rig.admit();
    const Entry entry = rig.deliver(rig.stamp_entry());
    EXPECT_EQ(std::tie(entry.payload, entry.topic, entry.urgent),
              std::tuple(bytes_of("close"), "gate", true));
    EXPECT_THAT(entry.targets, ElementsAre(gate, siren));
    rig.sync();
    EXPECT_EQ(rig.progress(ticket).index, 1U);
}

TEST_F(FormerRecord, ACommandThatAnUrgentOneMayHavePassedEndsWithTheRestart) {
    for (const std::string& record : {routine_one, urgent_one_that_lost_a_target}) {
        boot_with(from_hex(record));
        rig.admit();
        EXPECT_EQ(rig.state(ticket), unsent);
    }
}

// It was given at stamp 1000. No entry of that release has a span, so the log would let it undo any.
TEST_F(FormerRecord, AQueuedCommandEndsIfAnotherConsoleHasSinceCommandedItsTargetUnderThatRelease) {
    struct Case {
        NodeId console;
        Stamp stamp;
        NodeId target;
        CommandState state;
    };
    constexpr NodeId other{2};
    for (const Case& one : {Case{other, 1001, gate, unsent}, Case{other, 1000, gate, pending},
                            Case{other, 1001, NodeId{9}, pending}, Case{NodeId{}, 1001, gate, pending}}) {
        CommandRecord record = command_in(urgent_one);
        record.saved_start = 1000;
        rig.disk.entries.clear();
        boot_with(encode_command(record));
        rig.log.tip.index = 2;
        rig.admit();
        EXPECT_FALSE(rig.queue().has_next()) << "it has yet to read the log";
        const Draft draft = seal({.payload = bytes_of("open"), .targets = {one.target}});
        rig.deliver({.console = one.console, .stamp = one.stamp, .kind = draft.kind, .body = draft.body});
        rig.deliver({.console = other, .stamp = 1002, .body = bytes_of("news")});
        rig.stamp();
        EXPECT_EQ(rig.state(ticket), one.state) << one.stamp;
    }
}

TEST_F(FormerRecord, SoDoesOneThatAConsoleTookWhichWasUpgradedBeforeTheOthers) {
    const auto log_close = [&](Stamp stamp) {
        const Draft draft = seal({.payload = bytes_of("close"), .targets = {gate}});
        rig.deliver({.console = NodeId{2}, .stamp = stamp, .kind = draft.kind, .body = draft.body});
    };
    log_close(900);
    rig.committed_start = 1000;
    const Ticket opening = rig.submit(of_topic("gate", lasting("open", {gate})));
    const Ticket other = rig.submit(of_topic("gate", lasting("open", {siren})));
    rig.log.tip.index = 2;
    rig.admit();
    EXPECT_FALSE(rig.queue().has_next()) << "it has yet to read the log";
    log_close(1001);
    rig.stamp();
    EXPECT_EQ(std::pair(rig.state(opening), rig.state(other)), std::pair(unsent, pending));
}

TEST_F(FormerRecord, EndingsAndReceiptsStay) {
    boot_with(from_hex(cancelled_one));
    EXPECT_EQ(rig.state(ticket), expired);
    boot_with(from_hex(failed_one));
    const CommandUpdate failed = rig.progress(ticket);
    EXPECT_EQ(std::tie(failed.state, failed.index, failed.stamp), std::tuple(accepted, 9U, 50));
    EXPECT_EQ(failed.receipts.at(0), (Receipt{gate, ReceiptState::failed}));
    EXPECT_EQ(failed.reasons.at(gate), "jammed");
}

TEST_F(FormerRecord, AQueuedCommandOfFormat1GoesOut) {
    boot_with(of_format_1());
    rig.admit();
    EXPECT_EQ(open_entry(1, rig.stamp_entry()).payload, bytes_of("open"));
}

TEST_F(FormerRecord, ACommandOfFormat1MayBeInTheLogWithNoTag) {
    boot_with(of_format_1());
    rig.deliver({.stamp = 5, .body = bytes_of("open")});
    for (int boots = 0; boots < 2; ++boots) {
        rig.admit(CommandId{.stamp = 5});
        rig.be_heard();
        EXPECT_EQ(rig.state(ticket), in_doubt);
        rig.boot();
    }
}

}  // namespace
}  // namespace emberline
