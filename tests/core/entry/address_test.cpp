#include "core/entry/address.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "core/base/random.h"
#include "core/base/short_text.h"
#include "core/service/read/entry_search.h"
#include "core/service/roster/node_roster.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

using testing::ElementsAre;

constexpr NodeId gate{7};

UnitLabel northern_gate() {
    return {gate, "gate-7", {"north"}};
}

Entry to_zone(std::string name, std::vector<NodeId> except = {}) {
    return {.payload = bytes_of("close"), .zone = ZoneAddress{std::move(name), 20, std::move(except)}};
}

Entry about(std::string subject, std::optional<LogIndex> since = {}) {
    return {.payload = bytes_of("take"), .subject = std::move(subject), .if_quiet_since = since};
}

// As a console has it that was installed before the log began.
const NodeRoster& zones_of_the_gate() {
    static LogRig node{{.id = gate, .role = Role::console, .directory = {{northern_gate()}}}};
    static GossipStore gossip;
    static const NodeRoster roster{node.config, {}, *node.log, *node.writes, gossip};
    return roster;
}

std::vector<LogIndex> search(LogRig& node, const EntryFilter& filter,
                             std::uint64_t count_max = log_index_max) {
    EntrySearch under_way{filter, 1, node.log->delivered(), count_max};
    while (under_way.advance(*node.log, zones_of_the_gate()) == EntrySearch::Progress::unfinished) {
    }
    return under_way.found();
}

std::vector<Verdict> verdicts(const LogRig& node) {
    std::vector<Verdict> all;
    std::ranges::transform(node.delivered(), std::back_inserter(all), &Entry::verdict);
    return all;
}

TEST(Address, NamesHaveOneSpelling) {
    for (const char* name : {"Gate 7", " gate_7 ", "GATE - 7", "gate\u00a07"}) {
        EXPECT_EQ(plain_name(name), "gate-7");
    }
    for (const char* name : {"Ca\u00f1ada", "Can\u0303ada", "CA\u00d1ADA", "\uff23a\u00f1\u200bada"}) {
        EXPECT_EQ(plain_name(name), "ca\u00f1ada");
    }
    EXPECT_EQ(plain_name("\u039f\u0394\u039f\u03a3"), plain_name("\u03bf\u03b4\u03bf\u03c2"));
    EXPECT_EQ(plain_name(""), "");
    EXPECT_NE(short_text_fault(plain_name("not \xff text")), std::nullopt);
    EXPECT_EQ(code_of("north"), 56830) << "saved verdicts rest on it";
}

TEST(Address, AZoneTakesAFewBytesHoweverManyItsMembers) {
    Entry entry = to_zone("north");
    entry.zone->size = units_max;
    EXPECT_LE(seal(entry).body.size() - entry.payload.size(), 15U);
}

TEST(Address, EveryFieldComesBackAndAMembersOwnIdDoesNotChangeTheBody) {
    Entry guarded = sent_to({gate}, 4);
    guarded.quiet_zones = {code_of("north"), code_of("gates")};
    Entry longest =
        to_zone(std::string(short_text_bytes_max, 'z'), std::vector(zone_exceptions_max, NodeId{9}));
    longest.subject = "sector-\u2603";
    longest.if_quiet_since = 1;
    std::vector<Entry> entries{to_zone("north"), guarded, longest, sent_to({gate})};
    for (Entry marked : std::vector{entries}) {
        marked.passed_by = {code_of("south")};
        entries.push_back(marked);
        marked.passed_by.clear();
        marked.overtaken.assign(overtaken_max, RetryTag{1} << (retry_tag_bits_max - 1));
        entries.push_back(marked);
    }
    entries.push_back(about("sector-3", 0));
    for (Entry entry : entries) {
        ASSERT_EQ(command_body_fault(entry), std::nullopt);
        const Draft draft = seal(entry);
        EXPECT_EQ(open_entry(0, {.kind = draft.kind, .body = draft.body}), entry);
        entry.index = 1;
        zones_of_the_gate().judge(entry);
        EXPECT_EQ(seal(entry).body, draft.body);
    }
}

TEST(Address, AConditionIsJudgedAlikeLiveAfterARestartAndAfterDamage) {
    LogRig node;
    Entry guarded = sent_to({gate}, 0);
    guarded.quiet_zones = {code_of("north")};
    Entry about_other = about("sector-4", 0);
    about_other.targets = {gate};
    node.append(about("sector-3", 0));
    node.append(to_zone("north"));
    node.sync();
    node.boot();
    for (const Entry& entry : {about("sector-3", 0), guarded, about_other, about("sector-3", 3)}) {
        node.append(entry);
    }
    node.sync();
    using enum Verdict;
    ASSERT_THAT(verdicts(node), ElementsAre(applies, applies, overridden, overridden, applies, applies));

    LogRig damaged;
    damaged.disk = node.disk;
    damaged.boot();
    for (LogIndex index = 3; index <= 6; ++index) {
        damaged.disk.entries.erase(index);
    }
    EXPECT_FALSE(damaged.log->entry(3));
    damaged.refill(node);
    EXPECT_EQ(verdicts(damaged), verdicts(node));
}

TEST(EntrySearch, ReadsOnlyWhatItFindsHoweverLongTheLog) {
    LogRig node;
    node.append(sent_to({NodeId{3}, gate}));
    node.grow_to(3000);
    node.append(to_zone("north"));
    node.append(to_zone("north", {gate}));
    node.grow_to(6000);
    node.boot();
    node.disk.reads = 0;
    EXPECT_THAT(search(node, {.unit = gate}), ElementsAre(3001, 1));
    EXPECT_THAT(search(node, {.unit = gate}, 1), ElementsAre(3001));
    EXPECT_THAT(search(node, {.subject = "sector-3"}), ElementsAre());
    EXPECT_EQ(node.disk.reads, 5U);
}

TEST(EntrySearch, GivesTheFirstMatchesWithoutWalkingAllLaterOnes) {
    LogRig node;
    for (LogIndex index = 3; index <= 6000; index += 3) {
        node.grow_to(index - 1);
        node.append(sent_to({gate}));
    }
    node.sync();
    node.boot();
    const auto first_two_after_100 = [&] {
        node.disk.reads = 0;
        EntrySearch under_way{{.unit = gate}, 101, 6000, log_index_max};
        under_way.stop_at_oldest(2);
        while (under_way.advance(*node.log, zones_of_the_gate()) == EntrySearch::Progress::unfinished) {
        }
        return std::vector(under_way.found().end() - 2, under_way.found().end());
    };
    EXPECT_THAT(first_two_after_100(), ElementsAre(105, 102));
    EXPECT_LT(node.disk.reads, 200U);
    node.disk.entries.erase(103);
    EXPECT_THAT(first_two_after_100(), ElementsAre(105, 102)) << "the links lead past damage";
}

TEST(EntrySearch, WaitsAtDamageAndScansPastAnEntryWithNoLinksALittleAtATime) {
    LogRig whole;
    whole.append(sent_to({gate}));
    whole.grow_to(999);
    whole.append(sent_to({gate}));
    whole.sync();
    LogRig node;
    node.disk = whole.disk;
    node.boot();
    node.disk.entries.erase(1000);
    EntrySearch under_way{{.unit = gate}, 1, 1000, 9};
    EXPECT_EQ(under_way.advance(*node.log, zones_of_the_gate()), EntrySearch::Progress::damaged);
    node.refill(whole);
    EXPECT_EQ(under_way.advance(*node.log, zones_of_the_gate()), EntrySearch::Progress::unfinished);
    EXPECT_THAT(search(node, {.unit = gate}), ElementsAre(1000, 1));
}

RC_GTEST_PROP(EntrySearch, FindsWhatAScanWouldThoughSomeLinksAreLacking, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    LogRig node;
    const std::array kinds{sent_to({gate}),  sent_to({NodeId{3}, gate}), sent_to({NodeId{3}}), sent_to({}),
                           to_zone("north"), to_zone("north", {gate}),   to_zone("south")};
    for (int count = 0; count < 60; ++count) {
        Entry entry = kinds.at(random.below(kinds.size()));
        entry.subject = random.chance(0.3) ? "drill" : "";
        node.append(entry);
    }
    node.sync();
    for (auto& [index, bytes] : node.disk.entries) {
        StoredEntry stored = decode_stored(bytes).value();
        stored.links.resize(random.chance(0.2) ? 0 : stored.links.size());
        bytes = encode_stored(stored);
    }
    for (const EntryFilter& filter : {EntryFilter{.unit = gate},
                                      {.zone = "north"},
                                      {.subject = "drill"},
                                      {.unit = gate, .subject = "drill"}}) {
        std::vector<LogIndex> scanned;
        for (const Entry& entry : node.delivered()) {
            if (filter.matches(entry, zones_of_the_gate())) {
                scanned.insert(scanned.begin(), entry.index);
            }
        }
        RC_ASSERT(search(node, filter) == scanned);
    }
}

}  // namespace
}  // namespace emberline
