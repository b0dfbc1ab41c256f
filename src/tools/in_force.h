// What the commands of an incident have left standing: each unit's positions, and the sectors that are held.
#pragma once

#include "cli/operate/log_source.h"
#include "daemon/crew/sectors.h"

namespace emberline {

class InForce {
public:
    struct Position {
        LogIndex index = 0;
        std::string topic;
        std::string text;
        std::vector<NodeId> units;  // at which it is the last of its topic
        std::string zone;           // in their place, if the node does not know that zone's members
        bool is_timed = false;      // one of those may still wait for its start
    };

    explicit InForce(const NodeTarget& node);

    // Takes the incident's entries in order.
    void add(const LogLine& line);

    [[nodiscard]] std::vector<Position> positions() const;  // oldest first
    [[nodiscard]] std::vector<std::string> held_sectors() const;
    // The newest entry that was addressed to anybody, or about anything.
    [[nodiscard]] LogIndex last_change() const { return last_change_; }

    // One line for each position and sector, of the first few or of all.
    [[nodiscard]] std::string in_words(std::size_t lines_max) const;
    [[nodiscard]] nlohmann::json document() const;

private:
    struct Place {
        std::string topic;
        NodeId unit{};
        std::string zone;
        auto operator<=>(const Place&) const = default;
    };
    struct Wanted {
        LogIndex index = 0;
        std::string text;
        bool is_timed = false;
    };

    [[nodiscard]] std::vector<NodeId> targets_of(const Entry& entry, const std::string& topic) const;

    bool knows_zones_;
    Directory units_;
    FormerRoster past_;
    std::map<Place, Wanted> wanted_;
    std::optional<Sectors> sectors_;  // from the incident's first entry on
    LogIndex last_change_ = 0;
};

}  // namespace emberline
