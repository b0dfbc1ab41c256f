// A call-off names a run, and covers that plan's earlier runs: two crews may each have started it.
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/crew/run_routes.h"
#include "daemon/words/instruction.h"

namespace emberline {
namespace {

// Any siren of any earlier run may still sound. So many call-offs must leave room for an urgent "close".
constexpr std::size_t call_offs_at_once = 32;

}  // namespace

struct RunRoutes::CallOff {
    HttpRequest request;
    ExchangePointer exchange;
    RunChoice choice;
    std::optional<RunId> chosen;  // before the note went out
    std::deque<RunId> to_look_at;
    std::deque<RunId> earlier;  // that it has sent a call-off for
    std::vector<Errand> errands;
    bool has_sent = false;
};

void RunRoutes::call_off(const HttpRequest& request, const ExchangePointer& exchange) {
    const auto job = std::make_shared<CallOff>(CallOff{request, exchange, choice_in(request)});
    job->choice.may_be_test = false;
    // However little it knows, it stops what it can.
    reader_.read(exchange, 0, [this, job](Doubt, Node&, Instant) {
        if (const Run* const last = runs_.last(job->choice)) {
            job->chosen = last->id;
            for (const Run& run : runs_.newest_first()) {
                if (run.head.index <= last->head.index && run.plan.name == last->plan.name) {
                    job->to_look_at.push_back(run.id);
                }
            }
        }
        gather_call_offs(job);
    });
}

// It looks at one run at a time, since the same thread serves the radio. The newest go first, and only the
// first batch is urgent.
void RunRoutes::gather_call_offs(const std::shared_ptr<CallOff>& job) {
    if (!job->to_look_at.empty() && job->errands.size() < call_offs_at_once) {
        return host_.soon([this, job](Node&, Instant) {
            const RunId id = job->to_look_at.front();
            job->to_look_at.pop_front();
            const std::size_t before = job->errands.size();
            if (const Run* const run = runs_.last({id})) {
                add_call_offs(*run, job->errands);
            }
            if (job->errands.size() > before && id != job->chosen) {
                job->earlier.push_back(id);
            }
            gather_call_offs(job);
        });
    }
    std::vector<Errand> batch = std::exchange(job->errands, {});
    for (Errand& errand : batch) {
        errand.options.emplace("urgent", fmt::to_string(!job->has_sent));
    }
    job->has_sent = true;
    if (job->to_look_at.empty()) {
        batch.push_back(note());
    }
    errands_.send_all(job->request, std::move(batch), [this, job](const std::vector<ErrandEnd>& ends) {
        if (std::optional<HttpResponse> refusal = first_refusal(ends)) {
            return job->exchange->reply(std::move(*refusal));
        }
        if (!job->to_look_at.empty()) {
            return gather_call_offs(job);
        }
        with_run(job->exchange, job->choice, last_index(ends),
                 [this, job](const Run& run, Doubt doubt, Instant) { answer_call_off(job, run, doubt); });
    });
}

// The log has the note by now.
void RunRoutes::answer_call_off(const std::shared_ptr<CallOff>& job, const Run& run, Doubt doubt) {
    const ExchangePointer& exchange = job->exchange;
    if (run.id != job->chosen) {
        return job->choice.id ? call_off(job->request, exchange)
                              : exchange->reply(left_as_it_is(run, "this console has only now heard of it"));
    }
    for (const Run& later : runs_.newest_first()) {
        if (later.head.index > run.head.index && later.plan.name == run.plan.name) {
            std::vector<Errand> needed;
            if (add_call_offs(later, needed); !needed.empty()) {
                return exchange->reply(left_as_it_is(later, "it is later than the one that is called off"));
            }
        }
    }
    if (doubt == Doubt::incomplete) {
        return exchange->reply(refusal_for(
            doubt,
            "whether the plan has other runs. It has called off those that it knows; confirm at another"));
    }
    std::deque<RunId> runs = job->earlier;
    runs.push_front(run.id);
    const auto answer = [exchange, id = run.id](Document tables) {
        if (tables.empty() || tables.front().at("id") != id) {
            return exchange->reply(
                error_response(HttpStatus::not_found, "not_found", "a new incident has ended the run"));
        }
        Document table = std::move(tables.front());
        tables.erase(0);
        table["earlier_runs"] = std::move(tables);
        exchange->reply({.body = to_line(table)});
    };
    make_tables(exchange, std::move(runs), doubt, answer, Document::array());
}

void RunRoutes::add_call_offs(const Run& run, std::vector<Errand>& errands) {
    table_.refresh(run);
    for (std::size_t place = 0; place < run.plan.steps.size(); ++place) {
        const Step step{.topic = run.plan.steps[place].topic, .action = std::string{call_off_action}};
        const std::vector<NodeId> units = table_.to_call_off(run, place);
        // By their ids, since a unit that has left the zone still holds the step.
        for (std::size_t first = 0; first < units.size(); first += targets_max) {
            const auto some = std::span{units}.subspan(first, std::min(targets_max, units.size() - first));
            errands.push_back({step_text(run.id, place, step),
                               {{"targets", targets_text(some)},
                                {"topic", step.topic},
                                {"subject", std::string{run_subject}},
                                {"expiry_s", "never"}}});
        }
    }
}

}  // namespace emberline
