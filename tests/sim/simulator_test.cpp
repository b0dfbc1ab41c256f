// The simulator's own parts: a search is worth only as much as its checks.
#include "core/base/require.h"
#include "core/replica/view/records.h"
#include "sim/stories.h"
#include "sim/swarm/swarm.h"
#include "sim/swarm/voter_budget.h"

namespace emberline {
namespace {

class AgreementTest : public testing::Test {
protected:
    AgreementTest() {
        for (const std::uint8_t payload : Bytes{10, 20, 30}) {
            agreement.submitted(node(1), digest_of(Bytes{payload}), -20s);
        }
        agreement.copies().see_view({.source_indexes = {node(1)}, .voter_indexes = nodes(2, 4)});
        deliver(1, 100, 10);
    }
    void save(const std::vector<NodeId>& savers, Stamp stamp, std::uint8_t payload) {
        WriteQueue writes;
        ordering::RecordKeeper{writes}.save_message({.stamp = stamp, .body = {payload}});
        const WriteBatch batch = writes.take_batch().value();
        for (const NodeId saver : savers) {
            agreement.copies().see_write(saver, batch, 0s);
        }
    }
    void accept(Stamp stamp, std::uint8_t payload, const std::vector<NodeId>& savers = nodes(2, 3)) {
        save(savers, stamp, payload);
        agreement.accepted({stamp, node(1), digest_of(Bytes{payload})});
    }
    void deliver(LogIndex index, Stamp stamp, std::uint8_t payload,
                 const std::vector<NodeId>& savers = nodes(2, 3)) {
        save(savers, stamp, payload);
        agreement.delivered({.index = index, .console = node(1), .stamp = stamp}, digest_of(Bytes{payload}),
                            {});
    }
    Agreement agreement;
};

TEST_F(AgreementTest, TakesOneOrderFromManyNodes) {
    accept(200, 20);
    deliver(2, 200, 20);
    deliver(1, 100, 10);
    accept(100, 10);
    EXPECT_EQ(agreement.log().size(), 2);
}

TEST_F(AgreementTest, CatchesAForkAGapARepeatAndAnInvention) {
    EXPECT_THROW(deliver(1, 100, 20), BrokenInvariant);
    EXPECT_THROW(deliver(3, 300, 30), BrokenInvariant);
    EXPECT_THROW(deliver(2, 50, 20), BrokenInvariant);
    EXPECT_THROW(deliver(2, 200, 10), BrokenInvariant);
    EXPECT_THROW(deliver(2, 200, 99), BrokenInvariant);
}

TEST_F(AgreementTest, CatchesAnAcceptedCommandThatTheOrderSkips) {
    EXPECT_THROW(accept(50, 20), BrokenInvariant);
    accept(200, 20);
    EXPECT_THROW(deliver(2, 300, 30), BrokenInvariant);
}

TEST_F(AgreementTest, CatchesACommandThatIsFinalBeforeMostVotersHaveSavedIt) {
    EXPECT_THROW(accept(200, 20, {node(1), node(2), node(5)}), BrokenInvariant);
    EXPECT_THROW(deliver(2, 300, 30, {node(2)}), BrokenInvariant);
    accept(200, 20, {node(4)});
}

TEST_F(AgreementTest, CatchesAnAgeThatIsTooSmall) {
    const Entry aimed{.index = 2, .console = node(1), .stamp = 200, .targets = {node(2)}};
    save(nodes(2, 3), 200, 20);
    agreement.delivered(aimed, digest_of(Bytes{20}), {});
    agreement.aged({.index = 1}, {.age = 10s}, 10s);
    agreement.aged(aimed, {}, 10s);
    EXPECT_THROW(agreement.aged({.index = 1}, {.age = 9s}, 10s), BrokenInvariant);
    EXPECT_THROW(agreement.aged(aimed, {.age = 29s}, 10s), BrokenInvariant);
}

TEST_F(AgreementTest, CatchesARetryThatIsDeliveredToo) {
    agreement.submitted(node(1), digest_of(Bytes{40}), 0s, "key");
    agreement.submitted(node(1), digest_of(Bytes{40}), 1s, "key");
    deliver(2, 200, 40);
    EXPECT_THROW(deliver(3, 300, 40), BrokenInvariant);
}

TEST_F(AgreementTest, CatchesAnExpiredCommandThatIsDelivered) {
    EXPECT_THROW(agreement.withdrawn(node(1), digest_of(Bytes{10})), BrokenInvariant);
    agreement.withdrawn(node(1), digest_of(Bytes{20}));
    EXPECT_THROW(deliver(2, 200, 20), BrokenInvariant);
}

TEST(SimulatedDisk, APowerCutKeepsAnUnsyncedBatchWholeOrNotAtAll) {
    EntryPool pool;
    std::set<bool> outcomes;
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
        SimulatedDisk disk{pool, Random{Seed{seed}}};
        disk.start_write({1, {{"synced", Bytes{1}}}, {}});
        ASSERT_TRUE(disk.sync());
        disk.start_write({2, {{"unsynced", Bytes{2}}}, {{1, Bytes{3}}}});
        disk.lose_power();
        EXPECT_TRUE(disk.recover().records.contains("synced"));
        EXPECT_EQ(disk.recover().records.contains("unsynced"), disk.read_entry(1).has_value());
        outcomes.insert(disk.read_entry(1).has_value());
    }
    EXPECT_THAT(outcomes, ElementsAre(false, true));
}

TEST(SimulatedDisk, DisksShareAnEntryButNotItsDamage) {
    EntryPool pool;
    std::vector<SimulatedDisk> disks(2, SimulatedDisk{pool, Random{Seed{1}}});
    for (SimulatedDisk& disk : disks) {
        disk.start_write({1, {}, {{1, Bytes{7}}}});
        ASSERT_TRUE(disk.sync());
    }
    EXPECT_EQ(disks[0].folder.entries, disks[1].folder.entries);
    ASSERT_TRUE(disks[0].damage_entry());
    EXPECT_EQ(disks[0].read_entry(1), std::nullopt);
    EXPECT_EQ(disks[1].read_entry(1), Bytes{7});
}

TEST(VoterBudget, AllowsAMinorityOfWipesButOnlyTwoStaleDisksOnceOneIsRolledBack) {
    VoterBudget wipes;
    wipes.add_view(0, nodes(1, 9));
    VoterBudget mixed = wipes;
    for (const NodeId voter : nodes(1, 4)) {
        EXPECT_TRUE(wipes.spend(voter, Staleness::wiped));
    }
    EXPECT_FALSE(wipes.spend(node(5), Staleness::wiped));
    EXPECT_FALSE(wipes.spend(node(1), Staleness::rolled_back));
    EXPECT_TRUE(wipes.spend(node(10), Staleness::rolled_back));

    wipes.add_view(1, {node(1), node(2), node(3), node(4), node(10), node(6), node(7), node(8), node(9)});
    EXPECT_TRUE(wipes.is_overdrawn([](NodeId) { return false; }));
    EXPECT_FALSE(wipes.is_overdrawn([](NodeId voter) { return voter == node(10); }));

    EXPECT_TRUE(mixed.spend(node(1), Staleness::rolled_back));
    EXPECT_TRUE(mixed.spend(node(2), Staleness::wiped));
    EXPECT_FALSE(mixed.spend(node(3), Staleness::wiped));
}

TEST(VoterBudget, AllowsAThirdOldDiskOfNineOnceFounded) {
    VoterBudget budget;
    budget.add_view(0, nodes(1, 9));
    budget.add_view(1, nodes(1, 9));
    EXPECT_TRUE(budget.spend(node(1), Staleness::rolled_back));
    EXPECT_TRUE(budget.spend(node(2), Staleness::rolled_back));
    EXPECT_FALSE(budget.spend(node(3), Staleness::rolled_back));
    budget.close_founding();
    EXPECT_TRUE(budget.spend(node(3), Staleness::rolled_back));
    EXPECT_FALSE(budget.spend(node(4), Staleness::wiped));
}

TEST(Simulation, TheSameSeedGivesTheSameFramesAndAnotherSeedOthers) {
    EXPECT_EQ(run_trial(1, {}).fingerprint, run_trial(1, {.trace = [](std::string_view) {}}).fingerprint);
    EXPECT_NE(run_trial(1, {}).fingerprint, run_trial(2, {}).fingerprint);
}

TEST(Simulation, ProgressIsDeniedToAMeshWithoutAQuorum) {
    Mesh mesh{field(yard_of(3), 1)};
    warm_up(mesh);
    EXPECT_TRUE(makes_progress(mesh));
    mesh.crash(node(2));
    mesh.crash(node(3));
    EXPECT_FALSE(makes_progress(mesh));
}

// Both relays go on without the console and are destroyed. The console goes on without them, and they are
// found.
TEST(Swarm, RelaysThatWentOnApartRaiseTheAlarmAndRejoinOnceEmptied) {
    EXPECT_THAT(run_swarm({.first_seed = 53'018'154, .seeds = 1, .threads = 1}).failures, IsEmpty());
}

TEST(Swarm, GiversThatCorrectEachOtherKeepTheirPromiseAtRealGates) {
    Traits traits;
    traits.add(Trait::givers);
    EXPECT_THAT(run_swarm({.seeds = 150, .threads = 2, .trial = {.traits = traits}}).failures, IsEmpty())
        << "replay one with: emberline swarm --first SEED --seeds 1 --trait givers --trace";
}

TEST(Swarm, AFixedBatchFindsNothingAndReachesEveryRareBranch) {
    const SwarmResult result = run_swarm({.seeds = 200, .threads = 2});
    EXPECT_THAT(result.failures, IsEmpty())
        << "replay one with: emberline swarm --first SEED --seeds 1 --trace";
    // No seed this low draws a wide field by itself.
    Traits wide;
    wide.add(Trait::sweeps);
    const SwarmResult bands = run_swarm({.seeds = 2, .threads = 2, .trial = {.traits = wide}});
    EXPECT_THAT(bands.failures, IsEmpty()) << "replay one with --trait sweeps";
    for (std::size_t branch = 0; branch < branch_names.size(); ++branch) {
        const bool needs_a_band = branch == static_cast<std::size_t>(Branch::field_swept);
        EXPECT_GT((needs_a_band ? bands : result).reached.at(branch), 0) << branch_names.at(branch);
    }
}

}  // namespace
}  // namespace emberline
