#pragma once

#include "core/transport/mac/neighbours.h"

namespace emberline {

// How the slot game is played. Where links are clean, the lists of links tell who harms whom, and the game
// can be steep and careful. Weak links carry further than they can be read, so the lists tell less, and a
// steep game would only move the harm to strangers.
struct SlotRules {
    bool steep;
    float daring;         // at the start of settling
    float heavy_inertia;  // under heavy load, and for consoles
    float forwarder_haste;
    // A console's lists are soon stale, so each slot that it does not need is likely to harm a stranger.
    int console_slots_max;
    // At moderate load only forwarders send, and listeners should do well then too.
    float backbone_weight;
    float hunger_weight;
    int hunger_hellos;
};

inline constexpr SlotRules clean_link_rules{.steep = true,
                                            .daring = 0.02F,
                                            .heavy_inertia = 1,
                                            .forwarder_haste = 60,
                                            .console_slots_max = 3,
                                            .backbone_weight = 0.1F,
                                            .hunger_weight = 1,
                                            .hunger_hellos = 1};
// Only hunger shows the listeners that strangers drown out, and a hungry node is likely to be hard to hear.
inline constexpr SlotRules weak_link_rules{.steep = false,
                                           .daring = 0.15F,
                                           .heavy_inertia = 0.25F,
                                           .forwarder_haste = 40,
                                           .console_slots_max = cycle_slots,
                                           .backbone_weight = 0.4F,
                                           .hunger_weight = 2,
                                           .hunger_hellos = 3};

inline const SlotRules& slot_rules(const Neighbours& neighbours) {
    return neighbours.has_weak_links() ? weak_link_rules : clean_link_rules;
}

}  // namespace emberline
