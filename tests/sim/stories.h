// Props for the fault stories. Those that state a figure play a scenario and read its report; the others
// drive a Mesh by hand. Either way every delivery and acceptance is checked as it happens.
#pragma once

#include <gmock/gmock.h>

#include "sim/drawn_story.h"
#include "sim/layouts.h"
#include "sim/mesh.h"
#include "sim/progress.h"
#include "sim/recorded_run.h"
#include "sim/seeded_story.h"

namespace emberline {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId node(std::size_t id) {
    return static_cast<NodeId>(id);
}
std::vector<NodeId> nodes(std::size_t first, std::size_t last);

// A field with a minute's warm-up, and the story's seed.
Scenario field(const std::vector<Point>& places, std::size_t consoles);
// A grid of 100 nodes, some six hops wide, with consoles 1 to 12 scattered over it.
Scenario incident_field();
// Sixteen pairs of nodes, some four hops wide, for in_two_meshes().
Scenario two_meshes_field();
// The field's nodes belong to two meshes in turn, and nodes 1 and 2 are their consoles.
MeshOptions in_two_meshes(const Scenario& scenario);
// 200-byte commands at an even pace, from the consoles in turn.
void add_load(Scenario& scenario, const std::vector<NodeId>& consoles, double per_second, TrueTime from,
              TrueTime until);
void add_fault(Scenario& scenario, FaultKind kind, std::vector<NodeId> victims, TrueTime at,
               TrueTime until = forever, Duration age = {});
// The relays of a field, nearest to `place` first.
std::vector<NodeId> relays_near(const Scenario& scenario, Point place, std::size_t count);

// Plays the scenario until `end`, and expects no wrong answer and no command left behind.
RunReport play(Scenario scenario, TrueTime end);

// Unlike play(), it lets commands be left behind.
RunReport play_safely(Scenario scenario, TrueTime end);

// Runs until `done`, and expects that within ten minutes.
double seconds_until(Mesh& mesh, const std::function<bool()>& done);

void warm_up(Mesh& mesh);  // until time 0
// Every running node gets the whole log, and every running console a new command accepted.
testing::AssertionResult makes_progress(Mesh& mesh, Duration limit = 30s,
                                        const std::set<NodeId>& forgetful = {});

}  // namespace emberline
