// What a successor mesh is told of the roster under which its inherited entries were sent.
#pragma once

#include <limits>
#include <map>
#include <string>

#include "core/port/directory.h"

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

// What each id was called, and of which kind and where it was, by the last index of each such label.
struct FormerLabels {
    std::map<std::pair<NodeId, LogIndex>, UnitLabel> until;

    // `present` speaks for the later indexes.
    [[nodiscard]] UnitLabel at(NodeId id, LogIndex index, const Directory& present) const {
        const auto label = until.lower_bound({id, index});
        return label != until.end() && label->first.first == id ? label->second : present.label_of(id);
    }
    bool operator==(const FormerLabels&) const = default;
};

struct FormerRoster {
    std::vector<ZoneSpell> spells;
    LogIndex known_after = end_of_log;  // for entries up to this one, spells may be wrong or missing
    std::vector<LogIndex> overridden;   // by a change of that roster; rising
    FormerLabels labels;                // none before disk format 5

    // What that node is told.
    [[nodiscard]] FormerRoster share_of(NodeId id, Role role) const {
        FormerRoster share{.known_after = known_after, .overridden = overridden};
        for (const ZoneSpell& spell : spells) {
            if (role == Role::console || spell.unit == id) {
                share.spells.push_back(spell);
            }
        }
        for (const auto& [key, label] : labels.until) {
            if (role == Role::console || label.id == id) {
                share.labels.until[key] = Directory{{label}}.share_of(id, role).label_of(label.id);
            }
        }
        return share;
    }
    bool operator==(const FormerRoster&) const = default;
};

}  // namespace emberline
