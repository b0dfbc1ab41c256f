// A simulated mesh that is driven step by step, by a test's story or by the fault search. Every answer is
// checked as it is given, so a story states only its plot.
#pragma once

#include <string>

#include "core/entry/try_tag.h"
#include "sim/simulation.h"

namespace emberline {

// A further radio, with a copy of a node's provisioning. It stays off until it is booted or transmits.
struct Spare {
    NodeId copy_of{};
    Point place;
    bool is_copied_card = false;  // on machines with no serial, so it has the same installation nonce
};

// The id by which a Mesh knows MeshOptions::spares[spare]. Its field's own ids must be lower.
constexpr NodeId spare_node(std::size_t spare) {
    constexpr std::size_t first_spare_id = 65'000;
    return static_cast<NodeId>(first_spare_id + spare);
}

struct MeshOptions {
    SimulationOptions simulation;
    std::vector<Spare> spares;
};

class Mesh final : private SimulationObserver {
public:
    using Label = std::size_t;  // names a submission; the scenario's own commands come first

    struct Submitted {
        NodeId console{};
        Digest digest = 0;
        TrueTime at{};
        bool may_lapse = false;  // it has an expiry or targets, so a restarted console need not send it
        bool is_urgent = false;
        std::optional<Refusal> refusal;
        CommandUpdate progress;
        std::optional<TrueTime> accepted_at;
        bool restamped = false;
        std::optional<TryTag> tag;  // if it has a key, so that the log may have another try in its place
        bool is_repeated = false;   // its console answered with an earlier try's ticket
    };

    // No node has booted yet. The scenario's script plays as time passes; its duration does not apply.
    explicit Mesh(const Scenario& scenario, MeshOptions options = {});

    [[nodiscard]] TrueTime now() const { return simulation_.now(); }
    void run_for(Duration time);
    // Runs until `done`, which it asks ten times a second. False if `limit` passes first.
    bool run_until(const std::function<bool()>& done, Duration limit);

    Label submit(NodeId console, std::string_view text);  // it never expires
    Label submit(NodeId console, Submission submission);
    // Submits a keyed command again, under the same label, as a client does that has had no answer.
    void retry(Label label);

    void call(NodeId node, const std::function<void(Node&, Instant)>& work) {
        simulation_.call(station_of(node), work);
    }
    void act(ActionKind kind, NodeId node, std::size_t item = 0);
    void crash(NodeId node) { act(ActionKind::power_off, node); }
    void boot(NodeId node) { act(ActionKind::boot, node); }
    void hold_clock(NodeId paused, Duration stood) {
        simulation_.medium().hold_clock(station_of(paused), stood);
        host(paused).agreement().ages().lost_time(paused, now());
    }
    // A partition, jam or mute, until heal().
    void cut(FaultKind kind, std::vector<NodeId> nodes);
    void heal() { simulation_.medium().heal(); }
    // Boots a spare as a second copy of its node, with a copy of that node's disk or with an empty one.
    void boot_twin(NodeId spare, bool copy_disk);
    // Puts any bytes on air from a spare that is not booted. False if it is still sending.
    bool transmit(NodeId spare, Bytes frame);

    // The texts of the commands that the node's application has taken; "?" for one that was not text.
    [[nodiscard]] std::vector<std::string> delivered(NodeId node);
    [[nodiscard]] LogIndex delivered_count(NodeId node) { return host(node).disk().folder.cursor; }
    [[nodiscard]] const std::map<Label, Submitted>& submitted() const { return submitted_; }
    [[nodiscard]] NodeStatus status(NodeId node) { return host(node).status(); }
    [[nodiscard]] SimulatedHost& host(NodeId node) { return simulation_.host(station_of(node)); }
    [[nodiscard]] Simulation& simulation() { return simulation_; }
    [[nodiscard]] Station station_of(NodeId node) const;
    [[nodiscard]] const std::vector<NodeId>& nodes() const { return nodes_; }  // without the spares
    [[nodiscard]] std::vector<NodeId> running();                               // up and not paused

    // If set, it sees each action of the script first, and may strike it out by returning false.
    std::function<bool(const Action&)> on_action;
    std::function<void(const AirRecord&)> on_air;
    std::function<void(const Submitted&)> on_command;  // its state or stamp changed
    std::function<void(NodeId reader, const Entry&)> on_entry;

private:
    void on_submitted(Label label, const SubmitResult& result) override;
    void on_progress(Label label, TrueTime at, const CommandUpdate& update) override;
    void on_delivered(Station station, const Delivery& delivery, const Entry& entry) override;
    void on_transmitted(const AirRecord& record) override;
    void play(const Action& action);

    const Scenario scenario_;  // with the spares
    std::vector<NodeId> nodes_;
    std::vector<Action> script_;
    std::size_t next_action_ = 0;
    Label next_label_;
    std::map<Label, Submitted> submitted_;
    std::map<Label, Submission> keyed_;
    std::map<Digest, std::string> texts_;
    std::set<NodeId> transmitters_;
    Simulation simulation_;
};

}  // namespace emberline
