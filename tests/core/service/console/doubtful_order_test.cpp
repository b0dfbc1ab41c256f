// Nobody can tell whether a command is older than an urgent one, unless their keys do.
#include <gmock/gmock.h>

#include "core/support/console_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;

constexpr NodeId pump{4};
constexpr NodeId valve{5};

Submission dated(std::uint64_t ms, Submission submission, std::uint32_t clock = 7) {
    submission.key_date = KeyDate{clock, ms};
    submission.retry_key = dated_key(*submission.key_date, {}, 0);
    return submission;
}

void expect_it_follows_with_its_age(ConsoleRig& rig, Ticket ticket) {
    rig.admit();
    rig.stamp();
    ASSERT_EQ(rig.state(ticket), queued);
    EXPECT_NE(open_entry(2, rig.stamp_entry()).waited_s, waited_unknown);
}

TEST(DoubtfulOrder, AWaitThatMayBeOverstatedCostsACommandNothing) {
    ConsoleRig rig;
    rig.submit(urgent("drain", {pump}));
    rig.now += 5s;
    Submission fill = lasting("fill", {pump});
    fill.waited = 20s;
    expect_it_follows_with_its_age(rig, rig.submit(fill));
}

TEST(DoubtfulOrder, NorDoesTheUrgentOnesOwnWaitUnlessItIsAnOpen) {
    ConsoleRig rig;
    const Ticket fill = rig.submit(lasting("fill", {pump}));
    Submission open = lasting("open", {pump});
    open.ends_protection = true;
    const Ticket unsafe = rig.submit(open);
    Submission drain = urgent("drain", {pump});
    drain.waited = 20s;
    const Ticket passer = rig.submit(drain);
    expect_it_follows_with_its_age(rig, fill);
    EXPECT_EQ(rig.state(unsafe), cancelled);
    EXPECT_EQ(rig.progress(unsafe).cancelled_by, passer);
}

TEST(DoubtfulOrder, AQuickRetryFromAnotherConsoleCancelsNothing) {
    ConsoleRig first{1, NodeId{1}};
    ConsoleRig rig{2, NodeId{2}};
    Submission drain = urgent("drain", {pump});
    drain.retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001";
    first.submit(drain);
    first.admit();
    rig.logged_by = rig.now + 1s;
    rig.now += 300ms;
    const Ticket fill = rig.submit(lasting("fill", {pump}));
    rig.submit(drain);
    rig.deliver(first.stamp_entry());
    rig.admit();
    rig.stamp();
    EXPECT_EQ(rig.state(fill), pending);
}

TEST(KeyDate, HoldsOnlyForTheWordsThatItWasMadeFor) {
    const KeyDate date{0xfe'dc'ba'98, 0x123'4567'89ab};
    const std::string key = dated_key(date, {"open", "gate-4"}, 99);
    EXPECT_EQ(date_of_key(key, {"open", "gate-4"}), date);
    EXPECT_FALSE(date_of_key(key, {"close", "gate-4"}));
    EXPECT_FALSE(date_of_key(key, {"open", "gate-5"}));
    EXPECT_FALSE(date_of_key(key, {"open", "gate-4", true}));
    EXPECT_FALSE(date_of_key("9f1c2d3e-aaaa-4bbb-8ccc-000000000001", {"open", "gate-4"}));
}

TEST(KeyDate, ARetryIsOlderThanTheUrgentOneThatWasRetriedBeforeIt) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(dated(20, urgent("drain", {pump})));
    rig.deliver(rig.stamp_entry());
    rig.sync();
    rig.boot();
    EXPECT_EQ(rig.console->book()
                  .find(rig.submit(dated(10, lasting("fill", {pump}))))
                  ->progress.receipts.front()
                  .state,
              ReceiptState::cancelled);
    EXPECT_EQ(rig.state(rig.submit(dated(30, lasting("fill", {pump})))), queued);
    EXPECT_EQ(rig.state(rig.submit(dated(10, lasting("fill", {pump}), 8))), queued);
}

TEST(KeyDate, AnUrgentRetryBehindANewerOneStillReachesItsOtherTargets) {
    ConsoleRig rig;
    rig.admit();
    rig.be_heard();
    rig.submit(dated(20, urgent("drain", {pump})));
    const StoredEntry newer = rig.stamp_entry();
    rig.submit(dated(10, urgent("fill", {pump, valve})));
    ASSERT_FALSE(rig.queue().has_next());
    rig.deliver(newer);
    Entry rest;
    while (rest.targets.empty()) {
        rest = rig.deliver(rig.stamp_entry());
    }
    EXPECT_EQ(rest.verdict, Verdict::applies);
    EXPECT_THAT(rest.targets, testing::ElementsAre(valve));
}

TEST(KeyDate, AnOpenThatWasHeldUpDoesNotFollowItsSendersCloseAtAnotherConsole) {
    for (const Moves moves : {Moves::gates, Moves::sirens}) {
        ConsoleRig first{1, NodeId{1}};
        ConsoleRig second{2, NodeId{2}};
        Submission open = dated(10, lasting("open", {pump}));
        open.first_try = open.ends_protection = true;
        open.moves = Moves::gates;
        const Ticket ticket = first.submit(open);
        Submission later = dated(20, urgent(moves == Moves::gates ? "close" : "sound", {pump}));
        later.moves = moves;
        second.admit();
        second.submit(later);
        first.admit();
        EXPECT_FALSE(first.queue().has_next());
        first.deliver(second.stamp_entry());
        first.be_heard();
        first.stamp();
        EXPECT_EQ(first.state(ticket), moves == Moves::gates ? cancelled : pending);
    }
}

Submission first_open() {
    Submission open = dated(10, lasting("open", {pump}));
    open.first_try = open.ends_protection = true;
    open.moves = Moves::gates;
    return open;
}

StoredEntry later_close(std::vector<NodeId> targets) {
    ConsoleRig second{2, NodeId{2}};
    Submission close = dated(20, urgent("close", std::move(targets)));
    close.moves = Moves::gates;
    second.admit();
    second.submit(close);
    return second.stamp_entry();
}

TEST(KeyDate, NorAfterALongCutWithALongLog) {
    for (const NodeId closed : {pump, valve}) {
        ConsoleRig rig;
        const Ticket ticket = rig.submit(first_open());
        rig.queue().on_timer(rig.now += 60s);
        rig.log.tip.index = 1;
        rig.admit();
        rig.stamp();
        rig.queue().on_timer(rig.now += 60s);
        rig.stamp();
        EXPECT_EQ(rig.state(ticket), queued);
        rig.deliver(later_close({closed}));
        rig.be_heard();
        rig.stamp();
        EXPECT_EQ(rig.state(ticket), closed == pump ? cancelled : pending);
    }
}

TEST(KeyDate, NorAfterAStallThatLeftItsConsoleAdmitted) {
    ConsoleRig rig;
    rig.admit();
    Submission open = first_open();
    open.waited = open.lay_unread = 2s;
    rig.submit(open);
    rig.log.tip.index = 1;
    rig.be_heard();
    EXPECT_FALSE(rig.queue().has_next());
    rig.log.tip.index = 2;  // what has come since holds it no longer
    rig.be_heard();
    rig.deliver(later_close({valve}));
    EXPECT_TRUE(rig.queue().has_next());
}

TEST(KeyDate, ItIsUnsentRatherThanHoldACloseForALongLog) {
    ConsoleRig rig;
    const Ticket ticket = rig.submit(first_open());
    rig.submit(lasting("close", {pump}));
    rig.queue().on_timer(rig.now += 60s);
    rig.log.tip.index = 1500;
    rig.admit();
    EXPECT_FALSE(rig.queue().has_next());
    rig.queue().on_timer(rig.now += 3s);
    EXPECT_EQ(open_entry(1501, rig.stamp_entry()).payload, bytes_of("close"));
    EXPECT_EQ(rig.state(ticket), unsent);
}

TEST(KeyDate, AZonesOpenLeavesOutAGateThatMayHaveJoinedDuringTheCut) {
    ConsoleRig rig;
    Submission open = first_open();
    open.zone = "south";
    rig.submit(open);
    rig.deliver(later_close({valve}));
    rig.admit();
    rig.be_heard();
    EXPECT_THAT(open_entry(2, rig.stamp_entry()).zone.value().except, testing::ElementsAre(valve));
}

TEST(KeyDate, AnOpenDoesNotWaitForCompany) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(lasting("hello"));
    rig.stamp({.since_ordered = 10s});
    rig.submit(lasting("again"));
    ASSERT_FALSE(rig.queue().has_next());
    rig.submit(first_open());
    EXPECT_TRUE(rig.queue().has_next());
}

TEST(KeyDate, OpenBugAnOpenFollowsNoCloseThatIsStillOnItsWayToItsConsole) {
    ConsoleRig rig;
    rig.admit();
    rig.submit(first_open());
    const StoredEntry close = later_close({pump});
    const StoredEntry open = rig.stamp_entry();
    rig.deliver(close);
    const Verdict verdict = rig.deliver(open).verdict;
    expect_open_bug([&] { EXPECT_NE(verdict, Verdict::applies); });
}

TEST(KeyDate, ASoundThatMayBeForGatesTooStopsAnOpenButNoClose) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    Submission sound = dated(20, urgent("sound, the fire is close", {pump}));
    sound.moves = Moves::sirens;
    sound.may_move_both = true;
    second.submit(sound);
    second.boot();
    second.admit();
    second.be_heard();
    third.deliver(second.stamp_entry());
    EXPECT_EQ(third.state(third.submit(first_open())), cancelled);
    Submission close = dated(11, urgent("close", {pump}));
    close.moves = Moves::gates;
    EXPECT_EQ(third.state(third.submit(close)), queued);
}

TEST(KeyDate, OpenBugASoundLeavesAGateItsRetriedOpen) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    third.members = [](const Entry&) { return std::vector{pump, valve}; };
    third.boot();
    Submission sound = dated(20, urgent("sound", {pump, valve}));
    sound.zone = "north";
    sound.moves = Moves::sirens;
    second.admit();
    second.submit(sound);
    third.deliver(second.stamp_entry());
    Submission open = first_open();
    open.first_try = false;
    open.addressees = {pump};
    const Ticket ticket = third.submit(open);
    expect_open_bug([&] { EXPECT_EQ(third.state(ticket), queued); });
}

Submission retried_stop() {
    Submission stop = dated(10, urgent("stop", {pump, valve}));
    stop.ends_protection = true;
    stop.moves = Moves::sirens;
    stop.addressees = {valve};
    return stop;
}

TEST(KeyDate, ARetriedStopIsNotGivenUpForASlowRoundOfTheOrder) {
    ConsoleRig rig;
    rig.admit();
    const Ticket ticket = rig.submit(retried_stop());
    Submission close = lasting("close", {pump});
    close.moves = Moves::gates;
    rig.submit(close);
    rig.queue().on_timer(rig.now += 5s);
    rig.stamp();
    rig.be_heard();
    rig.stamp();
    EXPECT_EQ(rig.state(ticket), pending);
}

TEST(KeyDate, NorDoesALaterCloseKeepItFromItsSirens) {
    ConsoleRig rig;
    rig.deliver(later_close({pump, valve}));
    const Ticket ticket = rig.submit(retried_stop());
    EXPECT_EQ(rig.state(ticket), queued);
    EXPECT_THAT(remaining_targets(*rig.console->book().find(ticket)), testing::ElementsAre(valve));
}

TEST(KeyDate, AnotherConsolesCommandHoldsBackNoRetryOfAnUrgentClose) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    second.admit();
    second.submit(dated(20, urgent("lamp on", {pump})));
    third.deliver(second.stamp_entry());
    EXPECT_EQ(third.state(third.submit(dated(11, urgent("lower", {pump})))), queued);
    Submission close = dated(10, urgent("close", {pump}));
    close.moves = Moves::gates;  // as its host finds
    EXPECT_EQ(third.state(third.submit(close)), queued);
}

TEST(KeyDate, ARetriedOpenWaitsForALongLogAndIsGivenUpForACloseBehindIt) {
    ConsoleRig rig;
    Submission open = dated(10, lasting("open", {pump}));
    open.ends_protection = true;
    const Ticket ticket = rig.submit(open);
    rig.log.tip.index = 1500;
    rig.admit();
    rig.queue().on_timer(rig.now += 3s);
    EXPECT_FALSE(rig.queue().has_next());
    rig.submit(lasting("close", {pump}));
    rig.queue().on_timer(rig.now += 15s);
    EXPECT_EQ(open_entry(1501, rig.stamp_entry()).payload, bytes_of("close"));
    EXPECT_EQ(rig.state(ticket), in_doubt);
}

TEST(KeyDate, AtAConsoleThatIsLevelItOutwaitsOtherCommands) {
    ConsoleRig rig;
    Submission open = dated(10, urgent("open", {pump}));
    open.ends_protection = true;
    rig.submit(open);
    rig.admit();
    EXPECT_FALSE(rig.queue().has_next());
    rig.submit(lasting("lamp on", {pump}));
    rig.queue().on_timer(rig.now += 20s);
    EXPECT_FALSE(rig.queue().has_next());
}

TEST(KeyDate, AnUrgentClosePassesItSooner) {
    ConsoleRig rig;
    Submission open = dated(10, urgent("open", {pump}));
    open.ends_protection = true;
    const Ticket ticket = rig.submit(open);
    rig.submit(urgent("close", {pump}));
    rig.log.tip.index = 1;
    rig.admit();
    rig.queue().on_timer(rig.now += 3s);
    EXPECT_EQ(rig.deliver(rig.stamp_entry()).payload, bytes_of("close"));
    rig.be_heard();
    rig.stamp();
    EXPECT_GT(rig.state(ticket), accepted);
}

TEST(KeyDate, ARetryInOtherWordsWaitsForALongLogButDoesNotExpireForIt) {
    ConsoleRig rig;
    rig.submit(dated(10, {.payload = bytes_of("sound"), .targets = {pump}}));
    rig.log.tip.index = 1500;
    rig.admit();
    rig.queue().on_timer(rig.now += 14s);
    EXPECT_FALSE(rig.queue().has_next());
    rig.queue().on_timer(rig.now += 1s);
    EXPECT_TRUE(rig.queue().has_next());
}

TEST(KeyDate, ALongUrgentFirstTryTellsItsDateToo) {
    ConsoleRig rig;
    Submission close = dated(20, urgent(std::string(150, 'c'), {pump}));
    close.first_try = true;
    rig.admit();
    rig.submit(close);
    EXPECT_TRUE(given_after(rig.deliver(rig.stamp_entry()), {7, 10}));
}

TEST(KeyDate, FirstTriesKeepTheirOrderOfArrival) {
    ConsoleRig rig;
    Submission close = dated(10, urgent("close", {pump}));
    Submission stop = dated(11, urgent("stop", {pump}));
    close.first_try = stop.first_try = true;
    rig.admit();
    rig.submit(stop);
    rig.stamp();
    EXPECT_EQ(rig.state(rig.submit(close)), queued);
}

TEST(KeyDate, AThirdConsoleHoldsBackAnOlderSoundForAStopAndNotForAClose) {
    for (const Moves moves : {Moves::sirens, Moves::gates}) {
        ConsoleRig second{1, NodeId{1}};
        ConsoleRig third{2, NodeId{2}};
        Submission later = dated(20, urgent(moves == Moves::sirens ? "stop" : "close", {pump}));
        later.moves = moves;
        second.admit();
        second.submit(later);
        third.deliver(second.stamp_entry());
        Submission sound = dated(10, lasting("sound", {pump}));
        sound.addressees = sound.targets;
        sound.moves = Moves::sirens;
        EXPECT_EQ(third.state(third.submit(sound)) == queued, moves == Moves::gates);
    }
}

TEST(KeyDate, OneForBothKindsGivesWayToEitherButNotOverBystanders) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    Submission open = dated(20, urgent("open"));
    open.moves = Moves::gates;
    for (std::uint16_t unit = 10; unit < 20; ++unit) {
        open.targets.push_back(NodeId{unit});
    }
    second.admit();
    second.submit(open);
    third.deliver(second.stamp_entry());
    Submission both = dated(10, lasting("close and sound", {open.targets.front()}));
    both.moves = Moves::gates;
    both.may_move_both = true;
    EXPECT_NE(third.state(third.submit(both)), queued);
    Submission close = dated(11, lasting("close", open.targets));
    close.targets.push_back(pump);
    close.zone = "north";
    close.moves = Moves::gates;
    close.bystanders = open.targets;
    EXPECT_EQ(third.state(third.submit(close)), queued);
}

TEST(KeyDate, OpenBugAThirdConsoleHoldsBackAnUrgentRetryInUnknownWords) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    second.admit();
    second.submit(dated(20, urgent("drain", {pump})));
    third.deliver(second.stamp_entry());
    const Ticket fill = third.submit(dated(10, urgent("fill", {pump})));
    expect_open_bug([&] { EXPECT_NE(third.state(fill), queued); });
}

TEST(KeyDate, OpenBugARetryThatCannotWaitForTheLogFollowsNoUrgentOne) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    second.admit();
    second.submit(dated(20, urgent("drain", {pump})));
    second.deliver(second.stamp_entry());
    third.submit(dated(10, lasting("fill", {pump})));
    third.log.tip.index = 1;
    third.admit();
    third.queue().on_timer(third.now += 15s);
    const Entry fill = second.deliver(third.stamp_entry());
    expect_open_bug([&] { EXPECT_NE(fill.verdict, Verdict::applies); });
}

TEST(KeyDate, WhatADateHasStoppedIsVoidIfItsFirstConsoleReturnsWithIt) {
    ConsoleRig first{1, NodeId{1}};
    ConsoleRig second{2, NodeId{2}};
    ConsoleRig third{3, NodeId{3}};
    Submission open = dated(10, lasting("open", {pump}));
    second.admit();
    second.submit(dated(20, urgent("close", {pump})));
    third.deliver(second.stamp_entry());
    third.admit();
    third.submit(open);
    while (third.queue().has_next()) {
        third.deliver(third.stamp_entry());
    }
    open.first_try = true;
    first.submit(open);
    first.admit();
    EXPECT_EQ(third.deliver(first.stamp_entry()).verdict, Verdict::repeat);
}

TEST(KeyDate, AThirdConsoleLearnsThatFromTheLog) {
    ConsoleRig second{1, NodeId{1}};
    ConsoleRig third{2, NodeId{2}};
    second.admit();
    third.admit();
    second.submit(dated(20, urgent("drain", {pump})));
    third.submit(dated(10, lasting("fill", {pump, valve})));
    EXPECT_FALSE(third.queue().has_next());
    third.deliver(second.stamp_entry());
    third.be_heard();
    const Entry rest = third.deliver(third.stamp_entry());
    EXPECT_EQ(rest.verdict, Verdict::applies);
    EXPECT_THAT(rest.targets, testing::ElementsAre(valve));
}

}  // namespace
}  // namespace emberline
