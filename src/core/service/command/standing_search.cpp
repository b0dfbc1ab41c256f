#include "core/service/command/standing_search.h"

#include <utility>

#include "core/entry/try_tag.h"
#include "core/service/command/topics.h"

namespace emberline {

namespace {

constexpr std::size_t lookups_per_read = 16;
constexpr std::size_t comparisons_per_read = 256;

bool are_tries_of_one(const Entry& entry, const Entry& other) {
    const std::optional<TryTag> tag = try_tag_of(entry);
    const std::optional<TryTag> other_tag = try_tag_of(other);
    return tag && other_tag && have_same_hash(*tag, *other_tag);
}

// A call-off asks for no position, so it stands in the way of nothing but what it calls off.
bool contends_with(const Entry& entry, const Entry& other) {
    if (other.topic != entry.topic) {
        return false;
    }
    const std::string text{other.payload.begin(), other.payload.end()};
    return !is_call_off(other.topic, text) ||
           remark_in(text) == remark_in(std::string{entry.payload.begin(), entry.payload.end()});
}

// A new incident stands everywhere, as an urgent command that was given at its stamp. No other rival lacks
// targets.
bool is_incident(const Entry& rival) {
    return !rival.zone && rival.targets.empty();
}

UnitList listed_in(const Entry& entry) {
    std::vector<NodeId> units = entry.targets;
    std::ranges::sort(units);
    return UnitList{std::move(units)};
}

}  // namespace

StandingSearch::StandingSearch(const Past& past, Memory memory, Entry entry)
    : past_(past), memory_(std::move(memory)), entry_(std::move(entry)), seeks_any_rival_(entry_.zone) {
    begin_walk(entry_.index, seeks_any_rival_ ? UnitList{{no_node}} : listed_in(entry_));
}

std::size_t StandingSearch::step() {
    work_ = 1;
    const Entry* const entry = walker();
    if (entry == nullptr) {  // the disk has lost it since, as the walk that needs it will find
        walks_.pop_back();
        forget_walker();
    } else if (seeks_any_rival_ && !walks_.back().doubted.empty()) {
        seeks_any_rival_ = false;
        walks_.clear();
        begin_walk(entry_.index, UnitList{past_.members(entry_)});
        result_.lacks_members = !past_.knows_all_members(entry_);
        result_.basis = result_.lacks_members ? knowledge() : std::nullopt;
        work_ += walks_.back().open.size() / lookups_per_read;
    } else if (walks_.back().open.empty()) {
        end_walk(*entry);
    } else {
        const auto [index, units] = next_stop(*entry);
        index == 0 ? close(units) : meet(*entry, index, units);
    }
    return work_;
}

const Entry* StandingSearch::walker() {
    if (walks_.size() == 1) {
        return &entry_;
    }
    if (!walker_) {
        walker_ = past_.read(walks_.back().index);
        ++work_;
    }
    return walker_ ? &*walker_ : nullptr;
}

std::pair<LogIndex, UnitList> StandingSearch::next_stop(const Entry& entry) {
    const Walk& walk = walks_.back();
    const LogIndex of_all = std::max(past_.last_before(walk.before, key_of_admin_records),
                                     past_.last_before(walk.before, key_to_many(entry)));
    const LogIndex of_any = past_.last_before(walk.before, key_to_any(entry));
    if (of_any <= of_all || seeks_any_rival_) {
        return {std::max(of_all, of_any), walk.open};
    }
    LogIndex index = of_all;
    std::vector<NodeId> units;
    for (const NodeId unit : walk.open.ids()) {
        LogIndex& stop = own_stops_.try_emplace(unit, walk.before).first->second;
        if (stop >= walk.before) {
            stop = past_.last_before(walk.before, key_to_unit(entry, unit));
        }
        if (stop > index) {
            index = stop;
            units.clear();
        }
        if (stop == index) {
            units.push_back(unit);
        }
    }
    work_ += walk.open.size() / lookups_per_read;
    return {index, index == of_all ? walk.open : walk.open.part(std::move(units))};
}

void StandingSearch::meet(const Entry& entry, LogIndex index, const UnitList& units) {
    std::optional<Entry> other = past_.read(index);
    if (!other) {
        const std::optional<Stamp> bound = past_.stamp_bound(index);
        doubt(bound && is_given_after(entry, *bound) ? UnitList{} : units);
        close(units);
        return;
    }
    // No span ends after its stamp. Stamps go back only where a mesh has inherited another's log.
    if (is_given_after(entry, other->stamp) || other->stamp > entry.stamp) {
        close(units);
        return;
    }
    if (!other->span && past_.begins_incident(*other)) {
        const Stamp stamp = other->stamp;
        other = Entry{.index = index, .stamp = stamp, .span = Span{stamp, stamp}, .urgent = true};
    }
    const bool is_of_topic = can_supersede(*other) && (is_incident(*other) || contends_with(entry, *other));
    if (is_of_topic && may_apply(*other) && !may_follow(entry, *other)) {
        if (!are_tries_of_one(entry, *other)) {
            if (!meet_rival(*other, units)) {
                return;
            }
        } else if (entry.verdict != Verdict::applies || other->verdict != Verdict::applies) {
            // Both apply only if the first is forged, as a revoked console's is. That must not bar the true
            // one.
            doubt(units);
        }
    }
    walks_.back().before = index;
    if (walks_.size() == 1) {
        rivals_.erase(rivals_.lower_bound(index), rivals_.end());
    }
}

StandingSearch::Reach StandingSearch::reach_of(const Entry& rival, const UnitList& units) {
    if (!rival.zone) {
        work_ += units.size() / comparisons_per_read;
        return {is_incident(rival) ? units : units & listed_in(rival)};
    }
    LastOfZone& last = zones_[rival.zone->name];
    if (last.rival.index > rival.index && (units - last.asked).empty() &&
        past_.reach_alike(rival, last.rival)) {
        work_ += units.size() / comparisons_per_read;
        return {units & last.reach.members, units & last.reach.unknown};
    }
    std::vector<NodeId> members;
    std::vector<NodeId> unknown;
    for (const NodeId unit : units.ids()) {
        if (const std::optional<bool> reaches = past_.reaches(rival, unit); reaches != false) {
            (reaches.has_value() ? members : unknown).push_back(unit);
        }
    }
    work_ += units.size() / lookups_per_read;
    if (!unknown.empty() && !result_.basis) {
        result_.basis = knowledge();  // this is used again
    }
    last = {rival, units, {units.part(std::move(members)), units.part(std::move(unknown))}};
    return last.reach;
}

bool StandingSearch::meet_rival(const Entry& rival, const UnitList& units) {
    if (seeks_any_rival_) {
        walks_.back().doubted = units;
        return true;
    }
    auto [reached, in_doubt] = reach_of(rival, units);
    if (rival.verdict != Verdict::applies) {
        in_doubt = in_doubt | std::exchange(reached, {});
    }
    // A second doubt adds nothing, so a relay that lacks the zones judges one such rival, and not each.
    const UnitList wanted = reached | (in_doubt - walks_.back().doubted);
    if (wanted.empty()) {
        return true;
    }
    const auto [known, is_new] = rivals_.try_emplace(rival.index);
    if (is_new) {
        known->second = is_incident(rival) ? UnitFates{} : memory_.recall(rival);
    }
    const UnitFates fates = is_incident(rival) ? UnitFates{.stands = wanted} : known->second;
    if (UnitList unjudged = wanted - fates.stands - fates.superseded - fates.unsure; !unjudged.empty()) {
        begin_walk(rival.index, std::move(unjudged));
        walker_ = rival;
        return false;
    }
    const UnitList lost = reached & fates.stands;
    doubt(wanted - lost - fates.superseded);
    Walk& walk = walks_.back();
    walk.open = walk.open - lost;
    walk.fates.superseded = walk.fates.superseded | lost;
    if (walks_.size() == 1 && !lost.empty()) {
        result_.winners.insert(rival.index);
    }
    return true;
}

void StandingSearch::doubt(const UnitList& units) {
    walks_.back().doubted = walks_.back().doubted | units;
    if (!units.empty() && !result_.basis) {
        result_.basis = knowledge();
    }
}

void StandingSearch::close(const UnitList& units) {
    Walk& walk = walks_.back();
    walk.fates.add({.stands = units - walk.doubted, .unsure = units & walk.doubted});
    walk.open = walk.open - units;
}

void StandingSearch::begin_walk(LogIndex index, UnitList units) {
    walks_.push_back({.index = index, .before = index, .open = std::move(units)});
    forget_walker();
}

void StandingSearch::end_walk(const Entry& entry) {
    const UnitFates fates = std::move(walks_.back().fates);
    walks_.pop_back();
    if (!walks_.empty()) {
        UnitFates& known = rivals_[entry.index];
        known.add(fates);
        memory_.keep(entry, known, result_.basis);
    } else if (!seeks_any_rival_) {
        result_.fates = fates;
        if (entry.verdict == Verdict::applies) {  // or it may fare otherwise as a rival
            memory_.keep(entry, fates, result_.basis);
        }
    }
    forget_walker();
}

void StandingSearch::forget_walker() {
    walker_.reset();
    own_stops_.clear();
}

}  // namespace emberline
