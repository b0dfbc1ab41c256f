#include "core/service/read/known_past.h"

#include <xxhash.h>

#include "core/entry/command_body.h"

namespace emberline::service {

// The stamps of inherited entries mean nothing to this mesh's, for which the last one stands for them all.
LogIndex KnownPast::last_before(LogIndex index, StandingKey key) const {
    const LogIndex last = log_.last_filed_before(index, key);
    const LogIndex inherited = config_.inheritance.entries;
    return index > inherited ? std::max(last, inherited) : last;
}

std::optional<Entry> KnownPast::read(LogIndex index) const {
    if (index == config_.inheritance.entries) {  // a successor begins an incident, at its time 0
        return Entry{.index = index, .span = Span{0, 0}, .urgent = true};
    }
    if (index <= log_.unfiled_through()) {
        return std::nullopt;
    }
    std::optional<Entry> entry = log_.entry(index);
    if (!entry) {
        const std::optional<StoredEntry> stored = log_.entry_store().read(index);
        if (!stored) {
            return std::nullopt;
        }
        entry = open_entry(index, *stored);
        if (!stored->verdict && (entry->if_quiet_since || entry->retry_tag)) {
            entry->verdict = Verdict::unknown;
        }
    }
    roster_.judge(*entry);
    return entry;
}

std::optional<Stamp> KnownPast::stamp_bound(LogIndex index) const {
    return log_.stamp_bound(index);
}

std::optional<bool> KnownPast::reaches(const Entry& entry, NodeId unit) const {
    if (entry.zone && (!roster_.can_tell(entry) || roster_.doubts(entry, unit))) {
        return std::nullopt;
    }
    return roster_.is_target(entry, unit);
}

// Only an admin record changes the roster.
bool KnownPast::reach_alike(const Entry& earlier, const Entry& later) const {
    const ZoneAddress& zone = earlier.zone.value();
    const LogIndex first =
        std::min(indexes_of_membership(earlier).back(), indexes_of_membership(later).back());
    return zone.name == later.zone.value().name && zone.except == later.zone.value().except &&
           earlier.topic == later.topic && !roster_.was_carried_zones() &&
           first > config_.inheritance.entries && last_before(later.index, key_of_admin_records) < first;
}

std::vector<NodeId> KnownPast::members(const Entry& entry) const {
    std::vector<NodeId> units = roster_.history().members(entry);
    std::erase_if(units, [&](NodeId unit) { return unit == config_.id || reaches(entry, unit) != true; });
    if (roster_.is_target(entry, config_.id)) {
        units.insert(std::ranges::lower_bound(units, config_.id), config_.id);
    }
    return units;
}

bool KnownPast::knows_all_members(const Entry& entry) const {
    return reaches(entry, no_node).has_value();
}

bool KnownPast::begins_incident(const Entry& entry) const {
    return emberline::begins_incident(config_.credentials.authority, entry.index, entry.payload);
}

// A refill of later entries must not keep voiding a long search.
std::uint64_t KnownPast::knowledge(LogIndex through) const {
    const LogState& state = log_.state();
    std::vector<std::uint64_t> facts{log_.verdicts_renewed(),
                                     log_.unfiled_through(),
                                     std::min(state.judged.index, through),
                                     roster_.watch().may_lack_some() ? 1U : 0U,
                                     roster_.revision(),
                                     roster_.chain().digest_through(end_of_log)};
    for (const IndexRange gap : state.gaps.ranges()) {
        if (gap.first <= through) {
            facts.insert(facts.end(), {gap.first, gap.last});
        }
    }
    return XXH3_64bits(facts.data(), facts.size() * sizeof(std::uint64_t));
}

}  // namespace emberline::service
