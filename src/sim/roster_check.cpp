#include "sim/roster_check.h"

#include <fmt/format.h>

#include <ranges>
#include <utility>

#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {
namespace {

bool meet(const std::set<NodeId>& some, const std::set<NodeId>& others) {
    return std::ranges::find_first_of(some, others) != some.end();
}

std::set<NodeId> awaited_by(const CommandUpdate& told) {
    std::set<NodeId> awaited;
    for (const Receipt& receipt : told.receipts) {
        if (receipt.state != ReceiptState::cancelled) {
            awaited.insert(receipt.target);
        }
    }
    return awaited;
}

std::set<NodeId> standing_at(std::set<NodeId> targets, const Entry& entry) {
    std::erase_if(targets, [&](NodeId unit) { return is_superseded_at(entry, unit); });
    return targets;
}

}  // namespace

RosterCheck::RosterCheck(const Scenario& scenario, Mesh& mesh) : mesh_(mesh) {
    Roster founding;
    for (const ScenarioNode& node : scenario.nodes) {
        founding.units[node.id].label = node.label;
    }
    log_.push_back({.roster = std::make_shared<Roster>(std::move(founding))});
    mesh.on_entry = [this](NodeId reader, const Entry& entry) { see(reader, entry); };
}

void RosterCheck::see(NodeId reader, const Entry& entry) {
    // Agreement finds forks. Any other hash here is of a history that an order to go on has given up.
    if (entry.index < log_.size() && log_.at(entry.index).entry.hash != entry.hash) {
        log_.resize(entry.index);
    }
    if (entry.index == log_.size()) {
        extend(entry);
    }
    Meaning& meaning = log_.at(entry.index);
    if (meaning.entry.may_be_superseded && !entry.may_be_superseded) {
        meaning.entry = entry;
    }
    require(
        meaning.entry.may_be_superseded ||
            (entry.may_be_superseded ? std::ranges::includes(meaning.entry.superseded_at, entry.superseded_at)
                                     : entry.superseded_at == meaning.entry.superseded_at),
        "nodes agree on where an entry is superseded");
    const bool is_named = std::ranges::count(entry.targets, reader) > 0;
    if (is_named != meaning.targets.contains(reader)) {
        invariant_broken(fmt::format("node {} is wrong that entry {} {} it", fmt::underlying(reader),
                                     entry.index, is_named ? "names" : "does not name"));
    }
    if (entry.verdict != meaning.entry.verdict) {
        invariant_broken(fmt::format("entry {} reads {} at node {}, and {} elsewhere", entry.index,
                                     name_of(entry.verdict, verdict_names), fmt::underlying(reader),
                                     name_of(meaning.entry.verdict, verdict_names)));
    }
}

void RosterCheck::extend(const Entry& entry) {
    Meaning meaning{entry, {entry.targets.begin(), entry.targets.end()}, log_.back().roster};
    if (entry.zone) {
        meaning.targets.clear();
        const auto is_member = [&](NodeId id, const Roster& roster) {
            const auto unit = roster.units.find(id);
            return unit != roster.units.end() && !unit->second.is_retired &&
                   std::ranges::count(unit->second.label.zones, entry.zone->name) > 0;
        };
        const Roster& shown = *log_.at(indexes_of_membership(entry).back() - 1).roster;
        for (const auto& [id, unit] : meaning.roster->units) {
            if (is_member(id, *meaning.roster) && is_member(id, shown) &&
                std::ranges::count(entry.zone->except, id) == 0) {
                meaning.targets.insert(id);
            }
        }
    }
    if (has_admin_mark(entry.payload)) {
        Roster next = *meaning.roster;
        if (const auto record = read_order_as<UnitRecord>(entry.payload);
            record && record->previous == next.last_record) {
            next.last_record = name_of_admin_record(entry.payload);
            apply(*record, next);
        } else if (const auto enrolment = read_order_as<Enrolment>(entry.payload)) {
            apply(*enrolment, next);
        }
        meaning.roster = std::make_shared<Roster>(std::move(next));
    } else if (entry.verdict == Verdict::applies) {
        check_applying(meaning);
    }
    log_.push_back(std::move(meaning));
}

void RosterCheck::apply(const UnitRecord& record, Roster& roster) {
    for (const NodeId id : record.voided) {
        roster.units[id].voided_by = record.number;
    }
    for (const auto& [id, generation] : record.retired) {
        if (Unit& unit = roster.units[id]; unit.voided_by == record.number || generation >= unit.generation) {
            unit.generation = std::max(unit.generation, generation);
            unit.is_retired = true;
        }
    }
    std::ranges::copy(record.amended, std::back_inserter(roster.unfinished));
    if (record.continues && (record.amended.empty() || !record.retired.empty())) {
        roster.unfinished.clear();
    } else if (!record.continues) {
        for (const Amendment& amendment : std::exchange(roster.unfinished, {})) {
            roster.units[amendment.label.id].label = amendment.label;
            roster.units[amendment.label.id].is_relabelled = true;
        }
    }
}

void RosterCheck::apply(const Enrolment& enrolment, Roster& roster) {
    Unit& unit = roster.units[enrolment.id];
    if (enrolment.incarnation.generation > unit.generation && enrolment.own_since == unit.voided_by) {
        unit.generation = enrolment.incarnation.generation;
        if ((std::exchange(unit.is_retired, false) || enrolment.label) &&
            !std::exchange(unit.is_relabelled, true)) {
            const std::string name = unit.label.name;
            unit.label = enrolment.label.value_or(UnitLabel{enrolment.id});
            if (!name.empty()) {
                unit.label.name = name;
            }
        }
    }
}

void RosterCheck::check_applying(const Meaning& meaning) const {
    const Entry& entry = meaning.entry;
    if (const auto name = names_.find(digest_of(entry.payload)); name != names_.end()) {
        require(meaning.roster->units.at(entry.targets.at(0)).label.name == name->second,
                "a command by name applies only to the unit that has that name");
    }
    if (entry.if_quiet_since && entry.subject.empty()) {
        for (LogIndex index = *entry.if_quiet_since + 1; index < entry.index; ++index) {
            require(log_.at(index).entry.verdict != Verdict::applies ||
                        !meet(log_.at(index).targets, meaning.targets),
                    "a condition misses no command that reached its target through a zone");
        }
    }
}

void RosterCheck::check_senders() const {
    std::map<NodeId, std::vector<const Meaning*>> routine;  // by console
    for (const auto& [label, command] : mesh_.submitted()) {
        const CommandUpdate& told = command.progress;
        const LogIndex index = told.index.value_or(log_.size());
        if (!command.accepted_at || index >= log_.size() ||
            digest_of(log_.at(index).entry.payload) != command.digest) {
            continue;
        }
        const Meaning& meaning = log_.at(index);
        const std::set<NodeId> awaited = awaited_by(told);
        const std::set<NodeId> standing = standing_at(meaning.targets, meaning.entry);
        require(awaited == standing || (told.may_be_superseded && std::ranges::includes(awaited, standing)) ||
                    told.verdict == Verdict::forged,
                "a console awaits the receipts of the targets where an entry stands, and no others");
        if (told.verdict && told.verdict != Verdict::forged && told.verdict != meaning.entry.verdict) {
            invariant_broken(fmt::format("entry {} (command {:016x}) reads {}, and console {} says {}", index,
                                         command.digest, name_of(meaning.entry.verdict, verdict_names),
                                         fmt::underlying(command.console),
                                         name_of(*told.verdict, verdict_names)));
        }
        require(told.verdict || told.is_conditional || meaning.entry.verdict != Verdict::overridden,
                "a sender is told that the roster has overridden its command");
        if (meaning.entry.verdict != Verdict::applies || told.is_repeat || command.is_repeated) {
            continue;  // it was given when another try was
        }
        if (!command.is_urgent) {
            routine[command.console].push_back(&meaning);
            continue;
        }
        for (const Meaning* const older : routine[command.console]) {
            if (older->entry.index > index && older->entry.topic == meaning.entry.topic &&
                meet(standing_at(older->targets, older->entry), standing)) {
                invariant_broken(
                    fmt::format("entry {} (command {:016x}) is older than urgent entry {} (command {:016x}), "
                                "and follows it at a unit",
                                older->entry.index, digest_of(older->entry.payload), index, command.digest));
            }
        }
    }
}

bool RosterCheck::has_seen_name_lost() const {
    return std::ranges::any_of(log_, [](const Meaning& meaning) {
        return meaning.entry.by_name && !meaning.entry.if_quiet_since &&
               meaning.entry.verdict == Verdict::overridden;
    });
}

}  // namespace emberline
