#include "core/service/console/deduplicator.h"

#include "core/entry/command_body.h"
#include "core/service/console/tagging.h"

namespace emberline {

using Kind = EarlierTry::Kind;

TryTag Deduplicator::tag_of(const CommandRecord& command) const {
    TryTag tag = emberline::tag_of(command.submission, self_, command.progress.ticket);
    tag.demands_proof = command.submission.demands_proof && command.submission.targets.empty();
    return tag;
}

// An earlier release left out the targets that an urgent command had taken.
bool Deduplicator::is_entry_of(const CommandRecord& command, const Entry& entry) const {
    const auto lost = std::ranges::count(command.progress.receipts, ReceiptState::cancelled, &Receipt::state);
    if (!has_content_of(command.submission, entry) ||
        (!entry.zone && std::ssize(entry.targets) + lost != std::ssize(command.submission.targets))) {
        return false;
    }
    const std::optional<TryTag> tag = try_tag_of(entry);
    return !tag || have_same_hash(*tag, tag_of(command)) ||
           have_same_hash(*tag, tag_of_format_4(command.submission, self_, command.progress.ticket));
}

EarlierTry Deduplicator::earlier_try(const CommandRecord& command) const {
    TryTag tag = tag_of(command);
    const EarlierTry earlier = try_with_tag(command.submission, tag);
    if (earlier.kind == Kind::logged || command.submission.if_quiet_since.value_or(0) == 0) {
        return earlier;
    }
    tag.hash = tag_of_format_4(command.submission, self_, command.progress.ticket).hash;
    const EarlierTry former = try_with_tag(command.submission, tag);
    return former.index > 0 ? former : earlier;
}

EarlierTry Deduplicator::try_with_tag(const Submission& submission, const TryTag& tag) const {
    if (!submission.address_fault.empty()) {
        return try_to_any_units(submission, tag);
    }
    Entry next = entry_of(submission);
    next.console = self_;
    next.giver = submission.giver;
    next.retry_tag = packed(tag);
    return log_.repeats.before_sending(std::move(next));
}

// Its names meant something when it was first sent.
EarlierTry Deduplicator::try_to_any_units(const Submission& submission, const TryTag& tag) const {
    const TryMark mark = mark_of(shortened(tag), submission.payload);
    for (const LogIndex index : log_.repeats.index().find(mark, log_.state.judged.index + 1)) {
        if (index <= log_.state.base.index) {
            continue;
        }
        const std::optional<StoredEntry> stored = log_.read(index);
        if (!stored) {
            return {Kind::not_yet, index};
        }
        const Entry entry = open_entry(index, *stored);
        if (const std::optional<TryTag> other = try_tag_of(entry); other && have_same_hash(*other, tag) &&
                                                                   entry.payload == submission.payload &&
                                                                   stored->verdict != Verdict::forged) {
            return {Kind::logged, index};
        }
    }
    return {};
}

}  // namespace emberline
