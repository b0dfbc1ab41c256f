#pragma once

#include <functional>

#include "core/replica/log/stored_entry.h"
#include "core/service/console/command_queue.h"
#include "core/service/receipt/done_hold.h"
#include "core/service/receipt/receipt_board.h"

namespace emberline {

// A console's commands from submission to receipt: the queue, and what the log and targets later say.
class Console {
public:
    struct OwnLog {
        const LogState& state;
        // A judged entry, as on_own_entry() would get it. Nothing while it is being refilled.
        std::function<std::optional<StoredEntry>(LogIndex)> read;
        LogIndex inherited = 0;  // the entries of the mesh that this one succeeds
        CommandQueue::HashReader hash_at;
        // The log has entries that on_own_entry() has yet to get, since their proofs cannot be judged yet.
        std::function<bool()> withholds_entries = [] { return false; };
    };

    Console(const Recovered& recovered, OwnLog log, WriteQueue& writes, const ReceiptBoard& receipts,
            Prover prover, Seed seed, int slowdown = 1);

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
    // Call it before on_receipts(), with Log::first_live().
    void hear_boot(Instant now, NodeId target, const ReceiptSheet& sheet, LogIndex first_live) {
        done_hold_.hear(now, target, sheet, first_live);
    }
    void on_receipts(NodeId target, const ReceiptSheet& sheet);
    void on_timer(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const;
    // Call it about once a second. Mesh time has kept pace with real time after `unbroken`.
    void set_mesh_time(Instant now, Stamp present, std::optional<Stamp> unbroken);
    // A zone may have members that this console does not know, so no command to one is confirmed from now on.
    void on_roster_outdated();
    // Its own roster is not the first, so a unit that has yet to hear of that may vouch for too much.
    void on_roster_revised() { is_revised_ = true; }
    // Two units run under each of these ids. Their "done" proves nothing, now or on commands stamped after
    // `since`.
    void set_twins(std::vector<NodeId> twins, Stamp since);
    // Those that may still change, oldest first.
    [[nodiscard]] ReceiptRequest open_receipts();

private:
    [[nodiscard]] std::optional<SubmitResult> answer_retry(Instant now, const Submission& submission);
    [[nodiscard]] std::optional<SubmitResult> recall(Instant now, const Submission& submission);
    [[nodiscard]] std::optional<SubmitResult> check(const Submission& submission) const;
    [[nodiscard]] BookedCommand* command_stamped(const Entry& entry) const;
    [[nodiscard]] BookedCommand* command_of(const Entry& entry) const;
    void note_unbooked(const Entry& entry);
    void note_entry(BookedCommand& command, const Entry& entry, std::optional<Verdict> verdict);
    // False if the sheet is no news.
    bool raise(BookedCommand& command, Receipt& receipt, const ReceiptSheet& sheet);
    void release_done(Instant now);
    [[nodiscard]] CommandReport report_of(const BookedCommand& command) const;

    OwnLog log_;
    const ReceiptBoard& receipts_;
    bool can_sign_;
    bool is_outdated_ = false;
    bool is_revised_ = false;

    std::vector<NodeId> duplicate_ids_;
    DoneHold done_hold_;
    CommandBook book_;
    CommandQueue queue_;
};

}  // namespace emberline
