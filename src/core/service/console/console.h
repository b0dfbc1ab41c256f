#pragma once

#include <utility>

#include "core/replica/log/stored_entry.h"
#include "core/service/console/command_queue.h"

namespace emberline {

// A console's commands from submission to verdict: the queue, and what the log later says.
class Console {
public:
    Console(NodeId self, const Recovered& recovered, OwnLog log, WriteQueue& writes, Prover prover, Seed seed,
            Pace pace = {});

    // A retry is answered even when `obstacle` refuses new commands.
    SubmitResult submit(Instant now, Submission submission, std::optional<SubmitResult> obstacle = {});
    [[nodiscard]] std::optional<CommandReport> report(Ticket ticket) const;
    // With its reason, on its own command that became this entry. Unknown once that is forgotten.
    [[nodiscard]] std::pair<ReceiptState, std::string> receipt_of(const Entry& entry, NodeId target) const;
    [[nodiscard]] std::vector<CommandReport> newest(std::size_t count_max) const;

    [[nodiscard]] CommandQueue& queue() { return queue_; }
    [[nodiscard]] const CommandQueue& queue() const { return queue_; }
    [[nodiscard]] CommandBook& book() { return book_; }
    [[nodiscard]] const CommandBook& book() const { return book_; }

    // An entry under this console's id.
    void on_own_entry(LogIndex index, const StoredEntry& stored);
    // Whether a command has got the index of another try since the last call. Its receipts must be asked for.
    [[nodiscard]] bool take_found_tries() { return std::exchange(has_found_tries_, false); }
    // Once a gap has closed, it may know where a command is superseded.
    void on_log_changed();
    // Looks again at the commands whose standing it could not tell.
    void judge_doubted();
    void on_timer(Instant now) { queue_.on_timer(now); }
    [[nodiscard]] std::optional<Instant> next_deadline() const { return queue_.next_deadline(); }

private:
    [[nodiscard]] bool has_other_condition(const Submission& retry, const EarlierTry& earlier) const;
    [[nodiscard]] std::optional<SubmitResult> answer_retry(Instant now, const Submission& submission,
                                                           bool may_send);
    [[nodiscard]] std::optional<SubmitResult> answer_unlogged(Instant now, const Submission& submission,
                                                              const BookedCommand* booked, bool may_send);
    [[nodiscard]] std::optional<SubmitResult> check(const Submission& submission) const;
    [[nodiscard]] BookedCommand* command_stamped(const Entry& entry) const;
    void note_unbooked(const Entry& entry);
    // Another try of it is at that index. False while that entry is being refilled.
    bool place(BookedCommand& command, LogIndex index);
    [[nodiscard]] Entry judged(LogIndex index, const StoredEntry& stored) const;
    [[nodiscard]] bool is_only_try(const BookedCommand& command, const Entry& entry) const;
    void note_entry(BookedCommand& command, const Entry& entry, std::optional<Verdict> verdict, bool is_news);
    [[nodiscard]] CommandReport report_of(const BookedCommand& command) const;

    OwnLog log_;
    Deduplicator tries_;
    bool can_sign_;
    bool has_found_tries_ = false;
    bool had_gaps_ = true;
    CommandBook book_;
    CommandQueue queue_;
};

}  // namespace emberline
