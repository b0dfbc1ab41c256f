#include "core/service/roster/node_roster.h"

#include "core/service/command/address.h"
#include "core/service/command/command_body.h"
#include "core/service/command/try_tag.h"

namespace emberline {

namespace {

constexpr const char* revision_record = "roster";
constexpr NoticeKey revision_key{.topic = Topic::roster};

bool has_condition_on_targets(const Entry& entry) {
    return entry.if_quiet_since && entry.subject.empty();
}

bool is_left_out(const Entry& entry, NodeId unit) {
    return entry.zone && std::ranges::count(entry.zone->except, unit) > 0;
}

// Any other verdict says more than these.
void lower_verdict(Entry& entry, Verdict verdict) {
    if (entry.verdict == Verdict::applies ||
        (entry.verdict == Verdict::unknown && verdict == Verdict::overridden)) {
        entry.verdict = verdict;
    }
}

// Whether a change of the roster can bear on its targets or its verdict.
bool depends_on_roster(const Entry& entry) {
    return entry.zone || entry.by_name || !entry.passed_by.empty() || has_condition_on_targets(entry);
}

}  // namespace

NodeRoster::NodeRoster(const NodeConfig& config, const Recovered& recovered, Log& log, WriteQueue& writes,
                       GossipStore& gossip)
    : config_(config),
      writes_(writes),
      gossip_(gossip),
      chain_(config, recovered.records, log.entry_store(), writes, gossip),
      watch_(recovered.records, log, chain_, writes, gossip),
      carried_(CarriedZones::open(config, recovered, log.state(), writes)) {
    watch_.note_key(config.orders.key_number);
    if (const auto record = recovered.records.find(revision_record); record != recovered.records.end()) {
        revision_ = BitReader{record->second}.number();
    }
    note_revision(config.directory.revision);
}

void NodeRoster::note_revision(std::uint64_t revision) {
    if (revision > revision_) {
        revision_ = revision;
        BitWriter out;
        out.number(revision);
        writes_.put(revision_record, std::move(out).take());
    }
    if (revision_ > 0) {
        gossip_.post({revision_key, revision_});
    }
}

void NodeRoster::on_entry(LogIndex index, const StoredEntry& entry) {
    chain_.on_entry(index, entry);
    if (may_hold_admin_record(entry.body)) {
        watch_.note_possible_record(index);
    }
}

void NodeRoster::hear(const Notice& notice) {
    if (notice.key == revision_key) {
        note_revision(notice.version);
    } else if (AdminWatch::is_its(notice.key)) {
        watch_.hear(notice);
    } else {
        chain_.hear(notice);
    }
    watch_.step();
}

void NodeRoster::enter_history(ViewNumber history) {
    if (history != chain_.history()) {
        watch_.leave_history();
        chain_.enter_history(history);
    }
}

bool NodeRoster::can_tell(const Entry& entry) const {
    return !watch_.may_lack_some() || !depends_on_roster(entry);
}

// Its console knew the founding roster, so only what records say of a unit counts here.
bool NodeRoster::overrides(const Entry& entry) const {
    const RosterLog& roster = history();
    if (entry.index <= config_.inheritance.entries) {
        return std::ranges::binary_search(config_.former_roster.overridden, entry.index);
    }
    if (!depends_on_roster(entry) || (entry.zone && entry.passed_by.empty())) {
        return false;
    }
    const auto was_in = [&](NodeId unit, LogIndex after, const auto& is_such) {
        const LogIndex first = std::min(after, entry.index - 1) + 1;
        return std::ranges::any_of(roster.recorded_zones(unit, first, entry.index), is_such, code_of);
    };
    const auto has_passed = [&](NameCode zone) { return std::ranges::count(entry.passed_by, zone) > 0; };
    const auto is_unwatched = [&](NameCode zone) { return std::ranges::count(entry.quiet_zones, zone) == 0; };
    // A new member of its zone may have had the urgent command through a founding zone. Unless a record has
    // stated those, relays lack them, and all nodes assume the worst.
    const auto may_follow_urgent = [&](NodeId unit) {
        const LogIndex seen = std::min(roster.index_of(entry.roster_number), entry.index - 1);
        const auto founding = roster.stated_founding_zones(unit, seen + 1, entry.index);
        return was_in(unit, seen, has_passed) ||
               (entry.zone && roster.was_amended(unit, entry.roster_number, entry.index) &&
                (!founding || std::ranges::any_of(*founding, has_passed)));
    };
    const auto has_lost_name = [&](NodeId unit) {
        return roster.has_lost_name(unit, entry.roster_number, entry.index) ||
               (entry.wording && roster.may_have_heir(unit, entry.roster_number, entry.index));
    };
    const auto has_changed = [&](NodeId unit) {
        return !is_left_out(entry, unit) &&
               ((is_reached_by_name(entry, unit) && has_lost_name(unit)) || may_follow_urgent(unit) ||
                (has_condition_on_targets(entry) && was_in(unit, *entry.if_quiet_since, is_unwatched)));
    };
    return std::ranges::any_of(entry.zone ? roster.members(entry.zone->name, entry.index) : entry.targets,
                               has_changed);
}

bool NodeRoster::has_stale_name(const Entry& entry) const {
    return std::ranges::any_of(entry.targets, [&](NodeId unit) {
        return history().has_lost_name(unit, entry.roster_number, entry.index) ||
               history().holder(unit, entry.index).is_retired;
    });
}

// Relays lack the others' founding zones. Those gave the two no common target, so they matter only where the
// later entry alone goes by a record. Unless that states them, any unit may have had the earlier one.
std::optional<bool> NodeRoster::may_share_a_target(const Entry& earlier, const Entry& later) const {
    if (watch_.may_lack_some()) {
        return std::nullopt;
    }
    const RosterLog& roster = history();
    const auto has_both = [&](NodeId unit) {
        const LogIndex recorded_after = roster.zones_recorded_after(unit);
        if (is_left_out(later, unit) || ((earlier.zone || later.zone) && later.index <= recorded_after)) {
            return false;
        }
        if (earlier.zone && earlier.index <= recorded_after) {
            const auto founding = roster.stated_founding_zones(unit, earlier.index, later.index);
            return (later.zone || later.by_name) &&
                   (!founding || (std::ranges::count(*founding, code_of(earlier.zone->name)) > 0 &&
                                  !is_left_out(earlier, unit)));
        }
        return is_target(earlier, unit);
    };
    return std::ranges::any_of(later.zone ? roster.members(later.zone->name, later.index) : later.targets,
                               has_both);
}

void NodeRoster::judge(Entry& entry) const {
    if (!can_tell(entry)) {
        lower_verdict(entry, Verdict::unknown);
    } else if (overrides(entry)) {
        lower_verdict(entry, Verdict::overridden);
    }
    if (!is_target(entry, config_.id)) {
        return;
    }
    if (entry.zone) {
        entry.targets = {config_.id};
    }
    if (const CarriedZones* const carried = carried_at(entry.index)) {
        lower_verdict(entry, carried->verdict_on(entry));
    } else if (entry.zone && entry.index <= history().zones_known_after(config_.id)) {
        lower_verdict(entry, Verdict::unknown);
    }
}

std::optional<StoredEntry> NodeRoster::with_verdict(LogIndex index, StoredEntry stored) const {
    if (Entry entry = open_entry(index, stored); overrides(entry)) {
        if (!stored.verdict && try_tag_of(entry)) {
            return std::nullopt;
        }
        lower_verdict(entry, Verdict::overridden);
        stored.verdict = entry.verdict;
    }
    return stored;
}

const CarriedZones* NodeRoster::carried_at(LogIndex index) const {
    return carried_ && index <= history().zones_recorded_after(config_.id) ? &*carried_ : nullptr;
}

bool NodeRoster::is_target(const Entry& entry, NodeId unit) const {
    if (!entry.zone) {
        return std::ranges::count(entry.targets, unit) > 0;
    }
    const CarriedZones* const carried = unit == config_.id ? carried_at(entry.index) : nullptr;
    return !is_left_out(entry, unit) &&
           (carried != nullptr ? carried->covers(entry)
                               : history().is_member(unit, entry.zone->name, entry.index));
}

// A unit lists itself wherever it may be a member.
LogIndex NodeRoster::known_after(NodeId unit) const {
    if (unit == config_.id) {
        return 0;
    }
    return revision_ > 0 ? history().zones_recorded_after(unit) : history().zones_known_after(unit);
}

bool NodeRoster::doubts(const Entry& entry, NodeId unit) const {
    return entry.zone && !is_left_out(entry, unit) && entry.index <= known_after(unit);
}

std::vector<std::string> NodeRoster::zones_of(NodeId unit) const {
    std::vector<std::string> zones = history().zones(unit, 1, end_of_log);
    if (carried_ && unit == config_.id) {
        std::ranges::copy(carried_->zones(), std::back_inserter(zones));
    }
    return zones;
}

FormerRoster NodeRoster::past(LogIndex entries) const {
    FormerRoster past = history().past(entries);
    past.known_after = watch_.may_lack_some() ? end_of_log : known_after(no_node);
    return past;
}

}  // namespace emberline
