#include "core/transport/live/post_pool.h"

#include <cmath>

#include "core/base/random.h"
#include "core/transport/mac/reserved_slots.h"

namespace emberline {

namespace {

constexpr double idle_weight = 0.1;
// A console with a demand would have told it again by now, in a slot of its own.
constexpr Slot demand_memory = 6 * cycle_slots;

}  // namespace

bool PostPool::wins(Slot slot, const Membership& membership, const Neighbours& neighbours) const {
    double shortest = std::numeric_limits<double>::max();
    NodeId winner = no_node;
    for (std::size_t index = 0; index < membership.source_indexes.size(); ++index) {
        const NodeId console = membership.source_indexes[index];
        if (!may_be_here(neighbours, console)) {
            continue;
        }
        const auto [count, told] = demands_[index];
        const double weight = idle_weight + static_cast<double>(slot - told < demand_memory ? count : 0);
        const double lot = Random{Seed{static_cast<std::uint64_t>(slot) * consoles_max + index}}.fraction();
        if (const double wait = -std::log(1 - lot) / weight; wait < shortest) {
            shortest = wait;
            winner = console;
        }
    }
    return winner == neighbours.self();
}

}  // namespace emberline
