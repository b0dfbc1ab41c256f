// Each story is played with the outpost in radio range of the gateway, and then with a link between them.
#include "core/replica/log/log_records.h"
#include "sim/carriers.h"
#include "sim/swarm/swarm.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;

class Outpost : public testing::TestWithParam<Carrier> {
protected:
    static constexpr NodeId console = node(1);
    static constexpr NodeId gateway = node(12);
    static constexpr NodeId outpost = node(13);
    static constexpr TrueTime parting = 3min;
    static constexpr TrueTime meeting = parting + 70s;

    void SetUp() override {
        warm_up(mesh);
        send(2);
    }

    void send(int count) {
        for (; count > 0; --count) {
            const Mesh::Label command = mesh.submit(console, "at " + std::to_string(mesh.now().count()));
            ASSERT_TRUE(
                mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 60s));
        }
        mesh.run_for(5s);
    }

    void switch_off(const std::vector<NodeId>& units) {
        std::ranges::for_each(units, [&](NodeId one) { mesh.crash(one); });
    }

    void switch_on(const std::vector<NodeId>& units) {
        std::ranges::for_each(units, [&](NodeId one) { mesh.boot(one); });
    }

    void add_views(int restarts) {
        for (; restarts > 0; --restarts) {
            mesh.run_for(15s);
            mesh.crash(console);
            mesh.boot(console);
        }
    }

    // Every card is copied first, and all but the outpost's are put back afterwards.
    void hold_drill(const std::function<void()>& drill) {
        switch_off(mesh.nodes());
        const Agreement before = mesh.host(console).agreement();
        std::map<NodeId, SimulatedFolder> cards;
        std::ranges::for_each(base, [&](NodeId one) { cards[one] = mesh.host(one).disk().folder; });
        switch_on(mesh.nodes());
        drill();
        mesh.run_for(parting + 1s - mesh.now());
        switch_off(base);
        real = before;
        for (const NodeId one : base) {
            mesh.host(one).disk().folder = cards.at(one);
            mesh.host(one).answer_to(real);
        }
        switch_on(base);
    }

    void empty(NodeId unit) {
        mesh.crash(unit);
        mesh.act(ActionKind::wipe_disk, unit);
        mesh.host(unit).answer_to(real);
        mesh.boot(unit);
    }

    void meet_a_late_starter() {
        send(3);
        mesh.crash(gateway);
        add_views(2);
        empty(gateway);
        mesh.call(gateway, [](Node& at, Instant now) { ASSERT_TRUE(at.start_at_present(now)); });
        mesh.run_for(meeting - mesh.now());
        const LogIndex end = mesh.status(outpost).tip.index;
        mesh.call(gateway, [&](Node& at, Instant) { ASSERT_FALSE(at.hash_at(end)); });
        ASSERT_LT(mesh.status(outpost).view, mesh.status(gateway).view);
    }

    void expect_only_the_outpost_to_halt() {
        mesh.run_for(meeting - mesh.now());
        const NodeStatus before = mesh.status(console);
        ASSERT_GT(mesh.status(outpost).view, before.view + 1);
        mesh.run_for(3min);
        EXPECT_TRUE(mesh.status(outpost).halted);
        EXPECT_THAT(mesh.status(gateway).alarms, Contains(HasSubstr("takes nothing from node 13,")));
        EXPECT_LT(mesh.status(gateway).view, mesh.status(outpost).view);
        send(1);
        for (const NodeId one : base) {
            EXPECT_EQ(mesh.status(one).delivered, before.delivered + 1);
        }
    }

    Agreement real;
    Mesh mesh{base_and_valley(GetParam(), 12, 1, parting, meeting)};
    const std::vector<NodeId> base = nodes(1, 12);
};

TEST_P(Outpost, ACardForgottenAfterADrillWithNoCommandsDoesNotStopTheMesh) {
    hold_drill([&] { add_views(8); });
    expect_only_the_outpost_to_halt();
    empty(outpost);
    EXPECT_TRUE(makes_progress(mesh, 90s));
    EXPECT_THAT(mesh.status(gateway).alarms, IsEmpty());
}

TEST_P(Outpost, ACardWithAShorterLogHaltsToo) {
    hold_drill([&] { add_views(8); });
    send(3);
    expect_only_the_outpost_to_halt();
}

TEST_P(Outpost, ACardThatHasHaltedGivesAnEmptiedUnitNoCheckpoint) {
    hold_drill([&] {
        send(1);
        add_views(8);
    });
    send(3);
    expect_only_the_outpost_to_halt();
    switch_off(nodes(1, 11));
    empty(gateway);
    mesh.run_for(90s);
    EXPECT_EQ(mesh.status(gateway).view, 0U);
}

TEST_P(Outpost, ACardWhoseLogLeadsIntoTheMeshsLaterViewRejoins) {
    hold_drill([] {});
    send(3);
    add_views(3);
    mesh.run_for(meeting - mesh.now());
    ASSERT_LT(mesh.status(outpost).view, mesh.status(console).view);
    mesh.host(outpost).answer_to(real);
    EXPECT_TRUE(makes_progress(mesh, 3min));
}

TEST_P(Outpost, ACardRejoinsThoughItsOnlyPeerHasStartedAtThePresent) {
    hold_drill([] {});
    meet_a_late_starter();
    mesh.host(outpost).answer_to(real);
    mesh.run_for(4min);
    EXPECT_FALSE(mesh.status(outpost).halted);
    EXPECT_EQ(mesh.status(outpost).delivered, mesh.status(console).delivered);
}

TEST_P(Outpost, AStrayHaltsThoughItsOnlyPeerHasStartedAtThePresent) {
    hold_drill([&] { send(1); });
    mesh.call(outpost, [](Node& at, Instant now) { ASSERT_TRUE(at.raise_event(now, "FIRE 91C")); });
    meet_a_late_starter();
    const NodeStatus before = mesh.status(outpost);
    mesh.run_for(4min);
    EXPECT_EQ(mesh.status(outpost).delivered, before.delivered);
    EXPECT_EQ(mesh.status(outpost).view, before.view);
    EXPECT_TRUE(mesh.status(outpost).halted);
    EXPECT_THAT(mesh.status(gateway).alarms, Contains(HasSubstr("takes nothing from node 13,")));
    mesh.call(console, [](Node& at, Instant now) { EXPECT_THAT(at.events(now), IsEmpty()); });
}

TEST_P(Outpost, ADrillsEventDoesNotReachTheConsole) {
    hold_drill([&] {
        add_views(8);
        mesh.run_for(parting - 10s - mesh.now());
        mesh.call(gateway, [](Node& at, Instant now) { ASSERT_TRUE(at.raise_event(now, "FIRE 91C")); });
    });
    expect_only_the_outpost_to_halt();
    mesh.call(console, [](Node& at, Instant now) { EXPECT_THAT(at.events(now), IsEmpty()); });
}

TEST_P(Outpost, TwoLogsWhoseGapsCompleteEachOtherBothBecomeWhole) {
    const std::map<NodeId, std::vector<IndexRange>> lacks{{gateway, {{5, 6}}}, {outpost, {{3, 4}, {7, 8}}}};
    const LogPosition delivered = mesh.status(console).tip;
    send(8);
    switch_off(mesh.nodes());
    for (const auto& [unit, gaps] : lacks) {
        SimulatedFolder& folder = mesh.host(unit).disk().folder;
        LogState state = decode_log_records(mesh.host(unit).config(), folder.records).value().state;
        state.judged = delivered;
        folder.cursor = delivered.index;
        for (const IndexRange gap : gaps) {
            state.gaps.add(gap);
            folder.entries.at(gap.first) = folder.entries.at(gap.last) = nullptr;
        }
        folder.records[log_state_key] = encode_log_state(state);
        mesh.boot(unit);
    }
    mesh.run_for(2min);
    EXPECT_EQ(mesh.status(gateway).delivered, 10U);
    EXPECT_EQ(mesh.status(outpost).delivered, 10U);
}

INSTANTIATE_TEST_SUITE_P(Either, Outpost, testing::Values(Carrier::radio, Carrier::link));

TEST(Swarm, FindsNothingInAFewCopiedFields) {
    SwarmOptions options{.seeds = 6, .threads = 2};
    options.trial.traits.emplace().add(Trait::copied_field);
    EXPECT_THAT(run_swarm(options).failures, IsEmpty());
}

}  // namespace
}  // namespace emberline
