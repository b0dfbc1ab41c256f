// The log proves retries, whatever becomes of a console's disk.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/log/command_body.h"
#include "core/support/console_rig.h"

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

    void order_next(ConsoleRig& console) {
        log.push_back(console.stamp_entry());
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
    EXPECT_EQ(std::pair(retry.command.state, retry.command.index),
              std::pair(accepted, std::optional<LogIndex>{1}));
    EXPECT_FALSE(spare.offer(keyed("b")).repeated);
}

TEST_F(Retry, AnotherPayloadOrTargetUnderALostKeyIsAnotherCommand) {
    admit(original);
    send(original, keyed("a"));
    send(original, keyed("b", "open", {gate}));
    admit(spare);
    catch_up(spare);
    EXPECT_FALSE(spare.offer(keyed("a", "close")).repeated);
    EXPECT_FALSE(spare.offer(keyed("b", "open", {siren})).repeated);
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
    EXPECT_EQ(spare.offer(keyed("a", "open", {gate, siren})).command.receipts,
              (std::vector<Receipt>{{gate, ReceiptState::cancelled}, {siren, ReceiptState::unknown}}));
}

TEST_F(Retry, OnlyTheNewestTagsAreKeptAndOnlyAsLongAsTheirCommandsWouldHaveBeen) {
    admit(original);
    for (std::size_t count = 0; count <= history_commands_max; ++count) {
        send(original, keyed(std::to_string(count)));
    }
    admit(spare);
    catch_up(spare);
    EXPECT_FALSE(spare.offer(keyed("0")).repeated);
    EXPECT_TRUE(spare.offer(keyed("1")).repeated);
    for (std::size_t count = 0; count < history_commands_max; ++count) {
        spare.offer(lasting("routine"));
    }
    spare.sync();
    EXPECT_EQ(std::ranges::count_if(
                  spare.disk.records,
                  [](const auto& record) { return record.first.starts_with(retry_index_key_prefix); }),
              0);
}

TEST_F(Retry, TagsNeverChange) {
    EXPECT_EQ(retry_tag_of(keyed("shift2-14", "open", {gate}), 0), 52140394733451U);
    EXPECT_EQ(retry_tag_of({.payload = Bytes(200)}, 744288704161), 423257256U);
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
