// What the commands of an incident have left standing: each unit's positions, and the sectors that are held.
#pragma once

#include "cli/operate/log_source.h"
#include "daemon/crew/sectors.h"
#include "daemon/words/fold.h"

namespace emberline {

class InForce {
public:
    struct Position {
        LogIndex index = 0;
        std::string topic;
        std::string text;
        std::vector<NodeId> units;       // at which it holds, or waits
        std::string zone;                // in their place, if the node does not know that zone's members
        bool is_timed = false;           // it may still wait for its start
        bool may_be_superseded = false;  // the node cannot tell
    };

    explicit InForce(const NodeTarget& node);

    // The record that began the incident, if the node has that.
    void open_with(const Entry& record) { opened_ = record.stamp; }
    // From now on it lists only what these consoles have given, or hold.
    void narrow_to(std::set<NodeId> consoles) { only_of_ = std::move(consoles); }
    // Takes the incident's entries in order.
    void add(const LogLine& line);

    // Those that may still start that command, if they lack all later entries. It may be of any incident.
    [[nodiscard]] std::vector<NodeId> may_yet_start(const LogLine& line) const;
    [[nodiscard]] std::vector<NodeId> all_that_act() const;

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
    struct Words {
        std::string text;
        bool may_be_superseded = false;
        NodeId console{};
    };

    [[nodiscard]] bool lists(NodeId console) const { return !only_of_ || only_of_->contains(console); }
    [[nodiscard]] bool knows_members(const Entry& entry) const;
    // With their labels then.
    [[nodiscard]] std::vector<UnitLabel> targets_of(const Entry& entry, const std::string& topic) const;
    void add_at(const Place& place, Directive command);

    bool knows_zones_;
    Directory units_;
    FormerRoster past_;
    double stamp_s_;
    std::optional<Stamp> opened_;
    std::optional<std::set<NodeId>> only_of_;
    std::map<Place, std::vector<Directive>> commands_;
    std::map<LogIndex, Words> words_;
    std::optional<Sectors> sectors_;  // from the incident's first entry on
    LogIndex last_change_ = 0;
};

}  // namespace emberline
