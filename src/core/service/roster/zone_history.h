#pragma once

#include <map>

#include "core/disk/write_queue.h"
#include "core/replica/log/log_records.h"

namespace emberline {

// Which zones each unit of this node's directory was in, and for which entries. An entry names only its zone,
// and must have the same targets after a change of the roster as before it.
//
// A unit leaves a zone after the last entry that this node had delivered with the old bundle, and joins one
// when the node starts with the new. So what was sent while it was off, and perhaps on its way to another
// post, reaches it only through the zones that it stays in.
//
// No clock runs while a node is off, so it may know only between which stamps it joined. A folder that is new
// or has lost the record knows nothing of that, unless the roster is still the first. An entry that the unit
// may have joined too late for names it, with the verdict `unknown`.
class ZoneHistory {
public:
    ZoneHistory(const NodeConfig& config, const Recovered& recovered, const LogState& log,
                WriteQueue& writes);

    [[nodiscard]] bool is_dated() const { return !has_undated_; }
    // Until it is dated, tell it now and then how many ticks this boot has lasted.
    void note_uptime(Stamp uptime);
    // This boot began at that stamp. It may have been later, up to `unbroken`, if mesh time stood still.
    // If that has leapt since the last boot, or its run began after this one, it may have been any earlier.
    void date(Stamp booted, Stamp unbroken = 0, bool has_leapt = false);
    // False while it depends on a date that is not yet saved whether that unit is a target.
    [[nodiscard]] bool can_tell(const Entry& entry, NodeId unit) const;

    // The bundle has a later roster than the mesh began with.
    [[nodiscard]] bool is_revised() const { return is_revised_; }
    // Other units may be in other zones than the bundle says.
    void on_roster_outdated() { knows_all_ = false; }
    // A relay is told only its own zones, once the roster has been revised. And only a unit itself knows
    // when it got the bundle that moved it.
    [[nodiscard]] bool knows(NodeId unit) const;
    // is_target() may be wrong of this entry.
    [[nodiscard]] bool doubts(const Entry& entry, NodeId unit) const;
    // A census has shown by `now` whether each of these units has the zones that the roster gives it.
    void note_bundles(const std::map<NodeId, bool>& is_current, Stamp now);
    // A census could end the doubt about that unit's later entries.
    [[nodiscard]] bool awaits_census(NodeId unit) const;
    [[nodiscard]] bool is_target(const Entry& entry, NodeId unit) const;
    // A zone's members are not on the air, so each lists itself as the target. It also judges what only it
    // can.
    void list_as_member(Entry& entry) const;
    // Those through which an entry after that index can reach the unit.
    [[nodiscard]] std::vector<std::string> zones_of(NodeId unit, LogIndex since = 0) const;
    // As OwnZones.
    [[nodiscard]] std::vector<NameKey> own_zones_within(const Entry& entry) const;

private:
    struct Spell {
        std::string zone;
        LogIndex after = 0;
        std::optional<Stamp> from = 0;       // at the earliest; nothing until this boot has dated it
        std::optional<Stamp> sure_from = 0;  // at the latest; nothing until any boot has
        std::optional<LogIndex> through;     // nothing while it lasts
        Stamp lived = 0;                     // through earlier boots that could not date it, at least

        [[nodiscard]] bool is_a_move() const { return through || sure_from != 0; }
        [[nodiscard]] bool lasts_at(LogIndex index) const;
        [[nodiscard]] bool spans(const Entry& entry) const;
        // A later, urgent command to this zone went before the entry.
        [[nodiscard]] bool bars(const Entry& entry) const;
        // The entry's condition is on its targets, and its console did not know of this move.
        [[nodiscard]] bool escapes(const Entry& entry) const;
        bool operator==(const Spell&) const = default;
    };

    [[nodiscard]] bool load(ByteView record);
    void seed(const std::vector<UnitLabel>& units, LogIndex delivered);
    void doubt_own_past(LogIndex newest);
    void follow(const Directory& directory, LogIndex delivered, LogIndex newest);
    WriteId save();

    NodeId self_;
    bool is_console_;
    bool knows_all_;
    bool is_revised_;
    bool began_revised_ = false;  // so any unit may have moved before
    LogIndex inherited_;
    std::map<NodeId, Stamp> seen_current_;  // of units that may have moved: each had its bundle by then
    WriteQueue& writes_;
    std::multimap<NodeId, Spell> spells_;  // one for each zone of each unit, and one more for each return
    bool has_undated_ = false;
    Stamp uptime_saved_ = 0;
    std::vector<Spell> just_dated_;  // this node's own, which count once `dated_by_` is durable
    WriteId dated_by_ = 0;
};

}  // namespace emberline
