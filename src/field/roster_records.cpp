#include "field/roster_records.h"

#include <fmt/format.h>

#include <ranges>

#include "bundle/secrets.h"
#include "core/base/require.h"
#include "core/service/admin/amendments.h"
#include "field/naming.h"

namespace emberline {
namespace {

void apply(RosterLog& roster, LogIndex index, ByteView signed_record) {
    if (const auto enrolment = read_order_as<Enrolment>(signed_record)) {
        roster.apply(index, *enrolment);
    } else if (const auto record = read_order_as<UnitRecord>(signed_record)) {
        roster.apply(index, *record);
    }
}

RosterLog present_roster(const MeshRecords& records, const Register& known) {
    RosterLog roster{FoundingRoster{known.mesh.config.directory, known.mesh.config.roster}};
    for (const auto& [index, bytes] : records.in_force) {
        apply(roster, index, ByteView{bytes});
    }
    return roster;
}

// Once the register's open orders are in force, and all its new units are switched on.
RosterLog coming_roster(const MeshRecords& records, const Register& known) {
    RosterLog roster = present_roster(records, known);
    LogIndex index = records.in_force.empty() ? 0 : records.in_force.rbegin()->first;
    for (const ByteView bytes : known.history.orders | std::views::drop(records.orders.size())) {
        apply(roster, ++index, bytes);
    }
    for (const ByteView bytes : std::views::values(known.history.enrolments)) {
        apply(roster, ++index, bytes);
    }
    return roster;
}

std::set<NodeId> all_ids(const Register& known) {
    std::set<NodeId> ids = known.history.strangers;
    std::ranges::copy(std::views::keys(known.roles), std::inserter(ids, ids.end()));
    return ids;
}

// Those that the mesh's roster has or has had, with that many of the register's orders.
std::set<NodeId> listed_ids(const Register& known, std::size_t orders) {
    std::set<NodeId> ids = known.history.strangers;
    ids.insert(known.mesh.config.roster.begin(), known.mesh.config.roster.end());
    std::ranges::copy(std::views::keys(known.history.readers),
                      std::inserter(ids, ids.end()));  // enrolled, or retired
    for (const Bytes& bytes : known.history.orders | std::views::take(orders)) {
        const UnitRecord order = read_order_as<UnitRecord>(bytes).value();
        for (const Amendment& amendment : order.amended) {
            ids.insert(amendment.label.id);
        }
    }
    return ids;
}

// Release 2.0.0 raised no revision for a unit's first name, so that passes for a founding one.
bool lacks_a_founding_name(const MeshRecords& records, const Register& known) {
    const RosterLog present = present_roster(records, known);
    return std::ranges::any_of(known.mesh.config.directory.units, [&](const UnitLabel& unit) {
        return records.shown && !unit.name.empty() && records.shown->label_of(unit.id).name.empty() &&
               !present.holder(unit.id).is_retired && present.directory().label_of(unit.id).name == unit.name;
    });
}

// A restatement takes away every label that it does not give.
void require_whole_roster(const Roster& roster, const Register& known) {
    for (const NodeId id : all_ids(known)) {
        if (!known.history.revoked.contains(id) &&
            (roster.find(id) == nullptr || !roster.has_names || !roster.has_zones)) {
            throw InputError(
                fmt::format("this register is an old copy, and some bundles have later names. So {} must "
                            "give every unit's name and zones, and it does not give those of node {}",
                            roster.path.string(), fmt::underlying(id)));
        }
    }
}

}  // namespace

void learn(const MeshRecords& records, Register& known) {
    // Release 2.0.0 enrolled nobody, so any of these may have a unit that an old register never knew.
    std::set<NodeId> restated;
    for (const Bytes& bytes : std::views::values(records.in_force)) {
        if (const auto record = read_order_as<UnitRecord>(bytes); record && record->restates) {
            for (const Amendment& amendment : record->amended) {
                restated.insert(amendment.label.id);
            }
        } else if (const auto enrolment = read_order_as<Enrolment>(bytes)) {
            if (restated.contains(enrolment->id) && !known.history.readers.contains(enrolment->id)) {
                known.history.displaced.insert(enrolment->id);
            }
            note_enrolment(bytes, known.authority, known.roles, known.history);
        }
    }
    const RosterLog roster = coming_roster(records, known);
    known.names = roster.directory();
    // Or an old copy would take such an id for a new one, and bring it back.
    for (const NodeId id : roster.retired()) {
        known.roles.try_emplace(id, Role::relay);
    }
    known.retired.clear();
    std::ranges::copy_if(std::views::keys(known.roles), std::inserter(known.retired, known.retired.end()),
                         [&](NodeId id) { return roster.holder(id).is_retired; });
    known.returning = present_roster(records, known).retired();
    std::erase_if(known.returning, [&](NodeId id) { return roster.holder(id).is_retired; });
}

bool is_name_moving(std::string_view name, const MeshRecords& records, const Register& known) {
    const RosterLog roster = present_roster(records, known);
    const std::vector<NodeId> coming = known.called(name);
    return std::ranges::any_of(roster.called(name), [&](NodeId id) {
        return !roster.holder(id).is_retired && std::ranges::count(coming, id) == 0;
    });
}

bool lacks_earlier_names(const MeshRecords& records, const Register& known) {
    return records.founding_revision > known.mesh.config.directory.revision &&
           !coming_roster(records, known).restated_at();
}

std::vector<NodeId> units_with_spares(const MeshRecords& records, const Register& known) {
    const RosterLog roster = present_roster(records, known);
    std::vector<NodeId> ids;
    for (const auto& [id, latest] : known.authority.incarnations) {
        const Holder holder = roster.holder(id);
        const bool has_earlier_unit =
            holder.since == 0 ? known.is_founding_unit(id) || latest.generation > 1 : holder.role.has_value();
        if (has_earlier_unit && holder.incarnation != latest) {
            ids.push_back(id);
        }
    }
    return ids;
}

std::vector<NodeId> pending_members(const Roster& roster, const Register& known) {
    const std::set<NodeId> listed = listed_ids(known, known.history.confirmed);
    std::vector<NodeId> ids;
    for (const Unit& unit : roster.units) {
        if ((!listed.contains(unit.id) || known.returning.contains(unit.id)) &&
            !known.names.label_of(unit.id).zones.empty()) {
            ids.push_back(unit.id);
        }
    }
    return ids;
}

std::vector<Bytes> lost_enrolments(const MeshRecords& records, const Register& known) {
    const RosterLog roster = present_roster(records, known);
    std::vector<Bytes> lost;
    for (const auto& [id, bytes] : known.history.enrolments) {
        const Enrolment enrolment = read_order_as<Enrolment>(bytes).value();
        const auto seen = known.history.readers.find(id);
        const UnitGeneration generation = enrolment.incarnation.generation;
        const bool was_seen = seen != known.history.readers.end() && seen->second == generation;
        // If it displaces no unit, its zones can await it before it comes on. A spare for a retired id is a
        // reader by then.
        const bool is_retired = roster.holder(id).is_retired;
        // Of two bundles, the later may be the spare. It displaces the first if it does come on.
        const bool is_only_bundle = generation == roster.holder(id).incarnation.generation + 1;
        // A warning goes to every console, and only its enrolment tells the mesh that it is one.
        const bool is_new_console =
            enrolment.role == Role::console && !known.is_founding_unit(id) && !roster.holder(id).role;
        const bool is_new_member =
            is_new_console || (!roster.lists(id) && !known.names.label_of(id).zones.empty());
        const auto first = known.first_enrolments.find(id);
        if ((was_seen && !is_retired) || (is_new_member && is_only_bundle)) {
            lost.push_back(bytes);
        } else if (is_new_member && first != known.first_enrolments.end()) {
            lost.push_back(first->second);
        }
    }
    std::erase_if(lost, [&](const Bytes& bytes) {
        const std::optional<Enrolment> enrolment = read_order_as<Enrolment>(bytes);
        return !enrolment || !roster.would_count(*enrolment);
    });
    return lost;
}

std::vector<Bytes> enclosures_for(MeshRecords records, LogIndex base, const Register& known) {
    records.in_force.erase(records.in_force.upper_bound(base), records.in_force.end());
    const auto kept = std::ranges::count_if(std::views::values(records.in_force), [](const Bytes& record) {
        return read_order_as<UnitRecord>(record).has_value();
    });
    std::vector<Bytes> enclosed = known.history.pages;
    for (const Bytes& order : known.history.orders | std::views::drop(kept)) {
        enclosed.push_back(records.in_force[++base] = order);
    }
    std::ranges::move(lost_enrolments(records, known), std::back_inserter(enclosed));
    return enclosed;
}

void order_labels(const Roster& roster, bool renames, const MeshRecords& records, Register& known) {
    if (renames && lacks_earlier_names(records, known)) {
        require_whole_roster(roster, known);
    }
    const RosterLog coming = coming_roster(records, known);
    const bool bundles_disagree =
        std::max(records.founding_revision, known.mesh.config.directory.revision) > 0 ||
        lacks_a_founding_name(records, known);
    LabelChange change{.restates = renames && bundles_disagree && !coming.restated_at(),
                       .salt = fresh_number(),
                       .bundles_disagree = bundles_disagree};
    std::set<NodeId> ids = all_ids(known);
    std::vector<NodeId> fixed(renames ? ids.end() : ids.begin(), ids.end());
    // A stranger may be known from a console's bundle alone, and then has no label to keep.
    std::erase_if(fixed, [&](NodeId id) {
        return known.history.strangers.contains(id) && !coming.lists(id) && !coming.holder(id).is_retired;
    });
    // A retired id comes back as its row has it, and an enrolment alone changes no label.
    const std::set<NodeId> retired = present_roster(records, known).retired();
    std::erase_if(fixed, [&](NodeId id) { return retired.contains(id); });
    const Directory wanted = name_units(coming.directory(), roster, fixed).directory;
    const std::set<NodeId> listed = listed_ids(known, known.history.orders.size());
    std::ranges::transform(roster.units, std::inserter(ids, ids.end()), &Unit::id);
    for (const NodeId id : ids) {
        change.labels.push_back(wanted.label_of(id));
        if (!listed.contains(id)) {
            change.unlisted.insert(id);
        }
    }
    order_amendments(coming, change, known.authority, known.roles, known.history);
}

void order_retirements(std::vector<NodeId> ids, const MeshRecords& records, Register& known) {
    const RosterLog coming = coming_roster(records, known);
    for (const NodeId id : ids) {
        if (!all_ids(known).contains(id)) {
            throw InputError(fmt::format("this mesh has no node {}", fmt::underlying(id)));
        }
    }
    std::erase_if(ids, [&](NodeId id) { return coming.holder(id).is_retired; });
    order_retirement(ids, fresh_number(), known.authority, known.roles, known.history, coming.directory());
}

}  // namespace emberline
