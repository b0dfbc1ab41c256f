// A run with no protocol: the test itself says who delivered what, and when.
#pragma once

#include <gmock/gmock.h>

#include "record/recorder.h"

namespace emberline {

using namespace std::chrono_literals;

// Nodes 1 to `count` in a line, each within reach of the next only. Node 1 is a console.
inline Scenario told_line(std::uint16_t count, const std::vector<TrueTime>& commands,
                          std::size_t bytes = 200) {
    Scenario scenario{.duration = 100s, .radio = {.range_m = 150}};
    for (std::uint16_t id = 1; id <= count; ++id) {
        scenario.nodes.push_back({NodeId{id}, id == 1 ? Role::console : Role::relay, {100.0 * id, 0}});
    }
    for (const TrueTime at : commands) {
        scenario.commands.push_back({at, NodeId{1}, bytes});
    }
    return scenario;
}

inline Fault fault_on(FaultKind kind, const std::vector<int>& ids, TrueTime at, TrueTime until = forever) {
    Fault fault{at, until, kind};
    for (const int id : ids) {
        fault.nodes.push_back(static_cast<NodeId>(id));
    }
    return fault;
}

// Command k, counted from 0, has stamp k and is entry k + 1.
class ToldRun {
public:
    explicit ToldRun(Scenario played, const RecordOptions& options = {})
        : scenario(std::move(played)), recorder(scenario, options) {}

    void accept(std::size_t command, Duration after = 100ms) {
        recorder.submitted(command);
        recorder.accepted(command, scenario.commands[command].at + after, command);
    }
    void deliver(int node, std::size_t command, TrueTime at, std::uint32_t boot = 1) {
        recorder.delivered({at, static_cast<NodeId>(node), boot, command + 1,
                            scenario.commands[command].console, static_cast<Stamp>(command),
                            digest_of(command_payload(scenario, command))});
    }
    // Node n delivers it n tenths of a second after its submission.
    void spread(std::size_t command, const std::vector<int>& nodes) {
        accept(command);
        for (const int node : nodes) {
            deliver(node, command, scenario.commands[command].at + 100ms * node);
        }
    }

    Scenario scenario;
    Recorder recorder;
};

inline auto is_broken_by(const std::string& words) {
    return testing::FieldsAre(testing::_, Judgement::broken, testing::HasSubstr(words));
}

}  // namespace emberline
