// All that one seed of the fault search decides before its run starts.
#pragma once

#include "sim/mesh.h"
#include "sim/swarm/traits.h"

namespace emberline {

// What a scenario has no words for.
enum class TwistKind : std::uint8_t {
    blank_twin,      // a spare boots as a second copy of a node, with an empty disk
    copied_twin,     // or with a copy of that node's
    twin_stops,      // for good
    damage_entry,    // at any time
    damage_record,   // found at the node's next boot, so it is done just before that
    replay,          // a spare repeats frames that were on air earlier
    rich_command,    // one with targets, an expiry, urgency or a condition
    sign_off_or_on,  // whichever the console did not do last
    keyed_command,
    retry,            // of one of that console's keyed commands
    revoke,           // the order is signed, and goes to a console if one is running
    resend_orders,    // to that console
    replace_console,  // at its next boot, which has a new bundle and an empty disk
    go_on,            // at that node, without a minority of its voters
    relabel,          // the record is signed, and goes to a console if one is running
    retire,           // likewise
    swap_unit,        // at once, for one with an enrolment and an empty disk
    named_command,    // to a zone, or to a unit by its name
    rival_plan,       // of random slots, as if that node had planned
    give,             // a command to the gates, which is carried to that console or to others
};
inline constexpr std::array<std::string_view, 20> twist_names{
    "blank_twin", "copied_twin",   "twin_stops",      "damage_entry",  "damage_record",
    "replay",     "rich_command",  "sign_off_or_on",  "keyed_command", "retry",
    "revoke",     "resend_orders", "replace_console", "go_on",         "relabel",
    "retire",     "swap_unit",     "named_command",   "rival_plan",    "give"};

struct Twist {
    TrueTime at{};
    TwistKind kind{};
    NodeId node{};
};

inline constexpr std::size_t usual_command_bytes = 200;

struct Plot {
    std::string layout;
    Traits traits;
    Scenario scenario;  // every fault and journey has ended by its duration, and the field is connected then
    std::vector<NodeId> founders;
    std::vector<NodeId> first_voters;  // the founders that view 1 seats, if they answer in time

    Caps caps;
    EarlierUse past;
    std::vector<Spare> spares;
    std::vector<Twist> twists;  // in time order
    // Wipes ignore the voters' limits, and nothing is rolled back. Order must hold; progress need not.
    bool reckless = false;
};

// Without `nodes`, the seed draws a small mesh. Without `traits`, it draws those too.
[[nodiscard]] Plot draw_plot(std::uint64_t seed, std::optional<std::size_t> nodes,
                             std::optional<Traits> traits);
// What the plot's nodes are installed with.
[[nodiscard]] std::vector<NodeConfig> provision_plot(const Plot& plot);

}  // namespace emberline
