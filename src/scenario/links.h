// Who is within reach of whom over a run, before any fault.
#pragma once

#include "scenario/scenario.h"

namespace emberline {

// A stretch of true time; `until` is exclusive.
struct Spell {
    TrueTime from{};
    TrueTime until = forever;

    [[nodiscard]] bool contains(TrueTime time) const { return from <= time && time < until; }
    bool operator==(const Spell&) const = default;
};

// The frames of one node can reach another. Both are places in Scenario::nodes.
struct LinkSpell {
    std::uint32_t sender = 0;
    std::uint32_t receiver = 0;
    Spell spell;
};

// Every directed link from time 0 on, with the exact times at which movement makes and breaks it.
// A link that loses every frame is no link.
[[nodiscard]] std::vector<LinkSpell> link_spells(const Scenario& scenario);

}  // namespace emberline
