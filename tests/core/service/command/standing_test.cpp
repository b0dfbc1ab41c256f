#include <gmock/gmock.h>

#include <set>

#include "core/base/random.h"
#include "core/entry/admin_record.h"
#include "core/entry/try_tag.h"
#include "core/service/command/standings.h"

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId gate{1};
constexpr NodeId other_gate{2};
constexpr std::size_t units = 12;

// The zone has the odd units, and from index 40 on all of them.
bool is_target(const Entry& entry, NodeId unit) {
    return entry.zone ? static_cast<unsigned>(unit) % 2 == 1 || entry.index >= 40
                      : std::ranges::count(entry.targets, unit) > 0;
}

bool is_incident(const Entry& entry) {
    return has_admin_mark(entry.payload) && entry.payload.back() == 1;
}

class ListedPast final : public Past {
public:
    Entry& add(Entry entry) {
        entry.index = log.size() + 1;
        for (const StandingKey key : standing_keys_of(entry)) {
            filed_[key].insert(entry.index);
        }
        return log.emplace_back(std::move(entry));
    }

    LogIndex last_before(LogIndex index, StandingKey key) const override {
        const std::set<LogIndex>& indexes = filed_[key];
        const auto next = indexes.lower_bound(index);
        return std::max(next == indexes.begin() ? 0 : *std::prev(next), std::min(skipped, index - 1));
    }
    std::optional<Entry> read(LogIndex index) const override {
        ++reads;
        if (index <= skipped || damaged.contains(index)) {
            return std::nullopt;
        }
        Entry entry = log.at(index - 1);
        entry.verdict = unjudged.contains(index) ? Verdict::unknown : entry.verdict;
        return entry;
    }
    std::optional<Stamp> stamp_bound(LogIndex index) const override { return log.at(index - 1).stamp; }
    std::optional<bool> reaches(const Entry& entry, NodeId unit) const override {
        ++lookups;
        return entry.zone && only_of.value_or(unit) != unit ? std::nullopt
                                                            : std::optional{is_target(entry, unit)};
    }
    bool reach_alike(const Entry& earlier, const Entry& later) const override {
        return (earlier.index >= 40) == (later.index >= 40);
    }
    std::vector<NodeId> members(const Entry& entry) const override {
        std::vector<NodeId> found;
        for (std::size_t unit = 1; unit <= units; ++unit) {
            if (reaches(entry, static_cast<NodeId>(unit)) == true) {
                found.push_back(static_cast<NodeId>(unit));
            }
        }
        return found;
    }
    bool knows_all_members(const Entry& /*entry*/) const override { return !only_of; }
    bool begins_incident(const Entry& entry) const override { return is_incident(entry); }
    std::uint64_t knowledge(LogIndex through) const override {
        const auto counts = [&](LogIndex index) { return index <= through; };
        return skipped + static_cast<std::uint64_t>(std::ranges::count_if(damaged, counts) +
                                                    std::ranges::count_if(unjudged, counts));
    }

    std::vector<Entry> log;
    LogIndex skipped = 0;
    std::set<LogIndex> damaged;
    std::set<LogIndex> unjudged;
    std::optional<NodeId> only_of;  // as at a relay
    mutable std::size_t reads = 0;
    mutable std::size_t lookups = 0;

private:
    mutable std::map<StandingKey, std::set<LogIndex>> filed_;
};

Entry given(std::optional<Stamp> start, Stamp end, Stamp stamp, Entry entry = {}) {
    entry.stamp = stamp;
    entry.span = Span{start, end};
    entry.targets = entry.targets.empty() && !entry.zone ? std::vector{gate} : entry.targets;
    entry.topic = entry.topic.empty() ? "gate" : entry.topic;
    return entry;
}

class Supersession : public testing::Test {
protected:
    Entry judged(Entry entry) {
        Entry logged = past.add(std::move(entry));
        standings.judge(logged);
        return logged;
    }
    bool stands(Entry entry) {
        const Entry logged = judged(std::move(entry));
        return logged.superseded_at.empty() && !logged.may_be_superseded;
    }

    ListedPast past;
    Standings standings{past};
};

TEST_F(Supersession, AnOlderCommandIsSupersededOnlyAtTheUnitsOfALaterOneInItsTopic) {
    past.add(given(500, 500, 510));
    past.add(given(500, 500, 510, {.targets = {other_gate}, .topic = "siren"}));
    const Entry older = judged(given(100, 100, 600, {.targets = {gate, other_gate}}));
    EXPECT_THAT(older.superseded_at, ElementsAre(gate));
    EXPECT_THAT(older.superseded_by, ElementsAre(1));
}

TEST_F(Supersession, ACallOffSupersedesOnlyWhatHasItsRemark) {
    const auto urgent = [](std::string_view text) {
        return Entry{.payload = {text.begin(), text.end()}, .urgent = true};
    };
    past.add(given(500, 500, 510, urgent("gate call-off: run 7 step 1")));
    EXPECT_FALSE(stands(given(100, 100, 600, urgent("gate open *=30: run 7 step 1"))));
    EXPECT_TRUE(stands(given(200, 200, 600, urgent("gate close: run 8 step 1"))));
    EXPECT_TRUE(stands(given(300, 300, 600, urgent("close"))));
    EXPECT_FALSE(stands(given(250, 250, 600, urgent("open"))));
}

TEST_F(Supersession, SpansSixteenTicksApartAreInDoubtAndTheSecondInTheLogLoses) {
    past.add(given(500, 500, 500));
    EXPECT_FALSE(stands(given(516, 516, 520)));
    EXPECT_TRUE(stands(given(517, 517, 520)));
}

TEST_F(Supersession, SpansOnAClockThatBothHaveDecideADoubt) {
    const auto on = [](std::uint32_t clock, Stamp reading, bool urgent = false) {
        Entry entry = given(100, 500, 500, {.urgent = urgent});
        entry.span.value().on_clocks = {{ClockName{9}, std::nullopt, 0},
                                        {ClockName{clock}, reading, reading}};
        return entry;
    };
    past.add(on(1, 30));
    EXPECT_FALSE(stands(on(2, 90)));
    EXPECT_FALSE(stands(on(1, 46)));
    EXPECT_FALSE(stands(on(1, 13, true))) << "it is surely the older";
    EXPECT_TRUE(stands(on(1, 47)));
}

TEST_F(Supersession, OneGiversCountDecidesADoubtAcrossItsWrapButNeverOverrulesTheSpans) {
    past.add(given(500, 500, 500, {.giver = Giver{7, ~0U}}));
    EXPECT_FALSE(stands(given(400, 400, 510, {.giver = Giver{7, 9}})));
    EXPECT_FALSE(stands(given(495, 505, 510, {.giver = Giver{8, 9}})));
    EXPECT_TRUE(stands(given(495, 505, 510, {.giver = Giver{7, 3}})));
    EXPECT_TRUE(stands(given(600, 600, 610, {.giver = Giver{7, 1}})));
}

TEST_F(Supersession, AnUrgentCommandWithAStartWinsADoubtOnlyAgainstARoutineOne) {
    past.add(given(500, 500, 500));
    EXPECT_FALSE(stands(given(std::nullopt, 500, 510, {.urgent = true})));
    EXPECT_FALSE(stands(given(400, 400, 510, {.urgent = true})));
    EXPECT_TRUE(stands(given(490, 490, 510, {.urgent = true})));
    EXPECT_FALSE(stands(given(500, 500, 510, {.urgent = true})));
}

TEST_F(Supersession, AForgedFirstTryDoesNotSupersedeItsRetry) {
    const Entry each_try =
        given(500, 500, 500, {.retry_tag = packed({.hash = 5}), .giver = Giver{7, 1, true}});
    past.add(each_try);
    EXPECT_TRUE(stands(each_try));
    past.unjudged = {1, 2};
    EXPECT_FALSE(stands(each_try)) << "it may be a repeat";
    past.unjudged.clear();
    Entry unjudged = each_try;
    unjudged.verdict = Verdict::unknown;
    const Entry early = judged(unjudged);
    EXPECT_TRUE(early.may_be_superseded && early.superseded_at.empty());
}

TEST_F(Supersession, MessagesThatCrossBothStand) {
    past.add(given(500, 500, 500, {.topic = "message", .urgent = true}));
    EXPECT_TRUE(stands(given(100, 100, 510, {.topic = "message", .urgent = true})));
}

TEST_F(Supersession, ANewIncidentSupersedesWhatWasGivenBeforeItInEveryTopic) {
    past.add({.stamp = 500, .payload = mark_key_list(Bytes{1})});
    for (const char* const topic : {"gate", "message", ""}) {
        Entry entry = given(490, 510, 600, {.urgent = true});
        entry.topic = topic;
        EXPECT_THAT(judged(entry).superseded_by, ElementsAre(1)) << topic;
    }
    EXPECT_TRUE(stands(given(517, 517, 600)));
}

TEST_F(Supersession, ALateStarterIsSureOnlyOfWhatWasGivenAfterTheEntriesThatItSkipped) {
    past.add({.stamp = 500});
    past.skipped = 1;
    EXPECT_TRUE(judged(given(516, 516, 520)).may_be_superseded);
    EXPECT_TRUE(judged(given(530, 530, 540)).may_be_superseded);
    EXPECT_TRUE(stands(given(517, 517, 540, {.targets = {other_gate}})));
}

TEST_F(Supersession, AnHourOfTwoGiversInDoubtIsJudgedFromItsEndAndThenInAFewReadsEach) {
    for (Stamp stamp = 100; past.log.size() < 40'000; stamp += 10) {
        past.add(given(stamp, stamp, stamp));
    }
    const Stamp last = past.log.back().stamp;
    EXPECT_TRUE(stands(given(last + 10, last + 10, last + 10)));
    past.reads = 0;
    for (Stamp step = 2; step < 10'000; ++step) {
        ASSERT_EQ(stands(given(last + 10 * step, last + 10 * step, last + 10 * step)), step % 2 == 1);
    }
    EXPECT_LT(past.reads, 50'000U);
}

Entry draw_entry(Random& random, Stamp stamp) {
    if (random.chance(0.03)) {
        return {.stamp = stamp, .payload = mark_key_list(Bytes{static_cast<std::uint8_t>(random.below(2))})};
    }
    const auto ticks = [&] { return static_cast<Stamp>(random.below(std::uint64_t{1} << random.below(9))); };
    const Stamp end = stamp - ticks();
    Entry entry{.stamp = stamp,
                .span = Span{random.chance(0.95) ? std::optional{end - ticks()} : std::nullopt, end},
                .topic = std::array{"gate", "gate", "gate", "siren", "message", "", ""}.at(random.below(7)),
                .urgent = random.chance(0.3),
                .verdict = random.chance(0.9) ? Verdict::applies : Verdict::overridden};
    if (random.chance(0.7)) {
        entry.giver = giver_of(random.below(3), static_cast<std::uint64_t>(end - ticks()), true);
    }
    if (random.chance(0.2)) {
        entry.zone = ZoneAddress{"north"};
        return entry;
    }
    const double share = random.chance(0.1) ? 0.9 : 0.1;
    for (std::size_t unit = 1; unit <= units; ++unit) {
        if (random.chance(unit < 3 ? 0.5 : share) || (unit == units && entry.targets.empty())) {
            entry.targets.push_back(static_cast<NodeId>(unit));
        }
    }
    return random.chance(0.03) ? Entry{.stamp = stamp, .targets = entry.targets}
                               : entry;  // an earlier release's
}

// The rules as they are written: from the log's start, with a table of all that has stood.
class Model {
public:
    std::map<NodeId, LogIndex> take(const Entry& entry) {
        std::map<NodeId, LogIndex> superseded;
        for (std::size_t id = 1; id <= units; ++id) {
            const auto unit = static_cast<NodeId>(id);
            if (is_incident(entry)) {
                stood_[unit].push_back({.index = entry.index,
                                        .span = Span{entry.stamp, entry.stamp},
                                        .topic = "*",
                                        .urgent = true});
            }
            if (!entry.span || entry.verdict != Verdict::applies || !is_target(entry, unit)) {
                continue;
            }
            for (const Entry& old : stood_[unit]) {
                const bool wins_doubt =
                    entry.urgent && !old.urgent && entry.span->start && !later(old, entry);
                if ((old.topic == entry.topic || old.topic == "*") && !later(entry, old) && !wins_doubt) {
                    superseded[unit] = old.index;
                }
            }
            if (!superseded.contains(unit) && entry.topic != "message" &&
                (entry.urgent || !entry.topic.empty())) {
                stood_[unit].push_back(entry);
            }
        }
        return superseded;
    }

private:
    static bool later(const Entry& one, const Entry& other) {
        const auto start = [](const Entry& entry) { return entry.span.value().start.value_or(-1'000'000); };
        if (start(one) <= other.span.value().end + 16 && start(other) <= one.span.value().end + 16) {
            return one.giver && other.giver && one.giver->name == other.giver->name &&
                   one.giver->count > other.giver->count;
        }
        return start(one) > other.span.value().end;
    }

    std::map<NodeId, std::vector<Entry>> stood_;
};

struct DrawnLog {
    explicit DrawnLog(std::uint64_t seed) : random(Seed{seed}) {
        Model model;
        for (Stamp stamp = 10'000; past.log.size() < 80; stamp += static_cast<Stamp>(random.below(30))) {
            truth.push_back(model.take(past.add(draw_entry(random, stamp))));
        }
    }

    Random random;
    ListedPast past;
    std::vector<std::map<NodeId, LogIndex>> truth;
};

TEST(SupersessionModel, AWholeLogGivesTheModelsAnswersInAnyOrderOfReading) {
    std::size_t superseded = 0;
    for (std::uint64_t seed = 0; seed < 300; ++seed) {
        DrawnLog drawn{seed};
        Standings standings{drawn.past};
        for (int reads = 0; reads < 120; ++reads) {
            Entry entry = drawn.past.log.at(drawn.random.below(drawn.past.log.size()));
            ASSERT_THAT(standings.judge(entry).value(), IsEmpty());
            std::vector<NodeId> at;
            std::set<LogIndex> by;
            for (const auto& [unit, winner] : drawn.truth.at(entry.index - 1)) {
                at.push_back(unit);
                by.insert(winner);
            }
            ASSERT_EQ(entry.superseded_at, at) << "seed " << seed << ", entry " << entry.index;
            ASSERT_THAT(entry.superseded_by, testing::ElementsAreArray(by));
            ASSERT_FALSE(entry.may_be_superseded);
            superseded += at.size();
        }
    }
    EXPECT_GT(superseded, 10'000U);
}

TEST(SupersessionModel, ANodeThatLacksPartOfTheLogSaysUnknownAndNeverContradictsTheModel) {
    std::size_t sure = 0;
    std::size_t unsure = 0;
    for (std::uint64_t seed = 0; seed < 600; ++seed) {
        DrawnLog drawn{seed};
        ListedPast& past = drawn.past;
        past.skipped = drawn.random.chance(0.5) ? drawn.random.below(40) : 0;
        past.only_of = drawn.random.chance(0.3) ? std::optional{gate} : std::nullopt;
        for (int each = 0; each < 3; ++each) {
            past.damaged.insert(drawn.random.below(200));
            past.unjudged.insert(drawn.random.below(100));
        }
        Standings standings{past};
        for (Entry entry : std::span{past.log}.subspan(past.skipped)) {
            const std::vector<NodeId> unknown = standings.judge(entry).value();
            const std::map<NodeId, LogIndex>& truth = drawn.truth.at(entry.index - 1);
            for (const NodeId unit : entry.superseded_at) {
                ASSERT_TRUE(truth.contains(unit)) << "seed " << seed << ", entry " << entry.index;
            }
            for (const auto& [unit, winner] : truth) {
                const bool is_listed = is_superseded_at(entry, unit) || std::ranges::count(unknown, unit) > 0;
                ASSERT_TRUE(is_listed || (entry.may_be_superseded && !past.reaches(entry, unit).has_value()))
                    << "seed " << seed << ", entry " << entry.index;
            }
            ASSERT_TRUE(unknown.empty() || entry.may_be_superseded);
            ++(entry.may_be_superseded ? unsure : sure);
        }
    }
    EXPECT_GT(unsure, 1000U);
    EXPECT_GT(sure, 3 * unsure);
}

// What a node can tell, by the rule as it is written: for one unit at a time, and with nothing kept.
struct PlainRule {
    struct Fate {
        LogIndex superseded_by = 0;
        bool is_sure = true;
    };

    Fate fate_of(const Entry& entry, NodeId unit) {
        Fate fate;
        for (LogIndex index = entry.index;;) {
            index = std::max({past.last_before(index, key_of_admin_records),
                              past.last_before(index, key_to_many(entry)),
                              past.last_before(index, key_to_unit(entry, unit))});
            if (index == 0 || is_given_after(entry, past.stamp_bound(index).value())) {
                return fate;
            }
            const std::optional<Entry> other = past.read(index);
            if (!other) {
                return {0, false};
            }
            if (is_incident(*other)) {
                return {index};
            }
            if (!can_supersede(*other) || !may_apply(*other) || may_follow(entry, *other) ||
                past.reaches(*other, unit) == false) {
                continue;
            }
            if (!known.contains({index, unit})) {
                known[{index, unit}] = fate_of(*other, unit);
            }
            if (const Fate of_rival = known.at({index, unit}); of_rival.superseded_by == 0) {
                if (of_rival.is_sure && past.reaches(*other, unit).has_value() &&
                    other->verdict == Verdict::applies) {
                    return {index};
                }
                fate.is_sure = false;
            }
        }
    }

    const ListedPast& past;
    std::map<std::pair<LogIndex, NodeId>, Fate> known;
};

// Gives the units where it is unsure.
std::vector<NodeId> judge_in_turns(Standings& standings, Entry& entry, const std::function<void()>& between) {
    while (true) {
        standings.begin_turn();
        if (std::optional<std::vector<NodeId>> unsure = standings.judge(entry)) {
            return std::move(*unsure);
        }
        EXPECT_TRUE(entry.may_be_superseded);
        do {
            between();
        } while (!standings.resume());
    }
}

void expect_plain_verdicts(const ListedPast& past, const Entry& entry, const std::vector<NodeId>& unsure) {
    std::vector<NodeId> at;
    std::vector<NodeId> unknown;
    std::set<LogIndex> by;
    PlainRule rule{past};
    for (const NodeId unit : entry.zone ? past.members(entry) : entry.targets) {
        const auto fate = entry.span && may_apply(entry) ? rule.fate_of(entry, unit) : PlainRule::Fate{};
        if (fate.superseded_by > 0) {
            at.push_back(unit);
            by.insert(fate.superseded_by);
        } else if (!fate.is_sure) {
            unknown.push_back(unit);
        }
    }
    ASSERT_EQ(entry.superseded_at, at);
    ASSERT_THAT(entry.superseded_by, testing::ElementsAreArray(by));
    ASSERT_EQ(unsure, unknown);
}

TEST(SupersessionModel, ShortTurnsAndKeptAnswersGiveThePlainRulesVerdictsWhileTheNodeLearns) {
    std::size_t turns = 0;
    std::size_t doubts = 0;
    for (std::uint64_t seed = 0; seed < 400; ++seed) {
        DrawnLog drawn{seed};
        Random& random = drawn.random;
        ListedPast& past = drawn.past;
        past.skipped = random.chance(0.3) ? random.below(40) : 0;
        past.only_of = random.chance(0.5) ? std::optional{gate} : std::nullopt;
        for (int each = 0; each < 6; ++each) {
            past.damaged.insert(1 + random.below(120));
            past.unjudged.insert(1 + random.below(80));
        }
        const auto learn = [&] {
            ++turns;
            std::set<LogIndex>& lacking = random.chance(0.5) ? past.damaged : past.unjudged;
            if (!lacking.empty() && random.chance(0.02)) {
                lacking.erase(std::prev(lacking.end()));
            }
        };
        Standings standings{past, 1 + random.below(8)};
        for (int reads = 0; reads < 100; ++reads) {
            Entry entry = past.log.at(past.skipped + random.below(past.log.size() - past.skipped));
            const std::vector<NodeId> unsure = judge_in_turns(standings, entry, learn);
            SCOPED_TRACE(testing::Message() << "seed " << seed << ", entry " << entry.index);
            ASSERT_NO_FATAL_FAILURE(expect_plain_verdicts(past, entry, unsure));
            doubts += unsure.size();
        }
    }
    EXPECT_GT(turns, 10'000U);
    EXPECT_GT(doubts, 3000U);
}

TEST_F(Supersession, ARelayJudgesALateListInShortTurnsWithOneReadForEachRivalAndKeepsTheAnswer) {
    constexpr std::size_t rivals = 8000;
    constexpr Stamp queue = 300;
    constexpr std::size_t work_max = 500;
    past.only_of = other_gate;
    for (Stamp stamp = 1000; past.log.size() < rivals; ++stamp) {
        past.add(given(stamp - queue, stamp - queue, stamp,
                       {.zone = ZoneAddress{"north"}, .giver = Giver{7, static_cast<std::uint32_t>(stamp)}}));
    }
    Entry late;
    for (int unit = 100; unit < 356; ++unit) {
        late.targets.push_back(static_cast<NodeId>(unit));
    }
    late = past.add(given(std::nullopt, 20'000, 20'000, late));
    Standings paced{past, work_max};
    std::size_t reads = 0;
    const auto count = [&] {
        EXPECT_LE(past.reads, work_max);
        reads += std::exchange(past.reads, 0);
        Entry prompt = given(30'000, 30'000, 30'000, {.index = rivals + 2});
        EXPECT_TRUE(paced.judge(prompt, true));
        past.reads = 0;
    };
    EXPECT_THAT(judge_in_turns(paced, late, count), testing::ElementsAreArray(late.targets));
    count();
    EXPECT_LT(reads, rivals + 2 * queue);
    EXPECT_LT(past.lookups, 10 * late.targets.size());
    EXPECT_TRUE(paced.judge(late));
    EXPECT_EQ(past.reads, 0U);
}

}  // namespace
}  // namespace emberline
