// A console never sends what it has called ended, whatever it has forgotten since.
#include <gmock/gmock.h>

#include "core/service/admin/admin_record.h"
#include "core/service/console/former_filter.h"
#include "core/service/console/former_tags.h"
#include "core/service/console/tagging.h"
#include "core/support/console_rig.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;
using enum CommandState;

constexpr NodeId gate{7};
constexpr NodeId other_gate{8};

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
    EXPECT_THAT(seen, testing::ElementsAre(accepted, expired, cancelled, unsent));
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

class EndingsOfFormat3 : public testing::Test {
protected:
    void SetUp() override { rig.former_through = 1; }

    void log_has(Entry entry, std::optional<RetryTag> tag) {
        entry.retry_tag = tag;
        Draft draft = seal(entry);
        rig.deliver({.kind = draft.kind, .body = std::move(draft.body)});
        rig.admit();
    }

    void log_has_close_over(std::vector<RetryTag> overtaken) {
        Entry close = entry_of(urgent("close", {gate}));
        close.overtaken = std::move(overtaken);
        log_has(close, former_tags_of(urgent("close", {gate}), 1).front());
    }

    void upgrade_a_disk_with_an_expired_open() {
        BitWriter key;
        key.blob(bytes_of("a"));
        key.number(0);
        BitWriter content;
        content.blob(bytes_of("open"));
        content.flag(false);
        content.number(0);
        content.bits(7, node_bits);
        const auto digest = static_cast<std::uint16_t>(hash_of_untagged(content.bytes()));
        BitWriter page;
        for (const std::uint64_t number : {0, 0, 1}) {
            page.number(number);
        }
        page.bits(hash_of_untagged(key.bytes()), hash_bits);
        page.bits(std::uint64_t{digest} << 4U | 8U | static_cast<unsigned>(expired), hash_bits);
        rig.disk.records["console/keys/0"] = std::move(page).take();
        rig.boot();
        rig.sync();
        rig.boot();
        rig.admit();
    }

    ConsoleRig rig;
    std::vector<RetryTag> full_filter =
        std::vector(overtaken_max, lowest_bits(~RetryTag{}, retry_tag_bits_max));
    RetryTag tag_of_open = former_tags_of(open_gate("a"), 0).front();
};

TEST_F(EndingsOfFormat3, TheDisksEndingsOutlastTheUpgrade) {
    upgrade_a_disk_with_an_expired_open();
    EXPECT_EQ(fate_of(rig, open_gate("a")), expired);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("a"), other_gate)), in_doubt);
    EXPECT_EQ(fate_of(rig, open_gate("a", NodeId{9})), accepted);
    EXPECT_EQ(fate_of(rig, open_gate("b")), accepted);
}

TEST_F(EndingsOfFormat3, OtherWordsUnderAnEndedKeyAreANewCommand) {
    upgrade_a_disk_with_an_expired_open();
    Submission close = by_name(open_gate("a"), other_gate);
    close.payload = bytes_of("close");
    close.first_try = true;
    EXPECT_EQ(fate_of(rig, close), accepted);
}

TEST_F(EndingsOfFormat3, OpenBugSoTheyAreWithoutFirstTry) {
    upgrade_a_disk_with_an_expired_open();
    Submission close = by_name(open_gate("a"), gate);
    close.payload = bytes_of("close");
    expect_open_bug([&] { EXPECT_EQ(fate_of(rig, close), accepted); });
}

TEST_F(EndingsOfFormat3, TheLogAloneStopsACancelledCommand) {
    log_has_close_over({tag_of_open});
    EXPECT_EQ(fate_of(rig, open_gate("a")), unsent);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("a"), other_gate)), in_doubt);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("b"), gate)), accepted);
}

TEST_F(EndingsOfFormat3, SoDoesAListOfKeys) {
    BitWriter list;
    for (const unsigned bits : {32, 40, 40}) {
        list.bits(0, bits);
    }
    list.number(1);
    list.bits(stem_of(tag_of_open), 40);
    log_has({.payload = mark_key_list(list.bytes())}, std::nullopt);
    EXPECT_EQ(fate_of(rig, open_gate("a")), in_doubt);
    EXPECT_EQ(fate_of(rig, open_gate("b")), accepted);
}

TEST_F(EndingsOfFormat3, ARetryWhoseNameHasMovedIsNotSent) {
    log_has(entry_of(open_gate("a")), tag_of_open);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("a"), other_gate)), in_doubt);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("b"), other_gate)), accepted);
    EXPECT_EQ(fate_of(rig, open_gate("a", NodeId{9})), accepted);
}

TEST_F(EndingsOfFormat3, NorIsALongOneWhoseTagHasNoStem) {
    Submission longer = open_gate("a");
    longer.payload.resize(200, 'x');
    log_has(entry_of(longer), former_tags_of(longer, 0)[1]);
    EXPECT_EQ(fate_of(rig, by_name(longer, other_gate)), in_doubt);
    longer.retry_key = "b";
    EXPECT_EQ(fate_of(rig, by_name(longer, other_gate)), accepted);
}

TEST_F(EndingsOfFormat3, NorOneOfFormat2ThatTheBookHasForgottenSince) {
    log_has(entry_of(open_gate("a")), former_tags_of(open_gate("a"), 0)[1]);
    ASSERT_EQ(rig.progress(rig.submit(by_name(open_gate("a"), gate))).index, 1U);
    fill_the_book(rig);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("a"), other_gate)), in_doubt);
}

// More than 64 keys took a filter, whose lists may have burnt with their console.
TEST_F(EndingsOfFormat3, AFilterAloneStopsACancelledCommand) {
    log_has_close_over(full_filter);
    EXPECT_EQ(fate_of(rig, open_gate("a")), in_doubt);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("b"), other_gate)), in_doubt);
}

TEST_F(EndingsOfFormat3, ButNoneThatItDoesNotName) {
    log_has_close_over(std::vector<RetryTag>(overtaken_max, 1));
    EXPECT_EQ(fate_of(rig, open_gate("a")), accepted);
}

TEST_F(EndingsOfFormat3, NorOneThatItsListLeavesOut) {
    rig.former_through = 2;
    log_has_close_over(full_filter);
    BitWriter list;
    list.bits(name_of_former_filter({.overtaken = full_filter}), 32);
    list.bits(stem_of(tag_of_open), 40);
    list.bits(stem_of(tag_of_open), 40);
    list.number(0);
    log_has({.payload = mark_key_list(list.bytes())}, std::nullopt);
    EXPECT_EQ(fate_of(rig, open_gate("a")), accepted);
    EXPECT_EQ(fate_of(rig, open_gate("b")), in_doubt);
}

TEST_F(EndingsOfFormat3, ANewDiskFindsAShortCommandOfFormat2WhoseNameHasMoved) {
    for (const char* const key : {"a", "b"}) {
        log_has(entry_of(open_gate(key)), former_tags_of(open_gate(key), 0)[1]);
    }
    EXPECT_EQ(fate_of(rig, by_name(open_gate("a"), other_gate)), in_doubt);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("b"), other_gate)), in_doubt);
    EXPECT_EQ(fate_of(rig, by_name(open_gate("c"), other_gate)), accepted);
}

}  // namespace
}  // namespace emberline
