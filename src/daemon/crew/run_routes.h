#pragma once

#include "daemon/api/query_options.h"
#include "daemon/crew/errand.h"
#include "daemon/crew/kind_reader.h"
#include "daemon/crew/plans.h"
#include "daemon/crew/run_table.h"

namespace emberline {

// /v1/plans and /v1/runs, at a console.
class RunRoutes {
public:
    RunRoutes(NodeHost& host, const Logbook& logbook, const Errands& errands, std::filesystem::path file);

    void list_plans(const HttpRequest& request, const ExchangePointer& exchange);
    void list(const HttpRequest& request, const ExchangePointer& exchange);
    void start(const HttpRequest& request, const ExchangePointer& exchange);
    void finish(const HttpRequest& request, const ExchangePointer& exchange);
    void call_off(const HttpRequest& request, const ExchangePointer& exchange);
    void on_update(const CommandUpdate& update);

private:
    [[nodiscard]] CheckedPlan chosen_plan(const QueryOptions& options) const;
    // Once the log has `index`. Refuses the request if there is no such run.
    void with_run(const ExchangePointer& exchange, const RunChoice& choice, LogIndex index,
                  std::function<void(const Run&, Node&, Instant)> then);
    void with_last_run(const HttpRequest& request, const ExchangePointer& exchange, const RunChoice& choice,
                       std::vector<Errand> errands, const std::function<void(const Run&, Instant)>& then);
    void send_next_step(const HttpRequest& request, const ExchangePointer& exchange, RunId id, LogIndex index,
                        int tries);
    [[nodiscard]] HttpResponse response(const Run& run, Instant now);
    void add_call_offs(const Run& run, std::vector<Errand>& errands);
    void add_tables(const ExchangePointer& exchange, std::deque<Run> runs, std::string lines);
    void seek_receipts(const Run& run, Node& node, Instant now);

    NodeHost& host_;
    const Errands& errands_;
    std::filesystem::path file_;
    Runs runs_;
    KindReader reader_;
    RunTable table_;
    std::set<LogHash> adopted_;
};

}  // namespace emberline
