#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "core/port/mesh_keys.h"
#include "core/replica/gossip_store.h"

namespace emberline {

// Finds two units that run under one id, and tells the whole mesh for as long as both do.
//
// The proof is two boots of one node that were alive at once. A neighbour has it if their hellos alternate.
// Twins that stand far apart find each other through one notice, in which each answers the other.
//
// A unit and its replacement share the id, but are no twins, since only the holder's receipts pass. Hellos do
// not show the generation, so where an id has had several, the units state theirs in that notice.
class DuplicateIds {
public:
    static constexpr std::size_t ids_max =
        8;  // each costs a flood a minute; proofs are kept, and then the lowest
    static constexpr Stamp lifetime = std::chrono::seconds{150} / stamp_tick;

    DuplicateIds(NodeId self, BootId boot, GossipStore& gossip) : self_(self), boot_(boot), gossip_(gossip) {}

    // Until then every id is in its first. `present` gives nothing for an id that nobody holds.
    void follow_roster(UnitGeneration own, std::function<std::optional<UnitGeneration>(NodeId)> present) {
        own_generation_ = own;
        present_generation_ = std::move(present);
    }

    // These three need a trusted time, or a replay of an earlier boot could pass for a live one.
    void hear_hello(Stamp mesh_time, NodeId sender, BootId boot);
    void report(Stamp mesh_time, NodeId node);
    void hear_receipts(Stamp mesh_time, NodeId target, BootTag tag);

    // Any other boot of this node will answer. Nothing is asked while half the places are taken.
    void ask_after_self(Stamp mesh_time);

    void hear(Stamp mesh_time, const Notice& notice);
    // Answers and retires notices. `alive_since` is a trusted time within this boot.
    void step(Stamp mesh_time, std::optional<Stamp> alive_since);
    [[nodiscard]] std::vector<NodeId> ids() const;
    // With a twin or, unless it holds the id, with a unit of another generation.
    [[nodiscard]] bool shares_own_id() const;
    // A unit and its replacement both run, and that boot is not shown to be the replacement's.
    [[nodiscard]] bool may_be_replaced(NodeId node, BootId boot) const;

private:
    enum class Kind : std::uint8_t {
        question,  // "which boots of this node are running?"
        answer,    // "this one is"
        proof,
        shared,  // two units have the id, and may be of two generations
    };
    struct Said {
        Stamp at = 0;
        Kind kind{};
        BootId by{};
        UnitGeneration generation = 0;  // its writer's, if that has the id

        // A higher one replaces it at once.
        [[nodiscard]] std::pair<std::uint64_t, bool> rank() const;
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
    void say(NodeId node, const Said& said);  // however lately the same was said
    [[nodiscard]] bool is_claim_to_own_place(const Said& said) const;
    void retire(NodeId node);
    [[nodiscard]] bool has_ended(NodeId node, UnitGeneration generation) const;

    NodeId self_;
    BootId boot_;
    GossipStore& gossip_;
    UnitGeneration own_generation_ = 0;
    std::function<std::optional<UnitGeneration>(NodeId)> present_generation_ = [](NodeId) {
        return UnitGeneration{0};
    };
    std::map<NodeId, Said> said_;
    std::vector<Sighting> sightings_;  // the oldest first
    std::deque<Sender> senders_;       // of receipts, likewise
};

}  // namespace emberline
