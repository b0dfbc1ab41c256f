// When each node was connected: up, not paused, jammed or muted, and in the largest piece of the field.
// It follows from the scenario alone, never from the protocol's opinion.
#pragma once

#include "scenario/links.h"

namespace emberline {

// `node` is a place in Scenario::nodes.
class Connectivity {
public:
    explicit Connectivity(const Scenario& scenario);

    // In time order, from time 0. One that lasts to the run's end lasts forever.
    [[nodiscard]] std::span<const Spell> spells(std::size_t node) const { return spells_[node]; }
    // When the spell around `time` began; `forever` if the node was not connected then.
    [[nodiscard]] TrueTime connected_since(std::size_t node, TrueTime time) const;
    // When its last spell began; `forever` if it was not connected at the run's end.
    [[nodiscard]] TrueTime connected_for_good(std::size_t node) const;
    [[nodiscard]] bool is_connected(std::size_t node, TrueTime time) const {
        return connected_since(node, time) != forever;
    }
    [[nodiscard]] std::size_t node_count() const { return spells_.size(); }
    [[nodiscard]] double mean_neighbours() const { return mean_neighbours_; }  // at time 0

private:
    void note(std::size_t node, TrueTime time, bool connected);

    std::vector<std::vector<Spell>> spells_;
    double mean_neighbours_ = 0;
};

}  // namespace emberline
