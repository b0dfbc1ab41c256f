// The roster at every index of the log: docs/maintainers/roster.md.
#pragma once

#include <set>

#include "core/entry/admin_record.h"
#include "core/port/config.h"
#include "core/service/roster/standing.h"

namespace emberline {

struct Entry;

// The roster before any record. It is in the bundles, so a new mesh spends no air on it.
struct FoundingRoster {
    Directory directory;
    std::vector<NodeId> ids;
    std::optional<NodeId> only_of;  // a relay is told of no other unit
    LogIndex inherited = 0;         // so many entries came before it, under `former`
    FormerRoster former;
};

// The unit that has an id.
struct Holder {
    Incarnation incarnation;
    std::optional<Role> role;      // if a record says
    std::optional<PublicKey> key;  // likewise
    bool is_retired = false;       // so nobody has it
    LogIndex since = 0;            // the index of that record; 0 if the founding roster still speaks for it
    bool is_enrolled = false;      // that record is an Enrolment
    AdminNumber own_since = 0;     // the last record that voided the id
    // A console whose entries count from the first that it signs. Those before may be the old unit's.
    bool signs_first = false;
    bool operator==(const Holder&) const = default;
};

// Whether another unit may have had this bundle's id.
[[nodiscard]] inline bool may_follow_another(const NodeConfig& config) {
    return config.orders.own_since > 0 || config.incarnation.generation > 0;
}

// It depends on nothing but the founding roster and the records, so all nodes agree on it. A record is in
// force for the entries after its own.
class RosterLog {
public:
    explicit RosterLog(FoundingRoster founding = {});
    explicit RosterLog(const NodeConfig& config);

    // Give it the authority's records by rising index. Each says whether that one counted. The caller checks
    // signatures, and that a UnitRecord names the hash of the one before.
    bool apply(LogIndex index, const UnitRecord& record);
    bool apply(LogIndex index, const Enrolment& enrolment);
    [[nodiscard]] bool would_count(const Enrolment& enrolment) const;

    // Of the UnitRecord with that number: 0 for number 0, and end_of_log for one that has yet to come.
    [[nodiscard]] LogIndex index_of(AdminNumber number) const;
    // Of the last UnitRecord whose amendments are in force.
    [[nodiscard]] AdminNumber number() const { return number_; }
    // The index at which a change first replaced the founding roster.
    [[nodiscard]] std::optional<LogIndex> restated_at() const { return restated_at_; }
    [[nodiscard]] std::size_t units_added() const { return added_.size(); }  // to the founding ones
    // By a change whose last record has yet to come.
    [[nodiscard]] bool is_being_amended(NodeId id) const;

    [[nodiscard]] Holder holder(NodeId id, LogIndex index = end_of_log) const;
    // Of the unit that has that bundle.
    [[nodiscard]] Standing standing_of(const NodeConfig& config, LogIndex index = end_of_log) const;
    [[nodiscard]] std::set<NodeId> retired() const;
    // The ids whose units were retired or replaced by a record after that index. Rising.
    [[nodiscard]] std::vector<NodeId> displaced_after(LogIndex index) const;

    // These speak of the present. A relay knows only itself, and the units that records have labelled.
    [[nodiscard]] const Directory& directory() const { return directory_; }  // with the retired
    [[nodiscard]] std::vector<NodeId> units() const;                         // without them; rising
    [[nodiscard]] bool lists(NodeId id) const { return history_of(id).is_listed && !holder(id).is_retired; }
    // A retired unit answers to its name only while no other does.
    [[nodiscard]] std::vector<NodeId> called(std::string_view name) const;

    // Whatever is said of an entry goes by these, with its index.
    [[nodiscard]] UnitLabel label_at(NodeId id, LogIndex index) const;
    [[nodiscard]] std::string name_at(NodeId id, LogIndex index) const { return label_at(id, index).name; }

    // A retired id is in no zone. A zone is spelled as in an entry.
    [[nodiscard]] std::vector<NodeId> members(std::string_view zone, LogIndex index = end_of_log) const;
    [[nodiscard]] bool is_member(NodeId id, std::string_view zone, LogIndex index) const;
    // For an entry that is addressed to a zone.
    [[nodiscard]] std::vector<NodeId> members(const Entry& entry) const;
    [[nodiscard]] bool is_member(NodeId id, const Entry& entry) const;
    // The first index at which the zone had all its present members.
    [[nodiscard]] LogIndex complete_at(std::string_view zone) const;
    // Those that the unit was in at any of these indexes.
    [[nodiscard]] std::vector<std::string> zones(NodeId id, LogIndex first, LogIndex last) const;
    // Only those of them that a record gave it, which every node knows.
    [[nodiscard]] std::vector<std::string> recorded_zones(NodeId id, LogIndex first, LogIndex last) const;
    // Nothing if this bundle does not say. No verdict may rest on it, since a relay's says less than a
    // console's.
    [[nodiscard]] std::optional<std::vector<NameCode>> founding_zones(NodeId id) const;
    // Those that it was still in at index `at`. Nothing unless a record before index `by` has told every
    // node.
    [[nodiscard]] std::optional<std::vector<NameCode>> stated_founding_zones(NodeId id, LogIndex at,
                                                                             LogIndex by) const;
    // Past that index the founding roster no longer speaks for the unit.
    [[nodiscard]] LogIndex zones_recorded_after(NodeId id) const;
    // Up to that index, the unit may have been in other zones than this roster says.
    [[nodiscard]] LogIndex zones_known_after(NodeId id) const;
    // By a change that is later than number `known`, and in force at that index.
    [[nodiscard]] bool has_lost_name(NodeId id, AdminNumber known, LogIndex index) const;
    [[nodiscard]] bool was_amended(NodeId id, AdminNumber known, LogIndex index) const;  // or retired
    // It is retired at that index, and its name may have passed to another unit since change number `known`.
    [[nodiscard]] bool may_have_heir(NodeId id, AdminNumber known, LogIndex index) const;

    // For a successor that inherits so many entries, but for its list of the overridden.
    [[nodiscard]] FormerRoster past(LogIndex entries) const;

private:
    struct Spell : ZoneSpell {
        bool is_recorded = false;
    };
    struct Change {
        AdminNumber number = 0;
        LogIndex index = 0;

        [[nodiscard]] bool was_missed(AdminNumber known, LogIndex at) const {
            return number > known && index < at;
        }
    };
    struct Naming {
        NodeId id{};
        std::string name;  // plain
        LogIndex index = 0;
        bool is_enrolment = false;
        bool is_retirement = false;
    };
    struct UnitHistory {
        std::vector<Holder> holders;  // by rising index
        std::vector<Spell> spells;
        std::vector<Change> changes;
        std::vector<Change> names_lost;
        std::vector<NameCode> founding_zones;
        std::vector<NameCode> stated_zones;  // the same, as the record at `stated_at` gave them
        LogIndex stated_at = end_of_log;
        std::optional<LogIndex> labelled_at;  // first, by a record
        bool is_listed = false;               // it is on the roster, or was until it retired
    };

    [[nodiscard]] const UnitHistory& history_of(NodeId id) const;
    [[nodiscard]] std::vector<std::string> zones_within(NodeId id, LogIndex first, LogIndex last,
                                                        bool only_recorded) const;
    void set_holder(NodeId id, const Holder& holder);
    void set_label(LogIndex index, UnitLabel label);
    void renew_spells(LogIndex index, NodeId id);
    void end_change(LogIndex index, const UnitRecord& last);

    Directory directory_;
    FormerLabels former_labels_;
    std::map<NodeId, UnitHistory> histories_;
    std::optional<NodeId> only_of_;
    LogIndex founding_known_after_;
    std::vector<Amendment> unfinished_;
    std::vector<Change> restatements_;
    std::vector<Naming> namings_;  // as the records say, so alike at every node
    std::optional<LogIndex> restated_at_;
    std::set<NodeId> added_;
    std::vector<LogIndex> indexes_;  // of the UnitRecords
    AdminNumber number_ = 0;
};

}  // namespace emberline
