// What a successor mesh is told of the roster under which its inherited entries were sent.
#pragma once

#include <limits>
#include <string>

#include "core/base/types.h"

namespace emberline {

inline constexpr LogIndex end_of_log = std::numeric_limits<LogIndex>::max();  // later than any entry

// A unit was in a zone for the entries past `after`, up to and with `through`.
struct ZoneSpell {
    NodeId unit{};
    std::string zone;
    LogIndex after = 0;
    LogIndex through = end_of_log;

    [[nodiscard]] bool lasts_at(LogIndex index) const { return after < index && index <= through; }
    bool operator==(const ZoneSpell&) const = default;
};

struct FormerRoster {
    std::vector<ZoneSpell> spells;
    LogIndex known_after = end_of_log;  // for entries up to this one, spells may be wrong or missing
    std::vector<LogIndex> overridden;   // by a change of that roster; rising

    // What that node is told.
    [[nodiscard]] FormerRoster share_of(NodeId id, Role role) const {
        FormerRoster share{.known_after = known_after, .overridden = overridden};
        for (const ZoneSpell& spell : spells) {
            if (role == Role::console || spell.unit == id) {
                share.spells.push_back(spell);
            }
        }
        return share;
    }
    bool operator==(const FormerRoster&) const = default;
};

}  // namespace emberline
