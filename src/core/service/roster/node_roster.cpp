#include "core/service/roster/node_roster.h"

#include "core/disk/records.h"
#include "core/entry/address.h"
#include "core/entry/command_body.h"
#include "core/entry/quiet_zones.h"
#include "core/service/roster/migrate/former_targets.h"

namespace emberline {

namespace {

constexpr const char* revision_record = "roster";
constexpr NoticeKey revision_key{.topic = Topic::roster};

bool has_condition_on_targets(const Entry& entry) {
    return entry.if_quiet_since && entry.subject.empty();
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
    revision_ = number_at(recovered.records, revision_record, ~std::uint64_t{0}).value_or(0);
    note_revision(config.directory.revision);
}

void NodeRoster::note_revision(std::uint64_t revision) {
    if (revision > revision_) {
        revision_ = revision;
        writes_.put(revision_record, number_record(revision));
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

void NodeRoster::enter_history() {
    watch_.leave_history();
    chain_.enter_history();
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
    if (!depends_on_roster(entry) || (entry.zone && !entry.by_name && entry.passed_by.empty())) {
        return false;
    }
    const auto was_in_unwatched_zone = [&](NodeId unit) {
        const LogIndex first = std::min(entry.if_quiet_since.value(), entry.index - 1) + 1;
        return std::ranges::any_of(roster.recorded_zones(unit, first, entry.index),
                                   [&](const std::string& zone) { return !watches_zone(entry, zone); });
    };
    const auto has_lost_name = [&](NodeId unit) {
        return roster.has_lost_name(unit, entry.roster_number, entry.index) ||
               (entry.wording && roster.may_have_heir(unit, entry.roster_number, entry.index));
    };
    const auto has_changed = [&](NodeId unit) {
        return !is_left_out(entry, unit) &&
               ((is_reached_by_name(entry, unit) && has_lost_name(unit)) ||
                may_follow_urgent(roster, entry, unit) ||
                (has_condition_on_targets(entry) && was_in_unwatched_zone(unit)));
    };
    return std::ranges::any_of(entry.zone ? roster.members(entry) : entry.targets, has_changed);
}

bool NodeRoster::has_stale_name(const Entry& entry) const {
    return std::ranges::any_of(entry.targets, [&](NodeId unit) {
        return history().has_lost_name(unit, entry.roster_number, entry.index) ||
               history().holder(unit, entry.index).is_retired;
    });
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
           (carried != nullptr ? carried->covers(entry) : history().is_member(unit, entry));
}

// A unit lists itself wherever it may be a member.
LogIndex NodeRoster::known_after(NodeId unit) const {
    if (unit == config_.id) {
        return 0;
    }
    return revision_ > 0 ? history().zones_recorded_after(unit) : history().zones_known_after(unit);
}

bool NodeRoster::doubts(const Entry& entry, NodeId unit) const {
    return entry.zone && !is_left_out(entry, unit) &&
           indexes_of_membership(entry).back() <= known_after(unit);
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
