#include "daemon/crew/sectors.h"

#include <gtest/gtest.h>

#include "core/base/random.h"
#include "daemon/crew/kind_reader.h"

namespace emberline {
namespace {

Entry entry_of(LogIndex index, unsigned console, const std::string& text) {
    return {.index = index,
            .console = static_cast<NodeId>(console),
            .payload = {text.begin(), text.end()},
            .subject = "sector",
            .proof = {ProofKind::signature}};
}

TEST(Sectors, OnlyAStepThatEveryConsoleReadsAlikeCounts) {
    const auto counts = [](const Entry& entry) {
        Sectors sectors;
        sectors.add(entry);
        return !sectors.all().empty();
    };
    const Entry take = entry_of(5, 1, "take a after 4");
    EXPECT_TRUE(counts(take));
    for (const char* const text : {"Take a after 4", "take a", "take a after 5", "take a after -1",
                                   "grab a after 4", "take a after 4 ", "seize a after 4", ""}) {
        EXPECT_FALSE(counts(entry_of(5, 1, text))) << text;
    }
    std::array<Entry, 3> others{take, take, take};
    others[0].proof.kind = ProofKind::macs;
    others[1].verdict = Verdict::forged;
    others[2].subject = "sector-3";
    EXPECT_TRUE(std::ranges::none_of(others, counts));
}

TEST(Sectors, ASignedTakeThatThisConsoleCannotProveLeavesTheHolderInDoubt) {
    Entry take = entry_of(5, 1, "take a after 4");
    for (const ProofKind kind :
         {ProofKind::signature, ProofKind::in_pack, ProofKind::macs, ProofKind::none}) {
        take.proof.kind = kind;
        take.verdict = Verdict::applies;
        const bool counts_once_proved = sector_step_in(take).has_value();
        take.verdict = Verdict::unproven;
        EXPECT_EQ(may_count_elsewhere(take), counts_once_proved);
        take.verdict = Verdict::unknown;
        EXPECT_TRUE(may_count_elsewhere(take));
        take.verdict = Verdict::forged;
        EXPECT_FALSE(may_count_elsewhere(take));
    }
}

TEST(Sectors, AStepFromBeforeTheIncidentCountsForNothing) {
    Sectors sectors{10};
    sectors.add(entry_of(11, 1, "take a after 9"));
    EXPECT_EQ(sectors.find("a").holder, no_node);
    sectors.add(entry_of(12, 2, "take a after 10"));
    EXPECT_EQ(sectors.find("a").holder, NodeId{2});
}

// Twelve consoles take any step, whether it is allowed or not, from views that lag by up to three entries.
TEST(Sectors, AHolderLosesItsSectorOnlyByItsOwnLeaveOrToASeizerThatKnewOfIt) {
    Random random{Seed{65}};
    Sectors sectors;
    std::map<SectorVerb, int> changes;
    for (LogIndex index = 4; index < 20'000; ++index) {
        const auto any_console = [&] { return static_cast<NodeId>(1 + random.below(12)); };
        const NodeId console = any_console();
        SectorStep step{static_cast<SectorVerb>(random.below(5)), "a", no_node, index - 1 - random.below(4)};
        step.other =
            step.verb == SectorVerb::offer || step.verb == SectorVerb::seize ? any_console() : no_node;
        step.reason = step.verb == SectorVerb::seize ? "lost" : "";
        const Sector before = sectors.find("a");
        sectors.add(entry_of(index, static_cast<unsigned>(console), step.text()));
        const Sector after = sectors.find("a");
        if (after.holder == before.holder) {
            ASSERT_TRUE(after.offered_to == before.offered_to || console == before.holder) << index;
            continue;
        }
        ++changes[step.verb];
        ASSERT_GE(step.after, before.index);
        const std::map<SectorVerb, bool> is_rightful{
            {SectorVerb::take, before.holder == no_node && after.holder == console},
            {SectorVerb::offer, false},
            {SectorVerb::accept, before.offered_to == console && after.holder == console},
            {SectorVerb::release, before.holder == console && after.holder == no_node},
            {SectorVerb::seize, before.holder == step.other && after.seized_from == step.other}};
        ASSERT_TRUE(is_rightful.at(step.verb)) << step.text();
    }
    EXPECT_EQ(changes.size(), 4);
}

}  // namespace
}  // namespace emberline
