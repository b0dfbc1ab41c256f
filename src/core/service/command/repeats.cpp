#include "core/service/command/repeats.h"

#include <ranges>

#include "core/base/short_text.h"
#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"
#include "core/service/command/migrate/former_verdicts.h"
#include "core/service/command/standing.h"

namespace emberline {

namespace {

using Kind = EarlierTry::Kind;

bool has_token(const Entry& entry) {
    return entry.giver && entry.giver->is_token;
}

// A forger can copy a tag, so the rest must match too. But a retry may have read its condition anew.
bool have_same_words(const Entry& one, const Entry& other) {
    const auto zone_of = [](const Entry& entry) { return entry.zone ? entry.zone->name : ""; };
    return one.payload == other.payload &&
           (!has_token(one) || !has_token(other) || one.giver == other.giver) &&
           one.if_quiet_since.has_value() == other.if_quiet_since.has_value() &&
           zone_of(one) == zone_of(other) && one.targets.empty() == other.targets.empty() &&
           (one.subject == other.subject || subject_name(one.subject) == subject_name(other.subject));
}

// Anyone with the mesh's key can unpack a signed broadcast into one that is too long to need a signature.
bool has_shed_its_proof(const Entry& first, const Entry& later) {
    return first.proof.kind == ProofKind::none && later.proof.kind != ProofKind::none &&
           payload_on_air(first).size() > payload_on_air(later).size();
}

// Two tries differ in their targets if the roster has changed in between, or an earlier release overtook one.
Kind as_try_of(const Entry& later, const TryTag& tag, const Entry& first,
               const Repeats::NameJudge& has_stale_name) {
    const std::optional<TryTag> first_tag = try_tag_of(first);
    if (!first_tag || !have_same_hash(*first_tag, tag) || !have_same_words(first, later) ||
        (tag.demands_proof && first.proof.kind == ProofKind::none) || has_shed_its_proof(first, later)) {
        return Kind::none;
    }
    if (std::ranges::includes(first.targets, later.targets)) {
        return Kind::logged;
    }
    if (first.proof.kind == ProofKind::macs) {
        // A new target cannot check those. A forger copies a tag on its way, after its console has looked.
        // Disk format 4 took equal numbers for equal rosters, which an enrolment or a successor belies.
        if (!first.by_name || !later.by_name ||
            (!later.wording && first.roster_number == later.roster_number)) {
            return Kind::none;
        }
        // If a name has truly moved between the two, one of them has missed that.
        return !tag.is_checked || has_stale_name(first) || has_stale_name(later) ? Kind::logged
                                                                                 : Kind::unknown;
    }
    return first_tag->is_remainder || later.by_name || (!tag.is_short && !first_tag->is_short) ? Kind::logged
                                                                                               : Kind::none;
}

}  // namespace

Repeats::Repeats(const LogState& log, Reader read, TryIndex index)
    : log_(log), read_(std::move(read)), index_(std::move(index)) {}

bool Repeats::judge(const Entry& entry, StoredEntry& stored) const {
    const EarlierTry earlier = earlier_try(entry);
    const bool is_repeat = earlier.kind == Kind::logged || earlier.kind == Kind::cancelled;
    stored.repeat_of = is_repeat ? std::optional{earlier.index} : std::nullopt;
    stored.verdict.reset();
    const Kind passing =
        earlier.kind == Kind::none ? former_passing(*this, entry, share_a_target_) : Kind::none;
    if (earlier.kind == Kind::unknown || passing == Kind::unknown) {
        stored.verdict = Verdict::unknown;
    } else if (try_tag_of(entry)) {
        stored.verdict = passing == Kind::cancelled ? Verdict::overridden : Verdict::applies;
    }
    return earlier.kind != Kind::not_yet && passing != Kind::not_yet;
}

bool Repeats::judge_next(const Entry& entry, StoredEntry& stored) {
    if (!judge(entry, stored)) {
        return false;
    }
    if (stored.repeat_of) {
        return true;  // so it cancels nothing
    }
    if (const std::optional<TryTag> tag = try_tag_of(entry)) {
        // Each forged copy in the index would cost every later one the check of a signature.
        const TryMark mark = mark_of(shortened(*tag), entry.payload);
        if (index_.find(mark, entry.index).empty() || if_sound(entry, Kind::logged) != Kind::none) {
            index_.add(mark, entry.index);
        }
    }
    for (const TryMark mark : former_marks_in(entry)) {
        index_.add(mark, entry.index);
    }
    return true;
}

EarlierTry Repeats::earlier_try(const Entry& entry) const {
    const std::optional<TryTag> tag = try_tag_of(entry);
    if (!tag || has_admin_mark(entry.payload)) {
        return {};
    }
    EarlierTry earlier = first_of(entry, *tag);
    if (earlier.kind == Kind::none) {
        earlier.kind = former_cancellation(*this, entry);
    }
    if (earlier.kind == Kind::none && log_.base.index > 0 &&
        entry.index <= log_.base.index + tries_last_entries && !has_no_skipped_try(entry)) {
        earlier.kind = Kind::unknown;
    }
    return earlier;
}

// Its console had all the entries that this node gave up, or its giver says that it is newer than those.
bool Repeats::has_no_skipped_try(const Entry& entry) const {
    std::optional<Stamp> bound = log_.base_bound;
    if (const LogIndex first = log_.base.index + 1; !bound && first < entry.index) {
        const std::optional<StoredEntry> kept = read_(first);
        bound = kept ? std::optional{kept->stamp} : std::nullopt;
    }
    return bound && ((try_tag_of(entry).value().is_checked && checked_through(entry) >= *bound) ||
                     (has_token(entry) && is_given_after(entry, *bound)));
}

// Entries that were ordered a moment ago are not judged yet, so it reads those.
EarlierTry Repeats::before_sending(Entry entry) const {
    constexpr LogIndex unjudged_max = 256;
    entry.index = log_.judged.index + 1;
    const EarlierTry earlier = earlier_try(entry);
    for (LogIndex index = entry.index; earlier.kind == Kind::none && index <= log_.tip.index; ++index) {
        const std::optional<StoredEntry> stored =
            log_.tip.index - index < unjudged_max ? read_(index) : std::nullopt;
        const Entry other = stored ? open_entry(index, *stored) : Entry{};
        const std::optional<TryTag> tag = try_tag_of(other);
        if (!stored || (tag && have_same_hash(*tag, try_tag_of(entry).value()))) {
            return {Kind::unknown, other.index};
        }
    }
    return earlier;
}

EarlierTry Repeats::first_of(const Entry& entry, const TryTag& tag) const {
    return search(mark_of(shortened(tag), entry.payload), entry.index, [&](const Entry& first) {
        return if_sound(first, as_try_of(entry, tag, first, has_stale_name_));
    });
}

EarlierTry Repeats::search(TryMark mark, LogIndex end, const Weigher& weigh) const {
    for (const LogIndex index : index_.find(mark, end)) {
        const std::optional<StoredEntry> stored = read_(index);
        if (!stored && index > log_.base.index) {
            return {Kind::not_yet, index};
        }
        if (const Kind kind = stored ? weigh(open_entry(index, *stored)) : Kind::none; kind != Kind::none) {
            return {kind, index};
        }
    }
    return {};
}

bool Repeats::may_be_repeat(const Entry& entry) const {
    const std::optional<StoredEntry> stored = log_.base.index > 0 ? read_(entry.index) : std::nullopt;
    return stored && stored->stamp == entry.stamp && stored->verdict == Verdict::unknown;
}

Kind Repeats::if_sound(const Entry& entry, Kind kind) const {
    if (kind == Kind::none) {
        return kind;
    }
    const std::optional<ProofCheck> check =
        entry.index > log_.base.index ? judge_proof_(entry) : Finding::unknown;
    if (!check) {
        return Kind::not_yet;
    }
    const Finding finding = run_check(*check);
    if (finding == Finding::forged) {
        return Kind::none;
    }
    return finding == Finding::unknown ? Kind::unknown : kind;
}

}  // namespace emberline
