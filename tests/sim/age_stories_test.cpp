// Nothing old passes for fresh, and nothing live reads as expired when a node can know better.
#include "sim/stories.h"

namespace emberline {
namespace {

constexpr NodeId post = node(1);
constexpr NodeId truck = node(2);
constexpr NodeId gate = node(12);

class FreshnessStory : public testing::Test {
protected:
    void SetUp() override {
        mesh.run_for(90s);
        send(post, "first");
        ASSERT_TRUE(delivers(gate, 1));
    }

    void send(NodeId console, std::string_view text) {
        mesh.submit(console, {.payload = Bytes(text.begin(), text.end()),
                              .expiry = 1h,
                              .targets = {gate},
                              .expiry_travels = true});
    }

    bool delivers(NodeId reader, LogIndex index) {
        return mesh.run_until(
            [&] { return mesh.status(reader).caught_up && mesh.status(reader).delivered >= index; }, 120s);
    }

    // With whether it reads as expired.
    std::pair<Freshness, bool> read(NodeId reader, LogIndex index) {
        std::pair<Freshness, bool> reading;
        mesh.call(reader, [&](Node& at, Instant now) {
            const Entry entry = at.entry(index).value();
            reading = {at.freshness(now, entry), at.freshness(now, entry).expiry != Expiry::live};
        });
        return reading;
    }

    Mesh mesh{field(grid_of(12), 2)};
};

TEST_F(FreshnessStory, ARestartedGateKnowsThatAnExpiryHasNotPassed) {
    mesh.crash(gate);
    send(post, "while it is off");
    mesh.run_for(10s);
    mesh.boot(gate);
    ASSERT_TRUE(delivers(gate, 2));
    const auto [freshness, expired] = read(gate, 2);
    EXPECT_EQ(freshness.age, std::nullopt);
    EXPECT_FALSE(expired);
}

TEST_F(FreshnessStory, WhatWaitedLongAtItsConsoleIsLiveButOlderThanAGateInstalledMeanwhile) {
    mesh.cut(FaultKind::partition, {truck});
    send(truck, "for the old gate");
    mesh.run_for(30s);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    mesh.run_for(30s);
    send(truck, "for the new gate");
    mesh.run_for(5min);
    mesh.heal();
    ASSERT_TRUE(delivers(gate, 3));
    EXPECT_TRUE(read(gate, 2).first.before_installation);
    EXPECT_FALSE(read(gate, 3).first.before_installation);
    EXPECT_FALSE(read(gate, 3).second);
}

// Pulses have taken the commit point far past the last command, which is all that dates the new folder.
TEST_F(FreshnessStory, ALeftoverIsOlderThanAGateInstalledInThePowerCut) {
    mesh.run_for(2min);
    mesh.cut(FaultKind::partition, {truck});
    mesh.run_for(30s);
    Submission leftover{.payload = {1}, .expiry = std::nullopt, .targets = {gate}};
    leftover.urgent = true;
    mesh.submit(truck, leftover);
    mesh.run_for(5s);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.crash(id); });
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.heal();
    mesh.run_for(20s);
    std::ranges::for_each(mesh.nodes(), [&](NodeId id) { mesh.boot(id); });
    ASSERT_TRUE(delivers(gate, 2));
    EXPECT_TRUE(read(gate, 2).first.before_installation);
    ASSERT_TRUE(delivers(post, 2));
    EXPECT_FALSE(read(post, 2).first.before_installation);
    send(truck, "for the new gate");
    ASSERT_TRUE(delivers(gate, 3));
    EXPECT_FALSE(read(gate, 3).first.before_installation);
}

TEST_F(FreshnessStory, ALeftoverBroadcastTellsItsWaitToo) {
    mesh.run_for(2min);
    send(truck, "moves the order");
    ASSERT_TRUE(delivers(post, 1));
    mesh.run_for(5s);
    mesh.cut(FaultKind::partition, {truck});
    mesh.run_for(30s);
    mesh.submit(truck, {.payload = {1}, .expiry = std::nullopt});
    mesh.run_for(5s);
    mesh.crash(truck);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    mesh.heal();
    mesh.run_for(30s);
    mesh.boot(truck);
    ASSERT_TRUE(delivers(gate, 2) && delivers(post, 2));
    EXPECT_TRUE(read(gate, 2).first.before_installation);
    EXPECT_FALSE(read(post, 2).first.before_installation);
}

// Counted back on the clock that came last, its sender's wait ends among stamps that no clock ever made.
TEST_F(FreshnessStory, ALeftoverWhoseSenderWaitedThroughAStepOfTimeIsOlderThanAGateInstalledMeanwhile) {
    constexpr NodeId timekeeper = node(7);
    std::vector<NodeId> rest = mesh.nodes();
    std::erase(rest, timekeeper);
    mesh.cut(FaultKind::partition, {timekeeper});
    std::ranges::for_each(rest, [&](NodeId id) { mesh.crash(id); });
    mesh.run_for(10min);
    std::ranges::for_each(rest, [&](NodeId id) { mesh.boot(id); });
    mesh.run_for(60s);
    const TrueTime given = mesh.now();
    mesh.run_for(5s);
    mesh.crash(gate);
    mesh.act(ActionKind::wipe_disk, gate);
    mesh.boot(gate);
    send(post, "before the step");
    ASSERT_TRUE(delivers(gate, 2));
    mesh.run_for(20s);
    mesh.heal();
    mesh.run_for(20s);
    send(post, "after the step");
    ASSERT_TRUE(delivers(truck, 3));

    mesh.cut(FaultKind::partition, {truck});
    Submission leftover{.payload = {1}, .expiry = std::nullopt, .targets = {gate}};
    leftover.urgent = true;
    leftover.waited = mesh.now() - given;
    mesh.submit(truck, leftover);
    mesh.run_for(2s);
    mesh.crash(truck);
    mesh.heal();
    mesh.boot(truck);
    ASSERT_TRUE(delivers(gate, 4));
    EXPECT_TRUE(read(gate, 4).first.before_installation);
}

// Its own silence stops the order, and it can be a member again before it has put the backlog in order.
TEST(AgeStory, WhatWasStampedWhileAConsoleWasSwappedIsOlderThanIt) {
    for (const LogIndex commands : {12U, 30U, 60U}) {
        Mesh mesh{field(grid_of(12), 4)};
        mesh.run_for(90s);
        mesh.crash(post);
        for (unsigned sent = 0; sent < commands; ++sent) {
            mesh.submit(node(2 + sent % 3), {.payload = Bytes(600, 1), .expiry = 1h});
            mesh.run_for(60ms);
        }
        mesh.act(ActionKind::wipe_disk, post);
        mesh.boot(post);
        ASSERT_TRUE(mesh.run_until(
            [&] { return mesh.status(post).installed && mesh.status(post).delivered == commands; }, 2min));
        mesh.call(post, [&](Node& at, Instant now) {
            for (LogIndex index = 1; index <= commands; ++index) {
                EXPECT_TRUE(at.freshness(now, at.entry(index).value()).before_installation)
                    << index << " of " << commands;
            }
        });
    }
}

TEST_F(FreshnessStory, AConsoleThatKeptTimeThroughAPowerCutLeavesNobodyAFalseAge) {
    mesh.cut(FaultKind::partition, {truck});
    std::vector<NodeId> rest = mesh.nodes();
    std::erase(rest, truck);
    for (const NodeId id : rest) {
        mesh.crash(id);
    }
    mesh.run_for(30s);
    for (const NodeId id : rest) {
        mesh.boot(id);
    }
    mesh.run_for(60s);
    send(post, "sound in 50 s");
    ASSERT_TRUE(delivers(gate, 2));
    ASSERT_NE(read(gate, 2).first.age, std::nullopt);
    mesh.heal();
    ASSERT_TRUE(delivers(truck, 2));
    mesh.run_for(30s);
    send(post, "afterwards");
    for (const NodeId id : mesh.nodes()) {
        ASSERT_TRUE(delivers(id, 3));
        EXPECT_EQ(read(id, 2).first.age, std::nullopt);
        EXPECT_NE(read(id, 3).first.age, std::nullopt);
    }
}

}  // namespace
}  // namespace emberline
