// What a console knew as it took a command orders that command after a restart or a break.
#include <gmock/gmock.h>

#include "sim/gate_story.h"

namespace emberline {
namespace {

using testing::ElementsAre;

constexpr NodeId gate = node(12);

Submission from_phone(std::uint16_t phone, std::string_view action, bool is_urgent = false) {
    Submission submission = to_gate(std::string{action}, gate, is_urgent);
    submission.giver = Giver{phone, 1};
    return submission;
}

void restart(Mesh& mesh, const std::vector<NodeId>& units) {
    std::ranges::for_each(units, [&](NodeId unit) { mesh.crash(unit); });
    mesh.run_for(10s);
    std::ranges::for_each(units, [&](NodeId unit) { mesh.boot(unit); });
}

void await_entries(Mesh& mesh, LogIndex count) {
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(gate) >= count; }, 5min));
}

void expect_last_move(Mesh& mesh, LogIndex entries, std::string_view action) {
    await_entries(mesh, entries);
    EXPECT_EQ(moves_of(mesh, gate).back(), action);
}

TEST(SavedSpan, ACutOffConsolesUrgentOpenLosesToALaterCloseThoughThePowerFails) {
    Mesh mesh{field(grid_of(12), 2)};
    warm_up(mesh);
    mesh.submit(node(2), from_phone(1, "first"));
    await_entries(mesh, 1);
    mesh.run_for(20s);
    mesh.cut(FaultKind::partition, {node(1)});
    mesh.run_for(20s);
    mesh.submit(node(1), from_phone(2, "open", true));
    mesh.run_for(15s);
    mesh.submit(node(2), from_phone(3, "close"));
    await_entries(mesh, 2);
    restart(mesh, mesh.nodes());
    mesh.heal();
    expect_last_move(mesh, 3, "close");
}

TEST(SavedSpan, AConsolesOwnLeftoversKeepTheirOrderThoughItNeverHeardTheMesh) {
    Mesh mesh{field(grid_of(12), 2)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(1)});
    mesh.crash(node(1));
    mesh.act(ActionKind::wipe_disk, node(1));
    mesh.boot(node(1));
    std::uint16_t phone = 0;
    for (const char* const action : {"open", "close", "open again"}) {
        mesh.run_for(5s);
        mesh.submit(node(1), from_phone(++phone, action));
        mesh.run_for(5s);
        if (phone > 1) {
            restart(mesh, {node(1)});
        }
    }
    mesh.heal();
    await_entries(mesh, 3);
    EXPECT_THAT(moves_of(mesh, gate), ElementsAre("open", "close", "open again"));
}

// Neither knows the other's clock as it stamps, and a link might lead to a faster one.
TEST(SavedSpan, TwoConsolesThatReturnTogetherUndoNoLaterCloseInAMeshWithALink) {
    Scenario scenario = field(grid_of(12), 3);
    scenario.ip_links = {{node(6), node(7), {2ms, 2ms}, 1ms, 2000}};
    Mesh mesh{scenario};
    warm_up(mesh);
    mesh.submit(node(2), from_phone(1, "first"));
    await_entries(mesh, 1);
    mesh.run_for(20s);
    mesh.cut(FaultKind::partition, {node(1), node(3)});
    mesh.submit(node(2), from_phone(5, "second"));
    await_entries(mesh, 2);
    mesh.run_for(20s);
    mesh.submit(node(1), from_phone(2, "open", true));
    mesh.submit(node(3), from_phone(3, "open too", true));
    mesh.run_for(8s);
    mesh.submit(node(2), from_phone(4, "close"));
    await_entries(mesh, 3);
    mesh.heal();
    expect_last_move(mesh, 5, "close");
}

// Each has a clock of its own, so its return is a break.
TEST(SavedSpan, NorDoesALinkedConsoleThatReturnsAfterAnother) {
    std::vector<Point> places = grid_of(12);
    places.at(0).x_m += 1000;
    places.at(2).x_m += 2000;
    Scenario scenario = field(places, 3);
    scenario.ip_links = {{node(1), node(6), {20ms, 20ms}, 1ms, 2000},
                         {node(3), node(6), {20ms, 20ms}, 1ms, 2000}};
    scenario.ip_links.at(0).outages = {{60s, 130s}};
    scenario.ip_links.at(1).outages = {{60s, 110s}};
    Mesh mesh{scenario};
    warm_up(mesh);
    const auto give_at = [&](TrueTime time, NodeId console, Submission submission) {
        mesh.run_for(time - mesh.now());
        mesh.submit(console, std::move(submission));
    };
    give_at(40s, node(2), from_phone(1, "first"));
    give_at(65s, node(2), from_phone(5, "second"));
    give_at(90s, node(1), from_phone(2, "open", true));
    give_at(98s, node(2), from_phone(4, "close"));
    give_at(115s, node(3), from_phone(3, "close too"));
    await_entries(mesh, 5);
    EXPECT_THAT(moves_of(mesh, gate), testing::Not(testing::Contains("open")));
}

TEST(SavedSpan, ACommandAtAConsoleThatWasJustSwitchedOnIsYoung) {
    Mesh mesh{field(grid_of(12), 2)};
    warm_up(mesh);
    mesh.crash(node(1));
    mesh.run_for(5min);
    mesh.cut(FaultKind::partition, {node(1)});
    mesh.boot(node(1));
    mesh.run_for(2s);
    mesh.submit(node(1), from_phone(1, "open"));
    mesh.run_for(3s);
    mesh.heal();
    await_entries(mesh, 1);
    mesh.call(gate, [](Node& unit, Instant) { EXPECT_LT(unit.entry(1).value().waited_s, 60); });
}

}  // namespace
}  // namespace emberline
