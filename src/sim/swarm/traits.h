// Harder conditions that a seed may lay over its plot. Each is rare, since most of them make a run longer or
// rule other faults out.
#pragma once

#include <bitset>

#include "core/base/random.h"

namespace emberline {

struct Plot;

enum class Trait : std::uint8_t {
    collections,   // a long, narrow field at light load, on which votes are collected by unicast
    long_outage,   // for minutes, while the consoles go on sending
    old_counters,  // views, stamps and counts start just short of a power of two
    tight_caps,    // every one of Caps is a few
    lost_seconds,  // in a power cut, every relay's card loses its last writes
    retries,       // clients send keyed commands again, whatever has happened to the console
    any_size,      // payloads of every length, most of them near a frame's limit
    slow_disks,    // syncs take up to seconds
    revocations,   // units are revoked and consoles replaced, so the key changes amid the faults
    go_on,  // disks are sound; voters are called gone that are only hidden, and in the end some are destroyed
    clock_steps,  // islands keep their time through power cuts, and return with it; commands carry expiries
    roster_changes,  // names and zones move, and units are swapped and retired, amid commands to them
    ip_links,        // they loop and flap, and some units have no other way to the field
    rival_plans,     // the planner dies, and slot plans that fit no field turn up anywhere
    givers,          // they correct each other at two gates, through carriers that stall and retry
    copied_field,    // as copied_field.h has it. No seed draws it, and it rules the other traits out
    sweeps,          // a band two abreast, and long enough for batons
};
inline constexpr std::array<std::string_view, 17> trait_names{
    "collections", "long_outage", "old_counters", "tight_caps",   "lost_seconds", "retries",
    "any_size",    "slow_disks",  "revocations",  "go_on",        "clock_steps",  "roster_changes",
    "ip_links",    "rival_plans", "givers",       "copied_field", "sweeps"};

class Traits {
public:
    void add(Trait trait) { set_.set(static_cast<std::size_t>(trait)); }
    [[nodiscard]] bool has(Trait trait) const { return set_.test(static_cast<std::size_t>(trait)); }

private:
    std::bitset<trait_names.size()> set_;
};

[[nodiscard]] Traits draw_traits(Random& random, std::uint64_t seed);
// Rewrites a finished plot to have its traits.
void apply_traits(Random& random, Plot& plot);

}  // namespace emberline
