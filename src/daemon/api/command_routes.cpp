#include "daemon/api/command_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/service/console/command_record.h"
#include "core/service/console/tagging.h"
#include "daemon/api/handoff.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/query_options.h"
#include "daemon/api/target_words.h"

namespace emberline {
namespace {

constexpr std::uint64_t listed_default = 100;
// Long enough to read every request that has waited through a stall.
constexpr std::chrono::milliseconds stall_gathering{50};
// It passes in steps, so that a starved process too gets the turns to accept a connection and read it.
constexpr std::chrono::milliseconds gathering_step{10};
constexpr std::chrono::milliseconds awake_period{100};
static_assert(2 * awake_period <= stall_min);
// A follower further behind has missed commands that the console has forgotten, and is cut off.
constexpr std::size_t changes_max = commands_known_max;

std::optional<EntryName> read_condition(const QueryOptions& options) {
    const std::optional<std::string> since = options.text("if_quiet_since");
    if (!since && !options.text("if_quiet_hash")) {
        return std::nullopt;
    }
    return read_entry_name("if_quiet_since", since.value_or("0"), options, "if_quiet_hash");
}

// It would pass for a broadcast, and move nothing.
void refuse_bridge_message(const std::string& body) {
    const auto message = nlohmann::json::parse(body, nullptr, false);
    if (message.contains("targets") && (message.contains("text") || message.contains("payload_base64"))) {
        throw InputError(
            "this is a message for the MQTT bridge. Here the body is the command itself, and the rest go as "
            "options: /v1/commands?targets=gate-7. To broadcast this very JSON, give the option retry_key");
    }
}

Submission read_submission(const QueryOptions& options, const std::string& body, const Node& node,
                           Pace pace) {
    const RosterLog& roster = node.roster();
    const std::optional<std::string> list = options.text("targets");
    Targets targets;
    std::string address_fault;
    try {
        targets = list ? parse_targets(*list, roster) : Targets{};
    } catch (const InputError& error) {
        address_fault = error.what();  // the roster may have changed since the first try
    }
    if (targets.named_units && !node.is_caught_up()) {
        address_fault =
            "this console has not caught up, and may not know the zones' members; send to one zone at a time";
    }
    if (!list && !options.text("retry_key")) {
        refuse_bridge_message(body);
    }
    Submission submission{.payload = {body.begin(), body.end()},
                          .retry_key = options.text("retry_key").value_or(""),
                          .urgent = options.flag("urgent"),
                          .targets = targets.units,
                          .expiry_travels = options.text("expiry_s").has_value(),
                          .first_try = options.flag("first_try"),
                          .demands_proof = options.flag("require_proof"),
                          .zone = targets.zone,
                          .subject = options.text("subject").value_or(""),
                          .by_name = targets.by_name,
                          .has_unknown_wait = options.text("waited_s") == "unknown",
                          .named_units = targets.named_units,
                          .listed_zones = targets.listed_zones,
                          .numbered_units = targets.numbered_units};
    if (!submission.has_unknown_wait) {
        submission.waited = options.seconds("waited_s", expiry_max).value_or(Duration{});
    }
    submission.given_within = options.seconds("given_within_s", expiry_max);
    submission.claimed_wait = options.seconds("claimed_wait_s", expiry_max).value_or(Duration{});
    submission.key_date =
        date_of_key(plain_key(submission.retry_key), {body, list.value_or(""), submission.urgent});
    if (!targets.zone.empty()) {
        submission.zone = parse_filter(list, std::nullopt, roster).zone;  // not yet folded
    }
    submission.address_fault = std::move(address_fault);
    submission.roster_number = roster.number();
    submission.keeps_roster_number = targets.by_name;
    if (const std::optional<EntryName> condition = read_condition(options)) {
        submission.if_quiet_since = condition->index;
        submission.quiet_hash = condition->hash;
    }
    submission.names_typed = list && targets.zone.empty() ? hash_of_names(*list) : 0;
    if (const std::optional<std::string> digits = options.text("passed");
        digits && !decode_passed(bytes_from_hex(*digits), submission)) {
        throw InputError("give passed only within a query from /v1/held/commands");
    }
    if (options.text("subject") == "") {
        throw InputError("the subject is empty; give one, or leave it out");
    }
    if (options.text("retry_key") == "") {
        throw InputError("the retry key is empty, and would protect nothing; give one, or leave it out");
    }
    if (options.text("expiry_s") == "never") {
        submission.expiry.reset();
    } else {
        submission.expiry = options.seconds("expiry_s", expiry_max).value_or(pace.real(expiry_default));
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

HttpResponse refusal_response(Refusal refusal, std::string_view reason) {
    return error_response(status_of(refusal), name_of(refusal, refusal_names), reason);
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

HttpResponse refusal_of_condition(NodeHost& host, const EntryName& condition) {
    if (auto refusal = refusal_of_name(host, condition)) {
        return std::move(*refusal);
    }
    return refusal_response(
        Refusal::past_log,
        fmt::format("the condition's index, {}, is past the end of this console's log, at index {}",
                    condition.index, host.delivered()));
}

// A hand-off speaks for the console whose try counts.
std::optional<HttpResponse> refusal_of_retried_take(NodeHost& host, const CommandReport& report) {
    const Submission& given = report.submission;
    const bool is_take = !given.subject.empty() && given.if_quiet_since &&
                         std::ranges::equal(given.payload, std::string_view{"take"});
    const std::optional<Entry> entry =
        is_take && report.progress.index ? host.unchecked_entry(*report.progress.index) : std::nullopt;
    if (!entry || entry->console == host.config().id) {
        return std::nullopt;
    }
    const unsigned taker = fmt::underlying(entry->console);
    return held_response(
        fmt::format("an earlier try of this take counts for console {}, and not for this one", taker),
        {taker});
}

}  // namespace

CommandRoutes::CommandRoutes(NodeHost& host, const Logbook& logbook)
    : host_(host),
      logbook_(logbook),
      stats_(host.pace().real(confirmation_patience)),
      gathering_timer_(host.loop()),
      awake_timer_(host.loop()) {
    const std::vector<CommandReport> newest_first = host.commands(commands_known_max);
    std::for_each(newest_first.rbegin(), newest_first.rend(),
                  [&](const CommandReport& report) { stats_.recall(report.progress, WallClock::now()); });
    if (host.config().role == Role::console) {
        watch_for_stalls();
    }
}

// The first request that is read after a stall may be a young one, which shows nothing of it.
void CommandRoutes::watch_for_stalls() {
    const WallTime now = WallClock::now();
    note_stall(now);
    if (now - std::exchange(awake_at_, now) >= stall_min && arrivals_.empty()) {
        gathering_until_ = now + stall_gathering;
    }
    awake_timer_.expires_after(awake_period);
    awake_timer_.async_wait([this](auto error) {
        if (!error) {
            watch_for_stalls();
        }
    });
}

void CommandRoutes::note_stall(WallTime now) {
    if (now - awake_at_ >= stall_min) {
        stall_began_ = awake_at_ < stall_ended_ + stall_min ? stall_began_ : awake_at_;
        stall_ended_ = now;
    }
}

// While this process runs, a request that waits in a pipeline is dated by the pipeline's last bytes.
WallDuration CommandRoutes::dating_doubt(const HttpRequest& request) {
    note_stall(WallClock::now());
    const bool is_in_stall = request.came_by > stall_began_ && request.came_by < stall_ended_ + stall_min;
    return is_in_stall ? std::min(request.dating_doubt, request.came_by - stall_began_) : WallDuration{};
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
        // Only the entry tells how far its stamp lay ahead, and a late start may have skipped it.
        const Entry entry = host_.unchecked_entry(*progress.index)
                                .value_or(Entry{.index = *progress.index, .stamp = *progress.stamp});
        const std::optional<DayClock::Date> date = logbook_.date_of(entry);
        time = date && !date->estimated ? std::optional{date->time} : std::nullopt;
    }
    const std::optional<Duration> expiry = report.submission.expiry;
    const std::optional<Cursor> cursor = progress.index ? host_.cursor_at(*progress.index) : std::nullopt;
    Document document = command_document(host_.config(), report, host_.node().roster());
    document["cursor"] = text_or_null(cursor ? cursor_text(*cursor) : "");
    document["time"] = time ? Document(utc_text(*time)) : Document{};
    document["expiry_s"] = expiry ? Document(std::chrono::duration<double>{*expiry}.count()) : Document{};
    return document;
}

CommandRoutes::Waiter CommandRoutes::read_wait(const QueryOptions& options,
                                               const ExchangePointer& exchange) const {
    const std::optional<std::size_t> goal = options.choice("wait", goal_names);
    return {
        .exchange = exchange,
        .goal = goal ? static_cast<Goal>(*goal) : Goal::accepted,
        .patience = options.seconds("timeout_s", patience_max).value_or(host_.pace().real(patience_default))};
}

void CommandRoutes::submit(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request,
                               {"retry_key", "first_try", "require_proof", "expiry_s", "waited_s",
                                "given_within_s", "urgent", "targets", "passed", "claimed_wait_s", "subject",
                                "if_quiet_since", "if_quiet_hash", "handoff", "wait", "timeout_s"}};
    Submission submission = read_submission(options, request.body, host_.node(), host_.pace());
    Waiter wanted = read_wait(options, exchange);
    if (wanted.goal == Goal::confirmed && !options.text("targets")) {
        throw InputError("only a command with targets can be confirmed");
    }
    wanted.condition = read_condition(options);
    if (const std::optional<EntryName>& name = wanted.condition) {  // the queue checks a hash, when it can
        if (auto refusal = refusal_of_name(host_, {name->hash ? 0 : name->index, name->mesh})) {
            exchange->reply(std::move(*refusal));
            return;
        }
    }
    // The place is taken first, so that a refusal for want of one means that nothing was submitted.
    const auto waiter = waiters_.add(std::move(wanted), submission.urgent ? urgent_waiters_room : 0);
    if (!waiter) {
        return;
    }
    arrivals_.emplace(request.came_by, Arrival{waiter, std::move(submission), dating_doubt(request)});
    if (WallClock::now() - request.came_by >= stall_min || WallClock::now() - awake_at_ >= stall_min) {
        gathering_until_ = WallClock::now() + stall_gathering;
    }
    submit_arrivals();
}

// After a stall the sockets are read in any order, and "open" must not get its place behind a later "close".
void CommandRoutes::submit_arrivals() {
    const bool is_gathering = !arrivals_.empty() && arrivals_.size() < command_waiters_max;
    if (const WallDuration left = gathering_until_ - WallClock::now();
        is_gathering && left > WallDuration{}) {
        const WallDuration step = std::min<WallDuration>(left, gathering_step);
        gathering_timer_.expires_after(step);
        gathering_timer_.async_wait([this, rest = left - step](auto error) {
            if (!error) {
                gathering_until_ = std::max(gathering_until_, WallClock::now() + rest);
                submit_arrivals();
            }
        });
        return;
    }
    for (auto& next : std::exchange(arrivals_, {})) {
        host_.soon([this, arrived = next.first, arrival = std::move(next.second)](Node& node, Instant now) {
            node.keep_commands(awaited_tickets());
            const SubmitResult result = host_.submit(now, arrival.submission, arrived, arrival.doubt);
            if (result.refusal) {
                arrival.waiter->exchange->reply(refusal_response(*result.refusal, result.reason));
            } else {
                start_waiting(arrival.waiter, result.command.ticket);
            }
        });
    }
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
        const std::optional<CommandReport> report = host_.command(ticket);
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
                                [this, waiter] { end_wait(waiter); });
    }
}

// A command that awaits its condition's index has no ticket to tell of until it is saved, or refused. That
// takes a few seconds at most.
void CommandRoutes::end_wait(const std::shared_ptr<Waiter>& waiter) {
    const std::optional<CommandReport> report = host_.command(waiter->ticket.value());
    if (waiter->condition && report && report->awaits_index &&
        report->progress.state == CommandState::saving) {
        waiter->exchange->after(awake_period, [this, waiter] { end_wait(waiter); });
    } else {
        answer(*waiter, true);
    }
}

// False if there is nothing to say yet.
bool CommandRoutes::answer(const Waiter& waiter, bool out_of_time) {
    const Ticket ticket = waiter.ticket.value();
    const std::optional<CommandReport> report = host_.command(ticket);
    if (!report) {
        // A command that somebody waits for is never forgotten, so it was withdrawn.
        waiter.exchange->reply(waiter.condition ? refusal_of_condition(host_, *waiter.condition)
                                                : unknown_ticket(ticket));
        return true;
    }
    const GoalReach reach = reach_of(*report, waiter.goal, host_.delivered(), out_of_time);
    if (reach == GoalReach::not_yet && !out_of_time) {
        return false;
    }
    if (auto refusal = reach == GoalReach::reached ? refusal_of_retried_take(host_, *report) : std::nullopt) {
        waiter.exchange->reply(std::move(*refusal));
        return true;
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
    const QueryOptions options{request, {"follow", "limit", "open", "retry_key"}};
    const std::optional<std::string> key = options.text("retry_key");
    if (key && (key->empty() || options.flag("follow") || options.flag("open"))) {
        throw InputError("retry_key must not be empty, and goes with neither follow nor open");
    }
    const std::size_t count =
        std::min<std::uint64_t>(options.whole_number("limit", 0).value_or(listed_default), changes_max);
    const auto follower = followers_.add({.exchange = exchange, .follows = options.flag("follow")});
    if (!follower) {
        return;
    }
    if (!follower->follows) {
        exchange->set_bounded();
    }
    if (options.flag("open")) {
        for (const Ticket ticket : stats_.newest_open(count)) {
            if (host_.node().command(ticket)) {
                note_change(*follower, ticket);
            }
        }
    } else {
        std::vector<CommandReport> newest_first = host_.commands(key ? changes_max : count);
        std::erase_if(newest_first, [&](const CommandReport& report) {
            return key && plain_key(report.submission.retry_key) != plain_key(*key);
        });
        std::for_each(newest_first.rbegin(), newest_first.rend(), [&](const CommandReport& report) {
            if (!report.awaits_index || report.progress.state != CommandState::saving) {
                note_change(*follower, report.progress.ticket);
            }
        });
    }
    send_changes(follower);
}

void CommandRoutes::on_update(const CommandUpdate& update) {
    const bool is_withdrawn = update.state == CommandState::saving;
    if (!is_withdrawn) {
        stats_.note(update, WallClock::now(),
                    std::chrono::floor<DayTime::duration>(std::chrono::system_clock::now()));
    }
    if (stats_.size() > 2 * commands_known_max) {
        std::ignore = totals();
    }
    for (const auto& waiter : waiters_) {
        if (waiter->ticket == update.ticket) {
            answer(*waiter, false);
        }
    }
    for (const auto& follower : followers_) {
        if (follower->follows && !is_withdrawn) {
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
        const std::optional<CommandReport> report = host_.command(follower->changed.front());
        if (report) {
            lines += to_line(document_of(*report));
        } else if (follower->follows) {
            follower->exchange->abort();  // it has missed how that command ended
            return;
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
