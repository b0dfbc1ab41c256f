#include <gmock/gmock.h>

#include "core/entry/command_body.h"
#include "core/service/proof/late_signature.h"
#include "core/support/console_rig.h"
#include "core/time/age_gauge.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;
using testing::HasSubstr;

constexpr NodeId gate{7};
constexpr NodeId siren{8};

// By what its entry tells, at the latest.
Stamp submitted_stamp(const Entry& entry) {
    const std::int64_t told =
        entry.long_wait_s.value_or(entry.waited_s == waited_unknown ? 0 : entry.waited_s);
    return entry.stamp - entry.lead.value_or(0) -
           std::chrono::seconds{std::max<std::int64_t>(told - 1, 0)} / stamp_tick;
}

TEST(CommandQueue, ALateSignatureGoesBehindUrgentCommandsAndBeforeRoutineOnes) {
    ConsoleRig console;
    const Ticket routine = console.submit(lasting("routine"));
    const Ticket signature = console.submit({.payload = sign_late({}, {}, {siren, 1, {{}}}), .urgent = true});
    const Ticket close = console.submit({.payload = bytes_of("close"), .urgent = true, .targets = {siren}});
    console.admit();
    for (const Ticket next : {close, signature, routine}) {
        EXPECT_EQ(console.state(next), queued);
        ASSERT_TRUE(console.stamp());
        EXPECT_EQ(console.state(next), pending);
    }
}

TEST(CommandQueue, TellsEachStateOnlyOnceItIsTrue) {
    ConsoleRig console;
    const Ticket ticket = console.offer(lasting("close")).command.ticket;
    EXPECT_EQ(console.progress(ticket).state, saving);
    EXPECT_EQ(console.state(ticket), queued);
    EXPECT_FALSE(console.queue().has_next());
    console.admit();
    EXPECT_EQ(console.stamp().value().body, bytes_of("close"));
    console.queue().on_accepted(console.now, console.source.stamp - 1);
    EXPECT_EQ(console.state(ticket), pending);
    console.queue().on_accepted(console.now, console.source.stamp);
    EXPECT_EQ(console.progress(ticket).state, pending);  // as a restart would find it
    EXPECT_EQ(console.state(ticket), accepted);

    std::vector<CommandState> told;
    for (const CommandUpdate& update : console.console->book().take_updates()) {
        told.push_back(update.state);
    }
    EXPECT_THAT(told, testing::ElementsAre(queued, pending, accepted));
}

TEST(CommandQueue, NoWaitAndNoLeadMakesABroadcastYounger) {
    constexpr Stamp submitted = 1'000'000;
    for (const Duration wait : std::array<Duration, 6>{0ms, 500ms, 900ms, 1100ms, 4s, 50s}) {
        for (const Stamp lead : {0, 60, 104, 105, 360}) {
            ConsoleRig console;
            console.admit();
            console.queue().set_mesh_time(console.now, submitted);
            console.submit(lasting("news"));
            console.now += wait;
            const Stamp present = submitted + wait / stamp_tick;
            console.source.stamp = present + lead - 1;
            const Entry entry = open_entry(1, console.stamp_entry());
            EXPECT_GE(gauge_age({.most = present + 400}, present, entry).age_max.value(),
                      wait + 400 * stamp_tick);
            EXPECT_GE(submitted_stamp(entry), submitted);
            EXPECT_LE(submitted_stamp(entry), submitted + 104 + 1s / stamp_tick + 1);
            EXPECT_EQ(entry.waited_s == 0, wait == 0s || wait / stamp_tick + lead <= 88);
        }
    }
}

TEST(CommandQueue, ACommandThatWouldExpireBeforeItsStampIsPassedOverAndExpiresOnTime) {
    ConsoleRig console;
    console.admit();
    const Ticket brief = console.submit({.payload = bytes_of("open"), .expiry = 1s});
    console.submit(lasting("close"));
    const Draft draft = console.stamp({.ahead = 2s}).value();
    EXPECT_EQ(open_entry(1, {.kind = draft.kind, .body = draft.body}).payload, bytes_of("close"));
    EXPECT_FALSE(console.queue().has_next());
    EXPECT_EQ(std::pair(console.state(brief), console.queue().queued()), std::pair(queued, std::size_t{1}));
    console.queue().on_timer(console.now += 1s);
    EXPECT_EQ(std::pair(console.state(brief), console.queue().queued()), std::pair(expired, std::size_t{0}));
}

TEST(CommandQueue, RefusesWhatCannotBeSentAndSaysWhy) {
    ConsoleRig console;
    const std::string longest(command_bytes_max, 'x');
    EXPECT_EQ(console.offer(lasting(longest)).refusal, std::nullopt);
    EXPECT_THAT(console.offer(lasting(longest + "x")).reason, HasSubstr("1024 bytes at most"));
    EXPECT_EQ(console.offer(lasting(longest, {gate})).refusal, std::nullopt);
    EXPECT_THAT(console.offer(lasting("")).reason, HasSubstr("at least one byte"));
    EXPECT_THAT(console.offer(lasting("x", {no_node})).reason, HasSubstr("1 to 65535"));
    EXPECT_THAT(console.offer({.payload = {1}, .if_quiet_since = 3}).reason, HasSubstr("needs a target"));
    EXPECT_THAT(console.offer({.payload = {1}, .expiry = 0s}).reason, HasSubstr("above zero"));
    EXPECT_THAT(console.offer({.payload = {1}, .retry_key = longest}).reason, HasSubstr("retry key"));
    EXPECT_EQ(console.queue().queued(), 2U);
}

TEST(CommandQueue, ARetryAfterARestartIsTheSameCommand) {
    ConsoleRig console;
    const Submission submission{.payload = {1}, .retry_key = "k", .targets = {siren, gate}};
    const Ticket ticket = console.submit(submission);
    console.boot();
    const SubmitResult retry = console.offer(submission);
    EXPECT_TRUE(retry.repeated);
    EXPECT_EQ(retry.command.ticket, ticket);
    EXPECT_EQ(console.queue().queued(), 1U);
    EXPECT_NE(console.submit({.payload = {2}, .retry_key = "k"}), ticket);
    EXPECT_EQ(console.submit(submission), ticket);
    EXPECT_EQ(console.queue().queued(), 2U);
}

TEST(CommandQueue, AStampedCommandIsGivenUpOnlyOnceACutProvesItVoidAndNeverAsExpired) {
    ConsoleRig console;
    console.admit();
    const Ticket stamped = console.submit({.payload = {1}});
    const Ticket unstamped = console.submit({.payload = {2}});
    console.stamp();
    console.queue().on_dropped(console.now);
    EXPECT_EQ(console.queue().next_expiry(), console.now + 30s);
    console.queue().expire(console.now += 30s);
    EXPECT_EQ(console.state(unstamped), expired);
    EXPECT_EQ(console.state(stamped), pending);
    console.admit();
    EXPECT_EQ(console.state(stamped), unsent);
    EXPECT_FALSE(console.queue().has_next());
}

// It has heard the votes, but lacks an earlier command of another console's.
TEST(CommandQueue, AnAcceptanceWithNoIndexIsTakenBackInAnotherHistory) {
    for (const bool restarts : {false, true}) {
        ConsoleRig console;
        console.admit();
        const Ticket ticket = console.submit(lasting("close"));
        console.stamp();
        console.queue().on_accepted(console.now, console.source.stamp);
        ASSERT_EQ(console.state(ticket), accepted);
        if (restarts) {
            console.boot();
        }
        console.queue().on_dropped(console.now);
        console.queue().take_back_untold(0);
        console.admit();
        EXPECT_EQ(console.state(ticket), queued);
        EXPECT_TRUE(console.queue().has_next());
        EXPECT_FALSE(console.queue().has_lost_accepted());
    }
}

// The console meets the side that has cut the stamp off, and then follows a history that has logged it.
TEST(CommandQueue, AStampThatOneHistoryProvedVoidIsNotSentAgainInAnotherThatHasIt) {
    ConsoleRig console;
    console.admit();
    const Ticket stamped = console.submit(lasting("sound"));
    const StoredEntry entry = console.stamp_entry();
    const CommandId id = console.source;
    const Ticket unstamped = console.submit(lasting("news"));
    console.queue().on_dropped(console.now);
    console.admit();
    ASSERT_EQ(console.state(stamped), queued);

    console.queue().on_dropped(console.now);
    console.log.tip.index = 1;
    console.admit(id);
    EXPECT_EQ(open_entry(2, console.stamp_entry()).payload, bytes_of("news"));
    EXPECT_FALSE(console.queue().has_next());
    console.deliver(entry);
    console.be_heard();
    EXPECT_EQ(std::pair(console.state(stamped), console.state(unstamped)), std::pair(in_doubt, pending));
}

TEST(CommandQueue, APostdatedCommandExpiresThatMuchLaterWhetherStampedOrNot) {
    ConsoleRig console;
    console.admit();
    const Ticket stamped = console.submit({.payload = {1}});
    const Ticket unstamped = console.submit({.payload = {2}});
    console.stamp();
    for (const Ticket ticket : {stamped, unstamped}) {
        console.queue().postdate(ticket, console.now + 50s);
        console.queue().postdate(ticket, console.now + 1s);
    }
    console.queue().on_dropped(console.now += 60s);
    console.admit();
    console.queue().expire(console.now += 19s);
    EXPECT_EQ(std::pair(console.state(stamped), console.state(unstamped)), std::pair(queued, queued));
    console.queue().expire(console.now += 1s);
    EXPECT_EQ(std::pair(console.state(stamped), console.state(unstamped)), std::pair(unsent, expired));
}

TEST(CommandQueue, ARestartAcceptsWhatReachedTheLogAndSendsTheRestAgain) {
    ConsoleRig console;
    console.admit();
    const Ticket logged = console.submit(lasting("a"));
    const Ticket voided = console.submit(lasting("b"));
    const Ticket of_unknown_age = console.submit({.payload = {1}, .expiry = 1h});
    console.stamp();
    const CommandId last = console.source;
    console.stamp();
    console.boot();
    console.submit(lasting("c"));
    console.admit(last);
    EXPECT_EQ(console.state(logged), accepted);
    EXPECT_EQ(console.state(voided), queued);
    EXPECT_EQ(console.state(of_unknown_age), unsent);
    EXPECT_EQ(open_entry(1, console.stamp_entry()).payload, bytes_of("b"));
    EXPECT_EQ(console.stamp().value().body, bytes_of("c"));
}

TEST(CommandQueue, AnOldDiskLeavesItsCommandsInDoubtRatherThanRepeatOrDenyThem) {
    ConsoleRig console;
    console.admit();
    const Ticket delivered = console.submit({.payload = {1}, .targets = {gate}});
    const MemoryDisk old = console.disk;
    const StoredEntry entry = console.stamp_entry();
    const CommandId last = console.source;
    console.disk = old;
    console.boot();
    const Ticket fresh = console.submit(urgent("new", {gate}));
    console.queue().expire(console.now += 1h);
    EXPECT_EQ(console.state(delivered), queued);

    console.log.tip.index = 1;
    console.admit(last);
    EXPECT_EQ(console.state(delivered), in_doubt);
    console.deliver(entry);  // it has no tag, so it may be another of the same words
    EXPECT_EQ(console.state(delivered), in_doubt);
    console.boot();
    console.admit(last);
    EXPECT_EQ(console.state(delivered), in_doubt);
    EXPECT_EQ(console.state(fresh), queued);
    EXPECT_EQ(console.queue().queued(), 1U);
}

Submission if_quiet_since(LogIndex index, Submission submission = lasting("open", {gate})) {
    submission.if_quiet_since = index;
    return submission;
}

TEST(CommandQueue, WithdrawsAConditionThatStaysPastTheEndOfItsLog) {
    ConsoleRig console;
    console.log.tip.index = 53;
    console.admit();
    const Ticket early = console.submit(if_quiet_since(54));
    EXPECT_EQ(console.state(early), saving);
    EXPECT_FALSE(console.queue().has_next());
    console.queue().on_timer(console.now = console.queue().next_deadline().value());
    EXPECT_EQ(console.console->report(early), std::nullopt);
    EXPECT_EQ(console.queue().queued(), 0U);
    EXPECT_FALSE(console.disk.records.contains(command_key(early)));
    console.submit(if_quiet_since(53));
    EXPECT_TRUE(console.queue().has_next());
}

TEST(CommandQueue, ACommandThatWaitsForItsConditionsIndexKeepsItsPlaceAndItsTime) {
    ConsoleRig console;
    console.admit();
    const Ticket first = console.submit(if_quiet_since(1));
    Submission brief = if_quiet_since(1, lasting("hush", {siren}));
    brief.expiry = 3s;
    const Ticket late = console.submit(brief);
    console.submit(if_quiet_since(1, lasting("sound", {siren})));
    console.submit(urgent("close", {gate}));
    console.stamp();
    console.submit(lasting("later", {siren}));
    EXPECT_FALSE(console.queue().has_next());
    console.now += 4s;
    console.log.tip.index = 1;
    console.queue().on_log_changed();
    console.stamp();
    const Entry entry = open_entry(2, console.stamp_entry());
    EXPECT_EQ(std::pair(entry.payload, entry.waited_s), std::pair(bytes_of("sound"), std::uint8_t{4}));
    EXPECT_EQ(std::pair(console.state(first), console.state(late)), std::pair(pending, expired));
}

TEST(CommandQueue, AnUrgentCommandThatIsWithdrawnHoldsNothingBack) {
    ConsoleRig console;
    const Ticket open = console.submit(lasting("open", {gate}));
    const Ticket close = console.submit(if_quiet_since(9, urgent("close", {gate})));
    console.admit();
    EXPECT_FALSE(console.queue().has_next());
    console.queue().stop_holding(close);
    console.stamp();
    EXPECT_EQ(console.state(open), pending);
}

TEST(CommandQueue, ABroadcastTellsOfAWaitThatWasNotOrdinary) {
    ConsoleRig console;
    console.submit(lasting("before the admission"));
    console.now += 20s;
    console.admit();
    console.submit({.payload = {1}, .expiry = 1h, .waited = 120s});
    EXPECT_EQ(open_entry(1, console.stamp_entry()).waited_s, 20);
    EXPECT_EQ(open_entry(2, console.stamp_entry()).waited_s, 120);
}

TEST(CommandQueue, ALeftoverIsDatedNoLaterThanAPowerCutCanTakeMeshTimeBack) {
    ConsoleRig console;
    constexpr Stamp paused_at = 1'000'000;
    console.queue().set_mesh_time(console.now, paused_at + 90s / stamp_tick);
    console.committed_start = paused_at;
    console.submit(urgent("open", {gate}));
    console.boot();
    console.source.stamp = paused_at + 30s / stamp_tick;
    console.queue().set_mesh_time(console.now, console.source.stamp);
    console.admit();
    EXPECT_LE(submitted_stamp(open_entry(1, console.stamp_entry())), paused_at + 1100ms / stamp_tick);
}

TEST(CommandQueue, ALongWaitTravelsAsMeshTimeAlsoAcrossARestart) {
    ConsoleRig console;
    constexpr Stamp submitted = 1'000'000;
    console.queue().set_mesh_time(console.now, submitted);
    console.committed_start = submitted;
    console.submit(urgent("close", {gate}));
    console.boot();
    console.submit(lasting("sound", {siren}));
    console.now += 1h;
    const Stamp later = submitted + 1h / stamp_tick;
    console.queue().set_mesh_time(console.now, later);
    console.source.stamp = later;
    console.admit();
    for (const LogIndex index : {1, 2}) {
        const Entry entry = open_entry(index, console.stamp_entry());
        EXPECT_EQ(entry.waited_s, waited_unknown);
        EXPECT_GE(submitted_stamp(entry), submitted);
        EXPECT_LE(submitted_stamp(entry), submitted + 1100ms / stamp_tick);
    }
}

TEST(CommandQueue, NoWaitMakesACommandSeemToHaveBeenSentSoonerThanItWas) {
    ConsoleRig console;
    constexpr Stamp submitted = 1'000'000;
    console.submit(lasting("inherited broadcast"));
    console.boot();
    console.queue().set_mesh_time(console.now, submitted);
    console.submit(lasting("open", {gate}));
    console.now += 1100ms;
    console.source.stamp = submitted + 1100ms / stamp_tick;
    console.admit();
    for (const LogIndex index : {1, 2}) {
        EXPECT_GE(submitted_stamp(open_entry(index, console.stamp_entry())), submitted);
    }
}

TEST(CommandQueue, SaysSoIfTheLogHasLostWhatItCalledAccepted) {
    ConsoleRig console;
    console.admit();
    console.submit(lasting("close"));
    console.stamp();
    console.queue().on_accepted(console.now, console.source.stamp);
    console.admit(console.source);
    EXPECT_FALSE(console.queue().has_lost_accepted());
    console.admit();
    EXPECT_TRUE(console.queue().has_lost_accepted());
}

TEST(CommandQueue, AnUrgentCommandThatPassedALongQueueKeepsItsTicket) {
    ConsoleRig console;
    for (std::size_t count = 0; count < history_commands_max + 100; ++count) {
        console.offer(lasting("routine"));
    }
    const Ticket close = console.submit(urgent("close"));
    console.admit();
    while (console.stamp()) {
        console.queue().on_accepted(console.now, console.source.stamp);
    }
    console.submit(lasting("one more"));
    EXPECT_NE(console.console->report(close), std::nullopt);
}

TEST(CommandQueue, OnlyAChosenExpiryTravelsAndAsTheTimeThatIsLeft) {
    ConsoleRig console;
    console.submit({.payload = {1}, .expiry = 1000s});
    console.submit({.payload = {2}, .expiry = 1000s, .expiry_travels = true});
    console.now += 899500ms;
    console.admit();
    EXPECT_EQ(open_entry(1, console.stamp_entry()).expires_after_s, std::nullopt);
    EXPECT_EQ(open_entry(2, console.stamp_entry()).expires_after_s, 100U);
}

TEST(CommandQueue, NeverForgetsACommandThatAClientWaitsFor) {
    ConsoleRig console;
    console.admit();
    std::vector<Ticket> tickets;
    for (std::size_t count = 0; count < history_commands_max + 100; ++count) {
        tickets.push_back(console.submit(lasting("routine")));
        console.console->book().keep({tickets.front()});
        console.stamp();
        console.queue().on_accepted(console.now, console.source.stamp);
    }
    EXPECT_EQ(console.state(tickets[0]), accepted);
    EXPECT_EQ(console.console->book().find(tickets[1]), nullptr);
    EXPECT_EQ(console.state(tickets[100]), accepted);
}

TEST(CommandQueue, AFullQueueKeepsRoomForUrgentCommands) {
    ConsoleRig console;
    for (std::size_t count = 0; count < queue_commands_max; ++count) {
        ASSERT_EQ(console.offer(lasting("routine")).refusal, std::nullopt);
    }
    EXPECT_EQ(console.offer(lasting("routine")).refusal, Refusal::queue_full);
    for (std::size_t count = 0; count < queue_urgent_room; ++count) {
        ASSERT_EQ(console.offer(urgent("run")).refusal, std::nullopt);
    }
    EXPECT_EQ(console.offer(urgent("run")).refusal, Refusal::queue_full);
}

TEST(CommandQueue, ForgetsOnlyTheOldestOutcomes) {
    ConsoleRig console;
    console.admit();
    std::vector<Ticket> tickets;
    for (std::size_t count = 0; count < history_commands_max + 100; ++count) {
        tickets.push_back(console.submit(lasting("routine")));
        console.stamp();
        console.queue().on_accepted(console.now, console.source.stamp);
    }
    console.sync();
    console.boot();
    EXPECT_LE(console.disk.records.size(), history_commands_max + 2);
    EXPECT_EQ(console.console->book().find(tickets.front()), nullptr);
    EXPECT_EQ(console.state(tickets[100]), accepted);
    EXPECT_EQ(console.console->newest(1).at(0).progress.ticket, tickets.back());
}

TEST(CommandQueue, ADamagedRecordSpoilsNoOtherAndIsReported) {
    ConsoleRig console;
    const Ticket lost = console.submit(lasting("a"));
    const Ticket kept = console.submit(lasting("b"));
    console.disk.records.at(command_key(lost)).resize(2);
    console.boot();
    EXPECT_TRUE(console.console->book().has_lost_records());
    EXPECT_EQ(console.state(kept), queued);
}

}  // namespace
}  // namespace emberline
