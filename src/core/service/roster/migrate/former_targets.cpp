#include "core/service/roster/migrate/former_targets.h"

#include "core/entry/address.h"

namespace emberline {

// Relays lack the others' founding zones. Those gave the two no common target, so they matter only where the
// later entry alone goes by a record. Unless that states them, any unit may have had the earlier one.
std::optional<bool> may_share_a_target(const NodeRoster& node, const Entry& earlier, const Entry& later) {
    if (node.watch().may_lack_some()) {
        return std::nullopt;
    }
    const RosterLog& roster = node.history();
    const auto has_both = [&](NodeId unit) {
        const LogIndex recorded_after = roster.zones_recorded_after(unit);
        if (is_left_out(later, unit) || ((earlier.zone || later.zone) && later.index <= recorded_after)) {
            return false;
        }
        if (earlier.zone && earlier.index <= recorded_after) {
            const auto founding = roster.stated_founding_zones(unit, earlier.index, later.index);
            return (later.zone || later.by_name) &&
                   (!founding || (std::ranges::count(*founding, code_of(earlier.zone->name)) > 0 &&
                                  !is_left_out(earlier, unit)));
        }
        return node.is_target(earlier, unit);
    };
    return std::ranges::any_of(later.zone ? roster.members(later.zone->name, later.index) : later.targets,
                               has_both);
}

// A new member of its zone may have had the urgent command through a founding zone. Unless a record has
// stated those, relays lack them, and all nodes assume the worst.
bool may_follow_urgent(const RosterLog& roster, const Entry& entry, NodeId unit) {
    const auto has_passed = [&](NameCode zone) { return std::ranges::count(entry.passed_by, zone) > 0; };
    const LogIndex first = std::min(roster.index_of(entry.roster_number), entry.index - 1) + 1;
    const auto founding = roster.stated_founding_zones(unit, first, entry.index);
    return std::ranges::any_of(roster.recorded_zones(unit, first, entry.index), has_passed, code_of) ||
           (entry.zone && roster.was_amended(unit, entry.roster_number, entry.index) &&
            (!founding || std::ranges::any_of(*founding, has_passed)));
}

}  // namespace emberline
