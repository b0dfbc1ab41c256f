// An operator acts on what a node says of itself, so it must be true, also while no command flows.
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

using testing::HasSubstr;

constexpr NodeId inner_console = node(1);

// A grid of 49 nodes that has been idle for a while, with console 1 in its middle.
class IdleMesh : public testing::TestWithParam<int> {
protected:
    static Scenario idle_field() {
        std::vector<Point> places = grid_of(49);
        std::swap(places[0], places[24]);
        Scenario made = field(places, 3);
        made.seed = GetParam();
        return made;
    }

    void SetUp() override {
        warm_up(mesh);
        mesh.run_for(120s + 7s * GetParam());  // each seed meets the idle pulse at another moment
        ASSERT_EQ(cause(inner_console), std::nullopt);
    }

    std::optional<PauseCause> cause(NodeId id) {
        const std::optional<PauseReport> pause = mesh.status(id).pause;
        return pause ? std::optional{pause->cause} : std::nullopt;
    }

    // The nearest relays that do not vote.
    std::vector<NodeId> spare_relays(std::size_t count) {
        std::vector<NodeId> relays = relays_near(scenario, scenario.nodes[0].place, 20);
        std::erase_if(relays,
                      [&](NodeId relay) { return !mesh.host(relay).is_up() || mesh.status(relay).voter; });
        relays.resize(count);
        return relays;
    }

    Scenario scenario = idle_field();
    Mesh mesh{scenario};
};

INSTANTIATE_TEST_SUITE_P(StatusStory, IdleMesh, testing::Range(1, 5));

TEST_P(IdleMesh, ARelayThatIsCutOffClaimsNothingOfTheTimeSince) {
    const std::vector<NodeId> apart = spare_relays(2);
    mesh.cut(FaultKind::partition, apart);
    mesh.run_for(10s);
    EXPECT_THAT(mesh.status(apart[0]).summary,
                testing::ContainsRegex("^Paused|^Delivering as of [1-9][0-9] s ago"));
}

TEST_P(IdleMesh, NoNodeRaisesAFalseAlarm) {
    for (int second = 0; second < 300; ++second) {
        mesh.run_for(1s);
        for (const NodeId id : mesh.nodes()) {
            const NodeStatus status = mesh.status(id);
            ASSERT_FALSE(status.cut_off || status.evidence_age.value() > 70s) << status.summary;
            ASSERT_THAT(status.alarms, IsEmpty());
        }
    }
}

TEST_P(IdleMesh, AConsoleThatIsCutOffSaysSoWithin15SecondsAndBlamesNobody) {
    mesh.cut(FaultKind::partition, {inner_console});
    mesh.run_for(15s);
    for (int second = 0; second < 150; ++second, mesh.run_for(1s)) {
        ASSERT_THAT(mesh.status(inner_console).summary, HasSubstr("is cut off"));
        ASSERT_TRUE(mesh.status(inner_console).cut_off);
    }
    mesh.heal();
    EXPECT_TRUE(mesh.run_until([&] { return !cause(inner_console); }, 30s));
}

TEST_P(IdleMesh, AConsoleThatIsCutOffWithTwoNeighboursSaysSoWithin15Seconds) {
    std::vector<NodeId> island = spare_relays(2);
    island.push_back(inner_console);
    mesh.cut(FaultKind::partition, island);
    mesh.run_for(15s);
    for (int second = 0; second < 150; ++second, mesh.run_for(1s)) {
        ASSERT_EQ(cause(inner_console), PauseCause::cut_off) << second;
    }
}

TEST_P(IdleMesh, AConsoleThatIsNotHeardSaysSoWithin15Seconds) {
    mesh.cut(FaultKind::mute, {inner_console});
    mesh.run_for(15s);
    EXPECT_EQ(cause(inner_console), PauseCause::cut_off);
    mesh.run_for(30s);
    EXPECT_THAT(mesh.status(inner_console).summary, HasSubstr("is not heard"));
}

TEST_P(IdleMesh, RelaysThatAreCutOffTogetherSaySoWithinTwoMinutes) {
    const std::vector<NodeId> island = spare_relays(3);
    mesh.cut(FaultKind::partition, island);
    mesh.run_for(120s);
    for (const NodeId relay : island) {
        EXPECT_THAT(mesh.status(relay).summary, HasSubstr("cut off"));
        EXPECT_GE(mesh.status(relay).evidence_age, 119s);
    }
}

TEST_P(IdleMesh, AConsoleThatKeepsRestartingSaysThatItIsNotAdmitted) {
    for (int restart = 0; restart < 4; ++restart) {
        mesh.crash(inner_console);
        mesh.boot(inner_console);
        bool said = false;
        ASSERT_TRUE(mesh.run_until(
            [&] {
                const NodeStatus status = mesh.status(inner_console);
                EXPECT_TRUE(status.source || status.pause);
                said = said || cause(inner_console) == PauseCause::not_admitted;
                return status.source;
            },
            90s));
        EXPECT_TRUE(said);
    }
}

TEST_P(IdleMesh, TheEvidenceIsNeverYoungerThanTheLossOfTheVoters) {
    std::vector<NodeId> voters = mesh.status(inner_console).voters;
    std::erase(voters, inner_console);
    for (const NodeId voter : std::span{voters}.first(5)) {
        mesh.crash(voter);
    }
    mesh.run_for(20s);
    EXPECT_GE(mesh.status(inner_console).evidence_age, 19s);
    EXPECT_THAT(mesh.status(inner_console).summary,
                testing::ContainsRegex("(last seen working|Delivering as of) (19|[2-9][0-9]) s ago"));
    EXPECT_TRUE(mesh.run_until([&] { return cause(inner_console).has_value(); }, 50s));
}

TEST_P(IdleMesh, ARelayThatAsksGetsNewerEvidence) {
    const NodeId relay = spare_relays(1).front();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(relay).evidence_age > 20s; }, 2min));
    const auto asked = mesh.now();
    mesh.call(relay, [](Node& node, Instant now) { node.renew_evidence(now); });
    EXPECT_TRUE(
        mesh.run_until([&] { return mesh.status(relay).evidence_age.value() <= mesh.now() - asked; }, 15s));
}

TEST_P(IdleMesh, TheCountOfSpareVotersIsNeverYoungerThanALossThatItMisses) {
    std::vector<NodeId> voters = mesh.status(inner_console).voters;
    std::erase(voters, inner_console);
    mesh.crash(voters.back());
    const TrueTime lost = mesh.now();
    EXPECT_TRUE(mesh.run_until(
        [&] {
            const NodeStatus status = mesh.status(inner_console);
            const bool is_counted =
                std::ranges::count(status.voters, voters.back()) > 0 && status.voters_missing.empty();
            EXPECT_TRUE(!is_counted || status.voters_age.value() >= mesh.now() - lost - 1s) << status.summary;
            return !is_counted;
        },
        3min));
}

TEST_P(IdleMesh, WithNoConsoleOnTheVotersStillShowThatTheOrderWorks) {
    std::ranges::for_each(nodes(1, 3), [&](NodeId console) { mesh.crash(console); });
    mesh.run_for(5min);
    const NodeId relay = spare_relays(1).front();
    EXPECT_THAT(mesh.status(relay).sources, IsEmpty());
    EXPECT_FALSE(mesh.run_until([&] { return cause(relay).has_value(); }, 5min))
        << mesh.status(relay).summary;
    mesh.crash(relay);
    mesh.boot(relay);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(relay).caught_up; }, 60s));
}

TEST_P(IdleMesh, AConsoleThatHasSignedOffSaysSo) {
    mesh.call(inner_console, [](Node& console, Instant now) { console.sign_off(now); });
    mesh.run_for(30s);
    EXPECT_THAT(mesh.status(inner_console).summary, testing::StartsWith("This console has signed off"));
    EXPECT_EQ(cause(inner_console), std::nullopt);
}

TEST_P(IdleMesh, ARestartedRelayAsksForAPulseAndNeedNotWaitForOne) {
    const NodeId relay = spare_relays(1).front();
    mesh.crash(relay);
    mesh.boot(relay);
    EXPECT_FALSE(mesh.status(relay).caught_up);
    EXPECT_EQ(mesh.status(relay).evidence_age, std::nullopt);
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(relay).caught_up; }, 15s));
}

TEST_P(IdleMesh, AConsoleThatSignsOnAgainIsPausedUntilItIsAdmitted) {
    mesh.call(inner_console, [](Node& console, Instant now) { console.sign_off(now); });
    mesh.run_for(30s);
    mesh.call(inner_console, [](Node& console, Instant now) { console.sign_on(now); });
    EXPECT_EQ(cause(inner_console), PauseCause::not_admitted);
}

TEST(StatusStory, ANodeThatKnowsOfMissingEntriesIsPaused) {
    Mesh mesh{field(grid_of(16), 1)};
    warm_up(mesh);
    std::vector<NodeId> relays = nodes(2, 16);
    const NodeId relay = *std::ranges::find_if(relays, [&](NodeId id) { return !mesh.status(id).voter; });
    mesh.cut(FaultKind::partition, {relay});
    for (int sent = 0; sent < 300; ++sent, mesh.run_for(150ms)) {
        mesh.submit(node(1), {.payload = Bytes(200, static_cast<std::uint8_t>(sent))});
    }
    mesh.heal();
    bool had_gap = false;
    for (const TrueTime end = mesh.now() + 60s; mesh.now() < end; mesh.run_for(50ms)) {
        const NodeStatus status = mesh.status(relay);
        had_gap = had_gap || status.entries_missing > 0;
        ASSERT_TRUE(status.pause || status.entries_missing == 0) << status.summary;
    }
    EXPECT_TRUE(had_gap);
}

TEST(StatusStory, AGapThatNoNeighbourFillsRaisesAnAlarmThoughTheOrderIsNotPaused) {
    Mesh mesh{field(yard_of(14), 1)};
    warm_up(mesh);
    std::vector<NodeId> spare = nodes(2, 14);
    std::erase_if(spare, [&](NodeId id) { return mesh.status(id).voter; });
    spare.resize(2);
    for (int sent = 0; sent < 300; ++sent, mesh.run_for(150ms)) {
        mesh.submit(node(1), {.payload = Bytes(200, static_cast<std::uint8_t>(sent))});
    }
    mesh.run_for(10s);
    for (const NodeId id : spare) {
        mesh.crash(id);
        mesh.act(ActionKind::wipe_disk, id);
        mesh.boot(id);
    }
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(spare[0]).entries_missing > 0; }, 60s));
    mesh.cut(FaultKind::partition, spare);
    mesh.run_for(100s);
    EXPECT_THAT(mesh.status(spare[0]).alarms, IsEmpty());
    mesh.run_for(50s);
    EXPECT_THAT(mesh.status(spare[0]).alarms, ElementsAre(HasSubstr("long had a gap")));
    mesh.heal();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(spare[0]).alarms.empty(); }, 60s));
}

SEEDED_STORY(StatusStory, TheLastOfTwelveConsolesNoticesInAboutAMinuteThatItsPartIsCutOff) {
    Mesh mesh{field(yard_of(28), 12)};
    warm_up(mesh);
    mesh.run_for(3min);
    const NodeId console = mesh.status(node(1)).sources.back();
    std::vector<NodeId> part = nodes(13, 28);
    std::erase_if(part, [&](NodeId relay) { return mesh.status(relay).voter; });
    part.push_back(console);
    mesh.submit(console, {.payload = {1}});
    mesh.run_for(2s);
    mesh.cut(FaultKind::partition, part);
    figure("noticed_s", seconds_until(mesh, [&] { return mesh.status(console).pause.has_value(); }));
}

SEEDED_STORY(StatusStory, ALongFieldWithNoConsoleOnIsNotPausedAndARestartedRelayCatchesUp) {
    Mesh mesh{field(ribbon_of(48), 1)};
    warm_up(mesh);
    mesh.run_for(100s);
    mesh.call(node(1), [](Node& console, Instant now) { console.sign_off(now); });
    mesh.run_for(30s);
    mesh.crash(node(1));
    std::size_t frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };
    for (int look = 0; look < 60; ++look, mesh.run_for(10s)) {
        for (const NodeId relay : nodes(2, 48)) {
            ASSERT_FALSE(mesh.status(relay).pause) << mesh.status(relay).summary;
        }
    }
    mesh.on_air = {};
    figure("frames_a_node_a_second", static_cast<double>(frames) / 47 / 600);
    for (const NodeId relay : {node(2), node(3), node(47), node(48)}) {
        if (!mesh.status(relay).voter) {
            mesh.crash(relay);
            mesh.boot(relay);
            figure("caught_up_s", seconds_until(mesh, [&] { return mesh.status(relay).caught_up; }));
        }
    }
}

std::optional<PauseReport> pause_a_minute_after_a_cut(const std::vector<NodeId>& relays) {
    Mesh mesh{field(yard_of(16), 1)};
    warm_up(mesh);
    mesh.run_for(2min);
    mesh.submit(node(1), "close gate 7");
    mesh.run_for(3s);
    mesh.cut(FaultKind::partition, relays);
    mesh.run_for(60s);
    return mesh.status(relays.front()).pause;
}

TEST(StatusStory, ARelayThatLosesManyNeighboursSaysSoWithinAMinute) {
    EXPECT_EQ(pause_a_minute_after_a_cut({node(16)}).value().cause, PauseCause::cut_off);
}

DRAWN_STORY(StatusStory, RelaysThatAreCutOffTogetherSaySoWithinAMinute) {
    const std::optional<PauseReport> pause = pause_a_minute_after_a_cut(nodes(14, 16));
    expect_open_bug([&] { EXPECT_TRUE(pause.has_value()); });  // known issue: cut-off-late
}

}  // namespace
}  // namespace emberline
