// The rules that go beyond Paxos, checked in every case within small bounds.
#include <gtest/gtest.h>

#include "core/replica/order/ending_model.h"
#include "core/replica/order/testimony_model.h"
#include "core/replica/view/quorum.h"

namespace emberline::order_test {
namespace {

using ordering::Memory;
using ordering::Quorum;

struct Answers {
    std::size_t named = 0;
    std::size_t restarted = 0;
    std::size_t blank = 0;
};

Quorum quorum_of(std::size_t voters, Answers answers, bool is_founding = false) {
    Quorum quorum{voters, is_founding};
    for (const auto& [memory, count] : {std::pair{Memory::named, answers.named},
                                        {Memory::restarted, answers.restarted},
                                        {Memory::blank, answers.blank}}) {
        for (std::size_t added = 0; added < count; ++added) {
            quorum.add(memory);
        }
    }
    return quorum;
}

std::vector<Answers> all_answers(std::size_t voters) {
    std::vector<Answers> all;
    for (std::size_t named = 0; named <= voters; ++named) {
        for (std::size_t restarted = 0; named + restarted <= voters; ++restarted) {
            for (std::size_t blank = 0; named + restarted + blank <= voters; ++blank) {
                all.push_back({named, restarted, blank});
            }
        }
    }
    return all;
}

// The tables of docs/operators/guarantees.md, by the number of voters.
constexpr std::array<std::size_t, 10> old_disks{0, 0, 0, 1, 1, 2, 2, 2, 2, 3};
constexpr std::array<std::size_t, 10> absent_after_restarts{0, 0, 0, 0, 0, 0, 0, 1, 1, 1};

TEST(OrderQuorum, EveryQuorumHasASoundVoterFromEveryEarlierMajority) {
    for (std::size_t voters = 1; voters <= voters_max; ++voters) {
        for (const Answers answers : all_answers(voters)) {
            const std::size_t stale = old_disks[voters];
            // Wiped disks are not limited, but leave less room for old ones.
            const std::size_t old = std::min(answers.restarted, stale - std::min(stale, answers.blank));
            const std::size_t sound = answers.named + answers.restarted - old;
            EXPECT_TRUE(!quorum_of(voters, answers).is_reached() || sound > voters / 2)
                << answers.named << " named, " << answers.restarted << " restarted and " << answers.blank
                << " blank of " << voters;
        }
    }
}

TEST(OrderQuorum, AnyVotersMayRestartWithTheStatedNumberAbsent) {
    for (std::size_t voters = 1; voters <= voters_max; ++voters) {
        const std::size_t present = voters - absent_after_restarts[voters];
        for (std::size_t restarted = 0; restarted <= present; ++restarted) {
            EXPECT_TRUE(quorum_of(voters, {present - restarted, restarted}).is_reached())
                << restarted << " of " << voters;
        }
    }
    EXPECT_FALSE(quorum_of(voters_max, {.restarted = 7}).is_reached());
    EXPECT_TRUE(quorum_of(voters_max, {.restarted = 7}, true).is_reached());
    EXPECT_TRUE(quorum_of(founders_max, {.restarted = 18}, true).is_reached());
    EXPECT_FALSE(quorum_of(founders_max, {.restarted = 17}, true).is_reached());
}

TEST(OrderQuorum, TheSpareVotersMayBeLostWhicheverTheyAreAndNoMore) {
    for (const Answers answers : all_answers(voters_max)) {
        std::size_t fatal = voters_max + 1;
        for (const Answers lost : all_answers(voters_max)) {
            if (lost.named <= answers.named && lost.restarted <= answers.restarted &&
                lost.blank <= answers.blank &&
                !quorum_of(voters_max, {answers.named - lost.named, answers.restarted - lost.restarted,
                                        answers.blank - lost.blank})
                     .is_reached()) {
                fatal = std::min(fatal, lost.named + lost.restarted + lost.blank);
            }
        }
        EXPECT_EQ(std::max(quorum_of(voters_max, answers).spare(), -1), static_cast<int>(fatal) - 1);
    }
}

TEST(OrderEndings, EveryInterleavingEndsTheViewInOneWayThatKeepsAllThatIsStable) {
    for (const Bounds& bounds : std::initializer_list<Bounds>{{.old_disks = 1},
                                                              {.rounds = 1, .restarts = 1, .old_disks = 1},
                                                              {.rounds = 1, .wipes = 2},
                                                              {.voters = 4, .rounds = 1, .old_disks = 1}}) {
        const Verdict verdict = explore_endings(bounds);
        std::cout << verdict.states << " states\n";
        EXPECT_EQ(verdict.violation, std::nullopt);
        EXPECT_TRUE(verdict.reached_planned_end && verdict.reached_forced_end);
    }
}

TEST(OrderEndings, EachRuleIsNeeded) {
    for (const Bounds& bounds :
         std::initializer_list<Bounds>{{.without = Rule::freeze},
                                       {.without = Rule::largest_held},
                                       {.without = Rule::adopt_proposals},
                                       {.without = Rule::holding_stops_at_a_plan},
                                       {.without = Rule::keep_the_plan},
                                       {.rounds = 1, .restarts = 1, .without = Rule::boot_in_the_ballot},
                                       {.rounds = 1, .old_disks = 1, .without = Rule::named_boot_only},
                                       {.rounds = 1, .old_disks = 1, .without = Rule::larger_quorums},
                                       {.rounds = 1, .wipes = 2, .without = Rule::blank_answers}}) {
        EXPECT_TRUE(explore_endings(bounds).violation) << static_cast<int>(bounds.without);
    }
}

TEST(OrderEndings, OneOldDiskMoreThanTheLimitCanForkTheLog) {
    EXPECT_TRUE(explore_endings({.rounds = 1, .old_disks = 2}).violation);
}

TEST(OrderTestimonyModel, HoweverPowerComesAndGoesNoProposalLacksWhatAConsoleInTimeKnows) {
    for (const bool is_remembered : {true, false}) {
        const PowerVerdict verdict = explore_power_cuts({.is_console_remembered = is_remembered});
        std::cout << verdict.states << " states\n";
        EXPECT_FALSE(verdict.lost_the_command);
        EXPECT_TRUE(verdict.kept_the_command);
    }
}

TEST(OrderTestimonyModel, EachRuleIsNeeded) {
    EXPECT_TRUE(explore_power_cuts({.is_console_remembered = false, .rules = {.whole_wait = false}})
                    .lost_the_command);
    EXPECT_TRUE(explore_power_cuts({.rules = {.second_round = false}}).lost_the_command);
    EXPECT_TRUE(explore_power_cuts({.rules = {.same_boots = false}}).lost_the_command);
}

TEST(OrderTestimonyModel, APlainWaitFailsOnlyAfterAFlickerOrAChangeOfConsole) {
    constexpr WaitRules plain{.whole_wait = false, .second_round = false, .same_boots = false};
    EXPECT_FALSE(explore_power_cuts({.power_cuts = 0, .rules = plain}).lost_the_command);
    EXPECT_TRUE(explore_power_cuts({.power_cuts = 1, .rules = plain}).lost_the_command);
    EXPECT_TRUE(explore_power_cuts({.is_console_remembered = false, .power_cuts = 0, .rules = plain})
                    .lost_the_command);
}

TEST(OrderTestimonyModel, AConsolePastTheLimitCanLoseItsCommand) {
    EXPECT_TRUE(explore_power_cuts({.is_console_in_time = false, .power_cuts = 0}).lost_the_command);
}

}  // namespace
}  // namespace emberline::order_test
