#pragma once

#include <deque>
#include <set>

#include "daemon/api/command_goal.h"
#include "daemon/api/command_stats.h"
#include "daemon/api/cursor_check.h"
#include "daemon/api/dating.h"
#include "daemon/api/documents.h"
#include "daemon/api/held_requests.h"
#include "daemon/host/node_host.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

// /v1/commands.
class CommandRoutes {
public:
    CommandRoutes(NodeHost& host, const Logbook& logbook);

    // `amend` sets what no client can ask for.
    void submit(const HttpRequest& request, const ExchangePointer& exchange,
                const std::function<void(Submission&)>& amend = {});
    void show(const HttpRequest& request, Ticket ticket, const ExchangePointer& exchange);
    void list(const HttpRequest& request, const ExchangePointer& exchange);
    void on_update(const CommandUpdate& update);
    void on_log_changed();
    [[nodiscard]] const CommandTotals& totals();
    [[nodiscard]] Document document_of(const CommandReport& report) const;

private:
    struct Waiter {
        ExchangePointer exchange;
        Goal goal = Goal::accepted;
        Duration patience{};
        std::optional<EntryName> condition;  // of the command that it submitted
        std::optional<Ticket> ticket;
        bool awaits_last_word = false;  // of the units at which its command is superseded
    };
    // It gets each changed command's newest state, so a slow one misses steps and never an outcome.
    struct Follower {
        ExchangePointer exchange;
        bool follows = false;
        bool busy = false;
        std::deque<Ticket> changed;
        std::set<Ticket> listed;  // those in `changed`
    };

    [[nodiscard]] Waiter read_wait(const QueryOptions& options, const ExchangePointer& exchange) const;
    void end_wait(const std::shared_ptr<Waiter>& waiter);
    [[nodiscard]] std::vector<Ticket> awaited_tickets() const;
    void start_waiting(const std::shared_ptr<Waiter>& waiter, Ticket ticket);
    bool answer(const std::shared_ptr<Waiter>& held, bool out_of_time);
    static void note_change(Follower& follower, Ticket ticket);
    void send_changes(const std::shared_ptr<Follower>& follower);

    NodeHost& host_;
    const Logbook& logbook_;
    CommandStats stats_;
    Dating dating_;
    HeldRequests<Waiter> waiters_{command_waiters_max};
    HeldRequests<Follower> followers_{command_followers_max};
};

}  // namespace emberline
