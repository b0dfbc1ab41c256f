#include "core/service/console/console.h"

#include <fmt/core.h>

#include "core/base/deadline.h"
#include "core/service/command/command_body.h"
#include "core/service/command/retry_tag.h"
#include "core/service/console/overtaking.h"

namespace emberline {

namespace {

bool is_entry_of(const BookedCommand& command, const Entry& entry) {
    return (entry.retry_tag ? is_try_of(command.submission, command.progress.ticket, entry)
                            : has_content_of(command.submission, entry)) &&
           (entry.zone || remaining_targets(command) == entry.targets);
}

// The log has yet to show which entry it is, if any.
bool is_unplaced(const BookedCommand& command) {
    return !command.progress.index && (command.progress.state != CommandState::accepted || !command.id);
}

SubmitResult repeated(const BookedCommand& command) {
    return {.command = told_progress(command), .repeated = true};
}

// Another try of the command may have been overtaken for other targets than this one was.
void take_targets_from(const Entry& entry, CommandUpdate& progress) {
    for (Receipt& receipt : progress.receipts) {
        const bool is_named = entry.zone ? std::ranges::count(entry.zone->except, receipt.target) == 0
                                         : std::ranges::count(entry.targets, receipt.target) > 0;
        receipt.state = is_named ? ReceiptState::unknown : ReceiptState::cancelled;
    }
    if (std::ranges::count(progress.receipts, ReceiptState::cancelled, &Receipt::state) == 0) {
        progress.cancelled_by.reset();
    }
}

}  // namespace

Console::Console(const Recovered& recovered, OwnLog log, WriteQueue& writes, const ReceiptBoard& receipts,
                 Prover prover, Seed seed, int slowdown)
    : log_(std::move(log)),
      receipts_(receipts),
      can_sign_(prover.can_sign()),
      book_(recovered.records, writes, seed),
      queue_(book_,
             {recovered.records, recovered.damaged || book_.has_lost_records(), log_.state, writes,
              log_.inherited},
             log_.hash_at, log_.withholds_entries, writes, prover, slowdown) {}

SubmitResult Console::submit(Instant now, Submission submission, std::optional<SubmitResult> obstacle) {
    std::vector<NodeId>& targets = submission.targets;
    std::ranges::sort(targets);
    targets.erase(std::unique(targets.begin(), targets.end()), targets.end());
    queue_.expire(now);
    std::optional<SubmitResult> answer = answer_retry(now, submission);
    answer = answer ? answer : check(submission);
    answer = answer ? answer : std::move(obstacle);
    answer = answer ? answer : queue_.check_room(submission.urgent);
    if (answer) {
        return std::move(*answer);
    }
    BookedCommand& command = book_.add(now, std::move(submission));
    queue_.add(command);
    return {.command = told_progress(command)};
}

std::optional<SubmitResult> Console::check(const Submission& submission) const {
    if (!submission.address_fault.empty()) {
        return refused(Refusal::invalid, submission.address_fault);
    }
    if (std::optional<std::string> fault = submission_fault(submission)) {
        return refused(Refusal::invalid, std::move(*fault));
    }
    if (submission.demands_proof && !can_sign_) {
        return refused(Refusal::invalid, "this console cannot sign, since its mesh has no authority key yet");
    }
    return std::nullopt;
}

std::optional<SubmitResult> Console::answer_retry(Instant now, const Submission& submission) {
    if (submission.retry_key.empty()) {
        return std::nullopt;
    }
    const BookedCommand* const first = book_.find_retry(submission.retry_key);
    if (first != nullptr && is_same_command(first->submission, submission)) {
        return repeated(*first);
    }
    if (submission_fault(submission)) {
        return std::nullopt;  // no such command was ever taken
    }
    if (first == nullptr) {
        return recall(now, submission);
    }
    const SubmitResult reused =
        refused(Refusal::key_reused,
                fmt::format("this retry key belongs to command {}, which differs", first->progress.ticket));
    // That one may have taken the key during a search, and been rejected.
    return first->progress.state == CommandState::unsent ? recall(now, submission).value_or(reused) : reused;
}

// Books a command again whose key the book has forgotten, or never had.
std::optional<SubmitResult> Console::recall(Instant now, const Submission& submission) {
    std::optional<CommandState> ending;
    bool is_taken = false;
    for (const RetryIndex::Key& key : book_.other_keys().find(submission)) {
        if (key.digest && key.digest != digest_of(submission)) {
            is_taken = true;
        } else if (key.index <= log_.state.base.index) {
            ending = ending.value_or(key.digest ? key.state : CommandState::in_doubt);
        } else if (const std::optional<StoredEntry> stored = log_.read(key.index); !stored) {
            return refused(
                Refusal::disk_failing,
                fmt::format("this retry key may belong to entry {}, which is being refilled", key.index));
        } else if (const Entry entry = open_entry(key.index, *stored);
                   key.digest ? has_content_of(submission, entry)
                              : is_try_of(submission, 0, entry) && !is_too_short_for(submission, entry)) {
            BookedCommand& command = book_.add(now, submission);
            note_entry(command, entry, stored->verdict);
            return repeated(command);
        } else {
            is_taken = is_taken || key.digest || has_key_taken_by(submission, entry);
        }
    }
    if (ending) {
        BookedCommand& command = book_.add(now, submission);
        command.from_format_1 = ending == CommandState::in_doubt;  // no search can end this doubt now
        if (ending == CommandState::cancelled) {
            withdraw_all_targets(command);
        }
        book_.set_state(command, is_settled(*ending) ? *ending : CommandState::in_doubt);
        return repeated(command);
    }
    if (is_taken) {
        return refused(Refusal::key_reused, "this retry key belongs to an earlier command, which differs");
    }
    return std::nullopt;
}

CommandReport Console::report_of(const BookedCommand& command) const {
    return {command.submission, told_progress(command),
            command.told == CommandState::queued && queue_.awaits_search(command),
            queue_.awaits_index(command.progress.ticket)};
}

std::optional<CommandReport> Console::report(Ticket ticket) const {
    const BookedCommand* command = book_.find(ticket);
    return command != nullptr ? std::optional{report_of(*command)} : std::nullopt;
}

std::vector<CommandReport> Console::newest(std::size_t count_max) const {
    std::vector<CommandReport> reports;
    const auto& commands = book_.by_sequence();
    for (auto newer = commands.rbegin(); newer != commands.rend() && reports.size() < count_max; ++newer) {
        reports.push_back(report_of(newer->second));
    }
    return reports;
}

// Only its stamp places an entry that is not judged yet. Another mesh's stamps mean nothing here.
void Console::on_own_entry(LogIndex index, const StoredEntry& stored) {
    const Entry entry = open_entry(index, stored);
    const bool is_judged = index <= log_.state.judged.index;
    if (is_judged && !entry.overtaken.empty() && command_stamped(entry) == nullptr) {
        book_.other_keys().add_overtaken(index, entry.overtaken, index > log_.inherited ? entry.stamp : 0);
    }
    if (const std::optional<KeyList> list = is_judged ? read_key_list(entry.payload) : std::nullopt) {
        book_.other_keys().add_list(*list);
    }
    if (BookedCommand* command = is_judged ? command_of(entry) : command_stamped(entry)) {
        note_entry(*command, entry, stored.verdict);
    } else if (is_judged) {
        note_unbooked(entry);
    }
}

// A lost disk sent it, or another copy of this console.
void Console::note_unbooked(const Entry& entry) {
    if (entry.retry_tag) {
        book_.other_keys().add_logged(entry.index, *entry.retry_tag,
                                      entry.index > log_.inherited ? entry.stamp : 0);
        for (BookedCommand* command : book_.find_tagged(*entry.retry_tag)) {
            if (has_key_taken_by(command->submission, entry)) {
                queue_.reject(*command);
            }
        }
        return;
    }
    for (auto& [sequence, command] : book_.by_sequence()) {
        if (is_unplaced(command) && command.submission.retry_key.empty() &&
            has_content_of(command.submission, entry)) {
            queue_.note_lookalike(command);
        }
    }
}

void Console::set_mesh_time(Instant now, Stamp present, std::optional<Stamp> unbroken) {
    queue_.set_mesh_time(now, present, unbroken);
    book_.other_keys().retire(present);
}

void Console::on_roster_outdated() {
    if (std::exchange(is_outdated_, true)) {
        return;
    }
    queue_.on_roster_outdated();
    for (auto& [sequence, command] : book_.by_sequence()) {
        std::vector<NodeId>& targets = command.submission.targets;
        if (command.submission.zone.empty() || std::ranges::count(targets, no_node) > 0 ||
            command.progress.state == CommandState::cancelled || is_confirmed(told_progress(command))) {
            continue;
        }
        targets.insert(targets.begin(), no_node);
        command.progress.receipts.insert(command.progress.receipts.begin(), {.target = no_node});
        if (command.progress.state != CommandState::saving) {
            book_.save(command);
        }
    }
}

std::pair<ReceiptState, std::string> Console::receipt_of(const Entry& entry, NodeId target) const {
    const BookedCommand* const command = command_of(entry);
    if (command == nullptr || command->progress.index != entry.index) {
        return {};
    }
    const CommandUpdate& progress = command->progress;
    const auto receipt = std::ranges::lower_bound(progress.receipts, target, {}, &Receipt::target);
    if (receipt == progress.receipts.end() || receipt->target != target) {
        return {};
    }
    const auto reason = progress.reasons.find(target);
    return {receipt->state, reason == progress.reasons.end() ? "" : reason->second};
}

BookedCommand* Console::command_stamped(const Entry& entry) const {
    if (entry.index <= log_.inherited) {
        return nullptr;
    }
    const std::vector<BookedCommand*> stamped = book_.find_stamped(entry.stamp);
    for (BookedCommand* command : stamped) {
        if (command->progress.index == entry.index) {
            return command;
        }
    }
    for (BookedCommand* command : stamped) {
        if (!command->progress.index && is_entry_of(*command, entry)) {
            return command;
        }
    }
    return nullptr;
}

BookedCommand* Console::command_of(const Entry& entry) const {
    if (BookedCommand* const command = command_stamped(entry); command != nullptr || !entry.retry_tag) {
        return command;
    }
    for (BookedCommand* command : book_.find_tagged(*entry.retry_tag)) {
        if (command->progress.index == entry.index ||
            (is_unplaced(*command) && is_try_of(command->submission, command->progress.ticket, entry) &&
             !(command->submitted && is_too_short_for(command->submission, entry)))) {
            return command;
        }
    }
    return nullptr;
}

void Console::note_entry(BookedCommand& command, const Entry& entry, std::optional<Verdict> verdict) {
    CommandUpdate& progress = command.progress;
    if (progress.index && (!verdict || progress.verdict)) {
        return;
    }
    if (!progress.index) {
        take_targets_from(entry, progress);
    }
    progress.index = entry.index;
    progress.verdict = verdict;
    progress.proof = entry.proof.kind == ProofKind::in_pack ? ProofKind::signature : entry.proof.kind;
    for (Receipt& receipt : progress.receipts) {
        if (const std::optional<ReceiptSheet> sheet = receipts_.sheet_of(receipt.target)) {
            raise(command, receipt, *sheet);
        }
    }
    // Ordering tells the queue of its own stamps.
    const bool is_own_stamp = progress.state == CommandState::pending && progress.stamp == entry.stamp;
    if (is_own_stamp || (progress.state == CommandState::accepted && command.id)) {
        book_.save(command);
    } else {
        queue_.accept_as_logged(command, entry.stamp);
    }
}

ReceiptRequest Console::open_receipts() {
    ReceiptRequest open;
    for (const auto& [sequence, command] : book_.by_sequence()) {
        const CommandUpdate& progress = command.progress;
        const auto spread =
            zone_receipt_gap * (command.submission.zone.empty() ? 0 : progress.receipts.size());
        for (const Receipt& receipt : progress.receipts) {
            // Nobody acts on an overridden command, so nobody reports on it.
            const ReceiptState last =
                progress.verdict == Verdict::overridden ? ReceiptState::delivered : ReceiptState::done;
            if (progress.index && receipt.state < last && receipt.target != no_node) {
                open.push_back({receipt.target, *progress.index, receipt.state == ReceiptState::delivered,
                                spread, *progress.index <= log_.state.base.index});
            }
        }
    }
    return open;
}

// A receipt only moves forward, so that a target that was wiped cannot take back its "done".
bool Console::raise(BookedCommand& command, Receipt& receipt, const ReceiptSheet& sheet) {
    CommandUpdate& progress = command.progress;
    ReceiptState heard = receipt_for(sheet, progress.index.value());
    if (heard == ReceiptState::delivered && is_revised_ && !sheet.minds_zones &&
        !command.submission.zone.empty()) {
        return false;
    }
    if (heard == ReceiptState::done && receipt.state < heard &&
        std::ranges::count(duplicate_ids_, receipt.target) == 0 &&
        done_hold_.hold(receipt.target, *progress.index)) {
        heard = ReceiptState::delivered;
    }
    const bool moves = receipt.state < ReceiptState::done && heard > receipt.state;
    if (moves) {
        const bool is_disputed =
            heard == ReceiptState::done && std::ranges::count(duplicate_ids_, receipt.target) > 0;
        receipt.state = is_disputed ? ReceiptState::disputed : heard;
    }
    // A reason can come after its failure.
    std::string reason = receipt.state == ReceiptState::failed ? reason_for(sheet, *progress.index) : "";
    return (!reason.empty() && progress.reasons.try_emplace(receipt.target, std::move(reason)).second) ||
           moves;
}

void Console::set_twins(std::vector<NodeId> twins, Stamp since) {
    if (twins == duplicate_ids_) {
        return;
    }
    duplicate_ids_ = std::move(twins);
    release_done({});
    for (auto& [sequence, command] : book_.by_sequence()) {
        for (Receipt& receipt : command.progress.receipts) {
            if (receipt.state == ReceiptState::done && command.progress.stamp > since &&
                std::ranges::count(duplicate_ids_, receipt.target) > 0) {
                receipt.state = ReceiptState::disputed;
                book_.save(command);
            }
        }
    }
}

void Console::release_done(Instant now) {
    for (const auto& [target, sheet] : done_hold_.release(now, duplicate_ids_)) {
        on_receipts(target, sheet);
    }
}

void Console::on_timer(Instant now) {
    queue_.on_timer(now);
    release_done(now);
}

std::optional<Instant> Console::next_deadline() const {
    return earliest({queue_.next_deadline(), done_hold_.next_deadline()});
}

void Console::on_receipts(NodeId target, const ReceiptSheet& sheet) {
    for (auto& [sequence, command] : book_.by_sequence()) {
        CommandUpdate& progress = command.progress;
        const auto receipt = std::ranges::lower_bound(progress.receipts, target, {}, &Receipt::target);
        if (progress.index && receipt != progress.receipts.end() && receipt->target == target &&
            raise(command, *receipt, sheet)) {
            book_.save(command);
        }
    }
}

}  // namespace emberline
