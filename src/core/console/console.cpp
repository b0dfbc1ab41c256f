#include "core/console/console.h"

#include <fmt/core.h>

#include "core/log/command_body.h"

namespace emberline {

namespace {

bool is_same_command(const Submission& first, const Submission& retry) {
    // What the roster adds may have changed since.
    const auto typed = [](const Submission& one) {
        return std::tie(one.payload, one.zone, one.subject, one.if_quiet_since, one.urgent);
    };
    return typed(first) == typed(retry) && (!first.zone.empty() || first.targets == retry.targets);
}

bool is_entry_of(const BookedCommand& command, const Entry& entry) {
    const Entry own = entry_of(command);
    return own.payload == entry.payload && own.targets == entry.targets && own.zone == entry.zone &&
           own.subject == entry.subject && own.if_quiet_since == entry.if_quiet_since &&
           entry.retry_tag.value_or(command.tag) == command.tag;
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

Console::Console(const Recovered& recovered, const LogState& log, WriteQueue& writes,
                 const ReceiptBoard& receipts, Prover prover, Seed seed, int slowdown)
    : log_(log),
      receipts_(receipts),
      can_sign_(prover.can_sign()),
      book_(recovered.records, writes, seed),
      queue_(book_, {recovered.records, recovered.damaged || book_.has_lost_records(), log, writes}, writes,
             prover, slowdown),
      retries_(recovered.records, writes) {}

SubmitResult Console::submit(Instant now, Submission submission, std::optional<SubmitResult> obstacle) {
    std::vector<NodeId>& targets = submission.targets;
    std::ranges::sort(targets);
    targets.erase(std::unique(targets.begin(), targets.end()), targets.end());
    if (std::optional<std::string> fault = submission_fault(submission)) {
        return refused(Refusal::invalid, std::move(*fault));
    }
    if (submission.demands_proof && !can_sign_) {
        return refused(Refusal::invalid, "this console cannot sign, since its mesh has no authority key yet");
    }
    queue_.expire(now);
    std::optional<SubmitResult> answer = answer_retry(now, submission);
    answer = answer ? answer : std::move(obstacle);
    answer = answer ? answer : queue_.check_room(submission.urgent);
    answer = answer ? answer : check_condition(submission);
    if (answer) {
        return std::move(*answer);
    }
    BookedCommand& command = book_.add(now, std::move(submission));
    queue_.add(command);
    return {.command = told_progress(command)};
}

std::optional<SubmitResult> Console::answer_retry(Instant now, const Submission& submission) {
    retries_.retire(book_.next_sequence());
    if (submission.retry_key.empty()) {
        return std::nullopt;
    }
    if (const BookedCommand* first = book_.find_retry(submission.retry_key)) {
        if (!is_same_command(first->submission, submission)) {
            return refused(
                Refusal::key_reused,
                fmt::format("this retry key belongs to command {}, which differs", first->progress.ticket));
        }
        return SubmitResult{.command = told_progress(*first), .repeated = true};
    }
    const RetryIndex::Logged* logged = retries_.find(retry_tag_of(submission, 0), submission.payload);
    if (logged == nullptr) {
        return std::nullopt;
    }
    BookedCommand& command = book_.add(now, submission);
    note_entry(command, open_entry(logged->index, logged->entry), logged->entry.verdict);
    return SubmitResult{.command = told_progress(command), .repeated = true};
}

// Entries between the log's end and such an index would escape the condition.
std::optional<SubmitResult> Console::check_condition(const Submission& submission) const {
    if (submission.if_quiet_since.value_or(0) <= log_.tip.index) {
        return std::nullopt;
    }
    return refused(
        Refusal::past_log,
        fmt::format("the condition's index, {}, is past the end of this console's log, at index {}",
                    submission.if_quiet_since.value(), log_.tip.index));
}

CommandReport Console::report_of(const BookedCommand& command) const {
    return {command.submission, told_progress(command),
            command.told == CommandState::queued && queue_.awaits_search(command)};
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

void Console::on_own_entry(LogIndex index, const StoredEntry& stored) {
    const Entry entry = open_entry(index, stored);
    if (BookedCommand* command = command_of(entry)) {
        note_entry(*command, entry, stored.verdict);
    } else if (entry.retry_tag) {
        retries_.add({index, stored, *entry.retry_tag}, book_.next_sequence());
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

BookedCommand* Console::command_of(const Entry& entry) const {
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
    if (!entry.retry_tag) {
        return nullptr;
    }
    for (BookedCommand* command : book_.find_tagged(*entry.retry_tag)) {
        if (!command->progress.index && command->progress.state != CommandState::accepted &&
            command->submission.payload == entry.payload) {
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
            raise(progress, receipt, *sheet);
        }
    }
    // Ordering tells the queue of its own stamps.
    const bool is_own_stamp = progress.state == CommandState::pending && progress.stamp == entry.stamp;
    if (is_own_stamp || progress.state == CommandState::accepted) {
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
            if (progress.index && receipt.state < ReceiptState::done && receipt.target != no_node) {
                open.push_back(
                    {receipt.target, *progress.index, receipt.state == ReceiptState::delivered, spread});
            }
        }
    }
    return open;
}

// A receipt only moves forward, so that a target that was wiped cannot take back its "done".
bool Console::raise(CommandUpdate& progress, Receipt& receipt, const ReceiptSheet& sheet) const {
    const ReceiptState heard = receipt_for(sheet, progress.index.value());
    if (receipt.state >= ReceiptState::done || heard <= receipt.state) {
        return false;
    }
    const bool is_disputed = heard == ReceiptState::done && std::ranges::count(twins_, receipt.target) > 0;
    receipt.state = is_disputed ? ReceiptState::disputed : heard;
    if (std::string reason = reason_for(sheet, *progress.index); !reason.empty()) {
        progress.reasons[receipt.target] = std::move(reason);
    }
    return true;
}

void Console::set_twins(std::vector<NodeId> twins, Stamp since) {
    if (twins == twins_) {
        return;
    }
    twins_ = std::move(twins);
    for (auto& [sequence, command] : book_.by_sequence()) {
        for (Receipt& receipt : command.progress.receipts) {
            if (receipt.state == ReceiptState::done && command.progress.stamp > since &&
                std::ranges::count(twins_, receipt.target) > 0) {
                receipt.state = ReceiptState::disputed;
                book_.save(command);
            }
        }
    }
}

void Console::on_receipts(NodeId target, const ReceiptSheet& sheet) {
    for (auto& [sequence, command] : book_.by_sequence()) {
        CommandUpdate& progress = command.progress;
        const auto receipt = std::ranges::lower_bound(progress.receipts, target, {}, &Receipt::target);
        if (progress.index && receipt != progress.receipts.end() && receipt->target == target &&
            raise(progress, *receipt, sheet)) {
            book_.save(command);
        }
    }
}

}  // namespace emberline
