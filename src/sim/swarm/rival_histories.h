// The last act of a seed with orders to go on. An operator gives them wherever a node would take one, rightly
// or not, so several logs may grow. It has its own checks, since the others know only one log.
#pragma once

#include "sim/simulated_register.h"
#include "sim/swarm/watch.h"

namespace emberline {

class RivalHistories {
public:
    RivalHistories(const Plot& plot, Mesh& mesh, Watch& watch, SimulatedRegister& office, Seed seed);

    RivalHistories(const RivalHistories&) = delete;
    RivalHistories& operator=(const RivalHistories&) = delete;
    ~RivalHistories() { mesh_.on_entry = {}; }

    // Throws BrokenInvariant at a wrong answer, or if the manual's remedy does not bring all units back.
    void play(const std::function<void()>& opening);

private:
    // A late order to abandon a history finds its unit in any state, even at work again.
    enum class Timing : std::uint8_t { usual, interrupted, late };

    void note_the_past();
    void take_a_step();
    void cut_some_off();
    void send_commands();
    void empty(NodeId node);
    void revoke_a_relay();
    // As `emberline go-on` does. Nothing if it would refuse, or if it is interrupted.
    std::optional<History> go_on(NodeId node, Timing timing = Timing::usual);
    [[nodiscard]] bool would_begin_history(NodeId node);

    void note(NodeId reader, HistoryName history, LogPosition position);
    [[nodiscard]] std::optional<LogHash> hash_at(NodeId node, LogIndex index);
    void check_logs();
    void check_that_one_accepts();
    [[nodiscard]] NodeId keep_a_side();
    void visit_units(const History& kept);
    void bring_all_back();
    [[nodiscard]] std::optional<std::string> find_lag(NodeId keeper);
    void check_accepted(NodeId reader);
    void check_answers();

    const Plot& plot_;
    Mesh& mesh_;
    Watch& watch_;
    SimulatedRegister& office_;
    Random random_;
    std::vector<NodeId> units_;  // but for the destroyed and the revoked
    std::optional<NodeId> revoked_;
    std::set<std::pair<NodeId, Digest>> shown_;  // the commands that any unit of any history has delivered
    std::size_t histories_begun_ = 0;
    std::map<std::pair<HistoryName, LogIndex>, LogHash> hashes_;
    std::map<NodeId, LogPosition> delivered_;                     // from its present disk
    std::map<NodeId, std::vector<Mesh::Label>> commands_;         // likewise, by console
    std::map<NodeId, std::vector<Mesh::Label>> accepted_before_;  // this act
};

}  // namespace emberline
