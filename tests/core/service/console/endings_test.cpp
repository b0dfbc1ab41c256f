// A console never sends what it has called ended, whatever it has forgotten since.
#include <gmock/gmock.h>
#include <xxhash.h>

#include "core/service/console/migrate/former_record.h"
#include "core/service/console/tagging.h"
#include "core/support/console_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;

constexpr NodeId gate{7};

Submission open_gate(std::string key, NodeId target = gate) {
    return {.payload = bytes_of("open"), .retry_key = std::move(key), .targets = {target}};
}

Submission by_name(Submission submission, NodeId bearer) {
    submission.targets = {bearer};
    submission.by_name = true;
    submission.names_typed = hash_of_names("east-gate");
    return submission;
}

Submission retry_of(Submission first, NodeId bearer) {
    first.first_try = false;
    first.waited = {};
    return first.by_name ? by_name(first, bearer) : first;
}

void send_all(ConsoleRig& rig) {
    while (std::optional<Draft> draft = rig.stamp()) {
        rig.queue().on_accepted(rig.now, rig.source.stamp);
        rig.deliver({.stamp = rig.source.stamp, .kind = draft->kind, .body = std::move(draft->body)});
    }
    rig.be_heard();
    rig.sync();
}

void fill_the_book(ConsoleRig& rig) {
    for (std::size_t count = 0; count < history_commands_max + 2; ++count) {
        rig.offer({.payload = {1}, .waited = 1h});
    }
    rig.sync();
    rig.submit({.payload = {1}, .waited = 1h});
}

CommandState fate_of(ConsoleRig& rig, const Submission& submission) {
    const Ticket ticket = rig.submit(submission);
    send_all(rig);
    return rig.state(ticket);
}

TEST(Endings, EveryRetryGetsItsFirstAnswerAcrossRestartsAndFullBooks) {
    std::set<CommandState> seen;
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
        Random random{Seed{seed}};
        ConsoleRig rig;
        rig.admit();
        const auto any_gate = [&] { return static_cast<NodeId>(1 + random.below(6)); };
        std::map<Ticket, Submission> given;
        for (int number = 0; number < 40; ++number) {
            Submission next = open_gate(std::to_string(number), any_gate());
            next = random.below(2) == 0 ? by_name(next, any_gate()) : next;
            next.urgent = random.below(8) == 0;
            next.first_try = next.urgent || random.below(2) == 0;
            next.waited = random.below(4) == 0 ? 1h : 0h;
            given[rig.submit(next)] = next;
        }
        send_all(rig);
        send_all(rig);
        std::map<Ticket, CommandUpdate> answers;
        for (const auto& [ticket, submission] : given) {
            seen.insert((answers[ticket] = rig.progress(ticket)).state);
        }
        const LogIndex end = rig.log.tip.index;
        for (int round = 0; round < 2; ++round) {
            fill_the_book(rig);
            if (random.below(2) == 0) {
                rig.boot();
                rig.admit();
            }
            for (const auto& [ticket, first] : given) {
                const Ticket again = rig.submit(retry_of(first, any_gate()));
                send_all(rig);
                ASSERT_EQ(rig.state(again), answers[ticket].state) << "seed " << seed;
                ASSERT_EQ(rig.progress(again).index, answers[ticket].index) << "seed " << seed;
            }
        }
        EXPECT_EQ(rig.log.tip.index, end);
        for (auto [ticket, other] : given) {
            other.payload = bytes_of("close");
            other.waited = {};
            ASSERT_EQ(fate_of(rig, other), accepted) << "seed " << seed;
        }
    }
    EXPECT_THAT(seen, testing::ElementsAre(accepted, expired, unsent));
}

TEST(Endings, AForgottenDoubtEndsOnceTheLogIsRead) {
    ConsoleRig rig;
    const Ticket first = rig.submit(open_gate("a"));
    rig.queue().expire(rig.now += 1min);
    ASSERT_EQ(rig.state(first), in_doubt);
    fill_the_book(rig);
    const Ticket retry = rig.submit(open_gate("a"));
    EXPECT_EQ(rig.state(retry), in_doubt);
    rig.admit();
    send_all(rig);
    EXPECT_EQ(rig.state(retry), unsent);
}

TEST(Endings, ThoseOfDiskFormat5OutlastTheUpgrade) {
    ConsoleRig rig;
    constexpr std::uint64_t cancelled_at_all_targets = 5;
    const std::uint64_t name = hashes_of(open_gate("a")).at(0);
    TryIndex{{}, *rig.writes, "console/endings/"}.add(name, (name >> 32U & ~15U) | cancelled_at_all_targets);
    rig.sync();
    rig.disk.records = upgrade_records({rig.disk.records}, {}, [](const Submission&) { return ""; }).records;
    rig.boot();
    rig.admit();
    EXPECT_EQ(fate_of(rig, open_gate("a")), expired);
    EXPECT_EQ(fate_of(rig, open_gate("b")), accepted);
}

TEST(Endings, OpenBugThoseOfDiskFormat3DoToo) {
    BitWriter key;
    key.blob(bytes_of("a"));
    key.number(0);
    BitWriter content;
    content.blob(bytes_of("open"));
    content.flag(false);
    content.number(0);
    content.bits(7, node_bits);
    const auto hash_of = [](const BitWriter& out) {
        return XXH3_64bits(out.bytes().data(), out.bytes().size());
    };
    BitWriter page;
    for (const std::uint64_t number : {0, 0, 1}) {
        page.number(number);
    }
    page.bits(hash_of(key), hash_bits);
    page.bits(lowest_bits(hash_of(content), 16) << 4U | 8U | static_cast<unsigned>(expired), hash_bits);
    ConsoleRig rig;
    rig.disk.records =
        upgrade_records({{{"console/keys/0", std::move(page).take()}}}, {}, [](const Submission&) {
            return "";
        }).records;
    rig.boot();
    rig.admit();
    expect_open_bug([&] { EXPECT_EQ(fate_of(rig, open_gate("a")), expired); });  // known issue: former-keys
}

class DatedToken : public testing::TestWithParam<bool> {
protected:
    static Submission close_of(Duration waited) {
        return {.payload = bytes_of("close"),
                .retry_key = "00000000-0000-8000-8000-000000000001",
                .expiry = 1min,
                .targets = {gate},
                .first_try = waited == 0s,
                .waited = waited,
                .least_wait = waited,
                .giver = Giver{1, 1, true},
                .topic = "gate"};
    }

    // With the parameter, the retry comes before the console is admitted.
    void SetUp() override {
        rig.committed_start = 500;
        first = rig.submit(close_of(0s));
        rig.committed_start.reset();
        rig.boot();
        if (!GetParam()) {
            rig.admit();
        }
    }

    Ticket retry(const Submission& submission) {
        const Ticket ticket = rig.submit(submission);
        rig.admit();
        send_all(rig);
        return ticket;
    }

    ConsoleRig rig;
    Ticket first = 0;
};

TEST_P(DatedToken, IsTriedAnewWithinItsDeadlineAndKeepsItsSavedStart) {
    rig.source.stamp = 1000;
    const Ticket second = retry(close_of(30s));
    EXPECT_EQ(std::pair(rig.state(first), rig.state(second)), std::pair(unsent, accepted));
    EXPECT_EQ(rig.console->book().find(second)->saved_start, 500);
    EXPECT_EQ(retry(close_of(40s)), second);
}

TEST_P(DatedToken, IsNotPastItsDeadline) {
    EXPECT_EQ(retry(close_of(1min)), first);
}

TEST_P(DatedToken, IsNoKeyOfOnesOwn) {
    Submission own = close_of(30s);
    own.giver.value().is_token = false;
    EXPECT_EQ(retry(own), first);
}

INSTANTIATE_TEST_SUITE_P(AfterARestart, DatedToken, testing::Bool());

}  // namespace
}  // namespace emberline
