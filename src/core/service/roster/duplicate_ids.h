#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/replica/gossip_store.h"

namespace emberline {

// Finds two units that run under one id, and tells the whole mesh for as long as both do.
//
// The proof is two boots of one node that were alive at once. A neighbour has it if their hellos alternate.
// Twins that stand far apart find each other through one notice, in which each answers the other.
class DuplicateIds {
public:
    static constexpr std::size_t ids_max =
        8;  // each costs a flood a minute; proofs are kept, and then the lowest
    static constexpr Stamp lifetime = std::chrono::seconds{150} / stamp_tick;

    DuplicateIds(NodeId self, BootId boot, GossipStore& gossip) : self_(self), boot_(boot), gossip_(gossip) {}

    // These three need a trusted time, or a replay of an earlier boot could pass for a live one.
    void hear_hello(Stamp mesh_time, NodeId sender, BootId boot);
    void report(Stamp mesh_time, NodeId node) { post(mesh_time, node, Kind::proof); }
    void hear_receipts(Stamp mesh_time, NodeId target, BootTag tag);

    // Any other boot of this node will answer. Nothing is asked while half the places are taken.
    void ask_after_self(Stamp mesh_time);

    void hear(Stamp mesh_time, const Notice& notice);
    // Answers and retires notices. `alive_since` is a trusted time within this boot.
    void step(Stamp mesh_time, std::optional<Stamp> alive_since);
    [[nodiscard]] std::vector<NodeId> ids() const;

private:
    enum class Kind : std::uint8_t {
        question,  // "which boots of this node are running?"
        answer,    // "this one is"
        proof,
    };
    struct Said {
        Stamp at = 0;
        Kind kind{};
        BootId by{};
    };
    struct Sighting {
        NodeId node{};
        BootId boot{};
        std::optional<BootId> before;
    };

    struct Sender {
        NodeId node{};
        BootTag tag{};
        Stamp at = 0;
    };

    void post(Stamp mesh_time, NodeId node, Kind kind);
    void retire(NodeId node);

    NodeId self_;
    BootId boot_;
    GossipStore& gossip_;
    std::map<NodeId, Said> said_;
    std::vector<Sighting> sightings_;  // the oldest first
    std::deque<Sender> senders_;       // of receipts, likewise
};

}  // namespace emberline
