// Which commands an urgent one overtakes, and at which units.
#include <gmock/gmock.h>

#include "core/service/command/countermand.h"
#include "core/support/console_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;
using testing::ElementsAre;

constexpr NodeId gate{4};
constexpr NodeId siren{5};

Submission keyed(char digit, Submission submission) {
    submission.retry_key = std::string{"9f1c2d3e-aaaa-4bbb-8ccc-00000000000"} + digit;
    return submission;
}

Submission after(Duration wait, Submission submission) {
    submission.waited = wait;
    submission.ends_protection = submission.payload == bytes_of("open");  // as its host finds
    return submission;
}

Submission to_north(Submission submission) {
    submission.zone = "north";
    return submission;
}

TEST(Precedence, ACommandThatWasGivenFirstIsOlderThoughItComesLater) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(urgent("close", {gate}));
    rig.deliver(rig.stamp_entry());
    rig.queue().on_accepted(rig.now += 2s, rig.source.stamp);
    rig.be_heard();
    EXPECT_EQ(rig.state(rig.submit(after(3s, lasting("open", {gate})))), cancelled);
    EXPECT_EQ(rig.state(rig.submit(after(1s, lasting("open", {gate})))), queued);

    const Submission late = keyed('1', lasting("open", {gate}));
    rig.submit(after(3s, late));
    EXPECT_TRUE(is_lone_countermand(rig.deliver(rig.stamp_entry()).payload));
    ConsoleRig other{1, NodeId{2}};
    other.admit();
    other.submit(late);
    EXPECT_EQ(rig.deliver(other.stamp_entry()).verdict, Verdict::repeat);
}

TEST(Precedence, ATrueWaitDoesNotMakeTheFirstTryPassForARetry) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    const Ticket open = rig.submit(lasting("open", {gate}));
    rig.now += 10s;
    rig.logged_by = rig.now - 3s;
    const Submission close = after(3s, keyed('1', urgent("close", {gate})));
    rig.submit(close);
    other.admit();
    other.submit(close);
    rig.deliver(other.stamp_entry());
    rig.admit();
    rig.stamp();
    EXPECT_EQ(rig.state(open), cancelled);
}

TEST(Precedence, OneThatTheLogAnswersAtOnceStillOvertakesWhatIsOlderThanItsEntry) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    const Ticket older = rig.submit(lasting("open", {gate}));
    rig.logged_by = rig.now += 5s;
    Submission close = keyed('1', urgent("close", {gate}));
    close.first_try = true;
    other.admit();
    other.submit(close);
    rig.deliver(other.stamp_entry());
    rig.now += 5s;
    const Ticket newer = rig.submit(lasting("open", {gate}));
    rig.submit(close);
    EXPECT_EQ(rig.state(older), cancelled);
    EXPECT_EQ(rig.state(newer), queued);
}

TEST(Precedence, ButNotAtAConsoleThatCannotDateThatEntry) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    rig.can_date = false;
    const Submission close = keyed('1', urgent("close", {gate}));
    other.admit();
    other.submit(close);
    rig.deliver(other.stamp_entry());
    const Ticket newer = rig.submit(after(0s, lasting("open", {gate})));
    rig.now += 5s;
    rig.submit(close);
    EXPECT_EQ(rig.state(newer), queued);
}

TEST(Precedence, NorDoesARetryCancelACloseIfSuchAnEntryComesAfterIt) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    rig.can_date = false;
    const Submission open = after(0s, keyed('1', urgent("open", {gate})));
    other.admit();
    other.submit(open);
    const Ticket newer = rig.submit(lasting("close", {gate}));
    rig.now += 5s;
    rig.submit(open);
    rig.deliver(other.stamp_entry());
    rig.admit();
    rig.stamp();
    EXPECT_EQ(rig.state(newer), pending);
}

TEST(Precedence, AnUrgentCloseThatMayLoseSomeTargetsAwaitsFreshWordOfTheLog) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    rig.admit();
    rig.be_heard();
    Submission open = keyed('2', urgent("open", {gate}));
    open.first_try = true;
    rig.submit(keyed('1', urgent("close", {gate, siren})));
    rig.submit(open);
    ASSERT_FALSE(rig.queue().has_next());
    other.admit();
    other.submit(open);
    rig.deliver(other.stamp_entry());
    const Entry rest = rig.deliver(rig.stamp_entry());
    EXPECT_EQ(rest.verdict, Verdict::applies);
    EXPECT_THAT(rest.targets, ElementsAre(siren));
}

TEST(Precedence, TwoCommandsWithOneRoughDateKeepTheirOrder) {
    ConsoleRig rig;
    rig.submit(after(900ms, urgent("close", {gate})));
    EXPECT_EQ(rig.state(rig.submit(after(950ms, lasting("open", {gate})))), queued);
    EXPECT_EQ(rig.state(rig.submit(after(expiry_max, lasting("open", {gate})))), queued);
}

// It was given at 10 s, and its forwarder knows only that it came after `known`.
CommandState fate_before_an_undated_one(Duration known, std::string_view words = "raise") {
    ConsoleRig rig;
    rig.now += 5s;
    const Ticket open = rig.submit(after(0s, lasting(words, {gate})));
    rig.now += 10s;
    Submission close = after(expiry_max, urgent("close", {gate}));
    close.expiry = expiry_default;
    close.given_within = 15s - known;
    rig.submit(close);
    return rig.state(open);
}

TEST(Precedence, AnUndatedOneThatIsTooOldToSendOvertakesWhatCameBeforeItsForwarderStopped) {
    EXPECT_EQ(fate_before_an_undated_one(8s), cancelled);
}

TEST(Precedence, AndAnOpenThatMayHaveComeBeforeItself) {
    EXPECT_EQ(fate_before_an_undated_one(0s, "open"), cancelled);
}

TEST(Precedence, OpenBugAndWhatCameAfterThatButBeforeItself) {
    expect_open_bug([] { EXPECT_EQ(fate_before_an_undated_one(0s), cancelled); });
}

TEST(Precedence, OneInDoubtThatTheLogNamesIsCancelledOnlyWhereTheUrgentOneReaches) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    Submission both = keyed('1', lasting("open", {gate, siren}));
    both.expiry = expiry_default;
    other.submit(both);
    other.submit(urgent("close", {gate}));
    other.admit();
    const Ticket older = rig.submit(both);
    rig.queue().on_timer(rig.now += expiry_default);
    ASSERT_EQ(rig.state(older), in_doubt);
    rig.deliver(other.stamp_entry());
    rig.admit();
    ASSERT_EQ(rig.state(older), unsent);
    EXPECT_THAT(rig.console->book().find(older)->progress.receipts,
                ElementsAre(Receipt{gate, ReceiptState::cancelled}, Receipt{siren}));
}

TEST(Precedence, AZonesSoundLeavesItsGatesTheirClose) {
    ConsoleRig rig;
    Submission close = to_north(lasting("close", {gate, siren}));
    Submission sound = to_north(urgent("sound", {gate, siren}));
    close.addressees = sound.bystanders = {gate};
    close.bystanders = sound.addressees = {siren};
    rig.submit(close);
    rig.submit(sound);
    rig.admit();
    rig.stamp();
    const Entry entry = open_entry(2, rig.stamp_entry());
    EXPECT_THAT(entry.zone.value().except, ElementsAre());
    EXPECT_THAT(entry.passed_by, ElementsAre());
}

TEST(Precedence, SoDoesItsStopThoughGatesAreAwaitedOnThat) {
    ConsoleRig rig;
    Submission close = lasting("close", {gate});
    Submission stop = to_north(urgent("stop", {gate, siren}));
    close.addressees = {gate};
    close.moves = Moves::gates;
    stop.addressees = {siren};
    stop.moves = Moves::sirens;
    const Ticket ticket = rig.submit(close);
    rig.submit(stop);
    EXPECT_EQ(rig.state(ticket), queued);
}

TEST(Precedence, AndTheRetryOfThatCloseThoughTheZoneHasAThirdKind) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    Submission close = keyed('1', to_north(lasting("close", {gate, siren, NodeId{6}})));
    Submission sound = to_north(urgent("sound", close.targets));
    close.addressees = sound.bystanders = {gate};
    close.bystanders = sound.addressees = {siren};
    rig.submit(close);
    rig.submit(sound);
    rig.admit();
    other.deliver(rig.stamp_entry());
    EXPECT_EQ(other.state(other.submit(close)), queued);
}

TEST(Precedence, AndUnitsOfAThirdKindCostThatCloseNothing) {
    for (const bool is_stop : {false, true}) {
        ConsoleRig rig;
        Submission close = to_north(lasting("close", {gate, siren}));
        for (std::uint16_t unit = 10; unit < (is_stop ? 11 : 20); ++unit) {
            close.targets.push_back(NodeId{unit});
        }
        Submission later = to_north(urgent(is_stop ? "stop" : "sound", close.targets));
        close.addressees = {gate};
        close.bystanders = later.addressees = {siren};
        close.moves = Moves::gates;
        later.moves = Moves::sirens;
        later.ends_protection = is_stop;
        const Ticket ticket = rig.submit(close);
        rig.submit(later);
        ASSERT_EQ(rig.state(ticket), queued);
        rig.admit();
        rig.stamp();
        EXPECT_THAT(open_entry(2, rig.stamp_entry()).passed_by, ElementsAre());
    }
}

TEST(Precedence, ACloseNamesTheExpiredOpenThatASoundBeforeItDidNot) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    Submission open = keyed('1', to_north(lasting("open", {gate, siren, NodeId{6}})));
    Submission sound = to_north(urgent("sound", open.targets));
    open.expiry = expiry_default;
    open.addressees = sound.bystanders = {gate};
    open.bystanders = sound.addressees = {siren};
    rig.submit(open);
    rig.queue().on_timer(rig.now += expiry_default);
    rig.admit();
    for (const Submission& later : {sound, to_north(urgent("close", open.targets))}) {
        rig.submit(later);
        const StoredEntry entry = rig.stamp_entry();
        rig.queue().on_accepted(rig.now, entry.stamp);
        rig.deliver(entry);
        other.deliver(entry);
    }
    EXPECT_EQ(other.state(other.submit(open)), unsent);
}

TEST(Precedence, SoDoesASoundToTheSirensAlone) {
    ConsoleRig rig;
    Submission close = to_north(lasting("close", {gate}));
    close.addressees = {gate};
    for (std::uint16_t unit = 10; unit < 20; ++unit) {
        close.targets.push_back(close.bystanders.emplace_back(NodeId{unit}));
    }
    Submission sound = urgent("sound", close.bystanders);
    sound.addressees = sound.targets;
    const Ticket ticket = rig.submit(close);
    rig.submit(sound);
    EXPECT_EQ(rig.state(ticket), queued);
}

TEST(Precedence, BehindALongLogTheLaterUrgentOneGoesFirstAndTheRestOfTheOlderFollows) {
    ConsoleRig rig;
    Submission later = keyed('2', urgent("close", {gate}));
    later.first_try = true;
    rig.submit(after(0s, to_north(urgent("open", {gate, siren}))));
    rig.submit(later);
    rig.log.tip.index = 400;
    rig.admit();
    EXPECT_FALSE(rig.queue().has_next());
    rig.queue().on_timer(rig.now += 3s);
    ASSERT_THAT(open_entry(401, rig.stamp_entry()).targets, ElementsAre(gate));
    EXPECT_THAT(open_entry(402, rig.stamp_entry()).zone.value().except, ElementsAre(gate));
}

TEST(Precedence, ButAnOlderCloseKeepsItsTurnAndItsTargets) {
    ConsoleRig rig;
    Submission later = keyed('2', urgent("lamp on", {gate}));
    later.first_try = true;
    rig.submit(to_north(urgent("close", {gate, siren})));
    rig.submit(later);
    rig.log.tip.index = 1;
    rig.admit();
    rig.queue().on_timer(rig.now += 3s);
    EXPECT_FALSE(rig.queue().has_next());
    ConsoleRig other{1, NodeId{2}};
    other.admit();
    other.submit(lasting("hello"));
    rig.deliver(other.stamp_entry());
    EXPECT_THAT(open_entry(2, rig.stamp_entry()).zone.value().except, ElementsAre());
}

TEST(Precedence, AndItDoesNotExpireForTheSakeOfThat) {
    ConsoleRig rig;
    Submission close = to_north(urgent("close", {gate, siren}));
    close.expiry = expiry_default;
    rig.submit(close);
    rig.submit(keyed('2', urgent("close", {gate})));
    rig.log.tip.index = 2500;
    rig.admit();
    rig.queue().on_timer(rig.now += 15s);
    EXPECT_TRUE(open_entry(2501, rig.stamp_entry()).zone);
}

TEST(Precedence, OpenBugNorDoesItThenLoseItsOtherTargets) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    Submission close = urgent("close", {gate, siren});
    close.expiry = expiry_default;
    Submission open = keyed('2', urgent("open", {gate}));
    other.admit();
    other.submit(open);
    other.deliver(other.stamp_entry());
    open.first_try = true;
    rig.submit(close);
    rig.submit(open);
    rig.log.tip.index = 1;
    rig.admit();
    rig.queue().on_timer(rig.now += 15s);
    const Entry entry = other.deliver(rig.stamp_entry());
    expect_open_bug([&] { EXPECT_EQ(entry.verdict, Verdict::applies); });
}

Bytes first_of_two_in_haste(Duration wait) {
    ConsoleRig rig;
    rig.now += 60s;
    rig.submit(after(wait, to_north(urgent("fill", {gate, siren}))));
    Submission later = keyed('2', urgent("drain", {gate}));
    later.expiry = 5s;
    rig.submit(later);
    rig.log.tip.index = 2500;
    rig.admit();
    rig.queue().on_timer(rig.now += 3s);
    return open_entry(2501, rig.stamp_entry()).payload;
}

TEST(Precedence, AnOlderUrgentOneKeepsItsTurnThoughItsClientTellsOfAShortWait) {
    EXPECT_EQ(first_of_two_in_haste(1s), bytes_of("fill"));
}

TEST(Precedence, OpenBugOrOfALongOne) {
    expect_open_bug([] { EXPECT_EQ(first_of_two_in_haste(30s), bytes_of("fill")); });
}

TEST(Precedence, NearItsExpiryItStillGoesOnlyOnceItCanYieldToEachLaterOne) {
    ConsoleRig rig;
    Submission fill = to_north(urgent("fill", {gate, siren}));
    fill.expiry = expiry_default;
    rig.submit(fill);
    for (const char digit : std::string_view{"123456789"}) {
        Submission later = keyed(digit, urgent("drain", {gate}));
        later.first_try = true;
        rig.submit(later);
    }
    rig.log.tip.index = 2500;
    rig.admit();
    rig.queue().on_timer(rig.now += 15s);
    Entry entry;
    while (!entry.zone) {
        entry = open_entry(2501, rig.stamp_entry());
    }
    EXPECT_THAT(entry.zone->except, ElementsAre(gate));
}

TEST(Precedence, AnUrgentOpenToAZoneAwaitsALogThatMayGiveItTheLaterOnesGate) {
    ConsoleRig rig;
    rig.submit(after(0s, to_north(urgent("open", {siren}))));
    rig.submit(keyed('2', urgent("close", {gate})));
    rig.log.tip.index = 400;
    rig.admit();
    EXPECT_THAT(open_entry(401, rig.stamp_entry()).targets, ElementsAre(gate));
    rig.queue().on_timer(rig.now += 10s);
    EXPECT_FALSE(rig.queue().has_next());
}

TEST(Precedence, AnOpenFromBeforeARestartFollowsNoUrgentOneThatOutlivedIt) {
    ConsoleRig rig;
    rig.submit(urgent("close", {gate}));
    rig.boot();
    rig.queue().set_mesh_time(rig.now += 10s, 0, 0);
    rig.now += 10s;
    EXPECT_EQ(rig.state(rig.submit(after(30s, lasting("open", {gate})))), cancelled);
    EXPECT_EQ(rig.state(rig.submit(after(5s, lasting("open", {gate})))), queued);
}

TEST(Precedence, APassedOneOvertakesWhatTheHeirTookBeforeItWasGiven) {
    ConsoleRig rig;
    const Ticket older = rig.submit(after(0s, lasting("open", {gate})));
    const Ticket safe = rig.submit(lasting("lock", {gate}));
    rig.now += 10s;
    const Ticket newer = rig.submit(after(0s, lasting("open", {gate})));
    Submission close = after(5s, urgent("close", {gate}));
    close.passed_marks.emplace();
    rig.submit(close);
    EXPECT_EQ(rig.state(older), cancelled);
    EXPECT_EQ(rig.state(newer), queued);
    EXPECT_EQ(rig.state(safe), queued);
}

TEST(Precedence, AndSoItDoesIfItsWaitIsOverstated) {
    ConsoleRig rig;
    const Ticket older = rig.submit(after(0s, lasting("open", {gate})));
    rig.now += 10s;
    Submission close = after(15s, urgent("close", {gate}));
    close.passed_marks.emplace();
    close.claimed_wait = 10s;
    rig.submit(close);
    EXPECT_EQ(rig.state(older), cancelled);
}

TEST(Precedence, APassedCloseIsNotOlderThanTheHeirsUrgentOneByARoundedOrClaimedWait) {
    ConsoleRig rig;
    rig.submit(urgent("lamp on", {gate}));
    const auto fate = [&](Duration wait, Duration claimed) {
        Submission close = after(wait, urgent("close", {gate}));
        close.passed_marks.emplace();
        close.claimed_wait = claimed;
        return rig.state(rig.submit(close));
    };
    EXPECT_EQ(fate(500ms, 0s), queued);
    EXPECT_EQ(fate(10s, 10s), queued);
    EXPECT_EQ(fate(10s, 0s), cancelled);
}

TEST(Precedence, NorThanARetryWhoseFirstTryItMayHaveFollowed) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(keyed('1', urgent("open", {gate})));
    rig.deliver(rig.stamp_entry());
    Submission close = after(10s, lasting("close", {gate}));
    close.passed_marks.emplace();
    EXPECT_EQ(rig.state(rig.submit(close)), queued);
}

TEST(Precedence, APassedOneKeepsItsCountermandThoughItWasRetriedThereBefore) {
    ConsoleRig leaver;
    ConsoleRig heir{1, NodeId{2}};
    const Submission open = keyed('1', lasting("open", {gate}));
    Submission close = keyed('2', urgent("close", {gate}));
    leaver.submit(open);
    const Ticket ticket = leaver.submit(close);
    heir.admit();
    heir.submit(close);
    heir.deliver(heir.stamp_entry());
    heir.queue().on_accepted(heir.now, heir.source.stamp);
    close.passed_marks = leaver.queue().offer(ticket);
    heir.submit(close);
    heir.be_heard();
    while (heir.queue().has_next()) {
        heir.deliver(heir.stamp_entry());
    }
    EXPECT_EQ(heir.state(heir.submit(open)), unsent);
}

TEST(Precedence, AnEndedCommandToAZoneIsNamedHoweverManyEndedSince) {
    ConsoleRig rig;
    constexpr std::size_t ended = 17;
    for (std::size_t number = 0; number < ended; ++number) {
        rig.submit(
            to_north({.payload = bytes_of("open"), .retry_key = std::to_string(number), .targets = {siren}}));
    }
    rig.queue().on_timer(rig.now += expiry_default);
    rig.submit(urgent("close", {gate}));
    rig.admit();
    EXPECT_EQ(open_entry(1, rig.stamp_entry()).overtaken.size(), ended);
}

TEST(Precedence, NoRoutineCommandPassesAHeldOneToAZoneThatItsTargetMayJoin) {
    ConsoleRig rig;
    rig.submit(to_north(lasting("open", {NodeId{1}, siren})));
    rig.submit(keyed('1', urgent("sound", {siren})));
    rig.submit(lasting("close", {gate}));
    rig.admit();
    rig.stamp();
    EXPECT_FALSE(rig.queue().has_next());
}

TEST(Precedence, ACommandThatWasPassedOnIsNeitherRefusedNorCalledCancelled) {
    ConsoleRig rig;
    Submission early = keyed('1', lasting("open", {NodeId{1}}));
    Submission both = keyed('2', lasting("open", {gate, siren}));
    early.if_quiet_since = 9;
    early.first_try = both.first_try = true;
    const std::array tickets{rig.submit(early), rig.submit(both)};
    for (const Ticket ticket : tickets) {
        std::ignore = rig.queue().offer(ticket);
    }
    rig.submit(urgent("close", {gate}));
    rig.queue().on_timer(rig.now += condition_patience);
    ASSERT_TRUE(rig.console->report(tickets[0]));
    EXPECT_EQ(rig.state(tickets[0]), in_doubt);
    rig.boot();
    EXPECT_EQ(rig.progress(tickets[1]).receipts.front().state, ReceiptState::unknown);
}

TEST(Precedence, ARetryWhoseNamesAreGoneIsNotConfirmedByWhatWasLeftOfIt) {
    ConsoleRig rig;
    ConsoleRig other{1, NodeId{2}};
    Submission close = keyed('1', lasting("close", {gate, siren}));
    close.by_name = true;
    close.names_typed = 7;
    rig.submit(close);
    rig.submit(urgent("open", {gate}));
    rig.admit();
    other.deliver(rig.stamp_entry());
    other.deliver(rig.stamp_entry());
    close.targets.clear();
    close.address_fault = "no unit has that name";
    CommandUpdate told = other.progress(other.submit(close));
    ASSERT_EQ(told.receipts.size(), 1U);
    told.receipts.front().state = ReceiptState::done;
    EXPECT_FALSE(is_confirmed(told));
}

}  // namespace
}  // namespace emberline
