#pragma once

#include "daemon/api/query_options.h"
#include "daemon/crew/errand.h"
#include "daemon/crew/kind_reader.h"
#include "daemon/crew/plans.h"
#include "daemon/crew/run_table.h"

namespace emberline {

// The refusal of a job that may have been meant for this run.
[[nodiscard]] HttpResponse left_as_it_is(const Run& run, std::string_view why);
[[nodiscard]] HttpResponse has_other_steps(const Run& run);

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
    using WithRun = std::function<void(const Run&, Doubt, Instant)>;
    struct CallOff;

    [[nodiscard]] static RunChoice choice_in(const HttpRequest& request);
    [[nodiscard]] static Errand step_errand(RunId id, std::size_t place, const Step& step);
    // The log up to it has every run that this console has queued, or that a cut has hidden.
    [[nodiscard]] static Errand note();

    [[nodiscard]] CheckedPlan chosen_plan(const QueryOptions& options) const;
    // Once the log has `index`. Refuses the request if there is no such run.
    void with_run(const ExchangePointer& exchange, const RunChoice& choice, LogIndex index, WithRun then);
    [[nodiscard]] Document document(const Run& run, Doubt doubt, Instant now);
    // Makes the tables of those that it still has, and gives them in that order.
    void make_tables(const ExchangePointer& exchange, std::deque<RunId> runs, Doubt doubt,
                     std::function<void(Document)> then, Document tables);
    // Answers with the run, and with why the log lacks any of the steps at `places`, whose `ends` these are.
    void answer_sent(const ExchangePointer& exchange, const Run& run, Doubt doubt, Instant now,
                     const std::vector<std::size_t>& places, std::span<const ErrandEnd> ends);

    // In run_finishing.cpp. It refuses a run with another plan than `expected`.
    void finish_run(const HttpRequest& request, const ExchangePointer& exchange, const RunChoice& choice,
                    const std::optional<Plan>& expected);
    void send_missing_steps(const HttpRequest& request, const ExchangePointer& exchange, const Run& run,
                            Instant now);
    [[nodiscard]] std::optional<Errand> late_step(const Run& run, std::size_t place, Instant now) const;

    // In run_call_off.cpp.
    void gather_call_offs(const std::shared_ptr<CallOff>& job);
    void answer_call_off(const std::shared_ptr<CallOff>& job, const Run& run, Doubt doubt);
    void add_call_offs(const Run& run, std::vector<Errand>& errands);

    NodeHost& host_;
    const Errands& errands_;
    std::filesystem::path file_;
    Runs runs_;
    KindReader reader_;
    RunTable table_;
};

}  // namespace emberline
