// The model: every history has its whole log, and a record is made from some prefix of an earlier one.
#include "core/replica/history/history_rules.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

constexpr std::uint16_t roster = 20;

struct Modelled {
    History history;
    std::vector<LogHash> log;  // each stands for an entry and all before it
    std::size_t parent = 0;

    [[nodiscard]] LogPosition at(LogIndex index) const { return {index, index == 0 ? 0 : log[index - 1]}; }
};

std::vector<Modelled> draw_histories(Random& random) {
    std::vector<Modelled> all(1);
    for (std::uint64_t serial = 1;; ++serial) {
        for (auto left = random.below(4); left > 0; --left) {
            all.back().log.push_back(random.next());
        }
        if (serial == 14) {
            return all;
        }
        const std::size_t from = random.chance(0.7) ? all.size() - 1 : random.below(all.size());
        const Modelled& parent = all[from];
        const LogIndex length =
            parent.log.size() - random.below(std::min<std::size_t>(parent.log.size(), 2) + 1);
        all.push_back({{.serial = 1 + serial / 2,
                        .base_index = length,
                        .base_hash = parent.at(length).hash,
                        .count = static_cast<std::uint16_t>(1 + random.below(roster)),
                        .roster = roster,
                        .ends = ends_after(parent.history, length),
                        .name = static_cast<HistoryName>(serial)},
                       {parent.log.begin(), parent.log.begin() + static_cast<std::ptrdiff_t>(length)},
                       from});
    }
}

// Their lists then name a history in common.
bool are_near_kin(const std::vector<Modelled>& all, std::size_t one, std::size_t other) {
    std::array<std::size_t, 2> steps{};
    while (one != other) {
        ++steps.at(one > other ? 0 : 1);
        std::size_t& later = one > other ? one : other;
        later = all[later].parent;
    }
    return std::ranges::max(steps) <= history_ends_max;
}

TEST(HistoryRules, ALogLeadsToALaterHistoryJustIfItBeginsItsBase) {
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
        Random random{Seed{seed}};
        const std::vector<Modelled> all = draw_histories(random);
        for (std::size_t later = 1; later < all.size(); ++later) {
            const History& record = all[later].history;
            for (std::size_t own = 0; own < later; ++own) {
                for (LogIndex kept = 0; kept <= all[own].log.size(); ++kept) {
                    const bool begins = kept <= record.base_index && all[own].at(kept) == all[later].at(kept);
                    const bool leads = leads_to(all[own].history, all[own].at(kept), record);
                    ASSERT_TRUE(are_near_kin(all, own, later) ? leads == begins : !leads || begins)
                        << "seed " << seed << ": " << kept << " entries of " << own << " and " << later;
                }
            }
        }
    }
}

TEST(HistoryRules, ALogLeadsToAnEarlierHistoryOnlyIfItBeginsThatOnesLog) {
    int led = 0;
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
        Random random{Seed{seed}};
        const std::vector<Modelled> all = draw_histories(random);
        for (std::size_t own = 1; own < all.size(); ++own) {
            for (std::size_t earlier = 0; earlier < own; ++earlier) {
                for (LogIndex kept = 1; kept <= all[own].log.size(); ++kept) {
                    if (leads_to(all[own].history, all[own].at(kept), all[earlier].history)) {
                        ASSERT_TRUE(kept <= all[earlier].log.size() &&
                                    all[earlier].at(kept) == all[own].at(kept));
                        ++led;
                    }
                }
            }
        }
    }
    EXPECT_GT(led, 1000);
}

TEST(HistoryRules, AnotherLogOfTheBasesLengthDoesNotLeadThere) {
    const History later{.serial = 1, .base_index = 5, .base_hash = 1, .ends = {{0, 5}}, .name = 1};
    EXPECT_TRUE(leads_to({}, {5, 1}, later));
    EXPECT_FALSE(leads_to({}, {5, 2}, later));
}

TEST(HistoryRules, ARecordClaimsOnlyMostOfTheRosterOrOneMoreThanWhatItAbandons) {
    EXPECT_EQ(claim_of(10, roster, std::nullopt), 1);
    EXPECT_EQ(claim_of(11, roster, std::nullopt), 11);
    EXPECT_EQ(claim_of(2, roster, 9), 10);
    EXPECT_EQ(claim_of(2, roster, History{}.count), roster);
}

TEST(HistoryRules, OfTwoThatWorkExactlyOneGivesWayAndNeverMostUnitsToAFew) {
    for (std::uint64_t seed = 1; seed <= 300; ++seed) {
        Random random{Seed{seed}};
        const std::vector<Modelled> all = draw_histories(random);
        for (const Modelled& one : all) {
            for (const Modelled& other : all) {
                const History& own = one.history;
                const History& rival = other.history;
                const bool can_follow = random.chance(0.5);
                const Reaction reaction = reaction_to(rival, own, can_follow, false);
                const bool gives_way = reaction != Reaction::stay;
                const bool other_gives_way =
                    reaction_to(own, rival, random.chance(0.5), false) != Reaction::stay;
                ASSERT_EQ(gives_way + other_gives_way, own == rival ? 0 : 1);
                ASSERT_FALSE(gives_way && 2 * rival.count <= roster && 2 * own.count > roster);
                ASSERT_EQ(reaction == Reaction::follow, gives_way && can_follow && is_later(rival, own));
                // An order that stands has nothing to lose.
                ASSERT_EQ(reaction_to(rival, own, can_follow, true),
                          can_follow && is_later(rival, own) ? Reaction::follow : reaction);
            }
        }
    }
}

}  // namespace
}  // namespace emberline
