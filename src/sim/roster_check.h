#pragma once

#include <memory>

#include "core/entry/admin_record.h"
#include "sim/mesh.h"

namespace emberline {

// Checks that every node gives each entry the targets and the verdict that the roster of its index demands,
// and throws BrokenInvariant otherwise. It keeps a plain copy of the roster for each entry, and shares no
// code with the nodes' own.
class RosterCheck {
public:
    // It takes the mesh's `on_entry`.
    RosterCheck(const Scenario& scenario, Mesh& mesh);
    RosterCheck(const RosterCheck&) = delete;
    RosterCheck& operator=(const RosterCheck&) = delete;

    // A client gave that name for the target of the command with this payload.
    void note_name(ByteView payload, std::string name) { names_[digest_of(payload)] = std::move(name); }
    // What the senders were told when their commands were accepted.
    void check_senders() const;
    [[nodiscard]] bool has_seen_name_lost() const;

private:
    struct Unit {
        UnitLabel label;
        UnitGeneration generation = 0;
        AdminNumber voided_by = 0;
        bool is_retired = false;
        bool is_relabelled = false;
    };
    struct Roster {
        std::map<NodeId, Unit> units;
        std::vector<Amendment> unfinished;
        AdminName last_record{};
    };
    struct Meaning {
        Entry entry;  // as the first node read it
        std::set<NodeId> targets;
        std::shared_ptr<const Roster> roster;  // after it
    };

    void see(NodeId reader, const Entry& entry);
    void extend(const Entry& entry);
    void check_applying(const Meaning& meaning) const;
    static void apply(const UnitRecord& record, Roster& roster);
    static void apply(const Enrolment& enrolment, Roster& roster);

    Mesh& mesh_;
    std::vector<Meaning> log_;  // by index, from 0
    std::map<Digest, std::string> names_;
};

}  // namespace emberline
