#pragma once

#include "cli/act/actuator.h"
#include "sim/mesh.h"

namespace emberline {

// `emberline act` for a gate, on a simulated node's machine. It stops, starts and freezes with that.
class SimulatedGate {
public:
    struct Move {
        TrueTime at{};
        std::string payload;
    };

    // If it may start late, it does so whenever it comes back with an empty log.
    SimulatedGate(Mesh& mesh, NodeId unit, std::function<bool()> may_start_late = {})
        : mesh_(mesh), unit_(unit), may_start_late_(std::move(may_start_late)) {}

    // Call it a few times a second.
    void step();
    [[nodiscard]] NodeId unit() const { return unit_; }
    [[nodiscard]] const std::vector<Move>& moves() const { return moves_; }

private:
    void start();

    Mesh& mesh_;
    NodeId unit_;
    std::function<bool()> may_start_late_;
    std::unique_ptr<act::Actuator> actuator_;
    std::uint32_t boot_ = 0;
    std::string file_;
    TrueTime due_{};
    LogIndex delivered_ = 0;
    std::vector<Move> moves_;
};

}  // namespace emberline
