// Holds a register against the roster that its mesh's log has, and signs the difference.
#pragma once

#include "core/service/roster/roster_log.h"
#include "field/register.h"
#include "scenario/roster.h"

namespace emberline {

// What a node shows of the authority's records.
struct MeshRecords {
    std::vector<Bytes> orders;            // by number
    std::map<LogIndex, Bytes> in_force;   // those, and the enrolments that have counted
    std::uint32_t founding_revision = 0;  // the highest of release 2.0.0 that any bundle is known to have
    bool is_whole = false;                // the node knows that it lacks none
    std::optional<Directory> shown;       // the names that the node itself goes by
};

// In all of these, the register must have the mesh's orders.

// Takes the enrolments, labels and retirements. Throws InputError for another authority's.
void learn(const MeshRecords& records, Register& known);

// A copy of a register of release 2.0.0, which lacks names that bundles have had since.
[[nodiscard]] bool lacks_earlier_names(const MeshRecords& records, const Register& known);

// A unit has it in the mesh, and will lose it by one of the register's open orders.
[[nodiscard]] bool is_name_moving(std::string_view name, const MeshRecords& records, const Register& known);

// Those that are still in, although the register has issued a replacement.
[[nodiscard]] std::vector<NodeId> units_with_spares(const MeshRecords& records, const Register& known);

// The units of `roster` that have zones, and that the mesh has not been seen to list. No zone awaits them.
[[nodiscard]] std::vector<NodeId> pending_members(const Roster& roster, const Register& known);

// Signed: the enrolments that the mesh lacks, if it has had them, or a zone is incomplete without them.
[[nodiscard]] std::vector<Bytes> lost_enrolments(const MeshRecords& records, const Register& known);

// All that a node with these records needs to begin a history after `base`: orders, enrolments and key pages.
[[nodiscard]] std::vector<Bytes> enclosures_for(MeshRecords records, LogIndex base, const Register& known);

// Signs the records that list every unit of the register and of `roster`, so that one is missed even if it
// never comes on. Those that the register has already keep their labels, unless `renames`.
void order_labels(const Roster& roster, bool renames, const MeshRecords& records, Register& known);
// Likewise to retire these, unless they are retired already.
void order_retirements(std::vector<NodeId> ids, const MeshRecords& records, Register& known);

}  // namespace emberline
