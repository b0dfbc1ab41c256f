// Frames from another time or another mesh.
#include "core/base/formats.h"
#include "core/base/require.h"
#include "core/wire/frame_cipher.h"
#include "sim/stories.h"

namespace emberline {
namespace {

using testing::HasSubstr;

TEST(StrangerStory, FramesReplayedMinutesLaterChangeNothing) {
    Scenario scenario = field(grid_of(16), 2);
    add_load(scenario, nodes(1, 2), 2, 0s, 20s);
    add_fault(scenario, FaultKind::crash, {node(1)}, 10s, 12s);
    Mesh mesh{scenario, {.spares = {{node(1), {70, 70}}}}};
    std::vector<Bytes> recording;
    mesh.on_air = [&](const AirRecord& air) { recording.emplace_back(air.frame.begin(), air.frame.end()); };
    mesh.run_for(90s);
    mesh.on_air = nullptr;
    mesh.run_for(5min);

    // A node that has just booted has the least to tell old frames from new by.
    mesh.crash(node(6));
    mesh.boot(node(6));
    const LogIndex length = mesh.delivered_count(node(16));
    for (Bytes& frame : recording) {
        ASSERT_TRUE(mesh.transmit(spare_node(0), std::move(frame)));
        mesh.run_for(30ms);
    }
    EXPECT_EQ(mesh.delivered_count(node(16)), length);
    EXPECT_THAT(mesh.status(node(16)).sources, testing::SizeIs(2));
    EXPECT_TRUE(makes_progress(mesh));
}

// Two radios with no key stand between the mesh and a gate that has restarted out of its range.
TEST(StrangerStory, NoAgeIsTooSmallAtANodeThatHearsEverythingLate) {
    constexpr Duration delay = 20s;
    constexpr Point far_off{10 * layout_range_m, 0};
    constexpr NodeId gate = node(12);
    Scenario scenario = field(yard_of(12), 1);
    scenario.radio.loss_min = scenario.radio.loss_max = 0;
    scenario.nodes.back().moves = {{TrueTime{1s}, far_off}};
    add_fault(scenario, FaultKind::crash, {gate}, -scenario.warmup, -30s);  // too late to get a vote
    add_fault(scenario, FaultKind::crash, {gate}, 0s, 60s);
    add_load(scenario, {node(1)}, 0.2, 80s, 400s);
    Mesh mesh{scenario, {.spares = {{gate, far_off}, {gate, {}}}}};
    warm_up(mesh);
    mesh.run_for(60s);

    std::multimap<TrueTime, std::pair<NodeId, Bytes>> held;
    mesh.on_air = [&](const AirRecord& air) {
        const Bytes frame{air.frame.begin(), air.frame.end()};
        if (air.sender == mesh.station_of(gate)) {
            held.emplace(mesh.now() + 10ms, std::pair{spare_node(1), frame});
        } else if (air.sender < mesh.station_of(gate)) {
            held.emplace(air.started + delay, std::pair{spare_node(0), frame});
        }
    };
    while (mesh.now() < 400s) {  // the simulator checks every age
        mesh.run_for(held.empty() ? 5ms : std::min<Duration>(5ms, held.begin()->first - mesh.now()));
        for (; !held.empty() && held.begin()->first <= mesh.now(); held.erase(held.begin())) {
            mesh.transmit(held.begin()->second.first, held.begin()->second.second);
        }
    }
    EXPECT_GT(mesh.status(gate).transport.frames_received, 0);
    EXPECT_FALSE(mesh.status(gate).caught_up);
}

struct ConsoleAbsence {
    TrueTime from;
    TrueTime until;
    TrueTime commands_from = -20s;
};

// A restarted truck and a relay lag together. The relay then carries the truck's request to the mesh, and
// the view that admits it is relayed to it late.
// Tells whether the truck then delivers anything. Throws if an invariant breaks.
bool hear_of_admission_late(Role role, std::optional<ConsoleAbsence> absence = {}, unsigned draw = 0) {
    constexpr Point far_off{10 * layout_range_m, 0};
    constexpr NodeId truck = node(2);
    const std::size_t size = role == Role::console ? 14 : 8;  // in the smaller, every node has a vote
    const NodeId carrier = node(size);
    Scenario scenario = field(yard_of(size), role == Role::console ? 2 : 1);
    scenario.seed += draw;
    scenario.radio.loss_min = scenario.radio.loss_max = 0;
    const Point beside{far_off.x_m + 20, 0};
    scenario.nodes[1].moves = {{TrueTime{1s}, far_off}};
    const Point home = scenario.nodes.back().place;
    scenario.nodes.back().moves = {
        {TrueTime{10s}, home}, {TrueTime{11s}, beside}, {TrueTime{90s}, beside}, {TrueTime{91s}, home}};
    add_fault(scenario, FaultKind::crash, {truck, carrier}, -scenario.warmup,
              -30s);  // too late to get a vote
    add_fault(scenario, FaultKind::crash, {truck}, -15s, 60s);
    add_fault(scenario, FaultKind::crash, {carrier}, 10s, 60s);
    if (absence) {
        add_fault(scenario, FaultKind::crash, {node(1)}, absence->from, absence->until);
    }
    add_load(scenario, {node(1)}, 0.2, absence ? absence->commands_from : -20s, 200s);
    Mesh mesh{scenario, {.spares = {{truck, far_off}}}};
    warm_up(mesh);
    mesh.run_for(91s);

    const LogIndex delivered_before = mesh.status(truck).delivered;

    std::multimap<TrueTime, Bytes> held;
    mesh.on_air = [&](const AirRecord& air) {
        if (air.purpose != Purpose::hello && air.sender != mesh.station_of(truck) &&
            air.sender <= mesh.station_of(carrier)) {
            held.emplace(air.started + 20s, Bytes{air.frame.begin(), air.frame.end()});
        }
    };
    while (mesh.now() < 250s) {  // the simulator checks every age
        mesh.run_for(held.empty() ? 5ms : std::min<Duration>(5ms, held.begin()->first - mesh.now()));
        for (; !held.empty() && held.begin()->first <= mesh.now(); held.erase(held.begin())) {
            mesh.transmit(spare_node(0), held.begin()->second);
        }
    }
    return mesh.status(truck).delivered > delivered_before;
}

TEST(StrangerStory, AConsoleThatHearsOfItsAdmissionLateGivesNoAgeThatIsTooSmall) {
    int delivering = 0;  // not every draw gets that far
    for (unsigned draw = 0; draw < 16; ++draw) {
        delivering += hear_of_admission_late(Role::console, {}, draw) ? 1 : 0;
    }
    EXPECT_GT(delivering, 0);
}

DRAWN_STORY(StrangerStory, AVoterThatHearsOfItsSeatLateGivesNoAgeThatIsTooSmall) {
    need_scene(hear_of_admission_late(Role::relay), "the truck delivers from late frames");
}

DRAWN_STORY(StrangerStory, ALateVoterGivesNoAgeThatIsTooSmallIfNoConsoleIsOnForAWhile) {
    need_scene(hear_of_admission_late(Role::relay, ConsoleAbsence{96s, 185s}),
               "the truck delivers from late frames");
}

TEST(StrangerStory, ALateVoterGivesNoAgeThatIsTooSmallIfNoConsoleWasOnWhenItGotItsSeat) {
    EXPECT_TRUE(hear_of_admission_late(Role::relay, ConsoleAbsence{20s, 150s, 150s}));
}

// One node is cut off and one is frozen, while the rest count on: hours of ticks and batches, thousands of
// commands, and hundreds of views.
TEST(StrangerStory, ACutOutlastsTheWrapOfEveryShortenedNumber) {
    Scenario scenario = field(yard_of(7), 2);
    add_load(scenario, {node(1)}, 2.5, 0s, 30min);
    Mesh mesh{scenario};
    mesh.run_for(70s);
    mesh.cut(FaultKind::partition, {node(6)});
    mesh.act(ActionKind::pause, node(7));
    const ViewNumber first_view = mesh.status(node(1)).view;
    while (mesh.status(node(1)).view < first_view + 256 && mesh.now() < 3h) {
        mesh.call(node(2), [](Node& console, Instant now) {
            console.status(now).source ? console.sign_off(now) : console.sign_on(now);
        });
        mesh.run_for(7s);
    }
    ASSERT_GE(mesh.status(node(1)).view, first_view + 256);
    mesh.call(node(2), [](Node& console, Instant now) { console.sign_on(now); });
    mesh.run_for(std::max<Duration>(3h - mesh.now(), 0s));

    mesh.heal();
    mesh.act(ActionKind::resume, node(7));
    EXPECT_TRUE(makes_progress(mesh, 3min));
}

TEST(StrangerStory, TwoMeshesShareTheAirAndNeverMix) {
    const Scenario scenario = field(grid_of(24), 0);
    Mesh mesh{scenario, in_two_meshes(scenario)};
    warm_up(mesh);
    mesh.submit(node(1), "ours");
    mesh.submit(node(2), "theirs");
    mesh.run_for(15s);
    for (std::size_t id = 1; id <= 24; ++id) {
        EXPECT_THAT(mesh.delivered(node(id)), ElementsAre(id % 2 == 1 ? "ours" : "theirs"));
    }
    EXPECT_GT(mesh.status(node(11)).transport.frames_rejected, 0);
}

SEEDED_STORY(StrangerStory, ABusyMeshOnTheSameChannelSlowsOursButDoesNotStopIt) {
    Scenario scenario = two_meshes_field();
    Mesh mesh{scenario, in_two_meshes(scenario)};
    warm_up(mesh);
    for (int turn = 0; turn < 480; ++turn) {
        mesh.submit(node(turn % 6 == 0 ? 1 : 2), std::string(190, 'x') + std::to_string(turn));
        mesh.run_for(83ms);
    }
    mesh.run_for(8s);
    for (const auto& [label, command] : mesh.submitted()) {
        figure("longest_wait_s", to_seconds(command.accepted_at.value_or(mesh.now()) - command.at));
    }
}

TEST(StrangerStory, ANodeSaysWhileAnotherMeshIsBusyOnItsChannel) {
    const Scenario scenario = field(grid_of(24), 0);
    Mesh mesh{scenario, in_two_meshes(scenario)};
    mesh.run_for(4min);
    EXPECT_THAT(mesh.status(node(1)).alarms, IsEmpty());
    for (int command = 0; command < 150; ++command) {
        mesh.submit(node(2), std::to_string(command) + std::string(190, '.'));
        mesh.run_for(100ms);
    }
    EXPECT_THAT(mesh.status(node(1)).summary, HasSubstr("Another network is busy"));
    EXPECT_THAT(mesh.status(node(1)).alarms, testing::SizeIs(1));
    EXPECT_THAT(mesh.status(node(2)).alarms, IsEmpty());
    mesh.run_for(60s);
    EXPECT_THAT(mesh.status(node(1)).alarms, IsEmpty());
}

TEST(StrangerStory, ANodeWithAnotherMeshsBundleSaysSo) {
    const Scenario scenario = field(grid_of(24), 0);
    Mesh mesh{scenario, in_two_meshes(scenario)};
    warm_up(mesh);
    for (std::size_t id = 1; id <= 24; id += 2) {
        mesh.crash(node(id));
    }
    mesh.boot(node(11));
    mesh.run_for(60s);
    EXPECT_THAT(mesh.status(node(11)).alarms, ElementsAre(HasSubstr("only frames that it cannot read")));
}

// A hello of the next wire format, under `key`.
Bytes frame_of_next_format(const MeshKey& key) {
    const Origin origin{node(9), BootId{1}, 1, 0};
    const Bytes body(1);
    BitWriter out;
    out.bits(0, 3);
    out.flag(true);
    out.bits(origin.view, 4);
    out.bits(static_cast<std::uint64_t>(origin.node), node_bits);
    out.bits(static_cast<std::uint64_t>(origin.boot), boot_bits);
    out.bits(static_cast<std::uint64_t>(origin.slot), 40);
    for (const unsigned field : {origin.view, 2 * origin.key + 1, wire_format_version + 1 - 7}) {
        out.number(field);
    }
    out.bits(0, 16);
    Bytes label = std::move(out).take();
    Nonce nonce{};
    nonce.at(0) = nonce.at(sizeof origin.boot) = 1;
    Bytes context(sizeof origin.view);
    context.insert(context.end(), label.begin(), label.end());
    Cipher{key}.seal(nonce, context, body, label);
    return label;
}

TEST(StrangerStory, OnlyTheMeshsOwnKeyRaisesTheAlarmOfAnotherFormatAndItClears) {
    Mesh mesh{field(yard_of(3), 1), {.spares = {{node(3), {}}}}};
    mesh.run_for(3min);
    const auto send_a_few = [&](const MeshKey& key) {
        for (int frame = 0; frame < 10; ++frame) {
            ASSERT_TRUE(mesh.transmit(spare_node(0), frame_of_next_format(key)));
            mesh.run_for(1s);
        }
    };
    send_a_few({});
    EXPECT_GT(mesh.status(node(1)).transport.frames_foreign, 0);
    EXPECT_THAT(mesh.status(node(1)).alarms, IsEmpty());
    send_a_few(mesh.host(node(1)).config().key);
    EXPECT_THAT(mesh.status(node(1)).alarms, ElementsAre(HasSubstr("another wire format")));
    mesh.run_for(2min);
    EXPECT_THAT(mesh.status(node(1)).alarms, IsEmpty());
}

}  // namespace
}  // namespace emberline
