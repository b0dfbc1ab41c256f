#pragma once

#include "sim/mesh.h"

namespace emberline {

// Clients that send keyed commands again, at any console if the key is a UUID. Many of their commands have
// the same words, so only the keys tell those apart.
class RetryingClients {
public:
    RetryingClients(Mesh& mesh, Seed seed) : mesh_(mesh), random_(seed) {}

    // The console must be running.
    void send(NodeId console);
    // False if no command can be retried there.
    bool retry_at(NodeId console);

    // By the log of the last of these nodes: a command that counts twice, was taken for another, or was
    // denied.
    [[nodiscard]] std::optional<std::string> find_fault(std::vector<NodeId> nodes);
    [[nodiscard]] bool has_seen_repeat() const { return has_seen_repeat_; }

private:
    struct Command {
        Submission submission;
        NodeId home{};
        std::map<Mesh::Label, LogIndex> tries;  // with the length of the log then
    };

    void submit(Command& command, NodeId console);
    [[nodiscard]] std::optional<std::string> find_fault_of(const Command& command,
                                                           const std::vector<Entry>& log,
                                                           const std::vector<NodeId>& nodes);
    // The indexes that the consoles of its tries give it.
    [[nodiscard]] std::set<LogIndex> indexes_told(const Command& command, const std::vector<NodeId>& nodes);

    Mesh& mesh_;
    Random random_;
    std::vector<Command> commands_;
    bool has_seen_repeat_ = false;
};

}  // namespace emberline
