#include "daemon/api/command_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/console/command_record.h"
#include "core/service/console/superseded_safe.h"
#include "core/service/console/tagging.h"
#include "daemon/api/command_topic.h"
#include "daemon/api/log_routes.h"
#include "daemon/api/query_options.h"
#include "daemon/api/target_words.h"

namespace emberline {
namespace {

// A unit's own program may never answer a superseded command, and its sender must soon know to give it again.
constexpr std::chrono::seconds last_word_patience{10};
constexpr std::uint64_t listed_default = 100;
constexpr std::chrono::milliseconds condition_poll_gap{100};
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

Submission read_submission(const QueryOptions& options, const std::string& body, const NodeHost& host) {
    const Node& node = host.node();
    const RosterLog& roster = node.roster();
    const std::optional<std::string> list = options.text("targets");
    Targets targets;
    std::string address_fault;
    try {
        targets = list ? parse_targets(*list, roster) : Targets{};
    } catch (const InputError& error) {
        address_fault = error.what();  // the roster may have changed since the first try
    }
    if (!list && options.text("topic") == message_topic) {
        std::ranges::remove_copy(node.consoles(), std::back_inserter(targets.units), host.config().id);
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
                          .named_units = targets.named_units,
                          .listed_zones = targets.listed_zones,
                          .numbered_units = targets.numbered_units};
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
    if (options.text("subject") == "") {
        throw InputError("the subject is empty; give one, or leave it out");
    }
    if (options.text("retry_key") == "") {
        throw InputError("the retry key is empty, and would protect nothing; give one, or leave it out");
    }
    if (options.text("expiry_s") == "never") {
        submission.expiry.reset();
    } else {
        submission.expiry =
            options.seconds("expiry_s", expiry_max).value_or(host.pace().real(expiry_default));
    }
    return submission;
}

// The roster may have changed since an earlier try, and a retry still gets that one's answer.
void read_topic_of(Submission& submission, const QueryOptions& options, const NodeHost& host) {
    const RosterLog& roster = host.node().roster();
    std::optional<std::string> expected = options.text("expect_targets");
    if (expected && !expected->starts_with("crc32:")) {
        const std::vector<NodeId> ids = options.nodes("expect_targets");
        expected = checksum_of({ids.begin(), ids.end()});
    }
    if (expected && !submission.zone.empty()) {  // the zone may grow before the command has its index
        submission.zone_shown_at = roster.complete_at(plain_name(submission.zone));
    }
    submission.topic = topic_of(submission, options.text("topic"), roster);
    try {
        if (submission.address_fault.empty() && host.config().role == Role::console) {
            check_targets(submission, submission.topic, expected, roster, !host.config().roster.empty(),
                          host.node().consoles());
            bind_names_in_starts(submission, roster);
        }
    } catch (const InputError& error) {
        submission.address_fault = error.what();
    }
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

}  // namespace

CommandRoutes::CommandRoutes(NodeHost& host, const Logbook& logbook)
    : host_(host), logbook_(logbook), stats_(host.config().radio.slowdown) {
    const std::vector<CommandReport> newest_first = host.commands(commands_known_max);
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
    std::optional<DayTime> time = progress.is_repeat ? std::nullopt : stats_.submitted(progress.ticket);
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

void CommandRoutes::submit(const HttpRequest& request, const ExchangePointer& exchange,
                           const std::function<void(Submission&)>& amend) {
    const QueryOptions options{request,
                               {"retry_key", "first_try", "given", "giver", "require_proof", "expiry_s",
                                "waited_s", "urgent", "targets", "expect_targets", "topic", "passed",
                                "subject", "if_quiet_since", "if_quiet_hash", "wait", "timeout_s"}};
    Submission submission = read_submission(options, request.body, host_);
    const std::optional<Given> given = dating_.date(submission, options, request);
    if (!given) {
        return exchange->reply(
            error_response(HttpStatus::conflict, "other_clock",
                           "given has readings of another clock; read this console's again"));
    }
    if (const std::optional<std::string> digits = options.text("passed"); !digits) {
        read_topic_of(submission, options, host_);
    } else if (!decode_passed(bytes_from_hex(*digits), submission)) {
        throw InputError("give passed only within a query from /v1/held/commands");
    }
    if (amend) {
        amend(submission);
    }
    Waiter wanted = read_wait(options, exchange);
    if (wanted.goal == Goal::confirmed && !options.text("targets") && submission.targets.empty()) {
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
    const bool is_prompt = given->start >= WallClock::now() - prompt_span_max;
    host_.soon([=, this, submission = std::move(submission)](Node& node, Instant now) {
        node.keep_commands(awaited_tickets());
        const SubmitResult result = host_.submit(now, submission, given.value(), is_prompt);
        if (result.refusal) {
            waiter->exchange->reply(refusal_response(*result.refusal, result.reason));
        } else {
            start_waiting(waiter, result.command.ticket);
        }
    });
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
    if (!answer(waiter, false)) {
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
        waiter->exchange->after(condition_poll_gap, [this, waiter] { end_wait(waiter); });
    } else {
        answer(waiter, true);
    }
}

// False if there is nothing to say yet.
bool CommandRoutes::answer(const std::shared_ptr<Waiter>& held, bool out_of_time) {
    Waiter& waiter = *held;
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
    if (reach == GoalReach::overtaken && waiter.goal == Goal::confirmed && !out_of_time &&
        may_yet_be_carried_out(*report)) {
        if (!std::exchange(waiter.awaits_last_word, true)) {
            waiter.exchange->after(
                std::chrono::ceil<std::chrono::milliseconds>(host_.pace().real(last_word_patience)),
                [this, held] { answer(held, true); });
        }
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
            answer(waiter, false);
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
            answer(waiter, false);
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
