#include "core/service/console/deduplicator.h"

#include <ranges>

#include "core/service/command/command_body.h"
#include "core/service/console/former_filter.h"
#include "core/service/console/former_tags.h"
#include "core/service/console/tagging.h"

namespace emberline {

using Kind = EarlierTry::Kind;

TryTag Deduplicator::tag_of(const CommandRecord& command) const {
    TryTag tag = emberline::tag_of(command.submission, self_, command.progress.ticket);
    tag.is_remainder =
        command.progress.cancelled_by ||
        std::ranges::count(command.progress.receipts, ReceiptState::cancelled, &Receipt::state) > 0;
    tag.demands_proof = command.submission.demands_proof && command.submission.targets.empty();
    return tag;
}

void Deduplicator::add_marks(const CommandRecord& command, std::set<TryMark>& marks) const {
    if (!has_key(command)) {
        return;
    }
    const Bytes& payload = command.submission.payload;
    marks.insert(mark_of(tag_of(command), payload));
    if (payload.size() >= short_tag_payload_bytes_min && payload.size() < fragment_bytes) {
        marks.insert(mark_of(shortened(tag_of(command)), payload));
    }
}

void Deduplicator::add_passing_marks(const CommandRecord& command, std::set<TryMark>& marks) const {
    std::set<TryMark> own;
    add_marks(command, own);
    std::ranges::transform(own, std::inserter(marks, marks.end()), passing_mark);
}

Stamp Deduplicator::unvouched_ticks(const Entry& entry, Stamp stamp) const {
    const std::optional<LogIndex> index = log_.repeats.passed_at(entry);
    if (!index) {
        return 0;
    }
    const std::optional<StoredEntry> urgent = *index > log_.inherited ? log_.read(*index) : std::nullopt;
    return stamp - (urgent ? urgent->stamp : 0) + 1;
}

bool Deduplicator::is_entry_of(const CommandRecord& command, const Entry& entry) const {
    if (!has_content_of(command.submission, entry) ||
        (!entry.zone && remaining_targets(command) != entry.targets)) {
        return false;
    }
    if (const std::optional<TryTag> tag = try_tag_of(entry)) {
        return have_same_hash(*tag, tag_of(command)) ||
               have_same_hash(*tag, tag_of_format_4(command.submission, self_, command.progress.ticket));
    }
    return !entry.retry_tag || std::ranges::count(former_tags_of(command.submission, command.progress.ticket),
                                                  *entry.retry_tag) > 0;
}

std::vector<Entry> Deduplicator::countermands_of(const CommandRecord& command) const {
    std::set<TryMark> marks;
    if (!command.submission.targets.empty()) {
        add_marks(command, marks);
    }
    std::vector<Entry> countermands;
    for (const TryMark mark : marks) {
        std::ranges::move(log_.repeats.countermands_of(mark), std::back_inserter(countermands));
    }
    return countermands;
}

EarlierTry Deduplicator::earlier_try(const CommandRecord& command, const Entry* clear) const {
    TryTag tag = tag_of(command);
    const EarlierTry earlier = try_with_tag(command, tag, clear);
    if (earlier.kind == Kind::logged || command.submission.if_quiet_since.value_or(0) == 0) {
        return earlier;
    }
    tag.hash = tag_of_format_4(command.submission, self_, command.progress.ticket).hash;
    const EarlierTry former = try_with_tag(command, tag, clear);
    return former.kind == Kind::cancelled || former.index > 0 ? former : earlier;
}

EarlierTry Deduplicator::try_with_tag(const CommandRecord& command, const TryTag& tag,
                                      const Entry* clear) const {
    const Submission& submission = command.submission;
    const EarlierTry former = former_try(command);
    if (former.kind == Kind::logged || former.kind == Kind::not_yet) {
        return former;
    }
    if (!submission.address_fault.empty()) {  // its names meant something when it was first sent
        return find(mark_of(shortened(tag), submission.payload), [&](const Entry& entry) {
            const std::optional<TryTag> other = try_tag_of(entry);
            return other && have_same_hash(*other, tag) && entry.payload == submission.payload;
        });
    }
    Entry next = clear != nullptr ? *clear : entry_of(submission);
    if (clear == nullptr && tag.is_remainder && !remaining_targets(command).empty()) {
        next = entry_of(command);
    }
    next.console = self_;
    next.retry_tag = packed(tag);
    const EarlierTry earlier = log_.repeats.before_sending(std::move(next));
    return former.kind == Kind::cancelled && earlier.kind != Kind::logged ? former : earlier;
}

EarlierTry Deduplicator::former_try(const CommandRecord& command) const {
    const Submission& submission = command.submission;
    for (const RetryTag former : former_tags_of(submission, command.progress.ticket)) {
        const EarlierTry earlier = find(stem_of(former), [&](const Entry& entry) {
            return entry.console == self_ && has_content_of(submission, entry) &&
                   (!entry.retry_tag ||
                    std::ranges::count(former_tags_of(submission, command.progress.ticket),
                                       *entry.retry_tag) > 0);
        });
        if (earlier.kind != Kind::none) {
            return earlier;
        }
    }
    const RetryTag tag = former_tags_of(submission, command.progress.ticket).front();
    EarlierTry urgent = find(tag, [&](const Entry& entry) {
        return entry.console == self_ && !try_tag_of(entry) && std::ranges::count(entry.overtaken, tag) > 0;
    });
    urgent.kind = urgent.kind == Kind::logged ? Kind::cancelled : urgent.kind;
    return urgent;
}

// A former tag may be of the units that its names meant then.
void Deduplicator::note_forgotten(const CommandRecord& command) const {
    const std::optional<LogIndex> index = command.progress.index;
    if (has_key(command) && goes_by_names(command.submission) && index && *index <= log_.former_through()) {
        log_.repeats.index().add(stem_of(former_tags_of(command.submission, 0).front()), *index);
    }
}

void Deduplicator::note_unbooked(const Entry& entry) const {
    if (entry.index > log_.former_through()) {
        return;
    }
    for (const std::uint64_t trace : traces_in(entry)) {
        log_.repeats.index().add(trace, entry.index);
    }
    if (!entry.retry_tag && entry.proof.kind == ProofKind::none) {
        log_.repeats.index().add(hash_of_untagged(entry.payload), entry.index);
    }
    if (!entry.retry_tag || try_tag_of(entry) || entry.targets.empty()) {
        return;
    }
    const auto is_alike = [&](const Entry& other) {
        return other.payload == entry.payload && other.targets == entry.targets;
    };
    if (const std::uint64_t hash = hash_of_targeted(entry.payload, entry.targets);
        find(hash, is_alike).kind != Kind::logged) {
        log_.repeats.index().add(hash, entry.index);
        log_.repeats.index().add(hash_of_targeted(entry.payload), entry.index);
    }
}

LogIndex Deduplicator::try_under_former_names(const CommandRecord& command) const {
    CommandRecord then = command;
    LogIndex found = 0;
    const auto leads_to_it = [&](const Entry& alike) {
        then.submission.targets = alike.targets;
        found = former_try(then).index;
        return found > 0;
    };
    const LogIndex alike = find(hash_of_targeted(command.submission.payload), leads_to_it).index;
    return found > 0 ? found : alike;
}

// A filter may name strangers, so it counts only for the keys whose list is not in the log.
bool Deduplicator::may_decide(const Entry& entry, const Submission& retry) const {
    const auto is_its_list = [&](const Entry& list) {
        return is_own(list) && is_list_for(list, entry, retry);
    };
    return is_own(entry) && may_speak_of(entry, retry) &&
           (!former_filter_may_name(entry, retry) ||
            find(name_of_former_filter(entry), is_its_list).kind != Kind::logged);
}

LogIndex Deduplicator::hidden_former_try(const CommandRecord& command, bool knows_own_skipped) const {
    const LogIndex through =
        is_first_try(command) ? 0 : std::min(log_.former_through(), log_.state.judged.index);
    if (through == 0) {
        return 0;
    }
    const Submission& submission = command.submission;
    const LogIndex skipped = std::min(through, log_.state.base.index);
    const std::vector<LogIndex> untagged =
        log_.repeats.index().find(hash_of_untagged(submission.payload), through + 1);
    for (const LogIndex index : std::views::reverse(untagged)) {
        const std::optional<StoredEntry> stored = index > skipped ? log_.read(index) : std::nullopt;
        if (!stored) {
            return index;
        }
        if (const Entry entry = open_entry(index, *stored);
            entry.console == self_ && !entry.retry_tag && has_content_of(submission, entry)) {
            return index;
        }
    }
    for (const std::uint64_t trace : traces_of(submission)) {
        const auto may_be_it = [&](const Entry& entry) { return may_decide(entry, submission); };
        if (const LogIndex index = find(trace, may_be_it).index; index > 0) {
            return index;
        }
    }
    if (const LogIndex index = goes_by_names(submission) ? try_under_former_names(command) : 0; index > 0) {
        return index;
    }
    const auto was_skipped = [&](RetryTag former) {
        return !log_.repeats.index().find(stem_of(former), skipped + 1).empty();
    };
    return !knows_own_skipped ||
                   std::ranges::any_of(former_tags_of(submission, command.progress.ticket), was_skipped)
               ? skipped
               : 0;
}

EarlierTry Deduplicator::find(std::uint64_t hash, const std::function<bool(const Entry&)>& is_try) const {
    for (const LogIndex index : log_.repeats.index().find(hash, log_.state.judged.index + 1)) {
        if (index <= log_.state.base.index) {
            continue;
        }
        const std::optional<StoredEntry> stored = log_.read(index);
        if (!stored) {
            return {Kind::not_yet, index};
        }
        if (stored->verdict != Verdict::forged && is_try(open_entry(index, *stored))) {
            return {Kind::logged, index};
        }
    }
    return {};
}

}  // namespace emberline
