#include "core/service/read/judge.h"

namespace emberline::service {

namespace {

// Commands to its id are for another once it has lost that. If it has never held it, all were.
bool has_lost_id(const RosterLog& roster, const NodeConfig& config, LogIndex index) {
    if (const Standing then = roster.standing_of(config, index); then != Standing::awaited) {
        return has_ended(then);
    }
    LogIndex later = end_of_log;
    while (has_ended(roster.standing_of(config, later)) && roster.holder(config.id, later).since > 0) {
        later = roster.holder(config.id, later).since;
    }
    return later != end_of_log && roster.standing_of(config, later) == Standing::awaited;
}

}  // namespace

Reading Judge::read(Instant now, LogIndex index, const Interest& interest) const {
    const NodeId self = from_.config.id;
    std::optional<Entry> entry = from_.log.entry(index);
    if (!entry) {
        return NotYet::missing;
    }
    if (is_running() && !from_.roster.can_tell(*entry)) {
        return NotYet::lacks_context;
    }
    from_.roster.judge(*entry);
    if (interest.filter.doubts(*entry, from_.roster)) {
        return Filtered::cannot_tell;
    }
    if ((interest.filter.unit == self && has_lost_id(from_.roster.history(), from_.config, index)) ||
        !interest.filter.matches(*entry, from_.roster)) {
        return Filtered::out;
    }
    const Verdict verdict = entry->verdict;
    if (interest.effort == Effort::none) {
        entry->may_be_superseded = entry->span.has_value();
    } else if (!judge_standing(*entry, interest.filter.unit.value_or(self), interest.effort)) {
        return NotYet::judging;
    }
    if (entry->verdict != verdict && interest.may_wait && may_await_refill(*entry)) {
        return NotYet::lacks_context;
    }
    if (interest.filter.unit && is_superseded_at(*entry, *interest.filter.unit)) {
        entry->verdict = Verdict::superseded;
    }
    const bool wants_proof =
        interest.proves_all || entry->console == self || std::ranges::count(entry->targets, self) > 0;
    std::optional<ProofCheck> check = wants_proof ? proof_check(*entry) : Finding::unproven;
    if (!check && lacks_pack_for_good(now, *entry)) {
        check = Finding::unknown;
    } else if (!check) {
        return NotYet::lacks_context;
    }
    entry->awaits_proof = entry->verdict == Verdict::applies && !is_superseded_at(*entry, self) &&
                          from_.verifier.late_proofs().mac_of(*entry) == LateProofs::Mac::awaited &&
                          run_check(*check) == Finding::unproven;
    if (entry->awaits_proof && interest.may_wait && interest.filter.unit == self &&
        from_.proof_wait != nullptr && from_.proof_wait->holds_back(*entry)) {
        return NotYet::awaits_proof;
    }
    const Freshness age = freshness(now, *entry);
    return Delivery{std::move(*entry), std::move(*check), age};
}

// Its signature covers an entry that nobody may have any more, and that must not hold up the later commands.
bool Judge::lacks_pack_for_good(Instant now, const Entry& entry) const {
    constexpr Duration patience = std::chrono::seconds{60};
    const std::optional<Instant> since =
        from_.refill_stood_since != nullptr ? *from_.refill_stood_since : std::nullopt;
    return since && now - *since >= patience && !from_.verifier.is_looking() &&
           !from_.verifier.check_of(entry, from_.log);
}

// An application gives up for good what reads `unknown`. But an entry that every log has lost must not hold
// up the later commands.
bool Judge::may_await_refill(const Entry& entry) const {
    constexpr Stamp patience = std::chrono::seconds{20} / stamp_tick;
    const std::optional<StoredEntry> newest = from_.log.entry_store().peek(from_.log.tip().index);
    return is_running() && from_.log.first_missing().value_or(entry.index) < entry.index && newest &&
           newest->stamp < entry.stamp + patience;
}

bool Judge::judge_standing(Entry& entry, NodeId unit, Effort effort) const {
    const Verdict verdict = entry.verdict;
    if (verdict == Verdict::applies && entry.index > from_.log.state().judged.index) {
        entry.verdict = Verdict::unknown;  // it may yet prove a repeat
    }
    const std::optional<std::vector<NodeId>> unsure = standings_.judge(entry, effort == Effort::of_batch);
    entry.verdict = !unsure || std::ranges::count(*unsure, unit) > 0 ? Verdict::unknown : verdict;
    return unsure.has_value();
}

Freshness Judge::freshness(Instant now, const Entry& entry) const {
    if (entry.index <= from_.config.inheritance.entries) {
        // Its stamp is in another mesh's time, but is older than any folder of this one.
        return without_upper_bound(entry,
                                   {.age_min = is_running() ? from_.installation.age_min() : Duration{}});
    }
    Freshness freshness = is_running() ? from_.gauge_age(now, entry) : without_upper_bound(entry);
    // An ordinary repair may refill the newest entry at once, and nothing supersedes that one.
    const LogIndex first_live = std::min(from_.log.first_live(), from_.log.tip().index);
    freshness.catch_up = freshness.catch_up || entry.index < first_live;
    // A spare may have been on, out of reach, while the old unit still served.
    const bool was_anothers =
        may_follow_another(from_.config) && entry.index < from_.log.first_live() &&
        from_.roster.history().standing_of(from_.config, entry.index) == Standing::awaited;
    freshness.before_installation = was_anothers || from_.installation.is_after(entry);
    freshness.is_surely_before_installation =
        freshness.before_installation && from_.installation.is_surely_younger_than(now, freshness.age_min);
    return freshness;
}

// An application passes over for good what is not authenticated, so a proof that fails while an admin record
// may be missing must hold its reader up. Only in that spell is the arithmetic done here.
std::optional<ProofCheck> Judge::proof_check(const Entry& entry) const {
    std::optional<ProofCheck> check = from_.verifier.check_of(entry, from_.log);
    if (check && is_running() && from_.roster.watch().may_lack_some()) {
        check = run_check(*check);
        if (std::get<Finding>(*check) == Finding::unknown) {
            return std::nullopt;
        }
    }
    return check;
}

}  // namespace emberline::service
