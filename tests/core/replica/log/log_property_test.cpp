#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "core/base/random.h"
#include "core/support/log_rig.h"

namespace emberline {
namespace {

Entry draw_command(Random& random, LogIndex index) {
    Entry entry{.payload = Bytes(1 + random.below(20), static_cast<std::uint8_t>(index))};
    if (random.chance(0.6)) {
        entry.targets = {static_cast<NodeId>(1 + random.below(4))};
        if (random.chance(0.6)) {
            entry.if_quiet_since = index - std::min<LogIndex>(index, 1 + random.below(12));
        }
    }
    return entry;
}

// The rule as the manual words it.
Verdict expected_verdict(const std::vector<Entry>& log, const Entry& entry) {
    const bool overridden = std::ranges::any_of(log, [&](const Entry& other) {
        return entry.if_quiet_since && other.index > *entry.if_quiet_since && other.index < entry.index &&
               other.targets == entry.targets;
    });
    return overridden ? Verdict::overridden : Verdict::applies;
}

void suffer(LogRig& node, LogRig& mesh, const std::vector<Entry>& log, Random& random) {
    const LogIndex tip = node.log->tip().index;
    const std::optional<IndexRange> gap = node.log->first_gap();
    const std::uint64_t draw = random.below(100);
    if (draw < 30 && tip < log.size()) {
        node.append(log[tip]);
    } else if (draw < 34 && tip < log.size()) {
        const Entry& checkpoint = log[std::min<LogIndex>(tip + random.below(10), log.size() - 1)];
        node.log->jump_to({checkpoint.index, checkpoint.hash});
    } else if (draw < 70 && gap) {
        node.fetch(gap->first + random.below(std::min<LogIndex>(gap->last - gap->first + 1, 3)), mesh);
    } else if (draw < 94) {
        node.log->step();
        node.disk.sync(*node.writes);
    } else if (draw < 97) {
        node.disk.entries.erase(1 + random.below(tip + 1));
    } else {
        node.boot(random.chance(0.1));
    }
}

RC_GTEST_PROP(LogProperty, DeliversTheMeshsEntriesAndVerdictsWhateverBefallsIt, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    LogRig mesh;
    for (LogIndex index = 1; index <= 150; ++index) {
        mesh.append(draw_command(random, index));
    }
    mesh.sync();
    const std::vector<Entry> log = mesh.delivered();
    for (const Entry& entry : log) {
        RC_ASSERT(entry.verdict == expected_verdict(log, entry));
    }

    LogRig node;
    for (int step = 0; step < 800; ++step) {
        suffer(node, mesh, log, random);
        const LogIndex index = 1 + random.below(node.log->delivered() + 1);
        if (const std::optional<Entry> entry = node.log->entry(index)) {
            RC_ASSERT(*entry == log[index - 1]);
        }
    }
    node.log->jump_to(mesh.log->tip());
    for (const Entry& entry : log) {
        node.refill(mesh);
        if (!node.log->entry(entry.index)) {
            node.refill(mesh);
        }
    }
    RC_ASSERT(node.delivered() == log);
    RC_ASSERT(node.log->is_whole());
}

RC_GTEST_PROP(GapsProperty, CoverExactlyWhatWasAddedAndNotRemoved, (std::uint64_t seed)) {
    Random random{Seed{seed}};
    Gaps gaps;
    std::set<LogIndex> missing;
    for (int step = 0; step < 40; ++step) {
        const LogIndex first = 1 + random.below(100);
        if (random.chance(0.1)) {
            gaps.remove_through(first);
            missing.erase(missing.begin(), missing.upper_bound(first));
        } else {
            const LogIndex last = first + random.below(5);
            gaps.add({first, last});
            for (LogIndex index = first; index <= last; ++index) {
                missing.insert(index);
            }
        }
        RC_ASSERT(gaps.entries() == missing.size());
        for (const LogIndex index : missing) {
            RC_ASSERT(!missing.contains(gaps.around(index).value().last + 1));
        }
    }
}

TEST(Gaps, StayBoundedByGrowingTheLast) {
    Gaps gaps;
    for (LogIndex index = 2; index <= 1000; index += 2) {
        gaps.add({index, index});
    }
    EXPECT_EQ(gaps.ranges().size(), gaps_max);
    EXPECT_EQ(gaps.ranges().back(), (IndexRange{2 * gaps_max, 1000}));
}

TEST(StoredEntry, HoldsTheLatestStampThatOrderingTakes) {
    const StoredEntry stored{.console = NodeId{1}, .stamp = ordering::stamp_max, .body = {1}};
    EXPECT_EQ(unpack(pack(stored)).value().stamp, ordering::stamp_max);
    EXPECT_EQ(decode_stored(encode_stored(stored)), stored);
}

RC_GTEST_PROP(StoredEntryProperty, SurvivesTheDiskAndTheAir, (std::uint64_t seed, LogHash previous)) {
    Random random{Seed{seed}};
    Entry entry = draw_command(random, 1 + random.below(log_index_max));
    Draft draft = seal(entry);
    StoredEntry stored{.console = static_cast<NodeId>(random.next()),
                       .stamp = static_cast<Stamp>(random.next() >> (24 + random.below(40))),
                       .kind = draft.kind,
                       .body = draft.body};
    stored.hash = chain(previous, stored);
    RC_ASSERT(decode_stored(encode_stored(stored)) == stored);

    const Bytes packed = pack(stored);
    RC_ASSERT(packed.size() == stored.body.size() + packed_entry_overhead);
    RC_ASSERT(complete_hash(previous, unpack(packed).value()) == stored.hash);

    const Entry opened = open_entry(1, stored);
    RC_ASSERT(opened.payload == entry.payload);
    RC_ASSERT(opened.targets == entry.targets);
    RC_ASSERT(opened.if_quiet_since == entry.if_quiet_since);
}

}  // namespace
}  // namespace emberline
