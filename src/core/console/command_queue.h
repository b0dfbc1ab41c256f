#pragma once

#include <set>

#include "core/console/command_book.h"

namespace emberline {

// Decides which of a console's commands is stamped next, and which never will be. docs/commands.md has
// the rules.
class CommandQueue final : public OrderQueue {
public:
    CommandQueue(CommandBook& book, const Records& records, WriteQueue& writes);

    // A retry is answered even when `obstacle` refuses new commands.
    SubmitResult submit(Instant now, Submission submission, std::optional<SubmitResult> obstacle = {});
    // Moves a command's submission later, never earlier, and its expiry with it.
    void postdate(Ticket ticket, Instant submitted);
    void expire(Instant now);
    [[nodiscard]] std::optional<Instant> next_expiry() const;
    // The log has forked, so nothing more is stamped or called accepted.
    void halt() { halted_ = true; }

    void on_admitted(Instant now, std::optional<CommandId> last) override;
    [[nodiscard]] bool has_next() const override;
    [[nodiscard]] std::optional<Draft> stamp_next(Instant now, CommandId id) override;
    void on_accepted(Instant now, Stamp through) override;
    void on_dropped(Instant now) override;

    [[nodiscard]] std::size_t queued() const { return waiting_.size() + inherited_.size(); }
    [[nodiscard]] std::size_t pending() const { return pending_.size(); }

private:
    struct UrgentFirst {
        bool operator()(const BookedCommand* left, const BookedCommand* right) const {
            return std::pair{!left->submission.urgent, left->sequence} <
                   std::pair{!right->submission.urgent, right->sequence};
        }
    };

    [[nodiscard]] std::optional<SubmitResult> check_room(bool urgent) const;
    void enqueue(BookedCommand& command);
    void dequeue(BookedCommand& command);
    void cancel_overtaken_by(const BookedCommand& urgent);
    void accept_through(const CommandId& last);
    void remember_last(const CommandId& last);
    void send_again(Instant now, BookedCommand& command);

    CommandBook& book_;
    WriteQueue& writes_;
    std::optional<CommandId> last_;  // this console's last command known to be in the log
    // Queued in an earlier boot. An old disk may show a delivered command so: only admission can tell.
    std::vector<BookedCommand*> inherited_;
    std::set<BookedCommand*, UrgentFirst> waiting_;  // known to be in no log
    std::map<std::pair<Instant, Ticket>, BookedCommand*> expiries_;
    std::deque<BookedCommand*> pending_;  // all of one source, by stamp
    bool admitted_ = false;
    bool halted_ = false;
};

[[nodiscard]] SubmitResult refused(Refusal refusal, std::string reason);

}  // namespace emberline
