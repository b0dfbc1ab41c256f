#include "core/service/command/repeats.h"

#include <ranges>

#include "core/base/short_text.h"
#include "core/service/admin/admin_record.h"
#include "core/service/command/command_body.h"
#include "core/service/command/command_pack.h"
#include "core/service/command/countermand.h"

namespace emberline {

namespace {

using Kind = EarlierTry::Kind;

constexpr int list_depth_max = 2;  // enough for the marks of a full queue

std::vector<TryMark> marks_in(const Entry& entry) {
    if (is_lone_countermand(entry.payload)) {
        return countermand_in(entry).overtaken;
    }
    return entry.overtaken.empty() ? marks_in_list(entry.payload) : entry.overtaken;
}

// A forger can copy a tag, so the rest must match too. But a retry may have read its condition anew.
bool have_same_words(const Entry& one, const Entry& other) {
    const auto zone_of = [](const Entry& entry) { return entry.zone ? entry.zone->name : ""; };
    return one.payload == other.payload &&
           one.if_quiet_since.has_value() == other.if_quiet_since.has_value() &&
           zone_of(one) == zone_of(other) && one.targets.empty() == other.targets.empty() &&
           (one.subject == other.subject || subject_name(one.subject) == subject_name(other.subject));
}

// Anyone with the mesh's key can unpack a signed broadcast into one that is too long to need a signature.
bool has_shed_its_proof(const Entry& first, const Entry& later) {
    return first.proof.kind == ProofKind::none && later.proof.kind != ProofKind::none &&
           payload_on_air(first).size() > payload_on_air(later).size();
}

// Two tries differ in their targets if one was overtaken, or the roster has changed in between.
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
        // Release 3.0.0 took equal numbers for equal rosters, which an enrolment or a successor belies.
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

// Nothing for a command that no urgent one can pass.
std::optional<TryMark> passing_mark_of(const Entry& entry) {
    const std::optional<TryTag> tag = try_tag_of(entry);
    if (!tag || (!entry.zone && entry.targets.empty())) {
        return std::nullopt;
    }
    return passing_mark(mark_of(*tag, entry.payload));
}

// It has the same tag, or names that.
bool may_decide(const Entry& other, const Entry& entry) {
    const TryTag tag = try_tag_of(entry).value();
    const std::optional<TryTag> other_tag = try_tag_of(other);
    const auto names_it = [own = mark_of(tag, entry.payload)](TryMark mark) {
        return mark == own || mark == passing_mark(own);
    };
    return (other_tag && have_same_hash(*other_tag, tag)) || std::ranges::any_of(marks_in(other), names_it);
}

// A repeat cancels nothing, and a node that started late may not know whether the urgent entry is one. Its
// console keeps clear of that entry all the same, before it has stamped its own.
Kind effect_of(const Entry& urgent, const Entry& later, const LogState& log, const Repeats::Reader& read) {
    const std::optional<StoredEntry> stored =
        log.base.index > 0 && later.stamp > 0 ? read(urgent.index) : std::nullopt;
    return stored && stored->stamp == urgent.stamp && stored->verdict == Verdict::unknown ? Kind::unknown
                                                                                          : Kind::cancelled;
}

}  // namespace

Repeats::Repeats(const LogState& log, Reader read, TryIndex index)
    : log_(log), read_(std::move(read)), index_(std::move(index)) {}

bool Repeats::judge(const Entry& entry, StoredEntry& stored) const {
    const EarlierTry earlier = earlier_try(entry);
    const bool is_repeat = earlier.kind == Kind::logged || earlier.kind == Kind::cancelled;
    stored.repeat_of = is_repeat ? std::optional{earlier.index} : std::nullopt;
    stored.verdict.reset();
    const Kind passing = earlier.kind == Kind::none ? passing_of(entry) : Kind::none;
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
    } else if (entry.retry_tag) {
        index_.add(stem_of(*entry.retry_tag), entry.index);
    }
    for (const TryMark mark : marks_in(entry)) {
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
    if (earlier.kind == Kind::none && (entry.zone || !entry.targets.empty())) {
        earlier.kind = cancellation_of(entry, *tag);
    }
    for (const Yields when : {Yields::unless_earlier, Yields::if_later}) {
        if (earlier.kind == Kind::none && entry.stamp > 0) {
            earlier.kind = yielding_of(entry, when);
        }
    }
    if (earlier.kind == Kind::none && log_.base.index > 0 &&
        entry.index <= log_.base.index + tries_last_entries && !(tag->is_checked && covers_base(entry))) {
        earlier.kind = Kind::unknown;
    }
    return earlier;
}

// Whether its console had all the entries that this node gave up.
bool Repeats::covers_base(const Entry& entry) const {
    if (log_.base_bound) {
        return checked_through(entry) >= *log_.base_bound;
    }
    const LogIndex first = log_.base.index + 1;
    const std::optional<StoredEntry> kept = first < entry.index ? read_(first) : std::nullopt;
    return kept && checked_through(entry) >= kept->stamp;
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
        if (!stored || may_decide(other, entry)) {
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

// What is left of a command goes after the urgent entry that named it, and must not be taken for its retry.
Kind Repeats::cancellation_of(const Entry& entry, const TryTag& tag) const {
    return search_urgent(mark_of(tag, entry.payload), entry.index, [&](const Entry& countermand) {
        const bool is_spared = keeps_clear_of(entry, countermand);
        return is_spared ? Kind::none : effect_of(countermand, entry, log_, read_);
    });
}

std::vector<Entry> Repeats::countermands_of(TryMark mark) const {
    std::vector<Entry> found;
    const auto collect = [&](const Entry& countermand) {
        const bool is_new = std::ranges::count(found, countermand) == 0;
        if (is_new) {
            found.push_back(countermand);
        }
        return is_new ? Kind::cancelled : Kind::none;
    };
    // Each search passes over the forged ones, and ends at the next that is not.
    std::vector<Entry> sound;
    while (search_urgent(mark, log_.judged.index + 1, collect) == Kind::cancelled) {
        sound.push_back(found.back());
    }
    return sound;
}

std::vector<Entry> Repeats::urgent_since(KeyDate date) const {
    std::vector<Entry> found;
    for (const LogIndex index : index_.find(dating_marks(date).front(), log_.judged.index + 1)) {
        const std::optional<StoredEntry> stored = read_(index);
        if (Entry urgent = stored ? open_entry(index, *stored) : Entry{};
            given_after(urgent, date) && urgent.proof.kind != ProofKind::macs &&
            if_sound(urgent, Kind::logged) == Kind::logged) {
            found.push_back(std::move(urgent));
        }
    }
    return found;
}

Kind Repeats::yielding_of(const Entry& entry, Yields when) const {
    for (const TryMark carried : entry.overtaken) {
        const TryMark mark = yielding_mark(carried, when);
        const auto weigh = [&](const Entry& later) {
            const std::optional<TryTag> tag = try_tag_of(later);
            const bool is_it =
                tag && mark_of(shortened(*tag), later.payload) == mark && yields_to(entry, later, when);
            const bool all_can_check = later.proof.kind != ProofKind::macs ||
                                       (!entry.zone && std::ranges::includes(later.targets, entry.targets));
            return is_it && all_can_check ? if_sound(later, effect_of(later, entry, log_, read_))
                                          : Kind::none;
        };
        if (const Kind kind = search(mark, entry.index, weigh).kind; kind != Kind::none) {
            return kind;
        }
    }
    return Kind::none;
}

Kind Repeats::passing_of(const Entry& entry) const {
    const std::optional<TryMark> mark = passing_mark_of(entry);
    if (!mark) {
        return Kind::none;
    }
    return search_urgent(*mark, entry.index, [&](const Entry& urgent) {
        const std::optional<bool> follows = share_a_target_(urgent, entry);
        if (!follows) {
            return Kind::unknown;
        }
        return *follows ? effect_of(urgent, entry, log_, read_) : Kind::none;
    });
}

std::optional<LogIndex> Repeats::passed_at(const Entry& entry) const {
    const std::optional<TryMark> mark = passing_mark_of(entry);
    if (!mark) {
        return std::nullopt;
    }
    for (const LogIndex index : index_.find(*mark, log_.judged.index + 1)) {
        const std::optional<StoredEntry> stored = read_(index);
        if (!stored || std::ranges::count(marks_in(open_entry(index, *stored)), *mark) > 0) {
            return index;
        }
    }
    return std::nullopt;
}

Kind Repeats::search_urgent(TryMark mark, LogIndex end, const Weigher& weigh, int depth) const {
    const auto weigh_if_named = [&](const Entry& urgent) {
        if (depth < list_depth_max && std::ranges::count(marks_in_list(urgent.payload), mark) > 0) {
            return search_urgent(name_of_list(urgent.payload), end, weigh, depth + 1);
        }
        // Its console signs it, since only its own targets could check MACs.
        const Entry countermand = countermand_in(urgent);
        const bool names_it =
            std::ranges::count(countermand.overtaken, mark) > 0 && urgent.proof.kind != ProofKind::macs;
        return names_it ? if_sound(urgent, weigh(countermand)) : Kind::none;
    };
    return search(mark, end, weigh_if_named).kind;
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
