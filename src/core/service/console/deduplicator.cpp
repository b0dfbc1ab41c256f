#include "core/service/console/deduplicator.h"

#include "core/service/command/command_body.h"
#include "core/service/console/former_tags.h"
#include "core/service/console/tagging.h"

namespace emberline {

using Kind = EarlierTry::Kind;

TryTag Deduplicator::tag_of(const CommandRecord& command) const {
    TryTag tag = emberline::tag_of(command.submission, self_, command.progress.ticket);
    tag.is_remainder = command.progress.cancelled_by.has_value();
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

bool Deduplicator::is_entry_of(const CommandRecord& command, const Entry& entry) const {
    if (!has_content_of(command.submission, entry) ||
        (!entry.zone && remaining_targets(command) != entry.targets)) {
        return false;
    }
    if (const std::optional<TryTag> tag = try_tag_of(entry)) {
        return have_same_hash(*tag, tag_of(command));
    }
    return !entry.retry_tag || std::ranges::count(former_tags_of(command.submission, command.progress.ticket),
                                                  *entry.retry_tag) > 0;
}

EarlierTry Deduplicator::earlier_try(const CommandRecord& command) const {
    const Submission& submission = command.submission;
    const TryTag tag = tag_of(command);
    if (!submission.address_fault.empty()) {  // its names meant something when it was first sent
        return find(mark_of(shortened(tag), submission.payload), [&](const Entry& entry) {
            const std::optional<TryTag> other = try_tag_of(entry);
            return other && have_same_hash(*other, tag) && entry.payload == submission.payload;
        });
    }
    if (const EarlierTry former = former_try(command); former.kind != Kind::none) {
        return former;
    }
    Entry next = entry_of(submission);
    next.targets = tag.is_remainder && !next.zone && !remaining_targets(command).empty()
                       ? remaining_targets(command)
                       : next.targets;
    next.console = self_;
    next.retry_tag = packed(tag);
    return log_.repeats.before_sending(std::move(next));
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
    return {};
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
