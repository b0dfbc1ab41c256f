#include "core/service/roster/roster_log.h"

#include <algorithm>
#include <utility>

#include "core/base/short_text.h"
#include "core/entry/address.h"
#include "core/service/command/topics.h"
#include "core/service/roster/open_change.h"

namespace emberline {

namespace {

// Up to disk format 3 a roster changed as bundles were carried around, and nothing says when each arrived.
LogIndex known_after(const FoundingRoster& founding) {
    return founding.directory.revision > 0 ? end_of_log
                                           : std::min(founding.former.known_after, founding.inherited);
}

}  // namespace

RosterLog::RosterLog(FoundingRoster founding)
    : directory_(founding.directory),
      former_labels_(std::move(founding.former.labels)),
      only_of_(founding.only_of),
      founding_known_after_(known_after(founding)) {
    for (const NodeId id : founding.ids) {
        histories_[id].is_listed = true;
    }
    const bool has_former = founding.former.known_after < founding.inherited;
    const bool has_former_labels = !former_labels_.until.empty();
    for (const UnitLabel& unit : directory_.units) {
        if (has_former_labels) {  // what those leave out is not known
            former_labels_.until.try_emplace({unit.id, founding.inherited}, UnitLabel{unit.id});
        }
        histories_[unit.id].is_listed = true;
        std::ranges::transform(zone_spellings(unit), std::back_inserter(histories_[unit.id].founding_zones),
                               code_of);
        renew_spells(has_former ? founding.inherited : 0, unit.id);
    }
    for (ZoneSpell& spell : founding.former.spells) {
        std::vector<Spell>& spells = histories_[spell.unit].spells;
        spells.push_back({std::move(spell)});
    }
}

RosterLog::RosterLog(const NodeConfig& config)
    : RosterLog(FoundingRoster{config.directory, config.roster,
                               config.role == Role::relay ? std::optional{config.id} : std::nullopt,
                               config.inheritance.entries, config.former_roster}) {}

bool RosterLog::apply(LogIndex index, const UnitRecord& record) {
    if (record.number != indexes_.size() + 1) {
        return false;
    }
    indexes_.push_back(index);
    for (const NodeId id : record.voided) {
        const Holder old = holder(id);
        set_holder(id, {.incarnation = {old.incarnation.generation},
                        .is_retired = old.is_retired,
                        .since = index,
                        .own_since = record.number});
    }
    for (const auto& [id, key] : record.consoles) {
        const Holder old = holder(id);
        set_holder(id, {.incarnation = old.incarnation,
                        .role = Role::console,
                        .key = key,
                        .since = index,
                        .own_since = old.own_since,
                        .signs_first = old.own_since > 0 && record.salt});
    }
    for (const auto& [id, generation] : record.retired) {
        // One of disk format 4 voids nothing, and spares a unit that its register did not know.
        if (const Holder old = holder(id);
            old.own_since == record.number || generation >= old.incarnation.generation) {
            histories_[id].changes.push_back({record.number, index});
            set_holder(id, {.incarnation = {std::max(generation, old.incarnation.generation)},
                            .is_retired = true,
                            .since = index,
                            .own_since = old.own_since});
        }
    }
    for (const Amendment& amendment : record.amended) {
        const UnitLabel& label = amendment.label;
        if (record.retired.contains(label.id)) {  // it only states the name
            namings_.push_back(
                {.id = label.id, .name = plain_name(label.name), .index = index, .is_retirement = true});
        } else {
            unfinished_.push_back(amendment);
        }
    }
    if (!leaves_change_open(record)) {
        if (record.continues) {
            unfinished_.clear();
        }
        end_change(index, record);
    }
    return true;
}

void RosterLog::end_change(LogIndex index, const UnitRecord& last) {
    number_ = last.number;
    for (Amendment& amendment : std::exchange(unfinished_, {})) {
        if (UnitHistory& history = histories_[amendment.label.id];
            amendment.founding_zones && index < history.stated_at) {
            history.stated_zones = std::move(*amendment.founding_zones);
            history.stated_at = index;
        }
        if (amendment.loses_name) {
            histories_[amendment.label.id].names_lost.push_back({number_, index});
        }
        histories_[amendment.label.id].changes.push_back({number_, index});
        histories_[amendment.label.id].is_listed = true;
        namings_.push_back({amendment.label.id, plain_name(amendment.label.name), index});
        set_label(index, std::move(amendment.label));
    }
    if (!last.restates) {
        return;
    }
    restatements_.push_back({number_, index});
    restated_at_ = restated_at_.value_or(index);
    // Each node's bundle lists other ids, so this must not count as a label, which would bar an enrolment's.
    for (auto& [id, history] : histories_) {
        if (!history.labelled_at) {
            set_label(index, {id});
            history.labelled_at.reset();
        }
    }
}

bool RosterLog::would_count(const Enrolment& enrolment) const {
    const Holder present = holder(enrolment.id);
    return enrolment.own_since == present.own_since &&
           enrolment.incarnation.generation > present.incarnation.generation;
}

bool RosterLog::apply(LogIndex index, const Enrolment& enrolment) {
    if (!would_count(enrolment)) {
        return false;
    }
    const bool was_retired = holder(enrolment.id).is_retired;
    set_holder(enrolment.id, {.incarnation = enrolment.incarnation,
                              .role = enrolment.role,
                              .key = enrolment.key,
                              .since = index,
                              .is_enrolled = true,
                              .own_since = enrolment.own_since,
                              .signs_first = enrolment.role == Role::console});
    if (enrolment.label && !was_retired) {
        added_.insert(enrolment.id);
    }
    if (history_of(enrolment.id).labelled_at) {
        return true;
    }
    if (enrolment.label) {
        // Only a record can take a name away, or no command could say whether its console had seen that.
        UnitLabel label = *enrolment.label;
        namings_.push_back({label.id, plain_name(label.name), index, true});
        if (const std::string name = directory_.label_of(enrolment.id).name; !name.empty()) {
            label.name = name;
        }
        set_label(index, std::move(label));
    } else if (was_retired) {
        // Only a record can put a unit in a zone, or relays could not tell which commands that bears on.
        UnitLabel label = directory_.label_of(enrolment.id);
        label.zones.clear();
        set_label(index, std::move(label));
    }
    return true;
}

void RosterLog::set_holder(NodeId id, const Holder& holder) {
    const bool was_retired = this->holder(id).is_retired;
    histories_[id].holders.push_back(holder);
    histories_[id].is_listed = true;
    if (holder.is_retired != was_retired) {
        renew_spells(holder.since, id);
    }
}

void RosterLog::set_label(LogIndex index, UnitLabel label) {
    const NodeId id = label.id;
    former_labels_.until.try_emplace({id, index}, directory_.label_of(id));
    std::vector<UnitLabel>& units = directory_.units;
    auto place = std::ranges::lower_bound(units, id, {}, &UnitLabel::id);
    if (place != units.end() && place->id == id) {
        place = units.erase(place);
    }
    if (label != UnitLabel{id}) {
        units.insert(place, std::move(label));
    }
    UnitHistory& history = histories_[id];
    history.labelled_at = history.labelled_at.value_or(index);
    renew_spells(index, id);
}

void RosterLog::renew_spells(LogIndex index, NodeId id) {
    UnitHistory& history = histories_[id];
    for (Spell& spell : history.spells) {
        spell.through = std::min(spell.through, index);
    }
    if (holder(id).is_retired) {
        return;
    }
    for (std::string& zone : zone_spellings(directory_.label_of(id))) {
        history.spells.push_back({{id, std::move(zone), index}, history.labelled_at.has_value()});
    }
}

const RosterLog::UnitHistory& RosterLog::history_of(NodeId id) const {
    static const UnitHistory none;
    const auto history = histories_.find(id);
    return history == histories_.end() ? none : history->second;
}

bool RosterLog::is_being_amended(NodeId id) const {
    return std::ranges::any_of(unfinished_, [id](const Amendment& one) { return one.label.id == id; });
}

Holder RosterLog::holder(NodeId id, LogIndex index) const {
    const std::vector<Holder>& holders = history_of(id).holders;
    const auto later = std::ranges::lower_bound(holders, index, {}, &Holder::since);
    return later == holders.begin() ? Holder{} : *std::prev(later);
}

LogIndex RosterLog::index_of(AdminNumber number) const {
    if (number == 0) {
        return 0;
    }
    return number <= indexes_.size() ? indexes_[number - 1] : end_of_log;
}

Standing RosterLog::standing_of(const NodeConfig& config, LogIndex index) const {
    const Holder present = holder(config.id, index);
    const UnitGeneration own = config.incarnation.generation;
    if (present.own_since > config.orders.count) {
        const bool is_by_retirement =
            std::ranges::any_of(history_of(config.id).changes,
                                [&](const Change& change) { return change.number == present.own_since; });
        return is_by_retirement ? Standing::retired : Standing::revoked;
    }
    if (present.own_since < config.orders.own_since || present.incarnation.generation < own) {
        return Standing::awaited;
    }
    if (present.is_retired) {
        return Standing::retired;
    }
    const bool is_this_unit = present.is_enrolled ? present.incarnation == config.incarnation : own == 0;
    return is_this_unit ? Standing::holder : Standing::replaced;
}

std::set<NodeId> RosterLog::retired() const {
    std::set<NodeId> ids;
    for (const auto& [id, history] : histories_) {
        if (!history.holders.empty() && history.holders.back().is_retired) {
            ids.insert(id);
        }
    }
    return ids;
}

std::vector<NodeId> RosterLog::displaced_after(LogIndex index) const {
    std::vector<NodeId> ids;
    for (const auto& [id, history] : histories_) {
        bool has_unit = !added_.contains(id);
        bool is_displaced = false;
        for (const Holder& next : history.holders) {
            is_displaced =
                is_displaced || (has_unit && next.since > index && (next.is_enrolled || next.is_retired));
            // A retirement voids the id first, by the same record.
            has_unit = next.key || (has_unit && !next.is_retired && next.since > index);
        }
        if (is_displaced) {
            ids.push_back(id);
        }
    }
    return ids;
}

std::vector<NodeId> RosterLog::units() const {
    std::vector<NodeId> ids;
    for (const auto& [id, history] : histories_) {
        if (lists(id)) {
            ids.push_back(id);
        }
    }
    return ids;
}

std::vector<NodeId> RosterLog::called(std::string_view name) const {
    std::vector<NodeId> ids = directory_.called(name);
    const auto is_retired = [this](NodeId id) { return holder(id).is_retired; };
    if (!std::ranges::all_of(ids, is_retired)) {
        std::erase_if(ids, is_retired);
    }
    return ids;
}

UnitLabel RosterLog::label_at(NodeId id, LogIndex index) const {
    return former_labels_.at(id, index, directory_);
}

std::vector<NodeId> RosterLog::members(std::string_view zone, LogIndex index) const {
    std::vector<NodeId> ids;
    for (const auto& [id, history] : histories_) {
        if (!history.spells.empty() && is_member(id, zone, index)) {
            ids.push_back(id);
        }
    }
    return ids;
}

bool RosterLog::is_member(NodeId id, std::string_view zone, LogIndex index) const {
    return std::ranges::any_of(history_of(id).spells, [&](const Spell& spell) {
        return spell.lasts_at(index) && spell.zone == zone;
    });
}

std::vector<NodeId> RosterLog::members(const Entry& entry) const {
    std::vector<NodeId> ids = members(entry.zone.value().name, entry.index);
    std::erase_if(ids, [&](NodeId id) { return !is_member(id, entry); });
    return ids;
}

bool RosterLog::is_member(NodeId id, const Entry& entry) const {
    const auto [own, shown] = indexes_of_membership(entry);
    const auto acts_at = [&](LogIndex index) {
        return member_owes_report(label_at(id, index).kind, entry.topic);
    };
    const std::string& zone = entry.zone.value().name;
    // A sender is shown only the members whose kinds have its topic.
    return is_member(id, zone, own) &&
           (shown == own || (is_member(id, zone, shown) && (acts_at(shown) || !acts_at(own))));
}

LogIndex RosterLog::complete_at(std::string_view zone) const {
    LogIndex last = 0;
    for (const auto& [id, history] : histories_) {
        for (const Spell& spell : history.spells) {
            if (spell.zone == zone) {
                last = std::max(last, spell.through == end_of_log ? spell.after : spell.through);
            }
        }
    }
    return last + 1;
}

std::vector<std::string> RosterLog::zones(NodeId id, LogIndex first, LogIndex last) const {
    return zones_within(id, first, last, false);
}

std::vector<std::string> RosterLog::recorded_zones(NodeId id, LogIndex first, LogIndex last) const {
    return zones_within(id, first, last, true);
}

std::vector<std::string> RosterLog::zones_within(NodeId id, LogIndex first, LogIndex last,
                                                 bool only_recorded) const {
    std::set<std::string> zones;
    for (const Spell& spell : history_of(id).spells) {
        if (spell.after < last && spell.through >= first && (spell.is_recorded || !only_recorded)) {
            zones.insert(spell.zone);
        }
    }
    return {zones.begin(), zones.end()};
}

std::optional<std::vector<NameCode>> RosterLog::founding_zones(NodeId id) const {
    const bool is_known = only_of_.value_or(id) == id && founding_known_after_ < end_of_log;
    return is_known ? std::optional{history_of(id).founding_zones} : std::nullopt;
}

std::optional<std::vector<NameCode>> RosterLog::stated_founding_zones(NodeId id, LogIndex at,
                                                                      LogIndex by) const {
    if (history_of(id).stated_at >= by) {
        return std::nullopt;
    }
    const bool has_left = at > zones_recorded_after(id) || holder(id, at).is_retired;
    return has_left ? std::vector<NameCode>{} : history_of(id).stated_zones;
}

LogIndex RosterLog::zones_recorded_after(NodeId id) const {
    return std::min(history_of(id).labelled_at.value_or(end_of_log), restated_at_.value_or(end_of_log));
}

LogIndex RosterLog::zones_known_after(NodeId id) const {
    return std::min(only_of_.value_or(id) == id ? founding_known_after_ : end_of_log,
                    zones_recorded_after(id));
}

// Whoever had not seen a restatement may have had any names at all.
bool RosterLog::has_lost_name(NodeId id, AdminNumber known, LogIndex index) const {
    const auto was_missed = [&](const Change& change) { return change.was_missed(known, index); };
    return std::ranges::any_of(history_of(id).names_lost, was_missed) ||
           std::ranges::any_of(restatements_, was_missed);
}

bool RosterLog::was_amended(NodeId id, AdminNumber known, LogIndex index) const {
    return std::ranges::any_of(history_of(id).changes,
                               [&](const Change& change) { return change.was_missed(known, index); });
}

// A relay lacks the others' founding names, so any name may be one of those. An entry does not say which
// enrolments its console had, so then only those count that follow a retirement which it had missed.
bool RosterLog::may_have_heir(NodeId id, AdminNumber known, LogIndex index) const {
    const Holder retired = holder(id, index);
    if (!retired.is_retired) {
        return false;
    }
    std::optional<std::string> name;
    for (const Naming& naming : namings_) {
        if (naming.id == id && naming.index < index) {
            name = naming.name;
        }
    }
    const LogIndex seen = index_of(known);
    return std::ranges::any_of(namings_, [&](const Naming& naming) {
        if (naming.is_retirement) {
            return false;
        }
        return naming.id != id && naming.index > seen && naming.index < index && !naming.name.empty() &&
               naming.name == name.value_or(naming.name) &&
               (name || !naming.is_enrolment || retired.since > seen);
    });
}

FormerRoster RosterLog::past(LogIndex entries) const {
    FormerRoster past{.known_after = zones_known_after(no_node)};
    for (const auto& [key, label] : former_labels_.until) {
        past.labels.until.try_emplace({label.id, std::min(key.second, entries)}, label);
    }
    for (const auto& [id, history] : histories_) {
        past.labels.until.try_emplace({id, entries}, directory_.label_of(id));
        for (const Spell& spell : history.spells) {
            if (spell.after < std::min(spell.through, entries)) {
                past.spells.push_back({id, spell.zone, spell.after, std::min(spell.through, entries)});
            }
        }
    }
    return past;
}

}  // namespace emberline
