// Units are revoked, and the mesh's key changes, while it runs.
#include <ranges>

#include "core/wire/frame_cipher.h"
#include "core/wire/history_call.h"
#include "core/wire/key_answer.h"
#include "sim/simulated_register.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

class Story {
public:
    explicit Story(const Scenario& scenario, MeshOptions options = {})
        : mesh(scenario, std::move(options)), office(scenario, mesh) {
        warm_up(mesh);
        mesh.run_for(5s);
    }

    bool all_follow(const std::vector<NodeId>& some, Duration limit) {
        return mesh.run_until(
            [&] {
                return std::ranges::all_of(some, [&](NodeId one) { return office.has_taken_effect(one); });
            },
            limit);
    }

    void revoke(const std::vector<NodeId>& units, NodeId carrier = node(1)) {
        office.sign({.revoked = units});
        ASSERT_TRUE(office.hand_to(carrier));
        ASSERT_TRUE(all_follow({carrier}, 40s));
        office.confirm();
    }

    // Every node but these comes to the newest key and the whole log.
    testing::AssertionResult goes_on_without(const std::vector<NodeId>& out, Duration limit = 30s) {
        std::vector<NodeId> rest = mesh.nodes();
        std::erase_if(rest, [&](NodeId one) { return std::ranges::count(out, one) > 0; });
        if (const auto problem = demand_progress(mesh, rest, limit, {rest.begin(), rest.end()})) {
            return testing::AssertionFailure() << *problem;
        }
        return testing::AssertionResult{all_follow(rest, limit)} << "some node lacks an order or the key";
    }

    void replace(NodeId unit, NodeId place, Role role) {
        office.sign({.revoked = {unit}, .added = {{unit, role}}});
        mesh.host(place).install(office.bundle_for(unit));
        mesh.act(ActionKind::wipe_disk, place);
        mesh.boot(place);
    }

    // What a node makes of the proof of a command, once it has that.
    Finding finding_at(NodeId reader, Mesh::Label label) {
        const auto& sent = mesh.submitted().at(label);
        const auto& log = mesh.host(reader).agreement().log();
        const auto index = [&]() -> LogIndex {
            return std::ranges::find(log, sent.digest, &Agreement::Command::digest) - log.begin() + 1;
        };
        EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(reader) >= index(); }, 60s));
        Finding finding{};
        mesh.call(reader, [&](Node& one, Instant) {
            finding = run_check(one.proof_check(one.entry(index()).value()).value());
        });
        return finding;
    }

    [[nodiscard]] KeyNumber key_of(NodeId one) { return mesh.status(one).revocation.key; }

    Mesh mesh;
    SimulatedRegister office;
};

SEEDED_STORY(RevocationStory, AConsoleAndAVoterLeaveUnderLoadAndHearNoMore) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 11), 5, 0s, 60s);
    Story story{scenario};
    Mesh& mesh = story.mesh;
    const NodeId voter = mesh.status(node(1)).voters.front();
    story.revoke({node(12), voter});
    const LogIndex under_the_old_key = mesh.delivered_count(node(1));
    mesh.run_for(2s);  // the new key can cross the field before the view does
    EXPECT_THAT(mesh.status(node(1)).sources, testing::AllOf(SizeIs(11), Not(Contains(node(12)))));
    EXPECT_THAT(mesh.status(node(1)).voters, Not(Contains(voter)));
    const LogIndex last_read = mesh.delivered_count(node(12));
    mesh.run_for(70s - mesh.now());

    EXPECT_TRUE(story.goes_on_without({node(12), voter}));
    for (const auto& [label, command] : mesh.submitted()) {
        ASSERT_TRUE(command.accepted_at);
        figure("longest_wait_s", to_seconds(*command.accepted_at - command.at));
    }
    EXPECT_THAT(mesh.status(node(1)).voters, SizeIs(voters_max));
    // The two revoked units can still tell each other what they had heard.
    EXPECT_LE(mesh.delivered_count(node(12)), std::max(last_read, under_the_old_key));
    EXPECT_EQ(story.key_of(node(12)), 0);
    EXPECT_EQ(story.key_of(voter), 0);
    EXPECT_THAT(mesh.status(voter).alarms, Contains(HasSubstr("has been revoked")));
    EXPECT_EQ(mesh.submitted().at(mesh.submit(node(12), "open")).refusal, Refusal::revoked);
}

TEST(RevocationStory, NodesThatMissedTwoChangesRejoinWithAnyDiskAndTheRevokedDoNot) {
    Story story{field(grid_of(25), 3)};
    Mesh& mesh = story.mesh;
    mesh.act(ActionKind::copy_disk, node(20));
    for (const NodeId away : {node(3), node(21), node(22)}) {
        mesh.crash(away);
    }
    story.revoke({node(3)});
    story.revoke({node(25)});
    mesh.run_for(5s);
    ASSERT_EQ(story.key_of(node(20)), 2);
    mesh.crash(node(20));
    mesh.act(ActionKind::restore_disk, node(20));
    mesh.act(ActionKind::wipe_disk, node(22));
    for (const NodeId away : {node(3), node(20), node(21), node(22)}) {
        mesh.boot(away);
    }
    EXPECT_TRUE(story.goes_on_without({node(3), node(25)}));
    mesh.run_for(1min);
    EXPECT_EQ(story.key_of(node(3)), 0);
    EXPECT_EQ(mesh.delivered_count(node(3)), 0);
    EXPECT_THAT(mesh.status(node(3)).alarms, Contains(HasSubstr("use a later key")));
}

// Its far end gets the key long before the nodes on the way have refilled their logs as far as the wraps.
TEST(RevocationStory, ACutOffRegionRejoinsHopByHop) {
    Scenario scenario = field(line_of(30), 2);
    add_load(scenario, {node(1)}, 8, 70s, 270s);
    Story story{scenario};
    Mesh& mesh = story.mesh;
    const std::vector<NodeId> region = nodes(23, 29);
    mesh.cut(FaultKind::partition, nodes(23, 30));
    mesh.run_for(270s);
    const LogIndex before_the_order = mesh.delivered_count(node(1));
    story.revoke({node(30)});
    mesh.heal();
    ASSERT_TRUE(story.all_follow(region, 60s));
    EXPECT_LT(mesh.delivered_count(node(28)), before_the_order);
}

// How long the last relay of a line, with one neighbour, takes to catch up once it hears again.
Duration catch_up_after_deafness(Duration deaf_for, bool changes_key) {
    Story story{field(line_of(12), 1)};
    Mesh& mesh = story.mesh;
    const NodeId spur = node(12);
    mesh.cut(FaultKind::jam, {spur});
    if (changes_key) {
        story.office.sign({.new_key = true});
        EXPECT_TRUE(story.office.hand_to(node(1)));
        EXPECT_TRUE(story.all_follow(nodes(1, 11), 2min));
    }
    mesh.submit(node(1), "close");
    mesh.run_for(deaf_for);
    const LogIndex entries = mesh.delivered_count(node(1));
    EXPECT_LT(mesh.delivered_count(spur), entries);
    EXPECT_EQ(story.key_of(spur), 0);
    mesh.heal();
    const TrueTime healed = mesh.now();
    EXPECT_TRUE(mesh.run_until([&] { return mesh.delivered_count(spur) >= entries; }, 10min));
    return mesh.now() - healed;
}

SEEDED_STORY(RevocationStory, ARelayWithOneNeighbourCatchesUpSoonAfterBeingDeafAcrossAChangeOfKey) {
    figure("same_key_s", to_seconds(catch_up_after_deafness(200s, false)));
    for (const Duration deaf_for : {200s, 220s, 240s, 260s}) {
        figure("new_key_s", to_seconds(catch_up_after_deafness(deaf_for, true)));
    }
}

TEST(RevocationStory, ANodeNeverGoesBackToAnOlderKey) {
    Story story{field(yard_of(6), 2), {.spares = {{node(6), {0, 0}}}}};
    Mesh& mesh = story.mesh;
    mesh.crash(node(4));
    story.revoke({node(5)});
    ASSERT_TRUE(story.all_follow({node(2), node(3), node(6)}, 20s));  // or node 4 could ask under the old key
    std::optional<KeyAnswer> recorded;
    mesh.on_air = [&](const AirRecord& air) { recorded = recorded ? recorded : read_key_answer(air.frame); };
    mesh.boot(node(4));
    ASSERT_TRUE(story.all_follow({node(4)}, 20s));
    ASSERT_TRUE(recorded);
    story.revoke({node(6)});
    ASSERT_TRUE(story.all_follow({node(4)}, 20s));
    mesh.run_for(1s);

    for (const NodeId other : {node(1), node(2), node(3), node(4), node(5), node(6)}) {
        mesh.crash(other);
    }
    mesh.boot(node(4));
    EXPECT_EQ(story.key_of(node(4)), 2);
    for (KeyNumber number = 1; number < 40; ++number) {
        mesh.transmit(spare_node(0), write_key_answer({1 + number % 4, recorded->wraps}));
        mesh.run_for(50ms);
    }
    EXPECT_EQ(story.key_of(node(4)), 2);
    EXPECT_GT(mesh.status(node(4)).transport.frames_rejected, 0);
}

TEST(RevocationStory, AnotherMeshThatWasOrderedToGoOnRaisesNoAlarmAndMovesNoEmptiedUnitOffItsKey) {
    Story story{field(yard_of(6), 1), {.spares = {{node(6), {0, 0}}}}};
    Mesh& mesh = story.mesh;
    story.office.sign({.new_key = true});
    ASSERT_TRUE(story.office.hand_to(node(1)));
    ASSERT_TRUE(story.all_follow(nodes(1, 6), 40s));
    std::size_t calls = 0;
    const MeshKey own = call_key(mesh.host(node(1)).config());
    mesh.on_air = [&](const AirRecord& air) { calls += read_history_call(own, air.frame) ? 1 : 0; };
    const auto run_beside_it = [&](NodeId watched) {
        const Origin origin{.node = node(9), .boot = BootId{1}, .view = 2, .history = 7};
        for (int turn = 0; turn < 90; ++turn) {
            mesh.transmit(spare_node(0),
                          turn % 2 == 0 ? FrameCipher{MeshKey{7}}.seal(origin, LabelForm::full, Bytes(4))
                                        : write_history_call(MeshKey{7}, {.question = {{.challenge = 1}}}));
            mesh.run_for(2s);
            ASSERT_EQ(story.key_of(watched), 1);
            ASSERT_THAT(mesh.status(watched).alarms, Not(Contains(HasSubstr("history"))));
            ASSERT_THAT(mesh.status(watched).alarms, Not(Contains(HasSubstr("Halted"))));
        }
    };
    run_beside_it(node(1));
    EXPECT_LT(calls, 60);

    for (const NodeId one : {node(1), node(2), node(3), node(4), node(6)}) {
        mesh.crash(one);
    }
    mesh.act(ActionKind::wipe_disk, node(6));
    mesh.boot(node(6));
    ASSERT_TRUE(mesh.run_until([&] { return story.key_of(node(6)) == 1; }, 60s));
    run_beside_it(node(6));
}

TEST(RevocationStory, HellosUnderAnOldKeyAreAnsweredEverMoreRarely) {
    Story story{field(yard_of(6), 2), {.spares = {{node(6), {0, 0}}}}};
    Mesh& mesh = story.mesh;
    mesh.crash(node(4));
    story.revoke({node(6)});
    std::size_t answers = 0;
    mesh.on_air = [&](const AirRecord& air) { answers += read_key_answer(air.frame) ? 1 : 0; };
    FrameCipher stranger{MeshKey{7}};
    for (Slot slot = 0; slot < 3000; ++slot) {
        mesh.transmit(spare_node(0), stranger.seal({node(4), BootId{1}, slot}, LabelForm::full, Bytes(4)));
        mesh.run_for(200ms);
    }
    // Each of four nodes may answer 38 times in those ten minutes, if it overhears none of the others.
    EXPECT_THAT(answers, testing::AllOf(testing::Gt(10), testing::Le(4 * 38)));
}

TEST(RevocationStory, AnAnswerThatBringsNoReplyIsRepeatedForAMoment) {
    Scenario scenario = field(yard_of(6), 2);
    scenario.radio.loss_min = scenario.radio.loss_max = 0;
    Story story{scenario, {.spares = {{node(6), {0, 0}}}}};
    Mesh& mesh = story.mesh;
    mesh.crash(node(4));
    story.revoke({node(6)});
    mesh.run_for(10s);
    std::map<Station, int> answers;
    mesh.on_air = [&](const AirRecord& air) { answers[air.sender] += read_key_answer(air.frame) ? 1 : 0; };
    FrameCipher stranger{MeshKey{7}};
    mesh.transmit(spare_node(0), stranger.seal({node(4), BootId{1}}, LabelForm::full, Bytes(4)));
    mesh.run_for(30s);
    EXPECT_THAT(std::ranges::max(answers | std::views::values),
                testing::AllOf(testing::Ge(2), testing::Le(4)));
}

SEEDED_STORY(RevocationStory, ARevokedUnitThatStaysOnSoonStopsCalling) {
    Story story{field(yard_of(6), 2)};
    Mesh& mesh = story.mesh;
    story.revoke({node(6)});
    mesh.run_for(10min);
    int hellos = 0;
    mesh.on_air = [&](const AirRecord& air) {
        hellos += air.sender == mesh.station_of(node(6)) && air.purpose == Purpose::hello ? 1 : 0;
    };
    mesh.run_for(5min);
    figure("hellos", hellos);
}

TEST(RevocationStory, ANodeIsAnsweredAmongMoreAskersThanItsNeighboursCanList) {
    Story story{field(yard_of(6), 2), {.spares = {{node(6), {0, 0}}}}};
    Mesh& mesh = story.mesh;
    mesh.crash(node(4));
    story.revoke({node(6)});
    FrameCipher stranger{MeshKey{7}};
    for (std::size_t id = 100; id < 400; ++id) {
        mesh.transmit(spare_node(0), stranger.seal({node(id), BootId{1}}, LabelForm::full, Bytes(4)));
        mesh.run_for(100ms);
        if (id == 250) {
            mesh.boot(node(4));
        }
    }
    EXPECT_EQ(story.key_of(node(4)), 1);
}

TEST(RevocationStory, ASmallMeshGivesUpTheSeatsOfMostOfItsVotersAndThenSurvivesAPowerCut) {
    Story story{field(yard_of(5), 1)};
    Mesh& mesh = story.mesh;
    story.revoke(nodes(3, 5));
    EXPECT_THAT(mesh.status(node(1)).voters, testing::UnorderedElementsAre(node(1), node(2)));
    mesh.run_for(2s);
    for (const NodeId one : nodes(1, 2)) {
        mesh.crash(one);
        mesh.boot(one);
    }
    EXPECT_TRUE(story.goes_on_without(nodes(3, 5), 60s));
}

TEST(RevocationStory, AnotherConsoleFinishesWhatWasInterrupted) {
    Scenario scenario = incident_field();
    scenario.has_group_keys = false;  // so that the key takes several pages
    Story story{scenario};
    Mesh& mesh = story.mesh;
    story.office.sign({.revoked = {node(12)}});
    const std::vector<Bytes> orders = open_orders(story.office.history());
    mesh.call(node(1), [&](Node& console, Instant now) {
        std::ignore = console.carry_orders(now, std::span{orders}.first(orders.size() - 1));
    });
    mesh.run_for(10s);
    mesh.crash(node(1));
    mesh.run_for(40s);
    ASSERT_EQ(mesh.delivered_count(node(2)), 3);  // the order, and two pages of three
    ASSERT_EQ(story.key_of(node(2)), 0);

    // It holds the new key already, and must not lead the nodes that have their wraps away from the rest.
    story.office.sign({.added = {{node(13), Role::relay}}});
    mesh.crash(node(13));
    mesh.host(node(13)).install(story.office.bundle_for(node(13)));
    mesh.boot(node(13));
    mesh.run_for(20s);
    ASSERT_EQ(story.key_of(node(13)), 0);
    ASSERT_TRUE(story.office.hand_to(node(2)));
    mesh.boot(node(1));
    EXPECT_TRUE(story.goes_on_without({node(12)}));
    EXPECT_EQ(story.key_of(node(13)), 1);
}

TEST(RevocationStory, TheReplacementOfAMeshsOnlyConsoleCarriesItsOwnOrder) {
    Story story{field(grid_of(64), 1)};
    story.mesh.crash(node(1));
    story.replace(node(1), node(1), Role::console);
    const Mesh::Label first = story.mesh.submit(node(1), "close");
    ASSERT_TRUE(story.all_follow(nodes(1, 64), 60s));
    EXPECT_TRUE(story.goes_on_without({}));
    EXPECT_TRUE(story.mesh.submitted().at(first).accepted_at);
    EXPECT_EQ(story.mesh.delivered(node(2)).front(), "?");  // the order comes before the command
}

// Its id is barred until the key changes, and that waits for a view with no source to make something stable.
// The mesh is wide enough to vote by collections.
TEST(RevocationStory, TheOnlyConsolesReplacementRestartsJustBeforeTheKeyChanges) {
    Scenario scenario = field(grid_of(225), 1);
    scenario.warmup = 2min;
    add_load(scenario, {node(1)}, 1, 0s, 30s);
    Story story{scenario};
    Mesh& mesh = story.mesh;
    mesh.run_for(40s - mesh.now());
    mesh.crash(node(1));
    story.replace(node(1), node(1), Role::console);
    ASSERT_TRUE(mesh.run_until([&] { return mesh.status(node(2)).revocation.next_key.has_value(); }, 90s));
    mesh.crash(node(1));
    mesh.run_for(10s);
    mesh.boot(node(1));
    EXPECT_TRUE(story.goes_on_without({}, 90s));
}

TEST(RevocationStory, AReplacementShutsOutAStolenConsoleThatIsStillRunning) {
    Story story{field(yard_of(8), 2), {.spares = {{node(2), {0, 0}}}}};
    Mesh& mesh = story.mesh;
    story.replace(node(2), spare_node(0), Role::console);
    ASSERT_TRUE(story.all_follow({node(1), node(8), spare_node(0)}, 90s));
    EXPECT_TRUE(mesh.run_until([&] { return mesh.status(spare_node(0)).source; }, 60s));
    EXPECT_TRUE(mesh.status(node(2)).revocation.is_revoked);
    EXPECT_EQ(story.key_of(node(2)), 0);
}

TEST(RevocationStory, AReplacementTakesOverWhenEveryOtherUnitIsRevoked) {
    Story story{field(yard_of(3), 1)};
    story.office.sign({.revoked = nodes(2, 3)});
    story.mesh.crash(node(1));
    story.replace(node(1), node(1), Role::console);
    EXPECT_TRUE(story.goes_on_without(nodes(2, 3), 90s));
}

TEST(RevocationStory, ARevokedConsolesCommandsCountUpToTheOrdersIndexAndNoFurther) {
    Story story{field(yard_of(6), 2)};
    Mesh& mesh = story.mesh;
    std::vector<Mesh::Label> sent;
    for (int number = 0; number < 200; ++number) {
        sent.push_back(mesh.submit(node(2), std::to_string(number) + std::string(100, '.')));
    }
    mesh.run_for(1s);
    story.revoke({node(2)});
    const auto accepted = [&](Mesh::Label label) {
        return mesh.submitted().at(label).accepted_at.has_value();
    };
    const std::vector<std::string> log = mesh.delivered(node(3));
    const auto before = std::ranges::find(log, "?") - log.begin();
    ASSERT_GT(before, 0);
    ASSERT_TRUE(accepted(sent.at(before)));
    EXPECT_EQ(story.finding_at(node(3), sent.at(before - 1)), Finding::authentic);
    EXPECT_EQ(story.finding_at(node(3), sent.at(before)), Finding::forged);

    // Its sender is told so too.
    const auto verdict_of = [&](Mesh::Label label) {
        std::optional<Verdict> verdict;
        mesh.call(node(2), [&](Node& console, Instant) {
            verdict = console.command(mesh.submitted().at(label).progress.ticket).value().progress.verdict;
        });
        return verdict;
    };
    mesh.crash(node(2));
    mesh.boot(node(2));
    EXPECT_EQ(verdict_of(sent.at(before - 1)), std::nullopt);
    EXPECT_EQ(verdict_of(sent.at(before)), Verdict::forged);
}

TEST(RevocationStory, ARevokedConsoleSaysSoBeforeTheKeyChanges) {
    Story story{field(yard_of(6), 2)};
    story.office.sign({.revoked = {node(2)}});
    ASSERT_TRUE(story.office.hand_to(node(1)));
    story.mesh.run_for(4s);
    ASSERT_EQ(story.key_of(node(1)), 0);
    EXPECT_THAT(story.mesh.status(node(2)).summary,
                testing::AllOf(testing::StartsWith("Paused"), HasSubstr("revoked")));
}

TEST(RevocationStory, AnOrderThatOvertookTheOneBeforeItIsSentAgain) {
    Story story{field(yard_of(6), 1)};
    story.office.sign({.revoked = {node(5)}});
    story.office.sign({.revoked = {node(6)}});
    story.mesh.call(node(1), [&](Node& console, Instant now) {
        std::ignore = console.carry_orders(now, {&story.office.history().orders.back(), 1});
    });
    ASSERT_TRUE(story.office.hand_to(node(1)));
    EXPECT_TRUE(story.goes_on_without(nodes(5, 6), 60s));
}

TEST(RevocationStory, ANewUnitCallsNoCommandForTheOldOneForgedAndChecksItsOwn) {
    Story story{field(yard_of(6), 1)};
    Mesh& mesh = story.mesh;
    const auto for_the_gate = [&](std::uint8_t filling) {
        return mesh.submit(node(1), {.payload = Bytes(200, filling), .targets = {node(6)}});
    };
    const Mesh::Label old = for_the_gate(1);
    ASSERT_EQ(story.finding_at(node(6), old), Finding::authentic);
    story.revoke({node(6)});
    mesh.crash(node(6));
    story.replace(node(6), node(6), Role::relay);
    EXPECT_EQ(story.finding_at(node(6), old), Finding::authentic);
    EXPECT_EQ(story.finding_at(node(6), for_the_gate(2)), Finding::authentic);
}

TEST(RevocationStory, AnAddedConsolesOrderGoesBeforeEvenAnUrgentCommandOfAnEarlierBoot) {
    Story story{field(yard_of(6), 1)};
    Mesh& mesh = story.mesh;
    mesh.crash(node(6));
    mesh.cut(FaultKind::partition, {node(6)});
    story.replace(node(6), node(6), Role::console);
    const Mesh::Label first = mesh.submit(node(6), {.payload = {1}, .expiry = std::nullopt, .urgent = true});
    mesh.run_for(1s);
    mesh.crash(node(6));
    mesh.boot(node(6));
    mesh.heal();
    EXPECT_EQ(story.finding_at(node(1), first), Finding::authentic);
}

// Were the key to change first, one disk would be left with the commands that node 2 has missed.
DRAWN_STORY(RevocationStory, TheKeyWaitsUntilTheVotersThatRemainHaveTheLog) {
    Story story{field(yard_of(3), 1)};
    Mesh& mesh = story.mesh;
    story.office.sign({.revoked = {node(3)}});
    ASSERT_TRUE(story.office.hand_to(node(1)));
    // The other voter follows within a few slots, which run_until() would step over.
    for (const TrueTime end = mesh.now() + 40s; mesh.status(node(1)).voters.size() != 2; mesh.run_for(1ms)) {
        ASSERT_LT(mesh.now(), end);
    }
    need_scene(mesh.status(node(2)).view < mesh.status(node(1)).view, "the other voter lacks the new view");
    mesh.crash(node(2));
    mesh.run_for(40s);
    ASSERT_THAT(mesh.status(node(1)).voters, Not(Contains(node(3))));
    EXPECT_EQ(story.key_of(node(1)), 0);
    mesh.boot(node(2));
    EXPECT_TRUE(story.goes_on_without({node(3)}, 90s));
}

TEST(RevocationStory, ANodeThatHasLostTheOrderButNotTheKeyDoesNotSwitchAlone) {
    Story story{field(yard_of(3), 1)};
    Mesh& mesh = story.mesh;
    story.office.sign({.revoked = {node(3)}});
    ASSERT_TRUE(story.office.hand_to(node(1)));
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(2)) == 2; }, 20s));
    mesh.cut(FaultKind::partition, {node(2)});
    mesh.crash(node(2));
    ASSERT_EQ(mesh.host(node(2)).disk().folder.records.erase("authority/order/1"), 1);
    mesh.boot(node(2));
    mesh.run_for(7s);
    EXPECT_EQ(story.key_of(node(2)), 0);
    mesh.heal();
    EXPECT_TRUE(story.goes_on_without({node(3)}, 90s));
}

TEST(RevocationStory, ARevokedIdComesBackWithANewBundle) {
    Story story{field(yard_of(8), 2)};
    Mesh& mesh = story.mesh;
    story.revoke({node(2), node(8)});
    for (const NodeId one : {node(1), node(2), node(8)}) {
        mesh.crash(one);
    }
    story.replace(node(8), node(8), Role::relay);
    story.replace(node(2), node(2), Role::console);
    EXPECT_TRUE(story.goes_on_without({node(1)}, 90s));
}

TEST(RevocationStory, ANodeThatStartsLateKnowsTheOrdersAndPassesTheKeyOn) {
    Story story{field(yard_of(12), 2)};
    Mesh& mesh = story.mesh;
    mesh.crash(node(11));
    mesh.crash(node(12));
    story.revoke({node(2)});
    mesh.act(ActionKind::wipe_disk, node(11));
    mesh.boot(node(11));
    mesh.call(node(11), [](Node& late, Instant now) { late.start_at_present(now); });
    ASSERT_TRUE(story.all_follow({node(11)}, 30s));
    mesh.run_for(10s);
    ASSERT_GT(mesh.status(node(11)).first_index, 1);
    mesh.cut(FaultKind::partition, {node(11), node(12)});
    mesh.boot(node(12));
    EXPECT_TRUE(story.all_follow({node(12)}, 30s));
}

}  // namespace
}  // namespace emberline
