// The log proves retries, whatever becomes of a console's disk.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/service/command/address.h"
#include "core/service/command/command_body.h"
#include "core/service/command/retry_tag.h"
#include "core/service/proof/leftovers.h"
#include "core/service/roster/addressing.h"
#include "core/support/console_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;

constexpr NodeId gate{7};
constexpr NodeId siren{8};

Submission keyed(std::string key, std::string_view payload = "open", std::vector<NodeId> targets = {}) {
    return {.payload = bytes_of(payload), .retry_key = std::move(key), .targets = std::move(targets)};
}

Submission first_try(Submission submission) {
    submission.first_try = true;
    return submission;
}

// One console on two machines, and the log of what either has sent.
class Retry : public testing::Test {
protected:
    void admit(ConsoleRig& console) {
        console.log.tip.index = log.size();
        console.source.stamp = static_cast<Stamp>(10 * log.size());
        console.admit(last);
    }

    void order_next(ConsoleRig& console, StampingRoom room = {}) {
        log.push_back(console.stamp_entry(room));
        last = console.source;
        console.queue().on_accepted(console.now, console.source.stamp);
    }

    void send(ConsoleRig& console, Submission submission) {
        console.submit(std::move(submission));
        order_next(console);
    }

    void catch_up(ConsoleRig& console) {
        while (console.log.judged.index < log.size()) {
            console.deliver(log[console.log.judged.index]);
        }
        console.sync();
    }

    void copy_to_spare() {
        spare.disk = original.disk;
        spare.boot();
    }

    ConsoleRig original{1};
    ConsoleRig spare{2};
    std::vector<StoredEntry> log;
    std::optional<CommandId> last;
};

TEST_F(Retry, AfterTheSearchARetryIsAnsweredFromTheLogAlsoAcrossARestart) {
    admit(original);
    send(original, keyed("a"));
    admit(spare);
    catch_up(spare);
    spare.boot();
    const SubmitResult retry = spare.offer(keyed("a"));
    EXPECT_TRUE(retry.repeated);
    EXPECT_EQ(spare.state(retry.command.ticket), accepted);
    EXPECT_EQ(spare.progress(retry.command.ticket).index, 1U);
    EXPECT_FALSE(spare.offer(keyed("b")).repeated);
}

TEST_F(Retry, AnythingElseUnderALostKeyIsRefused) {
    admit(original);
    send(original, keyed("a"));
    send(original, keyed("b", "open", {gate}));
    admit(spare);
    catch_up(spare);
    std::vector others{keyed("a", "close"), keyed("b", "open", {siren}), keyed("b", "open", {gate, siren})};
    others.push_back(keyed("b", "open", {gate}));
    others.back().urgent = true;
    others.push_back(keyed("b", "open", {gate}));
    others.back().if_quiet_since = 1;
    for (const Submission& other : others) {
        EXPECT_EQ(spare.offer(other).refusal, Refusal::key_reused);
    }
    EXPECT_TRUE(spare.offer(keyed("a")).repeated);
}

TEST_F(Retry, AnotherCommandUnderALostKeyIsNotSentThoughItCameDuringTheSearch) {
    admit(original);
    send(original, keyed("a", "close"));
    admit(spare);
    const Ticket other = spare.submit(keyed("a", "open"));
    catch_up(spare);
    EXPECT_EQ(spare.state(other), unsent);
    const Ticket retry = spare.submit(keyed("a", "close"));
    spare.boot();
    EXPECT_EQ(spare.submit(keyed("a", "close")), retry);
    EXPECT_EQ(spare.state(retry), accepted);
}

TEST_F(Retry, AKeyIsSettledBeforeTheRosterOrTheConditionIsJudged) {
    admit(original);
    send(original, keyed("first"));
    Submission take = keyed("a", "take", {gate});
    take.if_quiet_since = original.log.tip.index = 1;
    take.names_typed = hash_of_names("gate-7");
    const Ticket ticket = original.submit(take);
    order_next(original);
    Submission renamed = take;
    renamed.targets.clear();
    renamed.address_fault = "no such unit";
    EXPECT_EQ(original.offer(renamed).command.ticket, ticket);

    const Ticket retry = spare.submit(take);
    spare.queue().on_timer(spare.now += 2 * condition_patience);
    spare.queue().stop_holding(retry);
    EXPECT_EQ(spare.state(retry), queued);
    admit(spare);
    catch_up(spare);
    EXPECT_EQ(spare.state(retry), accepted);
}

TEST_F(Retry, AnUrgentRetryOvertakesOnlyIfItProvesNew) {
    const auto urgently = [](Submission submission) {
        submission.urgent = true;
        return submission;
    };
    admit(original);
    send(original, urgently(keyed("a", "close", {gate})));
    const Ticket open = spare.submit(lasting("open", {gate}));
    const Ticket hush = spare.submit(lasting("hush", {siren}));
    spare.submit(urgently(keyed("a", "close", {gate})));
    spare.submit(urgently(keyed("b", "sound", {siren})));
    spare.queue().expire(spare.now += 1min);
    admit(spare);
    EXPECT_FALSE(spare.queue().has_next());
    catch_up(spare);
    EXPECT_EQ(std::pair(spare.state(open), spare.state(hush)), std::pair(queued, cancelled));
    EXPECT_TRUE(spare.queue().has_next());
}

TEST_F(Retry, AFirstTryFromBeforeTheAdmissionGoesIfNoOtherBootHasSentSince) {
    admit(original);
    send(original, keyed("a"));
    spare.submit(first_try(keyed("b")));
    admit(spare);
    const Stamp much_later = last.value().stamp + 1min / stamp_tick;
    spare.console->set_mesh_time(spare.now + 1min, much_later, 0);
    EXPECT_FALSE(spare.queue().has_next());
    spare.console->set_mesh_time(spare.now, much_later, std::nullopt);
    EXPECT_FALSE(spare.queue().has_next());
    spare.console->set_mesh_time(spare.now, much_later, 0);
    EXPECT_TRUE(spare.queue().has_next());
}

TEST_F(Retry, AFirstTryWaitsIfItsConsolesClockMayHaveRunOnWhileTheFieldsStood) {
    constexpr Stamp after_the_cut = 1h / stamp_tick;
    for (const bool was_admitted : {false, true}) {
        ConsoleRig away{3};
        ConsoleRig copy{4};
        log.assign(100, {});
        last.reset();
        away.console->set_mesh_time(away.now, was_admitted ? after_the_cut : 1, 0);
        if (was_admitted) {
            admit(away);
        }
        away.console->set_mesh_time(away.now += 1h, after_the_cut, 0);
        away.submit(first_try(keyed("a")));
        admit(copy);
        send(copy, keyed("a"));
        admit(away);
        EXPECT_FALSE(away.queue().has_next());
    }
}

TEST_F(Retry, NorDoesAFirstTryGoByATimeThatHasLeaptSinceAnotherBootSent) {
    spare.submit(first_try(keyed("a")));
    admit(original);
    send(original, keyed("a"));
    admit(spare);
    spare.console->set_mesh_time(spare.now, 1h / stamp_tick, 0);
    spare.queue().set_order_time(0, last.value().stamp + 1, 1h / stamp_tick);
    EXPECT_FALSE(spare.queue().has_next());
}

TEST_F(Retry, AFirstTryLongAfterALeapDoesNotWaitForTheSearch) {
    admit(original);
    send(original, keyed("a"));
    spare.submit(first_try(keyed("b")));
    admit(spare);
    spare.console->set_mesh_time(spare.now, 1h / stamp_tick, 0);
    ASSERT_TRUE(spare.queue().has_next());
    spare.queue().set_order_time(0, last.value().stamp + 1, 10min / stamp_tick);
    EXPECT_TRUE(spare.queue().has_next());
}

TEST_F(Retry, ASuccessorsConsoleSearchesTheInheritedLog) {
    admit(original);
    send(original, keyed("a"));
    last.reset();
    spare.inherited = 1;
    spare.boot();
    admit(spare);
    const Ticket retry = spare.submit(keyed("a"));
    EXPECT_FALSE(spare.queue().has_next());
    catch_up(spare);
    EXPECT_EQ(spare.state(retry), accepted);
}

TEST_F(Retry, AnOldDiskSettlesItsCommandsThatHaveNoKey) {
    const Ticket sent = original.submit(lasting("close", {gate}));
    const Ticket lapsed = original.submit({.payload = bytes_of("sound"), .targets = {siren}});
    copy_to_spare();
    original.now += 1min;
    admit(original);
    order_next(original);
    admit(spare);
    catch_up(spare);
    EXPECT_EQ(std::pair(spare.state(sent), spare.state(lapsed)), std::pair(accepted, unsent));
}

TEST_F(Retry, KeysWhoseShortTagsClashAreTwoCommands) {
    const std::string payload(200, 'x');
    std::map<RetryTag, std::string> keys;
    std::string second;
    std::pair<std::map<RetryTag, std::string>::iterator, bool> first;
    do {
        second = std::to_string(keys.size());
        first = keys.emplace(former_tag_of(keyed(second, payload)), second);
    } while (first.second);
    for (const bool is_first_try : {false, true}) {
        ConsoleRig lost{3};
        ConsoleRig wiped{4};
        Submission submission = keyed(first.first->second, payload);
        submission.first_try = is_first_try;
        log.clear();
        last.reset();
        admit(lost);
        send(lost, submission);
        admit(wiped);
        catch_up(wiped);
        submission.retry_key = second;
        EXPECT_FALSE(wiped.offer(submission).repeated);
        EXPECT_TRUE(wiped.offer(keyed(first.first->second, payload)).repeated);
    }
}

TEST_F(Retry, ARetryWaitsForTheSearchAndAFirstTryDoesNot) {
    admit(original);
    send(original, keyed("a"));
    admit(spare);
    const Ticket retry = spare.submit(keyed("a"));
    const Ticket other = spare.submit(keyed("b"));
    EXPECT_FALSE(spare.queue().has_next());
    EXPECT_TRUE(spare.console->report(retry).value().held);
    send(spare, first_try(keyed("c", "close")));
    EXPECT_EQ(open_entry(2, log.back()).payload, bytes_of("close"));

    catch_up(spare);
    EXPECT_EQ(spare.state(retry), accepted);
    order_next(spare);
    EXPECT_EQ(spare.state(other), accepted);
    EXPECT_FALSE(spare.queue().has_next());
}

TEST_F(Retry, AFirstTryDoesNotPassAHeldCommandForItsTarget) {
    admit(original);
    send(original, keyed("a"));
    admit(spare);
    spare.submit(keyed("b", "open", {gate}));
    spare.submit(first_try(keyed("c", "close", {gate})));
    EXPECT_FALSE(spare.queue().has_next());
    catch_up(spare);
    EXPECT_EQ(open_entry(2, spare.stamp_entry()).payload, bytes_of("open"));
}

TEST_F(Retry, TheHoleOutlastsARestart) {
    admit(original);
    send(original, keyed("a"));
    admit(spare);
    spare.sync();
    spare.boot();
    admit(spare);
    spare.submit(keyed("a"));
    EXPECT_FALSE(spare.queue().has_next());
}

TEST_F(Retry, AFirstTryOfAnEarlierAdmissionWaitsToo) {
    admit(original);
    const Ticket first = original.submit(first_try(keyed("a")));
    admit(spare);
    send(spare, keyed("a"));
    admit(original);
    EXPECT_FALSE(original.queue().has_next());
    catch_up(original);
    EXPECT_EQ(original.state(first), accepted);
}

TEST_F(Retry, TheBootThatTookACommandFindsThatACopyHasSentIt) {
    const Ticket ticket = original.submit(lasting("open"));
    copy_to_spare();
    admit(spare);
    order_next(spare);
    admit(original);
    EXPECT_FALSE(original.queue().has_next());
    catch_up(original);
    EXPECT_EQ(original.state(ticket), accepted);
    EXPECT_FALSE(original.queue().has_next());
}

TEST_F(Retry, ACopyThatWasAdmittedFirstDoesNotSendWhatTheOriginalHasSentSince) {
    const Ticket ticket = original.submit(lasting("open"));
    copy_to_spare();
    admit(spare);
    admit(original);
    order_next(original);
    admit(spare);
    catch_up(spare);
    EXPECT_EQ(spare.state(ticket), in_doubt);
    EXPECT_FALSE(spare.queue().has_next());
}

TEST_F(Retry, ACopyNeverCallsACommandExpired) {
    const Ticket ticket = original.submit({.payload = {1}});
    copy_to_spare();
    admit(spare);
    EXPECT_EQ(spare.state(ticket), unsent);
    admit(original);
    order_next(original);
    EXPECT_EQ(original.state(ticket), accepted);
}

TEST_F(Retry, AnExpiredRetryIsInDoubtUntilTheSearch) {
    admit(original);
    send(original, keyed("a"));
    const Ticket delivered = spare.submit(keyed("a"));
    const Ticket lost = spare.submit(keyed("b"));
    const Ticket first = spare.submit(first_try(keyed("c")));
    spare.queue().expire(spare.now += 1min);
    admit(spare);
    EXPECT_EQ(std::tuple(spare.state(delivered), spare.state(lost), spare.state(first)),
              std::tuple(in_doubt, in_doubt, expired));
    spare.be_heard();
    EXPECT_EQ(spare.state(lost), in_doubt);
    catch_up(spare);
    EXPECT_EQ(std::pair(spare.state(delivered), spare.state(lost)), std::pair(accepted, unsent));
}

TEST_F(Retry, AConsoleThatSleptWhileACopyRanDoesNotTrustItsOldAdmission) {
    admit(original);
    original.be_heard();
    admit(spare);
    send(spare, keyed("a", "open", {gate}));
    const Ticket retry = original.submit(keyed("a", "open", {gate}));
    original.submit(urgent("close", {gate}));
    EXPECT_EQ(original.state(retry), in_doubt);
    admit(original);
    catch_up(original);
    EXPECT_EQ(original.state(retry), accepted);
}

TEST_F(Retry, ARetryIsUnsentOnceTheVotersHaveHeardItsConsoleSinceItCame) {
    admit(original);
    original.queue().on_clock(20, 10);
    const Ticket retry = original.submit(keyed("a"));
    original.queue().expire(original.now += 1min);
    original.queue().on_clock(30, 20);
    EXPECT_EQ(original.state(retry), in_doubt);
    original.queue().on_clock(30, 21);
    EXPECT_EQ(original.state(retry), unsent);
}

TEST_F(Retry, NewsOfAnAdmissionMayBeOlderThanARetry) {
    const Ticket retry = original.submit(keyed("a"));
    original.queue().expire(original.now += 1min);
    original.source.stamp = 50;
    original.admit();
    EXPECT_EQ(original.state(retry), in_doubt);
    original.be_heard();
    EXPECT_EQ(original.state(retry), unsent);
}

TEST_F(Retry, NoTargetOfAnOvertakenRetryIsCalledSparedUntilTheLogShowsIt) {
    constexpr ReceiptState unknown = ReceiptState::unknown;
    admit(original);
    send(original, keyed("a", "open", {gate}));
    const Ticket whole = spare.submit(keyed("a", "open", {gate}));
    const Ticket part = spare.submit(keyed("b", "open", {gate, siren}));
    spare.submit(urgent("close", {gate}));
    EXPECT_EQ(spare.state(whole), in_doubt);
    EXPECT_EQ(spare.progress(whole).receipts, (std::vector<Receipt>{{gate, unknown}}));
    EXPECT_EQ(spare.progress(part).receipts, (std::vector<Receipt>{{gate, unknown}, {siren, unknown}}));
    admit(spare);
    catch_up(spare);
    order_next(spare);
    order_next(spare);
    spare.sync();
    EXPECT_EQ(spare.progress(whole).receipts, (std::vector<Receipt>{{gate, unknown}}));
    EXPECT_EQ(spare.progress(part).receipts,
              (std::vector<Receipt>{{gate, ReceiptState::cancelled}, {siren, unknown}}));
}

TEST_F(Retry, AFirstTrysCancelledTargetStaysSoAcrossARestart) {
    const Ticket first = original.submit(first_try(keyed("a", "open", {gate, siren})));
    original.submit(urgent("close", {gate}));
    original.boot();
    EXPECT_EQ(original.progress(first).receipts.front().state, ReceiptState::cancelled);
}

TEST_F(Retry, AConsoleThatStartedLateStaysInDoubt) {
    admit(original);
    send(original, keyed("a"));
    const Ticket delivered = spare.submit(keyed("a"));
    spare.queue().expire(spare.now += 1min);
    spare.log.base.index = spare.log.judged.index = 1;
    admit(spare);
    spare.be_heard();
    EXPECT_EQ(spare.state(delivered), in_doubt);
}

class RetryAtPresent : public Retry {
protected:
    // The first two entries are other consoles'.
    void SetUp() override {
        log.resize(2);
        admit(original);
    }

    void skip(ConsoleRig& console) {
        console.log.base.index = console.log.judged.index = console.log.tip.index = log.size();
        for (LogIndex index = 1; index <= log.size(); ++index) {
            console.disk.entries[index] = {};
        }
        console.queue().on_log_changed();
        console.sync();
    }

    // What becomes of a retry that expires before the console's next admission.
    CommandState end_of_retry(const std::string& key) {
        original.boot();
        const Ticket retry = original.submit(keyed(key));
        original.queue().expire(original.now += 1min);
        admit(original);
        catch_up(original);
        original.be_heard();
        return original.state(retry);
    }
};

TEST_F(RetryAtPresent, AConsoleThatKnewItsEntriesAsItSkippedEndsItsDoubts) {
    skip(original);
    EXPECT_EQ(end_of_retry("a"), unsent);
}

TEST_F(RetryAtPresent, ItStaysInDoubtIfItMayHaveSkippedWhatACopySent) {
    admit(spare);
    send(spare, first_try(keyed("a")));
    skip(original);
    EXPECT_EQ(end_of_retry("a"), in_doubt);
    log.emplace_back();
    skip(original);
    EXPECT_EQ(end_of_retry("b"), in_doubt);
}

TEST_F(RetryAtPresent, ItSearchesForWhatACopySentLater) {
    skip(original);
    send(original, keyed("own"));
    catch_up(original);
    admit(spare);
    send(spare, first_try(keyed("a")));
    EXPECT_EQ(end_of_retry("a"), accepted);
    EXPECT_EQ(end_of_retry("b"), unsent);
}

TEST_F(Retry, ACommandOfFormat1MayBeInTheLogWithNoTag) {
    const Ticket ticket = original.submit(keyed("a"));
    original.disk.records.at(command_key(ticket)).pop_back();  // all that format 2 added
    original.boot();
    log.push_back({.stamp = 5, .body = bytes_of("open")});
    last = CommandId{.stamp = 5};
    for (int boots = 0; boots < 2; ++boots) {
        admit(original);
        catch_up(original);
        EXPECT_EQ(original.state(ticket), in_doubt);
        original.boot();
    }
}

TEST_F(Retry, DamageMakesAConsoleSearchAgain) {
    admit(original);
    const Ticket ticket = original.submit(keyed("a"));
    order_next(original);
    catch_up(original);
    original.disk.records.erase(command_key(ticket));
    original.boot(true);
    original.sync();
    original.boot();
    admit(original);
    const Ticket retry = original.submit(keyed("a"));
    EXPECT_FALSE(original.queue().has_next());
    catch_up(original);
    EXPECT_EQ(original.state(retry), accepted);
}

TEST_F(Retry, ADamagedDiskThatKnowsTheLastCommandStillSearchesForEarlierOnes) {
    admit(original);
    const Ticket lost = original.submit(keyed("a"));
    order_next(original);
    original.submit(keyed("b"));
    log.push_back(original.stamp_entry());
    last = original.source;
    original.disk.records.erase(command_key(lost));
    original.boot(true);
    admit(original);
    original.submit(keyed("a"));
    EXPECT_FALSE(original.queue().has_next());
}

TEST_F(Retry, ARetryLearnsForWhichTargetsTheFirstTryWasOvertaken) {
    admit(original);
    original.submit(keyed("a", "open", {gate, siren}));
    send(original, urgent("close", {gate}));
    order_next(original);
    admit(spare);
    catch_up(spare);
    EXPECT_EQ(spare.progress(spare.submit(keyed("a", "open", {gate, siren}))).receipts,
              (std::vector<Receipt>{{gate, ReceiptState::cancelled}, {siren, ReceiptState::unknown}}));
}

TEST_F(Retry, AKeyOutlastsItsTicketByAWholeIncident) {
    admit(original);
    original.submit(first_try(keyed("overtaken", "open", {gate})));
    send(original, urgent("close", {gate}));
    for (std::size_t count = 0; count < 3 * history_commands_max; ++count) {
        send(original, keyed(std::to_string(count)));
        catch_up(original);
    }
    original.boot();
    admit(spare);
    catch_up(spare);
    for (ConsoleRig* console : {&original, &spare}) {
        console->console->set_mesh_time(console->now, retry_keys_last / stamp_tick, 0);
        EXPECT_EQ(console->progress(console->submit(keyed("0"))).index, 2U);
        EXPECT_EQ(console->offer(keyed("1", "close")).refusal, Refusal::key_reused);
    }
    EXPECT_EQ(original.state(original.submit(keyed("overtaken", "open", {gate}))), cancelled);

    spare.console->set_mesh_time(spare.now, 2 * retry_keys_last / stamp_tick, 0);
    EXPECT_FALSE(spare.offer(keyed("2")).repeated);
    spare.sync();
    EXPECT_EQ(std::ranges::count_if(
                  spare.disk.records,
                  [](const auto& record) { return record.first.starts_with(retry_page_key_prefix); }),
              retry_pages_min);
}

TEST_F(Retry, TheKeysOfAnImportedLogOutlastTheConsoleLearningTheTime) {
    constexpr Stamp present = 2 * retry_keys_last / stamp_tick;
    admit(original);
    original.source.stamp = present;
    for (std::size_t count = 0; count < 2 * history_commands_max; ++count) {
        send(original, keyed(std::to_string(count)));
    }
    catch_up(spare);
    spare.console->set_mesh_time(spare.now, original.source.stamp, 0);
    EXPECT_TRUE(spare.offer(keyed("0")).repeated);
}

TEST_F(Retry, ACancelledCommandStaysSoOnAnotherDisk) {
    admit(original);
    const Ticket open = original.submit(first_try(keyed("a", "open", {gate})));
    original.submit(first_try(keyed("b", "open", {gate})));
    send(original, urgent("close", {gate}));
    ASSERT_EQ(original.state(open), cancelled);
    admit(spare);
    const Ticket during_search = spare.submit(keyed("a", "open", {gate}));
    catch_up(spare);
    spare.be_heard();
    EXPECT_FALSE(spare.queue().has_next());
    EXPECT_EQ(spare.state(during_search), unsent);

    spare.boot();
    admit(spare);
    const Ticket after_restart = spare.submit(keyed("b", "open", {gate}));
    spare.be_heard();
    EXPECT_FALSE(spare.queue().has_next());
    EXPECT_EQ(spare.state(after_restart), unsent);
    spare.submit(keyed("new", "open", {gate}));
    EXPECT_TRUE(spare.stamp());
}

TEST_F(Retry, ACancelledCommandStaysSoOnAnotherDiskThatHasJustCaughtUp) {
    admit(original);
    const Ticket open = original.submit(first_try(keyed("a", "open", {gate})));
    send(original, urgent("close", {gate}));
    ASSERT_EQ(original.state(open), cancelled);
    admit(spare);
    catch_up(spare);
    spare.submit(keyed("a", "open", {gate}));
    EXPECT_FALSE(spare.queue().has_next());
}

TEST_F(Retry, TheLongestUrgentCommandNamesAsManyOvertakenOnesAsAny) {
    admit(original);
    for (std::size_t count = 0; count < overtaken_max; ++count) {
        original.submit(keyed(std::to_string(count), "open", {gate}));
    }
    original.submit(urgent(std::string(command_bytes_max, 'x'), {gate}));
    const StoredEntry stored = original.stamp_entry();
    EXPECT_LE(stored.body.size() + signature_bytes, message_bytes_max);
    EXPECT_EQ(open_entry(1, stored).overtaken.size(), overtaken_max);
    EXPECT_FALSE(is_filter(open_entry(1, stored).overtaken));
}

TEST_F(Retry, ASearchCallsNothingUnsentWhileTheNodeWithholdsAnEntryForItsProof) {
    const Ticket sent = original.submit(keyed("a"));
    const Ticket left = original.submit(keyed("b"));
    copy_to_spare();
    admit(original);
    order_next(original, {.commands_max = 1});
    spare.withholds_entries = true;
    spare.log.judged.index = 1;
    admit(spare);
    spare.be_heard();
    EXPECT_EQ(spare.state(sent), in_doubt);

    spare.withholds_entries = false;
    spare.console->on_own_entry(1, log.front());
    spare.be_heard();
    EXPECT_EQ(spare.state(sent), accepted);
    EXPECT_EQ(spare.state(left), unsent);
}

// It read its entry while it was not admitted, so the command was still pending.
TEST_F(Retry, ANewBundlePutsNoCommandInDoubtThatHasItsIndex) {
    admit(original);
    const Ticket sent = original.submit(keyed("a"));
    log.push_back(original.stamp_entry());
    last = original.source;
    catch_up(original);
    ASSERT_EQ(original.state(sent), pending);

    NodeConfig renewed;
    renewed.credentials.signing.emplace();
    renewed.orders.own_since = 1;
    disown_leftovers(renewed, original.disk.records, *original.writes);
    original.boot();
    admit(original);
    EXPECT_EQ(original.state(sent), accepted);
}

Submission quiet_since_first(LogHash hash) {
    Submission submission = urgent("close", {gate});
    submission.if_quiet_since = 1;
    submission.quiet_hash = hash;
    return submission;
}

TEST_F(Retry, AConditionsHashIsJudgedWhenItsEntryComesAndAWrongOneCancelsNothing) {
    for (const LogHash hash : {5U, 6U}) {
        ConsoleRig console;
        console.admit();
        const Ticket open = console.submit(lasting("open", {gate}));
        const Ticket close = console.submit(quiet_since_first(hash));
        console.log.tip.index = 1;
        console.queue().on_log_changed();
        EXPECT_FALSE(console.queue().has_next());

        console.deliver({.body = bytes_of("other"), .hash = 5});
        console.queue().on_timer(console.now);
        EXPECT_EQ(console.state(open), hash == 5 ? cancelled : queued);
        EXPECT_EQ(console.console->report(close).has_value(), hash == 5);
        EXPECT_TRUE(console.stamp());
    }
}

TEST_F(Retry, AConditionsHashOutlastsARestart) {
    for (const LogHash hash : {5U, 6U}) {
        ConsoleRig console;
        Submission submission = quiet_since_first(hash);
        submission.retry_key = "a";
        const Ticket close = console.submit(submission);
        console.boot();
        console.admit();
        console.deliver({.body = bytes_of("other"), .hash = 5});
        console.queue().on_timer(console.now);
        EXPECT_EQ(console.state(close), hash == 5 ? queued : unsent);
    }
}

// The search ends when the entries are judged, but a node tells their hashes only once it has delivered them.
TEST_F(Retry, ATrueHashHoldsThoughAWipedConsolesLogComesLate) {
    const auto state_if_log_takes = [](Duration delay) {
        ConsoleRig wiped;
        Submission submission = quiet_since_first(5);
        submission.retry_key = "a";
        const Ticket close = wiped.submit(submission);
        wiped.queue().on_timer(wiped.now += delay);
        wiped.log.tip.index = 1;
        wiped.admit(CommandId{.stamp = 5});
        wiped.log.judged.index = 1;
        wiped.queue().on_log_changed();
        wiped.queue().on_timer(wiped.now);

        wiped.disk.entries[1] = encode_stored({.stamp = 5, .body = bytes_of("other"), .hash = 5});
        wiped.queue().on_log_changed();
        return wiped.state(close);
    };
    ASSERT_EQ(state_if_log_takes(condition_patience - 1s), queued);
    EXPECT_EQ(state_if_log_takes(condition_patience + 1s), queued);
}

// It has never sent anything, so its admission ends the search before its log has come.
TEST_F(Retry, AConditionHasItsWholePatienceOnceItIsKnownToBeNoRetry) {
    Submission submission = quiet_since_first(5);
    submission.retry_key = "a";
    const Ticket close = spare.submit(submission);
    spare.now += 2 * condition_patience;
    spare.admit();
    spare.be_heard();
    spare.queue().on_timer(spare.now += condition_patience - 1s);
    EXPECT_EQ(spare.state(close), queued);
    spare.queue().on_timer(spare.now += 1s);
    EXPECT_EQ(spare.state(close), unsent);
}

class RetryAfterBacklog : public Retry {
protected:
    void cancel(std::size_t backlog) {
        for (std::size_t count = 0; count < backlog; ++count) {
            original.submit(first_try(keyed(std::to_string(count), "open", {gate})));
        }
        original.submit(urgent("close", {gate}));
    }

    // The first disk is lost once it has sent so many entries, or all that it has.
    void move_to_spare(std::size_t entries = 1) {
        admit(original);
        while (log.size() < entries && original.queue().has_next()) {
            order_next(original);
        }
        admit(spare);
        catch_up(spare);
        spare.boot();
        admit(spare);
    }

    bool spare_sends(Submission submission) {
        spare.submit(std::move(submission));
        return spare.stamp().has_value();
    }

    // Of a hundred keys that begin so.
    std::size_t opens_sent(const std::string& prefix) {
        std::size_t sent = 0;
        for (std::size_t count = 0; count < 100; ++count) {
            sent += spare_sends(keyed(prefix + std::to_string(count), "open", {gate})) ? 1 : 0;
        }
        return sent;
    }
};

TEST_F(RetryAfterBacklog, NoneIsSentFromAnotherDiskThoughTheirTagsDoNotFit) {
    cancel(100);
    move_to_spare();
    EXPECT_EQ(opens_sent(""), 0U);
    EXPECT_EQ(opens_sent("new"), 100U);
}

TEST_F(RetryAfterBacklog, NorIfTheUrgentOneWentAfterARestart) {
    cancel(100);
    original.boot();
    move_to_spare();
    EXPECT_EQ(opens_sent(""), 0U);
}

TEST_F(RetryAfterBacklog, NorIfALaterUrgentOneTookTheirOtherTargetsAndTheRestartEndedThat) {
    for (std::size_t count = 0; count < 100; ++count) {
        original.submit(first_try(keyed(std::to_string(count), "open", {gate, siren})));
    }
    original.submit(urgent("close", {gate}));
    original.submit({.payload = bytes_of("hush"), .urgent = true, .targets = {siren}});
    original.boot();
    move_to_spare();
    EXPECT_FALSE(spare_sends(keyed("99", "open", {gate, siren})));
}

TEST_F(RetryAfterBacklog, NorIfAnOutdatedConsoleCancelledThemLater) {
    original.console->on_roster_outdated();
    const std::string payload(command_bytes_max, 'x');
    for (std::size_t count = 0; count < 10; ++count) {
        original.submit(first_try(keyed(std::to_string(count), payload, {gate})));
    }
    original.submit({.payload = bytes_of("close"), .urgent = true, .targets = {no_node}, .zone = "north"});
    move_to_spare();
    ASSERT_EQ(original.stamp(), std::nullopt);
    EXPECT_FALSE(spare_sends(keyed("9", payload, {gate})));
}

TEST_F(RetryAfterBacklog, AnOutdatedConsoleListsTheKeysThatItCancelsAsItStamps) {
    original.console->on_roster_outdated();
    for (std::size_t count = 0; count < 2000; ++count) {
        original.submit(first_try(keyed(std::to_string(count), "open", {gate})));
    }
    original.submit({.payload = bytes_of("close"), .urgent = true, .targets = {no_node}, .zone = "north"});
    admit(original);
    order_next(original, {.commands_max = 2});
    move_to_spare(queue_commands_max);
    EXPECT_EQ(opens_sent(""), 0U);
    EXPECT_EQ(opens_sent("new"), 100U);
}

TEST_F(RetryAfterBacklog, AFullFilterSparesOtherCommandsAndEndsWithTheKeys) {
    cancel(3000);
    move_to_spare();
    EXPECT_FALSE(spare_sends(keyed("2999", "open", {gate})));
    EXPECT_TRUE(spare_sends(keyed("a", "close", {gate})));
    EXPECT_TRUE(spare_sends(keyed("b", "open", {siren})));
    EXPECT_TRUE(spare_sends(first_try(keyed("c", "open", {gate}))));
    spare.console->set_mesh_time(spare.now, 2 * retry_keys_last / stamp_tick, 0);
    EXPECT_TRUE(spare_sends(keyed("d", "open", {gate})));
}

TEST_F(RetryAfterBacklog, ListsTellAFullQueuesKeysFromNewOnesForAsLongAsKeysLast) {
    cancel(queue_commands_max);
    move_to_spare(queue_commands_max);
    EXPECT_EQ(open_entry(1, log.front()).payload, bytes_of("close"));
    EXPECT_EQ(opens_sent("new"), 100U);
    spare.console->set_mesh_time(spare.now, 1, 0);
    spare.console->set_mesh_time(spare.now, retry_keys_last / stamp_tick, 0);
    for (std::size_t count = 0; count < queue_commands_max; ++count) {
        spare.offer(keyed(std::to_string(count), "open", {gate}));
    }
    EXPECT_FALSE(spare.queue().has_next());
    EXPECT_EQ(opens_sent("newer"), 100U);
}

TEST_F(RetryAfterBacklog, AFilterLastsAsLongAsTheKeys) {
    cancel(100);
    move_to_spare();
    spare.console->set_mesh_time(spare.now, 1, 0);
    spare.console->set_mesh_time(spare.now, retry_keys_last / stamp_tick, 0);
    EXPECT_EQ(opens_sent(""), 0U);
}

TEST_F(RetryAfterBacklog, TheListsOutlastARestart) {
    cancel(900);
    admit(original);
    order_next(original);
    original.sync();
    original.boot();
    move_to_spare(900);
    EXPECT_EQ(opens_sent(""), 0U);
    EXPECT_EQ(opens_sent("new"), 100U);
}

TEST_F(RetryAfterBacklog, ALateRetryIsNotSentThoughTheDiskWasLostBeforeTheLastList) {
    cancel(900);
    move_to_spare(3);
    spare.console->set_mesh_time(spare.now, 1, 0);
    spare.console->set_mesh_time(spare.now, retry_keys_last / stamp_tick, 0);
    EXPECT_EQ(opens_sent(""), 0U);
}

TEST_F(RetryAfterBacklog, NorIfAListIsMissingFromTheMiddle) {
    cancel(900);
    admit(original);
    while (original.queue().has_next()) {
        order_next(original);
    }
    log.erase(log.begin() + 2);
    move_to_spare();
    EXPECT_EQ(opens_sent(""), 0U);
}

TEST_F(RetryAfterBacklog, OpenBugANewKeyIsSentThoughTheDiskWasLostBeforeTheLists) {
    cancel(900);
    move_to_spare();
    expect_open_bug([&] { EXPECT_EQ(opens_sent("new"), 100U); });
}

// Its entry is the same under any key, or none. So the retry of "a" and the new "b" get one answer.
TEST_F(Retry, OpenBugAKeyOfTheFirstReleaseHoldsOnAnotherDisk) {
    log.push_back({.stamp = 5, .body = bytes_of("open")});
    last = CommandId{.stamp = 5};
    admit(spare);
    catch_up(spare);
    spare.submit(keyed("b"));
    ASSERT_TRUE(spare.stamp());
    spare.submit(keyed("a"));
    expect_open_bug([&] { EXPECT_FALSE(spare.queue().has_next()); });
}

// The ticket stands for its key, and must not deny an entry that the log has.
TEST_F(Retry, AnExpiredTicketShowsThatAnotherDiskHasSentItsRetry) {
    const Ticket open = original.submit(first_try(keyed("a", "open", {gate})));
    original.queue().expire(original.now + expiry_default);
    ASSERT_EQ(original.state(open), expired);
    admit(spare);
    send(spare, keyed("a", "open", {gate}));
    admit(original);
    catch_up(original);
    EXPECT_EQ(original.state(open), accepted);
    EXPECT_EQ(original.progress(open).index, 1U);
}

TEST_F(Retry, OpenBugAnExpiredCommandStaysSoOnAnotherDisk) {
    const Ticket open = original.submit(first_try(keyed("a", "open", {gate})));
    original.queue().expire(original.now + expiry_default);
    ASSERT_EQ(original.state(open), expired);
    admit(spare);
    spare.submit(keyed("a", "open", {gate}));
    expect_open_bug([&] { EXPECT_FALSE(spare.queue().has_next()); });
}

TEST_F(Retry, TheKeyOfAFirstTryOfSeveralFramesTakesNoOtherCommandOnAnotherDisk) {
    admit(original);
    send(original, first_try(keyed("a", std::string(222, 'x'))));
    admit(spare);
    catch_up(spare);
    EXPECT_EQ(spare.offer(keyed("a", "other")).refusal, Refusal::key_reused);
}

TEST_F(Retry, OpenBugTheKeyOfALongFirstTryTakesNoOtherCommandOnAnotherDisk) {
    admit(original);
    send(original, first_try(keyed("a", std::string(200, 'x'))));
    admit(spare);
    catch_up(spare);
    expect_open_bug([&] { EXPECT_EQ(spare.offer(keyed("a", "other")).refusal, Refusal::key_reused); });
}

TEST_F(Retry, TheKeysThatFormat2FoundInTheLogStillHold) {
    Entry entry = entry_of(keyed("a"));
    entry.retry_tag = former_tag_of(keyed("a"));
    const StoredEntry stored{.kind = MessageKind::extended, .body = seal(entry).body};
    BitWriter record;
    record.number(1);
    record.number(0);
    record.raw(encode_stored(stored));
    spare.disk.records[std::string{retry_index_key_prefix} + "1"] = std::move(record).take();
    spare.disk.entries[1] = encode_stored(stored);
    spare.boot();
    spare.sync();
    spare.boot();
    EXPECT_EQ(spare.progress(spare.submit(keyed("a"))).index, 1U);
}

TEST(RetrySpelling, ATagThatHashedTheFormerSpellingHoldsBeforeAndAfterARestart) {
    Directory directory;
    directory.add({gate, "", {"\u00e9cluse"}});
    Submission first = keyed("a");
    first.urgent = true;
    first.expiry.reset();
    first.zone = first.subject = "\u00c9cluse";
    Entry entry = entry_of(first);
    entry.zone.value().size = 1;
    entry.retry_tag = former_tag_of(first);
    const StoredEntry stored{.kind = MessageKind::extended, .body = seal(entry).body};
    Submission retry = first;
    ASSERT_EQ(complete_address(retry, directory), std::nullopt);

    ConsoleRig searched;
    searched.deliver(stored);
    EXPECT_TRUE(searched.offer(retry).repeated);

    ConsoleRig searching;
    const Ticket ticket = searching.submit(retry);
    searching.boot();
    searching.deliver(stored);
    EXPECT_EQ(searching.state(ticket), accepted);
}

TEST_F(Retry, TagsNeverChange) {
    EXPECT_EQ(former_tag_of(keyed("shift2-14", "open", {gate})), 52140394733451U);
    EXPECT_EQ(former_tag_of({.payload = Bytes(200)}, 744288704161), 423257256U);
    EXPECT_EQ(retry_tag_of(keyed("shift2-14", "open", {gate})), 1708227794648U);
    EXPECT_EQ(retry_tag_of({.payload = Bytes(200)}, 744288704161), 63346125071684U);
}

// A few commands and their retries, at three machines that copy, lose and damage one console's disk. All may
// run at once, and one at a time is the source.
class Machines {
public:
    explicit Machines(Seed seed) : random_(seed) {
        for (std::size_t number = 0; number < 4; ++number) {
            Submission submission{
                .payload = {static_cast<std::uint8_t>(number)},
                .retry_key = random_.chance(0.6) ? std::to_string(number) : "",
                .expiry = random_.chance(0.5) ? std::optional{expiry_default} : std::nullopt,
                .urgent = random_.chance(0.3)};
            submission.targets.assign(random_.below(2), gate);
            commands_.push_back({std::move(submission)});
        }
    }

    void step() {
        const std::size_t place = random_.below(machines_.size());
        ConsoleRig& machine = machines_.at(place);
        const std::uint64_t draw = random_.below(100);
        if (draw < 15) {
            submit(machine);
        } else if (draw < 30) {
            admit(place);
        } else if (draw < 55) {
            stamp(place);
        } else if (draw < 70) {
            order_one();
        } else if (draw < 80 && machine.log.judged.index < log_.size()) {
            machine.deliver(log_[machine.log.judged.index]);
        } else if (draw < 85) {
            machine.queue().expire(machine.now += 20s);
        } else if (draw >= 90) {
            replace_disk(place);
        }
        machine.sync();
        check_answers(machine);
    }

private:
    struct Command {
        Submission submission;
        std::size_t tries = 0;
        std::optional<std::size_t> denied;  // the latest try that was called expired or cancelled
        std::optional<std::size_t> logged;  // the try that the log has

        [[nodiscard]] bool was_denied_in_error() const { return logged && logged <= denied; }
    };
    struct Try {
        std::size_t command = 0;
        std::size_t number = 0;
    };
    struct Flight {
        CommandId id;
        StoredEntry entry;
        Try attempt;
    };

    void submit(ConsoleRig& machine) {
        const std::size_t number = random_.below(commands_.size());
        Command& command = commands_[number];
        if (command.tries == 0 || !command.submission.retry_key.empty()) {
            command.submission.first_try = command.tries == 0 && random_.chance(0.7);
            tries_.try_emplace(machine.offer(command.submission).command.ticket,
                               Try{number, command.tries++});
        }
    }

    void admit(std::size_t place) {
        flights_.clear();
        source_ = place;
        machines_.at(place).log.tip.index = log_.size();
        machines_.at(place).admit(last_);
    }

    // A machine that has lost its place does not know, and stamps in vain.
    void stamp(std::size_t place) {
        ConsoleRig& machine = machines_.at(place);
        machine.queue().expire(machine.now);
        if (machine.queue().has_next()) {
            machine.source.stamp = ++clock_;
            StoredEntry entry = machine.stamp_entry();
            const Ticket ticket = machine.console->book().find_stamped(entry.stamp).back()->progress.ticket;
            if (source_ == place) {
                flights_.push_back({machine.source, std::move(entry), tries_.at(ticket)});
            }
            ++clock_;
        }
    }

    void order_one() {
        if (flights_.empty()) {
            return;
        }
        const Flight& flight = flights_.front();
        Command& command = commands_[flight.attempt.command];
        RC_ASSERT(!command.logged.has_value());
        command.logged = flight.attempt.number;
        RC_ASSERT(!command.was_denied_in_error());
        log_.push_back(flight.entry);
        last_ = flight.id;
        if (source_) {
            machines_.at(*source_).queue().on_accepted({}, flight.id.stamp);
        }
        flights_.pop_front();
    }

    void replace_disk(std::size_t place) {
        ConsoleRig& machine = machines_.at(place);
        const bool damaged = random_.chance(0.2);
        machine.disk =
            random_.chance(0.2) ? MemoryDisk{} : machines_.at(random_.below(machines_.size())).disk;
        std::erase_if(machine.disk.records, [&](const auto&) { return damaged && random_.chance(0.3); });
        machine.boot(damaged);
        source_ = source_ == place ? std::nullopt : source_;
    }

    void check_answers(ConsoleRig& machine) {
        for (const CommandUpdate& update : machine.console->book().take_updates()) {
            const Try attempt = tries_.at(update.ticket);
            Command& command = commands_[attempt.command];
            RC_ASSERT(update.state != accepted || command.logged.has_value());
            if (update.state == expired || update.state == cancelled) {
                command.denied = std::max(command.denied, std::optional{attempt.number});
                RC_ASSERT(!command.was_denied_in_error());
            }
        }
    }

    Random random_;
    std::array<ConsoleRig, 3> machines_{ConsoleRig{1}, ConsoleRig{2}, ConsoleRig{3}};
    std::vector<Command> commands_;
    std::map<Ticket, Try> tries_;
    std::optional<std::size_t> source_;
    std::deque<Flight> flights_;
    std::vector<StoredEntry> log_;
    std::optional<CommandId> last_;
    Stamp clock_ = 0;
};

RC_GTEST_PROP(RetryProperty, NothingIsDeliveredTwiceOrAfterItWasDenied, (std::uint64_t seed)) {
    Random seeds{Seed{seed}};
    for (int story = 0; story < 50; ++story) {
        Machines machines{seeds.split()};
        for (int step = 0; step < 100; ++step) {
            machines.step();
        }
    }
}

}  // namespace
}  // namespace emberline
