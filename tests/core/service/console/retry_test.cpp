// No command counts twice, and none is dropped as a retry, whatever becomes of a console or its disk.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/entry/address.h"
#include "core/service/console/leftovers.h"
#include "core/service/console/tagging.h"
#include "core/support/console_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;
using testing::ElementsAre;

constexpr NodeId gate{7};
constexpr NodeId siren{8};

Submission keyed(std::string key, std::string_view payload = "open", std::vector<NodeId> targets = {}) {
    return {.payload = bytes_of(payload), .retry_key = std::move(key), .targets = std::move(targets)};
}

Submission first_try(Submission submission) {
    submission.first_try = true;
    return submission;
}

Submission urgently(Submission submission) {
    submission.urgent = true;
    return submission;
}

std::string uuid(std::size_t number) {
    return fmt::format("9f1c2d3e-aaaa-4bbb-8ccc-{:012}", number);
}

// One console on two machines, another console, and the log of what they have sent.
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

    // What a node that has read the whole log carries out.
    std::vector<std::string> acts() const {
        ConsoleRig reader{9, NodeId{9}};
        std::vector<std::string> words;
        for (const StoredEntry& stored : log) {
            if (const Entry entry = reader.deliver(stored); entry.verdict == Verdict::applies) {
                words.emplace_back(entry.payload.begin(), entry.payload.end());
            }
        }
        return words;
    }

    // The other console has not read the log, unless the test has had it catch up.
    Ticket send_elsewhere(Submission submission) {
        const std::optional<CommandId> own_last = last;
        if (!other.queue().knows_own_entries()) {
            other.admit();
        }
        other.log.tip.index = log.size();
        const Ticket ticket = other.submit(std::move(submission));
        order_next(other);
        last = own_last;
        return ticket;
    }

    ConsoleRig other{8, NodeId{2}};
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

TEST_F(Retry, AUuidHoldsAtEveryConsoleAndAnyOtherKeyAtItsOwn) {
    admit(original);
    send(original, keyed(uuid(1), "open", {gate}));
    send(original, keyed("1", "sound", {siren}));
    std::string capitals = uuid(1);
    capitals[1] = 'F';
    const Ticket retry = send_elsewhere(keyed(capitals, "open", {gate}));
    const Ticket counted = send_elsewhere(keyed("1", "sound", {siren}));
    EXPECT_THAT(acts(), ElementsAre("open", "sound", "sound"));
    catch_up(other);
    other.boot();
    EXPECT_EQ(std::pair(other.progress(retry).index, other.progress(retry).is_repeat),
              std::pair(std::optional<LogIndex>{1}, true));
    EXPECT_EQ(other.progress(retry).stamp, log.front().stamp);
    EXPECT_EQ(other.progress(retry).verdict, std::nullopt);
    EXPECT_EQ(std::pair(other.progress(counted).index, other.progress(counted).is_repeat),
              std::pair(std::optional<LogIndex>{4}, false));
}

TEST_F(Retry, AConsoleThatHasTheFirstTryInItsLogSendsNothing) {
    admit(original);
    send(original, keyed(uuid(1)));
    send(original, keyed(uuid(2)));
    const Ticket waited = other.submit(keyed(uuid(1)));
    catch_up(other);
    EXPECT_EQ(other.progress(other.submit(keyed(uuid(2)))).index, 2U);
    other.admit();
    EXPECT_EQ(other.stamp(), std::nullopt);
    EXPECT_EQ(other.progress(waited).index, 1U);
}

TEST_F(Retry, AnythingElseUnderAKeyIsAnotherCommand) {
    const std::string longer(200, 'x');
    std::vector commands{keyed("a"),
                         keyed("a", "close"),
                         keyed("a", longer),
                         keyed("a", longer + longer),
                         keyed("a", "open", {gate, siren}),
                         keyed("a", "open", {siren}),
                         keyed("a", "open", {gate})};
    commands.push_back(urgently(commands.back()));
    commands.push_back(keyed("a", "open", {gate}));
    commands.back().if_quiet_since = 0;
    commands.push_back(keyed("a", "open", {gate}));
    commands.back().subject = "road";
    admit(original);
    for (const Submission& command : commands) {
        send(original, command);
        catch_up(original);
    }
    admit(spare);
    for (const Submission& command : commands) {
        send(spare, command);
    }
    EXPECT_EQ(acts().size(), commands.size());
    catch_up(spare);
    for (std::size_t place = 0; place < commands.size(); ++place) {
        EXPECT_EQ(spare.progress(spare.submit(commands[place])).index, place + 1);
    }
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
    EXPECT_EQ(spare.stamp(), std::nullopt);
    EXPECT_EQ(spare.state(retry), accepted);
    ConsoleRig third{3};
    catch_up(third);
    EXPECT_EQ(third.progress(third.submit(renamed)).index, 2U);
}

TEST_F(Retry, ARetryByNameIsOneThoughTheNameHasMoved) {
    Submission open = keyed(uuid(1), "open", {gate});
    open.names_typed = hash_of_names("gate-7");
    open.by_name = true;
    admit(original);
    send(original, open);
    open.targets = {siren};
    send_elsewhere(open);
    EXPECT_THAT(acts(), ElementsAre("open"));
}

TEST_F(Retry, ARetryWaitsForNoSearchAndTellsNoIndexThatMayChange) {
    admit(original);
    send(original, keyed("a"));
    admit(spare);
    const Ticket retry = spare.submit(keyed("a"));
    order_next(spare);
    send(spare, keyed("b"));
    EXPECT_THAT(acts(), ElementsAre("open", "open"));
    spare.log.gaps.add({1, 1});
    spare.console->on_own_entry(2, log[1]);
    EXPECT_EQ(spare.state(retry), accepted);
    spare.boot();
    EXPECT_EQ(spare.progress(retry).index, std::nullopt);
    catch_up(spare);
    EXPECT_EQ(spare.progress(retry).index, 1U);
}

TEST_F(Retry, AFirstTryThatItsRetryHasPassedIsTheRepeat) {
    admit(original);
    const Ticket first = original.submit(keyed("a"));
    admit(spare);
    send(spare, keyed("a"));
    admit(original);
    order_next(original);
    EXPECT_THAT(acts(), ElementsAre("open"));
    catch_up(original);
    EXPECT_EQ(original.progress(first).index, 1U);
}

TEST_F(Retry, AKeyHoldsInASuccessorMesh) {
    admit(original);
    send(original, keyed("a"));
    last.reset();
    spare.inherited = 1;
    spare.boot();
    admit(spare);
    const Ticket retry = spare.submit(keyed("a"));
    order_next(spare);
    catch_up(spare);
    EXPECT_THAT(acts(), ElementsAre("open"));
    EXPECT_EQ(spare.progress(retry).index, 1U);
}

TEST_F(Retry, KeysWhoseShortTagsClashAreTwoCommands) {
    const std::string payload(200, 'x');
    std::map<std::uint64_t, std::string> keys;
    std::string second;
    std::pair<std::map<std::uint64_t, std::string>::iterator, bool> first;
    do {
        second = std::to_string(keys.size());
        first = keys.emplace(shortened(tag_of(keyed(second, payload), no_node, 0)).hash, second);
    } while (first.second);
    admit(original);
    send(original, keyed(first.first->second, payload));
    catch_up(original);
    send(original, keyed(second, payload));
    EXPECT_EQ(acts().size(), 2U);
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

// known issue: keyless-doubt
TEST_F(Retry, OpenBugItDoesSoThoughItRestartsBeforeItHasReadTheLog) {
    const Ticket sent = original.submit(lasting("close", {gate}));
    const Ticket lapsed = original.submit({.payload = bytes_of("sound"), .targets = {siren}});
    copy_to_spare();
    original.now += 1min;
    admit(original);
    order_next(original);
    admit(spare);
    spare.sync();
    ASSERT_EQ(spare.state(lapsed), in_doubt);
    spare.boot();
    admit(spare);
    catch_up(spare);
    ASSERT_EQ(spare.state(sent), accepted);
    expect_open_bug([&] { EXPECT_EQ(spare.state(lapsed), unsent); });
}

TEST_F(Retry, TheBootThatTookACommandFindsThatACopyHasSentIt) {
    const Ticket ticket = original.submit(lasting("open"));
    copy_to_spare();
    admit(spare);
    order_next(spare);
    admit(original);
    order_next(original);
    catch_up(original);
    EXPECT_THAT(acts(), ElementsAre("open"));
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

TEST_F(Retry, ATicketAnswersForItsOwnTryAndAskingAgainFindsTheOther) {
    const Ticket open = original.submit(first_try(keyed("a", "open", {gate})));
    original.queue().expire(original.now + expiry_default);
    ASSERT_EQ(original.state(open), expired);
    EXPECT_EQ(original.submit(keyed("a", "open", {gate})), open);
    admit(spare);
    send(spare, keyed("a", "open", {gate}));
    admit(original);
    catch_up(original);
    EXPECT_EQ(original.progress(original.submit(keyed("a", "open", {gate}))).index, 1U);
    EXPECT_EQ(original.state(open), expired);
    EXPECT_FALSE(original.queue().has_next());
}

TEST_F(Retry, ATryIsNotCalledExpiredOnceItsConsoleHasAnotherInItsLog) {
    admit(original);
    send(original, keyed("a"));
    send(original, keyed("b", "open", {gate}));
    const Ticket late = spare.submit(keyed("a"));
    const Ticket overtaken = spare.submit(keyed("b", "open", {gate}));
    catch_up(spare);
    spare.submit(urgent("close", {gate}));
    spare.queue().expire(spare.now += 1min);
    EXPECT_EQ(std::pair(spare.state(late), spare.state(overtaken)), std::pair(accepted, accepted));
    EXPECT_THAT(spare.progress(overtaken).receipts, ElementsAre(Receipt{gate, ReceiptState::unknown}));
}

TEST_F(Retry, ACommandThatExpiredOnItsWayIsInDoubtUntilItsConsoleHasReadTheLog) {
    const auto stale = [](Submission submission) {
        submission.waited = expiry_default;
        return submission;
    };
    admit(original);
    send(original, keyed("a"));
    const Ticket delivered = spare.submit(stale(keyed("a")));
    const Ticket lost = spare.submit(stale(keyed("b")));
    admit(spare);
    spare.sync();
    spare.boot();
    admit(spare);
    EXPECT_EQ(std::pair(spare.state(delivered), spare.state(lost)), std::pair(in_doubt, in_doubt));
    catch_up(spare);
    EXPECT_EQ(std::pair(spare.state(delivered), spare.state(lost)), std::pair(accepted, unsent));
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

TEST_F(Retry, ALeftoverThatAnotherConsoleMayHaveSentIsInDoubtUntilTheSearch) {
    admit(original);
    const Ticket passed = original.submit(first_try(keyed(uuid(1))));
    const Ticket left = original.submit(first_try(keyed(uuid(2))));
    const Ticket own = original.submit(first_try(keyed("a")));
    send_elsewhere(keyed(uuid(1)));
    original.boot();
    admit(original);
    EXPECT_EQ(std::tuple(original.state(passed), original.state(left), original.state(own)),
              std::tuple(in_doubt, in_doubt, unsent));
    original.be_heard();
    catch_up(original);
    EXPECT_EQ(std::pair(original.state(passed), original.state(left)), std::pair(accepted, unsent));
}

TEST_F(Retry, AConsoleThatSleptWhileACopyRanDoesNotTrustItsOldAdmission) {
    admit(original);
    original.be_heard();
    admit(spare);
    send(spare, keyed("a", "open", {gate}));
    const Ticket retry = original.submit(keyed("a", "open", {gate}));
    original.queue().expire(original.now += expiry_default);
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

TEST_F(Retry, AFalseFirstTryMakesNoSecondCommand) {
    const Submission open = first_try(keyed(uuid(1), "open", {gate}));
    admit(original);
    send(original, open);
    admit(spare);
    const Ticket retry = spare.submit(open);
    order_next(spare);
    send_elsewhere(open);
    EXPECT_THAT(acts(), ElementsAre("open"));
    spare.log.gaps.add({1, 1});
    spare.console->on_own_entry(2, log[1]);
    spare.sync();
    EXPECT_EQ(spare.progress(retry).index, std::nullopt);
    EXPECT_TRUE(spare.progress(retry).may_be_repeat);
    catch_up(spare);
    EXPECT_EQ(spare.progress(retry).index, 1U);
    EXPECT_FALSE(spare.progress(retry).may_be_repeat);
}

TEST_F(Retry, TheRetrysDeliveryIsToldOnceItProvesARepeat) {
    const Submission open = first_try(keyed(uuid(1), "open", {gate}));
    admit(original);
    send(original, open);
    admit(spare);
    const Ticket retry = spare.submit(open);
    order_next(spare);
    spare.log.gaps.add({1, 1});
    spare.console->on_own_entry(2, log[1]);
    enter_receipts(spare.console->book(), gate, {.through = 2});
    spare.sync();
    ASSERT_EQ(spare.progress(retry).receipts.at(0).state, ReceiptState::unknown);
    catch_up(spare);
    ASSERT_EQ(spare.progress(retry).index, 1U);
    EXPECT_EQ(spare.progress(retry).receipts.at(0).state, ReceiptState::delivered);
}

// A unit may have joined its zone between the two tries.
TEST_F(Retry, NoDeliveryIsToldOfAnEntryWhoseIndexIsNot) {
    admit(spare);
    const Ticket retry = spare.submit(keyed(uuid(1), "open", {gate}));
    log.resize(1);
    order_next(spare);
    spare.log.gaps.add({1, 1});
    spare.console->on_own_entry(2, log[1]);
    enter_receipts(spare.console->book(), gate, {.through = 2});
    spare.sync();
    ASSERT_EQ(spare.progress(retry).index, std::nullopt);
    EXPECT_EQ(spare.progress(retry).receipts.at(0).state, ReceiptState::unknown);
    catch_up(spare);
    EXPECT_EQ(spare.progress(retry).receipts.at(0).state, ReceiptState::delivered);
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

TEST_F(RetryAtPresent, AConsoleStaysInDoubtIfItMayHaveSkippedWhatACopySent) {
    admit(spare);
    send(spare, first_try(keyed("a")));
    skip(original);
    EXPECT_EQ(end_of_retry("a"), in_doubt);
    log.emplace_back();
    skip(original);
    EXPECT_EQ(end_of_retry("b"), in_doubt);
}

TEST_F(RetryAtPresent, AConsoleSearchesForWhatACopySentLater) {
    skip(original);
    send(original, keyed("own"));
    catch_up(original);
    admit(spare);
    send(spare, first_try(keyed("a")));
    EXPECT_EQ(end_of_retry("a"), accepted);
    EXPECT_EQ(end_of_retry("b"), unsent);
}

TEST_F(RetryAtPresent, AConsoleVouchesOnlyForKeysThatAreItsOwn) {
    skip(original);
    for (const std::string& key : {uuid(1), std::string{"a"}}) {
        original.submit(first_try(keyed(key)));
        EXPECT_EQ(try_tag_of(open_entry(3, original.stamp_entry())).value().is_checked, key == "a");
    }
    EXPECT_EQ(end_of_retry(uuid(2)), in_doubt);
}

TEST_F(Retry, ADamagedDiskThatKnowsTheLastCommandDeniesNoEarlierOne) {
    const Ticket earlier = original.submit({.payload = bytes_of("open"), .expiry = 1h});
    const Bytes while_queued = original.disk.records.at(command_key(earlier));
    original.now += 1min;
    admit(original);
    order_next(original);
    send(original, lasting("close"));
    catch_up(original);
    original.disk.records[command_key(earlier)] = while_queued;
    original.boot(true);
    original.sync();
    original.boot();
    admit(original);
    EXPECT_EQ(original.state(earlier), in_doubt);
    catch_up(original);
    EXPECT_EQ(original.progress(earlier).index, 1U);
}

TEST_F(Retry, AKeyHoldsThoughDamageHasTakenItsRecord) {
    admit(original);
    const Ticket lost = original.submit(keyed("a"));
    order_next(original);
    send(original, keyed("b", "close"));
    catch_up(original);
    original.disk.records.erase(command_key(lost));
    original.boot(true);
    admit(original);
    const Ticket retry = original.submit(keyed("a"));
    order_next(original);
    catch_up(original);
    EXPECT_THAT(acts(), ElementsAre("open", "close"));
    EXPECT_EQ(original.progress(retry).index, 1U);
}

TEST_F(Retry, ARetryLearnsAtWhichTargetsTheFirstTryWasSuperseded) {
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
    send(original, urgent("close", {gate}));
    for (std::size_t count = 0; count < 3 * history_commands_max; ++count) {
        send(original, keyed(std::to_string(count)));
        catch_up(original);
    }
    original.boot();
    admit(spare);
    catch_up(spare);
    for (ConsoleRig* console : {&original, &spare}) {
        console->log.judged.index = console->log.tip.index = LogIndex{30} * 72 * 3600;
        EXPECT_EQ(console->progress(console->submit(keyed("0"))).index, 2U);
        console->log.judged.index = console->log.tip.index = tries_last_entries + 3;
        EXPECT_FALSE(console->offer(keyed("1")).repeated);
        EXPECT_TRUE(console->offer(keyed("2")).repeated);
    }
}

TEST_F(Retry, ASearchCallsNothingUnsentWhileTheNodeWithholdsAnEntryForItsProof) {
    admit(original);
    const Ticket sent = original.submit(lasting("sent"));
    const Ticket left = original.submit(lasting("left"));
    copy_to_spare();
    order_next(original);
    spare.withholds_entries = true;
    spare.log.judged.index = 1;
    admit(spare);
    EXPECT_EQ(std::pair(spare.state(sent), spare.state(left)), std::pair(in_doubt, in_doubt));

    spare.withholds_entries = false;
    spare.console->on_own_entry(1, log.front());
    spare.queue().on_log_changed();
    EXPECT_EQ(std::pair(spare.state(sent), spare.state(left)), std::pair(in_doubt, unsent));
}

TEST_F(Retry, AKeyedCommandIsNotCalledUnsentWhileAnEntryIsWithheldForItsProof) {
    const Ticket sent = original.submit(keyed("a"));
    const Ticket left = original.submit(keyed("b"));
    copy_to_spare();
    admit(original);
    order_next(original, {.commands_max = 1});
    spare.withholds_entries = true;
    admit(spare);
    catch_up(spare);
    spare.be_heard();
    EXPECT_NE(spare.state(sent), unsent);
    EXPECT_EQ(spare.state(left), in_doubt);

    spare.withholds_entries = false;
    spare.console->on_own_entry(1, log.front());
    spare.be_heard();
    EXPECT_EQ(std::pair(spare.state(sent), spare.state(left)), std::pair(accepted, unsent));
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

TEST_F(Retry, AConditionsHashIsJudgedWhenItsEntryComesAndAWrongOneHoldsNothingBack) {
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
        EXPECT_EQ(console.console->report(close).has_value(), hash == 5);
        EXPECT_TRUE(console.stamp());
        EXPECT_EQ(console.state(open), hash == 5 ? queued : pending);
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

TEST_F(Retry, EntriesOfEarlierReleasesAreNoRepeats) {
    const std::string longer(200, 'x');
    for (const Submission& submission : {keyed("1"), keyed("1", longer), keyed("1", "open", {gate})}) {
        Entry entry = entry_of(submission);
        entry.retry_tag = 423257256U;
        log.insert(log.end(), 2, {.kind = MessageKind::extended, .body = seal(entry).body});
    }
    EXPECT_EQ(acts().size(), log.size());
}

TEST_F(Retry, TagsNeverChange) {
    const Submission named = keyed("shift2-14", "open", {gate});
    const Submission keyless{.payload = Bytes(200)};
    EXPECT_THAT((std::array{tag_of(named, NodeId{1}, 0).hash, tag_of(keyless, NodeId{1}, 744288704161).hash,
                            mark_of(tag_of(keyed(uuid(1)), NodeId{1}, 0), named.payload)}),
                ElementsAre(16859585607668U, 20500378031211U, 4868354636359U));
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
        std::set<std::size_t> denied;  // the tries that were called expired
        std::set<std::size_t> logged;
        std::optional<LogIndex> index;  // of the one that counts

        [[nodiscard]] bool was_denied_in_error() const {
            return !logged.empty() && !denied.empty() && *logged.begin() <= *denied.rbegin();
        }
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
        machine.source.stamp = ++clock_;
        if (std::optional<Draft> draft = machine.stamp()) {
            StoredEntry entry{
                .stamp = machine.source.stamp, .kind = draft->kind, .body = std::move(draft->body)};
            const Ticket ticket = machine.console->book().find_stamped(entry.stamp).back()->progress.ticket;
            if (source_ == place) {
                flights_.push_back({machine.source, std::move(entry), tries_.at(ticket)});
            }
            ++clock_;
        }
    }

    // It counts exactly if it is the first.
    void check_entry(const Entry& entry, Try attempt) {
        Command& command = commands_[attempt.command];
        RC_ASSERT(entry.repeat_of == command.index);
        if (entry.verdict == Verdict::applies) {
            command.index = entry.index;
        }
        RC_ASSERT(command.index.has_value());
        command.logged.insert(attempt.number);
        RC_ASSERT(!command.was_denied_in_error());
    }

    void order_one() {
        if (flights_.empty()) {
            return;
        }
        const Flight& flight = flights_.front();
        check_entry(reader_.deliver(flight.entry), flight.attempt);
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
            RC_ASSERT(update.state != accepted || !command.logged.empty());
            if (update.state == expired) {
                command.denied.insert(attempt.number);
                RC_ASSERT(!command.was_denied_in_error());
            }
        }
    }

    Random random_;
    std::array<ConsoleRig, 3> machines_{ConsoleRig{1}, ConsoleRig{2}, ConsoleRig{3}};
    ConsoleRig reader_{4, NodeId{9}};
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
