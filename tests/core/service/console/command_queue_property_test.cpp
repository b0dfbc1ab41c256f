#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/entry/command_body.h"
#include "core/support/console_rig.h"

namespace emberline {
namespace {

using enum CommandState;

// Ordering in miniature: stamped commands reach the log in order, until a cut voids the rest.
class World {
public:
    World(Seed seed, bool rollbacks) : random_(seed), rollbacks_(rollbacks) {}

    void step() {
        console_.now += random_.between({}, std::chrono::seconds{3});
        console_.source.stamp = std::max(console_.source.stamp, console_.now.time_since_epoch() / stamp_tick);
        const std::uint64_t draw = random_.below(100);
        if (draw < 25) {
            submit();
        } else if (draw < 45) {
            stamp();
        } else if (draw < 60) {
            order_one();
        } else if (draw < 75) {
            console_.queue().expire(console_.now);
            console_.sync();
        } else if (draw < 88) {
            admit();
        } else if (draw < 92) {
            console_.queue().on_dropped(console_.now);
            admitted_ = false;
        } else if (draw < 95) {
            snapshots_.push_back(console_.disk);
        } else {
            restart();
        }
        note_updates();
    }

    void drain() {
        admit();
        while (console_.queue().has_next() || !stamped_.empty()) {
            stamp();
            order_one();
        }
        console_.sync();
        note_updates();
    }

    void check() const {
        for (const auto& [ticket, sent] : sent_) {
            const auto times = std::ranges::count(log_, sent.number);
            RC_ASSERT(times <= 1);
            RC_ASSERT(sent.told != accepted || times == 1);
            RC_ASSERT((sent.told != expired && sent.told != unsent) || times == 0);
            RC_ASSERT(rollbacks_ || sent.told == saving || (is_settled(sent.told) && sent.told != in_doubt));
            if (times == 1 && !rollbacks_) {
                check_nothing_older_follows(sent);
            }
        }
    }

private:
    struct Sent {
        int number = 0;
        Submission submission;
        CommandState told = saving;
    };

    void submit() {
        const int number = static_cast<int>(sent_.size());
        Submission submission = lasting(std::to_string(number), {static_cast<NodeId>(1 + random_.below(3))});
        submission.urgent = random_.chance(0.2);
        if (random_.chance(0.5)) {
            submission.expiry = expiry_default;
        }
        sent_[console_.offer(submission).command.ticket] = {number, submission};
    }

    void stamp() {
        if (const std::optional<Draft> draft =
                console_.queue().has_next() ? console_.stamp() : std::nullopt) {
            const Entry entry =
                open_entry(1, {.stamp = console_.source.stamp, .kind = draft->kind, .body = draft->body});
            const int number = std::stoi(std::string(entry.payload.begin(), entry.payload.end()));
            stamped_.emplace_back(console_.source, number);
            entries_[number] = entry;
        }
    }

    void order_one() {
        if (stamped_.empty()) {
            return;
        }
        last_ = stamped_.front().first;
        log_.push_back(stamped_.front().second);
        stamped_.pop_front();
        if (admitted_) {
            console_.queue().on_accepted(console_.now, last_->stamp);
        }
    }

    void admit() {
        if (!admitted_) {
            stamped_.clear();
            console_.admit(last_);
            admitted_ = true;
        }
    }

    void restart() {
        if (rollbacks_ && !snapshots_.empty() && random_.chance(0.5)) {
            console_.disk = snapshots_[random_.below(snapshots_.size())];
        }
        console_.boot();
        admitted_ = false;
    }

    void note_updates() {
        for (const CommandUpdate& update : console_.console->book().take_updates()) {
            CommandState& told = sent_.at(update.ticket).told;
            if (!is_settled(told)) {
                told = update.state;
            }
        }
    }

    void check_nothing_older_follows(const Sent& first) const {
        for (const auto& [ticket, older] : sent_) {
            if (older.number < first.number && older.submission.targets == first.submission.targets) {
                const auto after = std::ranges::find(log_, first.number);
                if (std::find(after, log_.end(), older.number) != log_.end()) {
                    RC_ASSERT(first.submission.urgent);
                    RC_ASSERT(!may_follow(entries_.at(older.number), entries_.at(first.number)));
                }
            }
        }
    }

    Random random_;
    bool rollbacks_;
    ConsoleRig console_;
    bool admitted_ = false;
    std::vector<MemoryDisk> snapshots_;
    std::map<Ticket, Sent> sent_;
    std::deque<std::pair<CommandId, int>> stamped_;
    std::optional<CommandId> last_;
    std::vector<int> log_;
    std::map<int, Entry> entries_;
};

RC_GTEST_PROP(CommandQueueProperty, NothingIsSentTwiceAndNoSenderIsMisled,
              (std::uint64_t seed, bool rollbacks)) {
    World world{Seed{seed}, rollbacks};
    for (int step = 0; step < 400; ++step) {
        world.step();
    }
    world.drain();
    world.check();
}

}  // namespace
}  // namespace emberline
