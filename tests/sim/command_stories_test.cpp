// What operators, targets and technicians see, on whole nodes over a lossy radio.
#include <gmock/gmock.h>

#include "core/support/console_rig.h"
#include "sim/layouts.h"
#include "sim/mesh.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeId post{1};  // consoles
constexpr NodeId truck{2};
constexpr NodeId gate{12};  // relays
constexpr NodeId siren{11};
constexpr Duration patience = 90s;
constexpr const char* uuid = "9f1c2d3e-aaaa-4bbb-8ccc-0123456789ab";

class CommandStory : public testing::Test {
protected:
    void SetUp() override {
        ASSERT_TRUE(mesh.run_until([&] { return mesh.running().size() == mesh.nodes().size(); }, patience));
        ASSERT_TRUE(mesh.run_until([&] { return mesh.status(gate).sources.size() == 2; }, patience));
        mesh.run_for(15s);
    }

    template <typename Question>
    auto ask(NodeId node, const Question& question) {
        std::invoke_result_t<Question, Node&, Instant> answer{};
        tell(node, [&](Node& running, Instant now) { answer = question(running, now); });
        return answer;
    }

    void tell(NodeId node, const std::function<void(Node&, Instant)>& work) {
        mesh.simulation().call(mesh.station_of(node), work);
    }

    Ticket send(NodeId console, Submission submission) {
        mesh.submit(console, std::move(submission));
        mesh.run_for(50ms);
        return ask(console, [](Node& node, Instant) { return node.commands(1).at(0).progress.ticket; });
    }

    CommandUpdate progress(NodeId console, Ticket ticket) {
        return ask(console, [&](Node& node, Instant) { return node.command(ticket).value().progress; });
    }

    std::optional<Refusal> refusal_of(NodeId console, std::string_view text) {
        return mesh.submitted().at(mesh.submit(console, text)).refusal;
    }

    bool reaches(NodeId console, Ticket ticket, CommandState state) {
        return mesh.run_until([&] { return progress(console, ticket).state == state; }, patience);
    }

    bool all_deliver(LogIndex count) {
        const auto has_all = [&](NodeId node) { return mesh.status(node).delivered == count; };
        return mesh.run_until([&] { return std::ranges::all_of(mesh.running(), has_all); }, patience);
    }

    std::optional<Entry> entry(NodeId at, LogIndex index) {
        return ask(at, [&](Node& node, Instant) { return node.entry(index); });
    }

    std::vector<std::string> log_of(NodeId node) {
        std::vector<std::string> texts;
        for (LogIndex index = 1; index <= mesh.status(node).delivered; ++index) {
            const Bytes payload = entry(node, index).value().payload;
            texts.emplace_back(payload.begin(), payload.end());
        }
        return texts;
    }

    Freshness freshness(NodeId at, LogIndex index) {
        return ask(at,
                   [&](Node& node, Instant now) { return node.freshness(now, node.entry(index).value()); });
    }

    void restart(NodeId node) {
        mesh.crash(node);
        mesh.run_for(1s);
        mesh.boot(node);
    }

    void send_routine(int count) {
        const LogIndex before = mesh.status(post).delivered;
        for (int number = 0; number < count; ++number) {
            mesh.submit(post, "routine " + std::to_string(before + number));
        }
        ASSERT_TRUE(all_deliver(before + count));
    }

    Mesh mesh{field_of(grid_of(12), 2)};
};

TEST_F(CommandStory, ARetryAcrossARestartMakesNoSecondCommand) {
    Submission close = lasting("close gate 7");
    close.retry_key = "shift 2, order 14";
    const Ticket ticket = send(post, close);
    restart(post);
    EXPECT_EQ(send(post, close), ticket);
    ASSERT_TRUE(reaches(post, ticket, CommandState::accepted));
    restart(post);
    EXPECT_EQ(send(post, close), ticket);
    mesh.run_for(30s);
    EXPECT_THAT(log_of(gate), ElementsAre("close gate 7"));
}

TEST_F(CommandStory, ACommandFromOutOfRangeExpiresOnlyWhenThatIsCertain) {
    mesh.cut(FaultKind::partition, {truck});
    const Ticket stale = send(truck, {.payload = bytes_of("open gate 7")});
    send(post, lasting("sound siren"));
    mesh.run_for(60s);
    EXPECT_EQ(progress(truck, stale).state, CommandState::pending);
    EXPECT_TRUE(mesh.status(truck).cut_off);
    EXPECT_THAT(mesh.status(truck).summary, HasSubstr("Paused"));

    mesh.heal();
    ASSERT_TRUE(reaches(truck, stale, CommandState::unsent));
    send(truck, lasting("close gate 7"));
    ASSERT_TRUE(all_deliver(2));
    EXPECT_THAT(log_of(gate), ElementsAre("sound siren", "close gate 7"));
}

TEST_F(CommandStory, AnUrgentCommandSupersedesTheOlderOneAtItsGateAcrossRestarts) {
    mesh.cut(FaultKind::partition, {truck});
    restart(truck);
    const Ticket open = send(truck, lasting("open", {gate}));
    send(truck, lasting("sound"));
    send(truck, urgent("close", {gate}));
    restart(truck);
    mesh.heal();
    ASSERT_TRUE(all_deliver(3));
    mesh.run_for(1s);
    EXPECT_THAT(progress(truck, open).receipts, ElementsAre(Receipt{gate, ReceiptState::cancelled}));
    EXPECT_THAT(log_of(gate), ElementsAre("close", "open", "sound"));
    EXPECT_THAT(ask(gate, [](Node& node, Instant) { return node.entry(2).value().superseded_at; }),
                ElementsAre(gate));
}

TEST_F(CommandStory, OfTwoRacingOperatorsOneIsToldThatTheOtherWon) {
    mesh.crash(gate);
    std::map<NodeId, Ticket> tickets;
    for (const NodeId console : {post, truck}) {
        Submission move = lasting(console == post ? "open" : "close", {gate});
        move.if_quiet_since = 0;
        tickets[console] = send(console, move);
    }
    ASSERT_TRUE(all_deliver(2));
    const NodeId loser = entry(siren, 2).value().console;
    restart(loser);
    EXPECT_EQ(progress(loser, tickets[loser]).verdict, Verdict::overridden);

    mesh.boot(gate);
    ASSERT_TRUE(all_deliver(2));
    for (const NodeId node : mesh.nodes()) {
        EXPECT_EQ(entry(node, 1).value().verdict, Verdict::applies);
        EXPECT_EQ(entry(node, 2).value().verdict, Verdict::overridden);
    }
}

TEST_F(CommandStory, ReceiptsShowWhichTargetGotItAndWhatItDid) {
    using enum ReceiptState;
    mesh.crash(siren);
    const Ticket ticket = send(post, lasting("evacuate", {gate, siren}));
    const auto shows = [&](ReceiptState of_siren, ReceiptState of_gate) {
        const std::vector<Receipt> expected{{siren, of_siren}, {gate, of_gate}};
        return mesh.run_until([&] { return progress(post, ticket).receipts == expected; }, patience);
    };
    const auto report = [&](NodeId at, Outcome outcome) {
        return ask(at, [&](Node& node, Instant now) { return node.report_outcome(now, 1, outcome); });
    };
    ASSERT_TRUE(shows(unknown, delivered));
    EXPECT_FALSE(report(truck, Outcome::done));

    mesh.crash(post);
    EXPECT_TRUE(report(gate, Outcome::done));
    mesh.run_for(50ms);
    restart(gate);
    mesh.boot(post);
    ASSERT_TRUE(shows(unknown, done));

    mesh.boot(siren);
    ASSERT_TRUE(shows(delivered, done));
    EXPECT_TRUE(report(siren, Outcome::failed));
    ASSERT_TRUE(shows(failed, done));
    const auto agrees = [&](NodeId node) {
        return mesh.host(node).gossip_store().digest() == mesh.host(post).gossip_store().digest();
    };
    EXPECT_TRUE(mesh.run_until([&] { return std::ranges::all_of(mesh.nodes(), agrees); }, patience));
}

TEST_F(CommandStory, AnAgeIsNeverUnderstatedEvenAcrossABlackout) {
    const TrueTime sent = mesh.now();
    send_routine(1);
    for (const NodeId node : mesh.nodes()) {
        EXPECT_GE(freshness(node, 1).age, mesh.now() - sent);
        EXPECT_LE(freshness(node, 1).age, mesh.now() - sent + 2s);
        EXPECT_FALSE(freshness(node, 1).catch_up);
    }

    const Ticket caught = send(post, lasting("open gate 7"));
    ASSERT_TRUE(reaches(post, caught, CommandState::accepted));
    for (const NodeId node : mesh.nodes()) {
        mesh.crash(node);
    }
    mesh.run_for(1h);
    for (const NodeId node : mesh.nodes()) {
        mesh.boot(node);
    }
    ASSERT_TRUE(all_deliver(2));
    mesh.run_for(30s);
    send_routine(1);
    for (const NodeId node : mesh.nodes()) {
        EXPECT_EQ(freshness(node, 2).age, std::nullopt);
        EXPECT_TRUE(freshness(node, 2).catch_up);
        EXPECT_NE(freshness(node, 3).age, std::nullopt);
    }
}

TEST_F(CommandStory, WhatACutOffGateMissedIsMarkedAsCatchUp) {
    send_routine(1);  // a relay knows ages only once it has seen the order move
    mesh.cut(FaultKind::partition, {gate});
    send(post, lasting("open", {gate}));
    mesh.run_for(40s);
    mesh.heal();
    ASSERT_TRUE(all_deliver(2));
    EXPECT_TRUE(freshness(gate, 2).catch_up);
    EXPECT_GE(freshness(gate, 2).age, 40s);
}

TEST_F(CommandStory, AChosenExpiryCountsFromTheSubmissionAndReachesEveryReader) {
    send_routine(1);
    mesh.cut(FaultKind::partition, {truck});
    restart(truck);
    const TrueTime sent = mesh.now();
    send(truck, {.payload = bytes_of("open"), .expiry = 100s, .targets = {gate}, .expiry_travels = true});
    mesh.run_for(40s);
    mesh.heal();
    ASSERT_TRUE(all_deliver(2));
    mesh.run_for(sent + 90s - mesh.now());
    EXPECT_EQ(freshness(gate, 2).expiry, Expiry::live);
    mesh.run_for(10s);
    EXPECT_NE(freshness(gate, 2).expiry, Expiry::live);
    EXPECT_EQ(without_upper_bound(entry(gate, 1).value()).expiry, Expiry::live);
    EXPECT_NE(without_upper_bound(entry(gate, 2).value()).expiry, Expiry::live);
}

TEST_F(CommandStory, AReplacementKnowsWhatWasSentBeforeItWasSwitchedOn) {
    send_routine(1);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.cut(FaultKind::partition, {gate});
    mesh.boot(gate);
    mesh.run_for(10s);
    send(post, lasting("while it is out of range"));
    mesh.run_for(30s);
    mesh.heal();
    for (int boots = 0; boots < 2; ++boots) {
        ASSERT_TRUE(all_deliver(2));
        mesh.run_for(30s);
        EXPECT_TRUE(freshness(gate, 1).before_installation);
        EXPECT_FALSE(freshness(gate, 2).before_installation);
        EXPECT_FALSE(freshness(siren, 1).before_installation);
        restart(gate);
    }
}

TEST_F(CommandStory, ShortCommandsShareMessagesAndEachCountsInTheWindow) {
    constexpr std::size_t count = 1000;
    std::vector<std::string> texts;
    for (std::size_t number = 0; number < count; ++number) {
        mesh.submit(post, texts.emplace_back(std::to_string(number)));
    }
    ASSERT_TRUE(all_deliver(count));
    EXPECT_EQ(log_of(gate), texts);
    EXPECT_EQ(entry(gate, 1).value().stamp, entry(gate, 20).value().stamp);

    for (const NodeId voter : mesh.status(post).voters) {
        if (voter != post) {
            mesh.host(voter).disk().full = true;
        }
    }
    for (const std::string& text : texts) {
        mesh.submit(post, text);
    }
    mesh.run_for(15s);
    EXPECT_EQ(mesh.status(post).pending, Caps{}.unaccepted_fragments);
}

TEST_F(CommandStory, AConsoleWithAnOldDiskFindsWhatItHasSentAndRepeatsNothing) {
    mesh.cut(FaultKind::partition, {truck});
    restart(truck);
    const Ticket ticket = send(truck, lasting("close gate 7"));
    mesh.act(ActionKind::copy_disk, truck, 1);
    mesh.heal();
    ASSERT_TRUE(all_deliver(1));
    mesh.crash(truck);
    mesh.act(ActionKind::restore_disk, truck, 1);
    mesh.boot(truck);
    ASSERT_TRUE(reaches(truck, ticket, CommandState::accepted));
    send(truck, lasting("sound siren"));
    ASSERT_TRUE(all_deliver(2));
    EXPECT_THAT(log_of(gate), ElementsAre("close gate 7", "sound siren"));
}

TEST_F(CommandStory, ARetryAtAnotherConsoleMakesNoSecondCommand) {
    const Submission submission{.payload = bytes_of("open"), .retry_key = uuid};
    send(post, submission);
    ASSERT_TRUE(all_deliver(1));
    const Ticket retry = send(truck, submission);
    mesh.run_for(30s);
    EXPECT_EQ(mesh.status(gate).delivered, 1U);
    EXPECT_EQ(progress(truck, retry).index, 1U);
}

TEST_F(CommandStory, AKeyHoldsThoughAWipedConsoleIsToldToStartAtThePresent) {
    const Submission submission{.payload = bytes_of("open"), .retry_key = "a"};
    send(truck, submission);
    for (int count = 0; count < 200; ++count) {
        send(post, lasting(std::to_string(count)));
    }
    ASSERT_TRUE(all_deliver(201));
    mesh.run_for(2min);
    mesh.crash(truck);
    mesh.act(ActionKind::wipe_disk, truck);
    mesh.boot(truck);
    for (int tries = 0; tries < 600; ++tries) {
        tell(truck, [](Node& console, Instant now) { console.start_at_present(now); });
        mesh.run_for(100ms);
    }
    const Ticket retry = send(truck, submission);
    ASSERT_TRUE(reaches(truck, retry, CommandState::accepted));
    EXPECT_EQ(progress(truck, retry).index, 1U);
}

TEST_F(CommandStory, ARetryGivenUpOutOfReachIsInDoubtUntilTheVotersHearItsConsoleAgain) {
    mesh.cut(FaultKind::partition, {truck});
    const Ticket ticket = send(truck, {.payload = bytes_of("open"), .retry_key = "a", .expiry = 1us});
    mesh.run_for(5s);
    EXPECT_EQ(progress(truck, ticket).state, CommandState::in_doubt);
    mesh.heal();
    EXPECT_TRUE(reaches(truck, ticket, CommandState::unsent));
}

TEST_F(CommandStory, AConsoleWithAFullDiskSaysSoAndRecovers) {
    mesh.act(ActionKind::fill_disk, truck);
    const Ticket unsaved = send(truck, lasting("close gate 7"));
    EXPECT_EQ(refusal_of(truck, "refused"), Refusal::disk_failing);
    const Ticket others = send(post, lasting("sound siren"));
    ASSERT_TRUE(reaches(post, others, CommandState::accepted));
    mesh.run_for(10s);
    EXPECT_EQ(progress(truck, unsaved).state, CommandState::saving);
    EXPECT_EQ(mesh.status(truck).delivered, 0U);
    EXPECT_THAT(mesh.status(truck).summary, HasSubstr("no space left"));

    mesh.act(ActionKind::free_disk, truck);
    ASSERT_TRUE(all_deliver(2));
    EXPECT_THAT(log_of(truck), ElementsAre("sound siren", "close gate 7"));
    EXPECT_THAT(mesh.status(truck).alarms, testing::IsEmpty());
}

TEST_F(CommandStory, ADamagedEntryIsReportedAndRefilled) {
    send_routine(5);
    mesh.host(gate).disk().folder.entries.at(3) = nullptr;
    EXPECT_EQ(entry(gate, 3), std::nullopt);
    EXPECT_THAT(mesh.status(gate).alarms, Contains(HasSubstr("lost 1 of the log's entries")));
    EXPECT_TRUE(mesh.run_until([&] { return entry(gate, 3) == entry(post, 3); }, patience));
}

TEST_F(CommandStory, DamagedRecordsAreReportedAndTheLogIsNotFetchedAgain) {
    send_routine(20);
    mesh.crash(gate);
    ASSERT_TRUE(mesh.host(gate).disk().damage_record());
    mesh.boot(gate);
    EXPECT_THAT(mesh.status(gate).alarms, Contains(HasSubstr("damaged")));
    EXPECT_EQ(mesh.status(gate).delivered, 0U);
    ASSERT_TRUE(all_deliver(20));
    EXPECT_EQ(mesh.status(gate).entries_refilled, 0U);
}

TEST_F(CommandStory, AReplacementStartsLateOnlyWhenOrderedTo) {
    send_routine(20);
    restart(truck);  // a new view, so that live traffic cannot bring a blank node the whole log
    mesh.run_for(30s);
    for (const NodeId node : {gate, siren}) {
        mesh.crash(node);
        mesh.act(ActionKind::wipe_disk, node);
        mesh.boot(node);
    }
    tell(gate, [](Node& node, Instant now) { node.start_at_present(now); });
    ASSERT_TRUE(all_deliver(20));
    send_routine(1);
    mesh.run_for(60s);
    EXPECT_EQ(mesh.status(siren).first_index, 1U);
    EXPECT_EQ(mesh.status(gate).first_index, 21U);
    EXPECT_EQ(entry(gate, 21), entry(post, 21));
    EXPECT_FALSE(mesh.status(gate).voter);
}

TEST_F(CommandStory, AConsoleSendsWhatItQueuedBeforeItSignsOff) {
    const Ticket last = send(truck, lasting("hand over sector 4"));
    tell(truck, [](Node& node, Instant now) { node.sign_off(now); });
    EXPECT_EQ(refusal_of(truck, "too late"), Refusal::signed_off);
    ASSERT_TRUE(mesh.run_until([&] { return !mesh.status(truck).source; }, patience));
    EXPECT_EQ(progress(truck, last).state, CommandState::accepted);

    tell(truck, [](Node& node, Instant now) { node.sign_on(now); });
    EXPECT_TRUE(reaches(truck, send(truck, lasting("back again")), CommandState::accepted));
    EXPECT_EQ(refusal_of(gate, "from a relay"), Refusal::not_a_console);
}

TEST_F(CommandStory, WithoutAMajorityStatusNamesWhomItWaitsFor) {
    const NodeStatus before = mesh.status(post);
    EXPECT_EQ(before.pause.has_value(), false);
    EXPECT_EQ(before.voters_to_spare, 4);
    std::vector<NodeId> lost = before.voters;
    std::erase_if(lost, [](NodeId node) { return node == post || node == truck; });
    lost.erase(lost.begin(), lost.end() - 5);
    for (const NodeId voter : lost) {
        mesh.crash(voter);
    }
    send(post, lasting("close gate 7"));
    mesh.run_for(20s);
    const NodeStatus status = mesh.status(post);
    EXPECT_THAT(status.pause.value().waiting_for, testing::IsSupersetOf(lost));
    EXPECT_GE(status.pause.value().lasted, 15s);
    EXPECT_LT(status.voters_to_spare, 0);
}

}  // namespace
}  // namespace emberline
