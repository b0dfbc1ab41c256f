#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <set>

#include "daemon/api/command_goal.h"
#include "daemon/api/command_stats.h"
#include "daemon/api/cursor_check.h"
#include "daemon/api/documents.h"
#include "daemon/api/held_requests.h"
#include "daemon/host/node_host.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

class QueryOptions;

// /v1/commands.
class CommandRoutes {
public:
    CommandRoutes(NodeHost& host, const Logbook& logbook);

    void submit(const HttpRequest& request, const ExchangePointer& exchange);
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
    };
    struct Arrival {
        std::shared_ptr<Waiter> waiter;
        Submission submission;
        WallDuration doubt{};  // it may have come this much sooner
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
    void watch_for_stalls();
    void note_stall(WallTime now);
    [[nodiscard]] WallDuration dating_doubt(const HttpRequest& request);
    void submit_arrivals();
    void end_wait(const std::shared_ptr<Waiter>& waiter);
    [[nodiscard]] std::vector<Ticket> awaited_tickets() const;
    void start_waiting(const std::shared_ptr<Waiter>& waiter, Ticket ticket);
    bool answer(const Waiter& waiter, bool out_of_time);
    static void note_change(Follower& follower, Ticket ticket);
    void send_changes(const std::shared_ptr<Follower>& follower);

    NodeHost& host_;
    const Logbook& logbook_;
    CommandStats stats_;
    std::multimap<WallTime, Arrival> arrivals_;  // not yet submitted
    WallTime gathering_until_;
    boost::asio::steady_timer gathering_timer_;
    WallTime awake_at_ = WallClock::now();  // when this process was last seen to run
    WallTime stall_began_;                  // of the last one, or of the last few with no rest between them
    WallTime stall_ended_;
    boost::asio::steady_timer awake_timer_;
    HeldRequests<Waiter> waiters_{command_waiters_max};
    HeldRequests<Follower> followers_{command_followers_max};
};

}  // namespace emberline
