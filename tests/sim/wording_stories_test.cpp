// Commands to lists of zones and names, while the roster changes.
#include "core/service/console/tagging.h"
#include "sim/zone_story.h"

namespace emberline {
namespace {

class WordingStory : public ZoneStory {
protected:
    // It is too long for a signature and one frame.
    static Submission long_try(std::vector<NodeId> targets) {
        return {.payload = Bytes(180, 1),
                .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001",
                .targets = std::move(targets),
                .by_name = true,
                .names_typed = hash_of_names("the same words")};
    }

    static Submission to_zones(Submission submission) {
        submission.by_name = true;
        submission.named_units.emplace();
        submission.listed_zones = {"north", "south"};
        return submission;
    }

    // The roster's number stays the same, as it does when a unit is enrolled.
    void expect_one_command(const Submission& first, const Submission& retry) {
        const CommandUpdate answer = settle(mesh.submit(console, first)).progress;
        CommandUpdate again;
        mesh.call(other_console,
                  [&](Node& sender, Instant now) { again = sender.submit(now, retry).command; });
        mesh.run_for(20s);
        mesh.call(other_console,
                  [&](Node& sender, Instant) { again = sender.command(again.ticket).value().progress; });
        EXPECT_TRUE(again.is_repeat);
        EXPECT_EQ(again.index, answer.index);
        EXPECT_TRUE(std::ranges::equal(again.receipts, first.targets, {}, &Receipt::target));
        EXPECT_EQ(mesh.status(gate).delivered, answer.index);
    }
};

TEST_F(WordingStory, ARetryToZonesThatHaveGrownIsTheFirstTry) {
    expect_one_command(to_zones(long_try({node(3)})), to_zones(long_try({node(3), gate})));
    EXPECT_EQ(entry_at(gate, 1).value().proof.kind, ProofKind::signature);
}

TEST_F(WordingStory, ARetryWhoseNameMeansAnotherUnitUnderTheSameNumberIsTheFirstTry) {
    expect_one_command(long_try({node(3)}), long_try({gate}));
    EXPECT_EQ(entry_at(gate, 1).value().proof.kind, ProofKind::macs);
}

}  // namespace
}  // namespace emberline
