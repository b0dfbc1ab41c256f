// Three consoles and one log, with retries, restarts, cuts, waits, lists and passing on.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/support/console_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t consoles = 3;

std::vector<NodeId> targets_of(const Entry& entry) {
    if (!entry.zone) {
        return entry.targets;
    }
    std::vector<NodeId> members{NodeId{11}, NodeId{12}};
    std::erase_if(members, [&](NodeId unit) { return std::ranges::count(entry.zone->except, unit) > 0; });
    return members;
}

enum class Keys : std::uint8_t { plain, plain_of_opens, dated };

class Incident {
public:
    Incident(Seed seed, Keys keys) : random_(seed), keys_(keys) {
        for (std::uint16_t number = 0; number <= consoles; ++number) {  // the last only joins at the end
            ConsoleRig& rig = desks_.emplace_back(number).rig;
            rig.date_of = [](const Entry& entry) { return Instant{entry.stamp * stamp_tick}; };
            rig.members = [](const Entry&) { return targets_of({.zone = ZoneAddress{}}); };
            rig.boot();
        }
    }

    void play() {
        for (int step = 0; step < 70; ++step) {
            take_step(random_.below(consoles), random_.below(100));
        }
        for (std::size_t desk = 0; desk <= consoles; ++desk) {
            come_back(desk);
        }
        for (std::size_t number = 0; number < commands_.size(); ++number) {
            retry(consoles, number);
            come_back(consoles);
            check_other_targets(number);
        }
    }

    std::string story;

private:
    struct Desk {
        explicit Desk(std::uint16_t number) : rig{number + 1U, static_cast<NodeId>(number + 1)} {}
        ConsoleRig rig;
        bool is_source = false;
        std::optional<CommandId> last;
        std::map<Ticket, std::size_t> numbers;
    };
    struct Command {
        Submission submission;
        std::size_t home = 0;
        Instant given;
        Ticket ticket = 0;
        bool was_retried = false;
        bool is_on_record = false;  // its console has had the chance to tell the log what it overtook
        std::set<NodeId> denied;    // the targets at which its only client's try was called cancelled
        std::optional<Entry> entry;
    };
    struct Flight {
        std::size_t desk = 0;
        CommandId id;
        StoredEntry entry;
    };

    void take_step(std::size_t desk, std::uint64_t draw) {
        pass_time(draw < 3 ? 40s : 1s);
        const std::size_t number = random_.below(std::max<std::size_t>(commands_.size(), 1));
        if (draw < 15 || commands_.empty()) {
            submit(random_.chance(0.7) ? 0 : desk);
        } else if (draw < 27) {
            retry(desk, number);
        } else if (draw < 31) {
            pass_on(desk, number);
        } else if (draw < 53) {
            stamp(desk);
        } else if (draw < 67) {
            order_one();
        } else if (draw < 75) {
            read_log(desk);
        } else if (draw < 87) {
            admit(desk);
        } else if (draw < 92) {
            drop(desk);
        } else if (draw < 96) {
            note("{} restarts", desk);
            drop(desk);
            desks_[desk].rig.boot();
        } else {
            come_back(desk);
        }
        check_answers();
    }

    template <typename... Values>
    void note(fmt::format_string<Values...> words, Values&&... values) {
        story += fmt::format(words, std::forward<Values>(values)...) + "\n";
    }

    void pass_time(Duration time) {
        now_ += time;
        for (Desk& desk : desks_) {
            desk.rig.queue().set_mesh_time(now_, present(), present(), /*may_be_behind=*/false);
            desk.rig.queue().on_timer(desk.rig.now = now_);
        }
    }

    [[nodiscard]] Stamp present() const { return now_.time_since_epoch() / stamp_tick; }

    void submit(std::size_t desk) {
        const std::size_t number = commands_.size();
        Submission submission{.payload = {static_cast<std::uint8_t>(number)},
                              .retry_key = fmt::format("9f1c2d3e-aaaa-4bbb-8ccc-{:012}", number),
                              .expiry = random_.chance(0.4) ? std::optional{expiry_default} : std::nullopt,
                              .urgent = random_.chance(0.45)};
        const std::uint64_t choice = random_.below(10);
        for (std::uint16_t unit = 0; unit < 3; ++unit) {
            if (((choice < 7 ? choice + 1 : 3) >> unit) % 2 == 1) {
                submission.targets.push_back(static_cast<NodeId>(11 + unit));
            }
        }
        submission.zone = choice < 7 ? "" : "north";
        if (choice == 6 && number % 2 == 0) {  // a list of that zone and the third unit
            submission.by_name = true;
            submission.names_typed = 1;
            submission.listed_zones = {"north"};
            submission.numbered_units = {NodeId{13}};
            submission.named_units = submission.numbered_units;
        }
        submission.waited = number % 3 == 0 ? 1s : 0s;
        submission.ends_protection = keys_ == Keys::plain_of_opens;
        submission.key_date = keys_ == Keys::dated
                                  ? std::optional{KeyDate{static_cast<std::uint32_t>(desk), number}}
                                  : std::nullopt;
        Command& command = commands_.emplace_back(Command{submission, desk, now_});
        submission.first_try = random_.chance(0.5);
        note("{} takes {}: urgent {}, address {}, first try {}", desk, number, submission.urgent, choice + 1,
             submission.first_try);
        command.ticket = give(desk, number, submission);
    }

    Ticket give(std::size_t desk, std::size_t number, const Submission& submission) {
        const Ticket ticket = desks_[desk].rig.submit(submission);
        desks_[desk].numbers[ticket] = number;
        pass_time(3s);  // longer than any error in dating
        return ticket;
    }

    void retry(std::size_t desk, std::size_t number) {
        note("{} takes a retry of {}", desk, number);
        commands_[number].was_retried = true;
        Submission again = commands_[number].submission;
        if (again.waited > 0s && !again.expiry) {
            again.waited += now_ - commands_[number].given;
        }
        give(desk, number, again);
    }

    void pass_on(std::size_t desk, std::size_t number) {
        const Command& command = commands_[number];
        ConsoleRig& home = desks_[command.home].rig;
        if (desk != command.home && !is_settled(home.state(command.ticket)) &&
            !home.progress(command.ticket).cancelled_by) {
            note("{} is passed {}", desk, number);
            Submission passed = command.submission;
            passed.waited += now_ - command.given;
            passed.passed_marks = home.queue().offer(command.ticket);
            give(desk, number, passed);
        }
    }

    // A console that is cut off does not know, and stamps in vain.
    void stamp(std::size_t desk) {
        ConsoleRig& rig = desks_[desk].rig;
        pass_time(1s);
        rig.source.stamp = present();
        if (std::optional<Draft> draft = rig.stamp(); draft && desks_[desk].is_source) {
            note("{} stamps", desk);
            flights_.push_back({desk,
                                rig.source,
                                {.console = rig.config.id,
                                 .stamp = rig.source.stamp,
                                 .kind = draft->kind,
                                 .body = std::move(draft->body)}});
        }
    }

    void drop(std::size_t desk) {
        note("{} is dropped", desk);
        desks_[desk].is_source = false;
        std::erase_if(flights_, [&](const Flight& flight) { return flight.desk == desk; });
    }

    void admit(std::size_t place) {
        if (Desk& desk = desks_[place]; !std::exchange(desk.is_source, true)) {
            note("{} is admitted", place);
            desk.rig.queue().on_dropped(now_);
            desk.rig.log.tip.index = log_.size();
            desk.rig.admit(desk.last);
        }
    }

    void read_log(std::size_t desk) {
        for (ConsoleRig& rig = desks_[desk].rig; rig.log.judged.index < log_.size();) {
            note("{} reads", desk);
            rig.deliver(log_[rig.log.judged.index]);
        }
    }

    void come_back(std::size_t desk) {
        ConsoleRig& rig = desks_[desk].rig;
        admit(desk);
        do {
            while (!flights_.empty()) {
                order_one();
            }
            read_log(desk);
            rig.be_heard();
            stamp(desk);
        } while (!flights_.empty());
        note("{} is up to date", desk);
        EXPECT_EQ(rig.queue().queued() + rig.queue().pending(), 0U);
        for (Command& command : commands_) {
            command.is_on_record = command.is_on_record || (command.home == desk && command.entry);
        }
        check_answers();
    }

    void order_one() {
        if (flights_.empty()) {
            return;
        }
        const Flight flight = flights_.front();
        flights_.pop_front();
        log_.push_back(flight.entry);
        desks_[flight.desk].last = flight.id;
        desks_[flight.desk].rig.queue().on_accepted(now_, flight.id.stamp);
        const Entry entry = reader_.deliver(flight.entry);
        note("entry {} is {} from {}: {}", entry.index, entry.payload.front(), flight.desk,
             verdict_names.at(static_cast<std::size_t>(entry.verdict)));
        if (entry.payload.size() == 1 && entry.verdict == Verdict::applies) {
            Command& command = commands_.at(entry.payload.front());
            EXPECT_FALSE(command.entry) << "it counts twice";
            command.entry = entry;
            command.is_on_record = flight.desk == command.home;
            check_order(entry.payload.front(), flight.desk);
        }
    }

    void check_order(std::size_t number, std::size_t sender) const {
        const Command& older = commands_[number];
        for (const Command& later : std::span{commands_}.subspan(number + 1)) {
            if (later.submission.urgent && later.home == older.home && later.entry &&
                (later.is_on_record || sender == older.home)) {
                for (const NodeId unit : targets_of(*older.entry)) {
                    EXPECT_EQ(std::ranges::count(targets_of(*later.entry), unit), 0)
                        << number << " follows entry " << later.entry->index;
                }
            }
        }
    }

    void check_other_targets(std::size_t number) const {
        const Command& command = commands_[number];
        for (const NodeId unit : command.submission.targets) {
            const bool may_be_taken = std::ranges::any_of(commands_, [&](const Command& other) {
                return &other != &command && other.submission.urgent &&
                       (&other > &command || other.was_retried) &&
                       std::ranges::count(other.submission.targets, unit) > 0;
            });
            EXPECT_TRUE(may_be_taken ||
                        (command.entry && std::ranges::count(targets_of(*command.entry), unit) > 0))
                << number << " never reaches " << static_cast<int>(unit);
        }
    }

    void check_answers() {
        for (Desk& desk : desks_) {
            desk.rig.sync();
            for (const CommandUpdate& update : desk.rig.console->book().take_updates()) {
                if (desk.numbers.contains(update.ticket)) {
                    note_denials(commands_[desk.numbers[update.ticket]], update);
                }
            }
        }
        for (const Command& command : commands_) {
            for (const NodeId unit : command.entry ? targets_of(*command.entry) : std::vector<NodeId>{}) {
                EXPECT_TRUE(command.was_retried || !command.denied.contains(unit))
                    << "a cancelled one is sent";
            }
        }
    }

    static void note_denials(Command& command, const CommandUpdate& update) {
        for (const Receipt& receipt : update.receipts) {
            const bool is_denied = receipt.state == ReceiptState::cancelled;
            if (is_denied || update.state == CommandState::cancelled) {
                command.denied.insert(receipt.target);
            }
            if (command.entry && update.index == command.entry->index) {
                EXPECT_EQ(is_denied, std::ranges::count(targets_of(*command.entry), receipt.target) == 0);
            }
        }
    }

    Random random_;
    Keys keys_;
    Instant now_{100s};
    std::deque<Desk> desks_;
    ConsoleRig reader_{9, NodeId{9}};
    std::vector<Command> commands_;
    std::deque<Flight> flights_;
    std::vector<StoredEntry> log_;
};

void play_incidents(Keys keys) {
    for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
        Incident incident{Seed{seed}, keys};
        incident.play();
        ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << "\n" << incident.story;
    }
}

TEST(CountermandModel, NoOlderCommandFollowsAnUrgentOneAndEachReachesItsOtherTargets) {
    play_incidents(Keys::plain);
}

TEST(CountermandModel, NorIfTheOlderOnesOwnEntryHasYielded) {
    Incident{Seed{5309}, Keys::plain}.play();
    Incident{Seed{6861}, Keys::dated}.play();
}

TEST(CountermandModel, NorIfTheOlderOneHasWaitedTooLongForItsEntryToTell) {
    Incident{Seed{23904}, Keys::plain}.play();
}

TEST(CountermandModel, NorIfTheUrgentOneHasLostTheTargetsThatTheyShare) {
    Incident{Seed{1110}, Keys::plain_of_opens}.play();
}

TEST(CountermandModel, NorIfEachIsAnOpen) {
    play_incidents(Keys::plain_of_opens);
}

TEST(CountermandModel, NorWithDatedKeysWhateverItsWords) {
    play_incidents(Keys::dated);
}

}  // namespace
}  // namespace emberline
