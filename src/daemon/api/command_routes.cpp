#include "daemon/api/command_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/query_options.h"
#include "daemon/api/target_words.h"

namespace emberline {
namespace {

constexpr std::uint64_t listed_default = 100;
// A client may have read its condition's index at a node that is a crossing or two ahead of this one.
constexpr std::chrono::seconds condition_patience{5};
// A follower further behind has missed commands that the console has forgotten, and is cut off.
constexpr std::size_t changes_max = commands_known_max;

Submission read_submission(const QueryOptions& options, const std::string& body, const Directory& directory) {
    const std::optional<std::string> list = options.text("targets");
    const Targets targets = list ? parse_targets(*list, directory) : Targets{};
    Submission submission{.payload = {body.begin(), body.end()},
                          .retry_key = options.text("retry_key").value_or(""),
                          .urgent = options.flag("urgent"),
                          .targets = targets.units,
                          .if_quiet_since = options.whole_number("if_quiet_since", 0),
                          .expiry_travels = options.text("expiry_s").has_value(),
                          .first_try = options.flag("first_try"),
                          .demands_proof = options.flag("require_proof"),
                          .zone = targets.zone,
                          .subject = options.text("subject").value_or(""),
                          .by_name = targets.by_name,
                          .waited = options.seconds("waited_s", expiry_max).value_or(Duration{})};
    if (options.text("subject") == "") {
        throw InputError("the subject is empty; give one, or leave it out");
    }
    if (options.text("retry_key") == "") {
        throw InputError("the retry key is empty, and would protect nothing; give one, or leave it out");
    }
    if (options.text("expiry_s") == "never") {
        submission.expiry.reset();
    } else {
        submission.expiry = options.seconds("expiry_s", expiry_max).value_or(expiry_default);
    }
    return submission;
}

HttpStatus status_of(Refusal refusal) {
    switch (refusal) {
        case Refusal::invalid:
        case Refusal::past_log:
            return HttpStatus::bad_request;
        case Refusal::queue_full:
            return HttpStatus::too_many;
        case Refusal::disk_failing:
        case Refusal::halted:
            return HttpStatus::unavailable;
        default:
            return HttpStatus::conflict;
    }
}

// Only success is a 2xx, so that no client takes a command that still waits for an accepted one.
HttpStatus status_of(GoalReach reach) {
    switch (reach) {
        case GoalReach::reached:
            return HttpStatus::ok;
        case GoalReach::not_yet:
            return HttpStatus::timed_out;
        case GoalReach::expired:
        case GoalReach::cancelled:
            return HttpStatus::gone;
        default:
            return HttpStatus::conflict;
    }
}

HttpResponse unknown_ticket(Ticket ticket) {
    return error_response(HttpStatus::not_found, "unknown_ticket",
                          fmt::format("this node remembers no command {}", ticket));
}

}  // namespace

CommandRoutes::CommandRoutes(NodeHost& host, const Logbook& logbook) : host_(host), logbook_(logbook) {
    const std::vector<CommandReport> newest_first = host.node().commands(commands_known_max);
    std::for_each(newest_first.rbegin(), newest_first.rend(),
                  [&](const CommandReport& report) { stats_.recall(report.progress, WallClock::now()); });
}

const CommandTotals& CommandRoutes::totals() {
    stats_.review(WallClock::now(),
                  [this](Ticket ticket) { return host_.node().command(ticket).has_value(); });
    return stats_.totals();
}

Document CommandRoutes::document_of(const CommandReport& report) const {
    const CommandUpdate& progress = report.progress;
    std::optional<DayTime> time = stats_.submitted(progress.ticket);
    if (!time && progress.index && progress.stamp) {
        const std::optional<DayClock::Date> date = logbook_.date_of(*progress.index, *progress.stamp);
        time = date && !date->estimated ? std::optional{date->time} : std::nullopt;
    }
    const std::optional<Duration> expiry = report.submission.expiry;
    Document document = command_document(host_.config(), report);
    document["time"] = time ? Document(utc_text(*time)) : Document{};
    document["expiry_s"] = expiry ? Document(std::chrono::duration<double>{*expiry}.count()) : Document{};
    return document;
}

CommandRoutes::Waiter CommandRoutes::read_wait(const QueryOptions& options, const ExchangePointer& exchange) {
    const std::optional<std::size_t> goal = options.choice("wait", goal_names);
    return {.exchange = exchange,
            .goal = goal ? static_cast<Goal>(*goal) : Goal::accepted,
            .patience = options.seconds("timeout_s", patience_max).value_or(patience_default)};
}

void CommandRoutes::submit(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request,
                               {"retry_key", "first_try", "require_proof", "expiry_s", "waited_s", "urgent",
                                "targets", "subject", "if_quiet_since", "wait", "timeout_s"}};
    Submission submission = read_submission(options, request.body, host_.config().directory);
    Waiter wanted = read_wait(options, exchange);
    if (wanted.goal == Goal::confirmed && submission.targets.empty() && submission.zone.empty()) {
        throw InputError("only a command with targets can be confirmed");
    }
    // The place is taken first, so that a refusal for want of one means that nothing was submitted.
    const auto waiter = waiters_.add(std::move(wanted));
    if (!waiter) {
        return;
    }
    waiter->submission = std::move(submission);
    host_.soon([this, waiter](Node& node, Instant now) {
        if (!offer(waiter, node, now, false)) {
            const Duration wait = std::min<Duration>(waiter->patience, condition_patience);
            waiter->exchange->after(std::chrono::ceil<std::chrono::milliseconds>(wait),
                                    [this, waiter] { offer_soon(waiter, true); });
        }
    });
}

void CommandRoutes::offer_soon(const std::shared_ptr<Waiter>& waiter, bool out_of_time) {
    host_.soon(
        [this, waiter, out_of_time](Node& node, Instant now) { offer(waiter, node, now, out_of_time); });
}

// False if the submission waits for this console's log to reach its condition's index.
bool CommandRoutes::offer(const std::shared_ptr<Waiter>& waiter, Node& node, Instant now, bool out_of_time) {
    if (!waiter->submission) {
        return true;
    }
    node.keep_commands(awaited_tickets());
    const SubmitResult result = host_.submit(now, *waiter->submission);
    if (result.refusal == Refusal::past_log && !out_of_time) {
        return false;
    }
    waiter->submission.reset();
    if (result.refusal) {
        waiter->exchange->reply(error_response(status_of(*result.refusal),
                                               name_of(*result.refusal, refusal_names), result.reason));
    } else {
        start_waiting(waiter, result.command.ticket);
    }
    return true;
}

std::vector<Ticket> CommandRoutes::awaited_tickets() const {
    std::vector<Ticket> tickets;
    for (const auto& waiter : waiters_) {
        if (waiter->ticket) {
            tickets.push_back(*waiter->ticket);
        }
    }
    return tickets;
}

void CommandRoutes::show(const HttpRequest& request, Ticket ticket, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"wait", "timeout_s", "stale"}};
    if (auto refusal = refusal_until_caught_up(host_.node(), options);
        refusal && !host_.node().command(ticket)) {
        exchange->reply(std::move(*refusal));
    } else if (!options.text("wait")) {
        const std::optional<CommandReport> report = host_.node().command(ticket);
        exchange->reply(report ? HttpResponse{.body = to_line(document_of(*report))}
                               : unknown_ticket(ticket));
    } else if (const auto waiter = waiters_.add(read_wait(options, exchange))) {
        start_waiting(waiter, ticket);
    }
}

void CommandRoutes::start_waiting(const std::shared_ptr<Waiter>& waiter, Ticket ticket) {
    waiter->ticket = ticket;
    if (!answer(*waiter, false)) {
        waiter->exchange->after(std::chrono::ceil<std::chrono::milliseconds>(waiter->patience),
                                [this, waiter] { answer(*waiter, true); });
    }
}

// False if there is nothing to say yet.
bool CommandRoutes::answer(const Waiter& waiter, bool out_of_time) {
    const Ticket ticket = waiter.ticket.value();
    const std::optional<CommandReport> report = host_.node().command(ticket);
    if (!report) {
        waiter.exchange->reply(unknown_ticket(ticket));
        return true;
    }
    const GoalReach reach = reach_of(*report, waiter.goal, host_.delivered(), out_of_time);
    if (reach == GoalReach::not_yet && !out_of_time) {
        return false;
    }
    Document document = document_of(*report);
    if (reach != GoalReach::reached) {
        document["error"] = name_of(reach, reach_names);
        document["message"] = document["summary"];
    }
    waiter.exchange->reply({.status = status_of(reach), .body = to_line(document)});
    return true;
}

void CommandRoutes::list(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"follow", "limit", "open"}};
    const std::size_t count =
        std::min<std::uint64_t>(options.whole_number("limit", 0).value_or(listed_default), changes_max);
    const auto follower = followers_.add({.exchange = exchange, .follows = options.flag("follow")});
    if (!follower) {
        return;
    }
    if (options.flag("open")) {
        for (const Ticket ticket : stats_.newest_open(count)) {
            note_change(*follower, ticket);
        }
    } else {
        const std::vector<CommandReport> newest_first = host_.node().commands(count);
        std::for_each(newest_first.rbegin(), newest_first.rend(),
                      [&](const CommandReport& report) { note_change(*follower, report.progress.ticket); });
    }
    send_changes(follower);
}

void CommandRoutes::on_update(const CommandUpdate& update) {
    stats_.note(update, WallClock::now(),
                std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now()));
    if (stats_.size() > 2 * commands_known_max) {
        std::ignore = totals();
    }
    for (const auto& waiter : waiters_) {
        if (waiter->ticket == update.ticket) {
            answer(*waiter, false);
        }
    }
    for (const auto& follower : followers_) {
        if (follower->follows) {
            note_change(*follower, update.ticket);
            if (!follower->busy) {
                send_changes(follower);
            }
        }
    }
}

void CommandRoutes::on_log_changed() {
    for (const auto& waiter : waiters_) {
        if (waiter->ticket && waiter->goal == Goal::delivered) {
            answer(*waiter, false);
        } else if (waiter->submission && waiter->submission->if_quiet_since <= host_.delivered()) {
            offer_soon(waiter, false);
        }
    }
}

void CommandRoutes::note_change(Follower& follower, Ticket ticket) {
    if (follower.changed.size() >= changes_max) {
        follower.exchange->abort();
    } else if (follower.listed.insert(ticket).second) {
        follower.changed.push_back(ticket);
    }
}

void CommandRoutes::send_changes(const std::shared_ptr<Follower>& follower) {
    std::string lines;
    for (; !follower->changed.empty() && lines.size() < stream_part_bytes; follower->changed.pop_front()) {
        follower->listed.erase(follower->changed.front());
        if (const std::optional<CommandReport> report = host_.node().command(follower->changed.front())) {
            lines += to_line(document_of(*report));
        }
    }
    follower->busy = true;
    follower->exchange->stream(std::move(lines), [this, follower] {
        follower->busy = false;
        if (!follower->changed.empty()) {
            send_changes(follower);
        } else if (!follower->follows) {
            follower->exchange->end_stream();
        }
    });
}

}  // namespace emberline
