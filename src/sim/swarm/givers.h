// People and scripts that give gates their commands, and the promise that they have: a command is undone only
// by a later one, or by an urgent one that may be later. Whoever loses is told.
#pragma once

#include <deque>

#include "sim/swarm/simulated_gate.h"
#include "sim/swarm/watch.h"

namespace emberline {

void add_givers(Random& random, Plot& plot);

// It knows when each command was truly given, which no node does. Its checks throw BrokenInvariant.
class Givers {
public:
    // A voter that starts at the present is worth no more than a wiped one, so it asks `afford_wipe` first.
    Givers(const Plot& plot, Mesh& mesh, Watch& watch, Seed seed,
           const std::function<bool(NodeId)>& afford_wipe);

    // That console need not be running.
    void give(NodeId console);
    // Its carriers and gates work meanwhile.
    void run_to(TrueTime time);
    // Once the mesh has healed, with these nodes.
    void check(std::vector<NodeId> nodes);

private:
    struct Command {
        TrueTime given{};
        Submission submission;  // with a giver if it has a token
        std::vector<NodeId> gates;
    };
    struct Try {
        std::size_t command = 0;
        NodeId console{};
        Duration before{};  // how much wider than the moment its carrier's stalls have made its span
        Duration after{};
        bool is_first = false;
    };
    struct Taken {
        std::size_t command = 0;
        Mesh::Label label = 0;
        std::uint32_t boot = 0;
        std::optional<TrueTime> seen_open;  // last
    };

    std::size_t add(Command command, NodeId console);
    void carry();
    void check_queues();
    void tell_log(const std::vector<Entry>& log, NodeId reader) const;
    void check_last_word(const std::vector<NodeId>& nodes);
    void check_log(const std::vector<Entry>& log, NodeId gate) const;
    void check_agreement(const std::vector<Entry>& log, NodeId gate);
    void check_answers(const std::vector<Entry>& log, NodeId console);
    void check_moves(const std::vector<Entry>& log, const SimulatedGate& gate) const;
    // Null for another client's.
    [[nodiscard]] const Command* command_in(ByteView payload) const;
    [[nodiscard]] std::vector<Entry> log_of(NodeId node);

    Mesh& mesh_;
    Watch& watch_;
    Random random_;
    std::vector<NodeId> consoles_;
    std::deque<SimulatedGate> gates_;
    std::deque<Command> commands_;
    std::multimap<TrueTime, Try> under_way_;  // by arrival at the console's machine
    std::vector<Taken> taken_;
};

}  // namespace emberline
