// A unit that has been replaced is left on, or switched on again.
#include "sim/zone_story.h"

namespace emberline {
namespace {

constexpr NodeId spare = spare_node(0);

class FormerHolderStory : public ZoneStory {
protected:
    FormerHolderStory()
        : ZoneStory(two_zones(14), {.spares = {{gate, yard_of(14).at(3)}, {gate, yard_of(14).at(5)}}}) {}

    void replace_by_spare(const NodeConfig& bundle) {
        mesh.host(spare).install(bundle);
        mesh.boot(spare);
        ASSERT_TRUE(
            mesh.run_until([&] { return mesh.status(spare).revocation.standing == Standing::holder; }, 60s));
    }
};

TEST_F(FormerHolderStory, AGateThatIsLeftOnIsNoTwinOfItsReplacement) {
    replace_by_spare(office.enrol(gate, Role::relay));
    for (int count = 0; count < 8; ++count) {
        mesh.run_for(15s);
        EXPECT_TRUE(is_confirmed(send({.targets = {gate}}).progress));
        EXPECT_THAT(mesh.status(console).twins, IsEmpty());
    }
}

TEST_F(FormerHolderStory, AGateAndItsReplacementTakeNoVoteFromEachOther) {
    ASSERT_THAT(mesh.status(console).voters, testing::Contains(gate));
    replace_by_spare(office.enrol(gate, Role::relay));
    mesh.run_for(120s);
    const ViewNumber view = mesh.status(console).view;
    mesh.run_for(400s);
    EXPECT_EQ(mesh.status(console).view, view);
    EXPECT_FALSE(mesh.status(gate).voter);
    EXPECT_EQ(std::ranges::count(mesh.status(console).voters, gate) > 0, mesh.status(spare).voter);
}

class FormerConsoleStory : public ZoneStory {
protected:
    FormerConsoleStory() : ZoneStory(two_zones(14), {.spares = {{console, yard_of(14).at(5)}}}) {}
};

TEST_F(FormerConsoleStory, SwitchedOnAgainItTakesNothingFromItsReplacement) {
    mesh.crash(console);
    mesh.host(spare).install(office.enrol(console, Role::console));
    mesh.boot(spare);
    for (int starts = 0; starts < 8; ++starts) {
        mesh.run_for(200s);
        ASSERT_TRUE(mesh.status(spare).source);
        mesh.boot(console);
        EXPECT_FALSE(mesh.run_until([&] { return !mesh.status(spare).source; }, 60s)) << starts;
        mesh.crash(console);
        mesh.host(console).disk().folder = {};
    }
}

TEST_F(FormerHolderStory, TwoUnitsWithTheNewBundleAreStillTwins) {
    const NodeConfig bundle = office.enrol(gate, Role::relay);
    replace_by_spare(bundle);
    mesh.host(spare_node(1)).install(bundle);
    mesh.boot(spare_node(1));
    ASSERT_TRUE(mesh.run_until([&] { return !mesh.status(console).twins.empty(); }, 120s));
    EXPECT_FALSE(mesh.run_until([&] { return mesh.status(console).twins.empty(); }, 400s));
}

TEST_F(FormerHolderStory, AConsoleThatMayHaveMissedItsEndSignsALongBroadcast) {
    for (int count = 0; count < 400; ++count) {
        mesh.submit(console, std::to_string(count) + std::string(190, '.'));
    }
    send({});
    restart_empty(other_console);
    EXPECT_EQ(send({.payload = Bytes(199)}, other_console).progress.proof, ProofKind::signature);
    mesh.run_for(90s);
    EXPECT_EQ(send({.payload = Bytes(199)}, other_console).progress.proof, ProofKind::none);
}

}  // namespace
}  // namespace emberline
