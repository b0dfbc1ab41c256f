#include "daemon/api/log_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "core/service/read/cursor.h"
#include "core/service/receipt/own_commands.h"
#include "daemon/api/documents.h"
#include "daemon/api/target_words.h"
#include "daemon/host/own_line.h"
#include "daemon/words/fold.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint64_t no_limit = std::numeric_limits<std::uint64_t>::max();
// A fresh reading of the radio's clock can take milliseconds. Ages are rounded up by far more than this.
constexpr std::chrono::milliseconds clock_reuse_max{100};

constexpr std::size_t line_bytes_min = 400;  // roughly, beside the payload in its two forms
constexpr int reads_at_once_max = 256;       // of which a filter may pass none
constexpr LogIndex live_looks_max = 32;
constexpr std::chrono::milliseconds held_poll_gap{250};

// For the rest of a pack or an admin record, which take seconds while the mesh is heard.
constexpr std::chrono::seconds meaning_patience{5};

// Longer than a busy memory card takes for a write.
constexpr std::chrono::seconds report_patience{10};

HttpResponse report_not_saved() {
    return error_response(HttpStatus::unavailable, "disk_failing",
                          "this node cannot save the report; repeat it later");
}

// What the client has read, and the first index that it wants.
std::pair<EntryName, std::optional<LogIndex>> read_start(const QueryOptions& options,
                                                         const std::optional<std::string>& after) {
    const std::optional<std::string> from = options.text("from");
    if (after && from) {
        throw InputError("give either after or from");
    }
    if (after || (from && parse_cursor(*from))) {
        const EntryName name = read_entry_name("after", after ? *after : *from, options, "after_hash");
        return {name, std::max<LogIndex>(std::min(name.index, no_limit - 1) + (after ? 1 : 0), 1)};
    }
    const std::optional<LogIndex> first = options.whole_number("from", 1);
    return {read_entry_name("from", std::to_string(first.value_or(1) - 1), options, "after_hash"), first};
}

const char* word_for(Outcome outcome) {
    return outcome == Outcome::done ? "done" : "failed";
}

Document index_or_null(std::optional<LogIndex> index) {
    return index ? Document(*index) : Document{};
}

// Commands to a retired id's zones leave it out, and a unit that has lost its id gets none. In a
// mesh that release 2.0.0 rezoned, a new disk does not know the unit's former zones. A successor may lack
// the old mesh's last commands.
std::optional<LogIndex> newest_off_roster(const RosterLog& roster, const NodeConfig& config, LogIndex last) {
    if (has_ended(roster.standing_of(config, last + 1))) {
        return last;
    }
    const LogIndex known_after = roster.zones_known_after(config.id);
    const LogIndex unknown_through =
        std::max(known_after <= last ? known_after : 0,  // the present zones do count
                 std::min(config.inheritance.entries, last));
    for (LogIndex index = last + 1; index > unknown_through; index = roster.holder(config.id, index).since) {
        if (roster.holder(config.id, index).is_retired) {
            return std::min(index, last);
        }
    }
    return unknown_through > 0 ? std::optional{unknown_through} : std::nullopt;
}

// By their ids, as they were at its index.
Document names_in(const Entry& entry, const RosterLog& roster) {
    Document names = Document::object();
    for (const std::vector<NodeId>& units :
         {{entry.console}, entry.zone ? entry.zone->except : entry.targets, entry.superseded_at}) {
        for (const NodeId unit : units) {
            if (const std::string name = roster.name_at(unit, entry.index); !name.empty()) {
                names[std::to_string(fmt::underlying(unit))] = name;
            }
        }
    }
    return names;
}

HttpResponse cannot_judge(LogIndex index) {
    return error_response(
        HttpStatus::unavailable, "catching_up",
        fmt::format("this node is still fetching what it needs to judge entry {}; ask again shortly", index));
}

}  // namespace

std::optional<HttpResponse> refusal_until_caught_up(const Node& node, const QueryOptions& options) {
    if (options.flag("stale") || node.is_caught_up()) {
        return std::nullopt;
    }
    return error_response(
        HttpStatus::unavailable, "catching_up",
        "this node has not caught up since it started, so it may know too little; ask again shortly");
}

LogRoutes::LogRoutes(NodeHost& host, const Logbook& logbook, OwnTopics& own)
    : host_(host), logbook_(logbook), own_(own) {
    own_.set_follower_test([this] {
        return std::ranges::any_of(readers_, [](const ReaderPointer& reader) {
            return reader->inbox && reader->serves.empty() && reader->follows &&
                   reader->exchange->claim != Claim::read_token && !reader->exchange->may_have_left();
        });
    });
}

void LogRoutes::read(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request,
                               {"after", "from", "after_hash", "mesh", "limit", "follow", "stale", "record",
                                "tail", "target", "subject"}};
    begin({.exchange = exchange,
           .with_record = options.flag("record"),
           .filter = parse_filter(options.text("target"), options.text("subject"), host_.node().roster())},
          options);
}

void LogRoutes::read_inbox(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"after", "follow", "stale", "serves", "superseded"}};
    const std::optional<std::string> served = options.text("serves");
    const std::string topic = served ? read_topic(*served) : "";
    if (exchange->claim != Claim::read_token) {
        own_.attend(topic);
    }
    begin({.exchange = exchange,
           .inbox = InboxPlace{options.text("after").value_or("")},
           .serves = topic,
           .takes_superseded = options.flag("superseded"),
           .trusts_node = !options.flag("superseded") && !options.flag("stale"),
           .filter = {.unit = host_.config().id}},
          options);
}

void LogRoutes::begin(Reader wanted, const QueryOptions& options) {
    const ExchangePointer exchange = wanted.exchange;
    const std::optional<std::uint64_t> tail = options.whole_number("tail", 0);
    const bool follows = wanted.follows = options.flag("follow");
    wanted.last = follows ? no_limit : host_.delivered();
    wanted.incident_began_at = host_.node().incident_began_at();
    wanted.may_wait = !wanted.inbox && !options.flag("stale");
    wanted.entries_left = options.whole_number("limit", 1).value_or(no_limit);
    const std::optional<std::string> after = options.text("after");
    std::tie(wanted.start, wanted.next) =
        read_start(options, after && wanted.inbox ? wanted.inbox->place() : after);
    if (wanted.inbox && wanted.inbox->owed().upper_bound(wanted.start.index) != wanted.inbox->owed().end()) {
        throw InputError("after is no cursor that an inbox has given");
    }
    if (auto refusal = refusal_of_name(host_, wanted.start)) {
        exchange->reply(std::move(*refusal));
        return;
    }
    if (wanted.inbox && wanted.incident_began_at >= host_.node().first_index()) {
        wanted.next = std::max(wanted.next.value_or(1), wanted.incident_began_at + 1);
    }
    // Entries are final, so only an answer that ends with the log can be wrong.
    const bool is_all_here = wanted.filter.is_empty() && !tail && wanted.next &&
                             *wanted.next <= wanted.last &&
                             wanted.entries_left <= wanted.last - *wanted.next + 1;
    const bool is_given_up = wanted.next && *wanted.next < host_.node().first_index();
    if (auto refusal = refusal_until_caught_up(host_.node(), options);
        refusal && (!follows || tail) && !is_all_here && !is_given_up) {
        exchange->reply(std::move(*refusal));
    } else if (const ReaderPointer reader = readers_.add(std::move(wanted))) {
        if (!follows) {
            exchange->set_bounded();
        }
        choose_start(*reader, tail);
        advance_soon(reader);
    }
}

void LogRoutes::choose_start(Reader& reader, std::optional<std::uint64_t> tail) const {
    const LogIndex first = reader.next.value_or(host_.node().first_index());
    const LogIndex last = host_.delivered();
    if (!reader.filter.is_empty() && first >= host_.node().first_index() && first <= last) {
        reader.search.emplace(reader.filter, first, last, tail.value_or(no_limit));
        reader.search->stop_at_oldest(tail || reader.entries_left == no_limit ? 0 : reader.entries_left);
        reader.next = first;
    } else if (tail) {
        reader.next = std::max(first, last + 1 - std::min(*tail, last));
    }
}

bool LogRoutes::skip_to_match(Reader& reader) {
    if (reader.search) {
        const EntrySearch::Progress progress = host_.advance(*reader.search);
        reader.stuck = progress == EntrySearch::Progress::damaged;
        if (progress != EntrySearch::Progress::finished) {
            return false;
        }
        if (reader.search->has_doubt_within(reader.entries_left)) {
            reader.stuck = reader.is_unsure = true;
            return false;
        }
        std::vector<LogIndex>& found = reader.search->found();
        if (!found.empty() && found.back() < reader.next) {
            found.pop_back();
        }
        reader.next = found.empty() ? reader.search->last() + 1 : found.back();
        if (found.empty()) {
            reader.search.reset();
        }
    }
    return true;
}

void LogRoutes::report(const HttpRequest& request, const std::string& entry, Outcome outcome,
                       const ExchangePointer& exchange) {
    const QueryOptions options = outcome == Outcome::failed
                                     ? QueryOptions{request, {"mesh", "hash", "stale", "state", "reason"}}
                                     : QueryOptions{request, {"mesh", "hash", "stale", "state"}};
    const std::string reason = options.text("reason").value_or("");
    if (const std::optional<std::string> fault = short_text_fault(reason)) {
        throw InputError("the reason " + *fault);
    }
    const EntryName name = read_entry_name("the entry", entry, options, "hash");
    if (auto refusal = refusal_of_name(host_, {.mesh = name.mesh})) {
        exchange->reply(std::move(*refusal));
        return;
    }
    if (auto refusal = refusal_until_caught_up(host_.node(), options); refusal || host_.is_disk_failing()) {
        exchange->reply(refusal.value_or(report_not_saved()));
        return;
    }
    if (auto refusal = refusal_of_name(host_, name)) {
        exchange->reply(std::move(*refusal));
        return;
    }
    const std::optional<std::string> state = options.text("state");
    if (const std::optional<std::string> fault = state_fault({.text = state.value_or("")})) {
        throw InputError(*fault);
    }
    const auto reporter = reporters_.add({exchange, name.index, outcome, reason});
    if (!reporter) {
        return;
    }
    exchange->after(report_patience, [reporter] { reporter->exchange->reply(report_not_saved()); });
    host_.soon([this, reporter, state](Node& node, Instant now) {
        reporter->taken = node.report_outcome(now, reporter->index, reporter->outcome, reporter->reason);
        if (reporter->taken) {
            const std::optional<Entry> named =
                service::unchecked_entry(node.read(now, reporter->index, {.effort = service::Effort::none}));
            const std::string topic = named ? instruction_of(*named).topic : "";
            own_.note_report(topic);
            if (state && reporter->taken->standing == reporter->outcome) {
                own_.post_for_command(topic, *state);  // before it is saved, so the receipt carries it
                reporter->taken->write = std::max(reporter->taken->write, own_.save(node));
            }
            answer_once_saved(*reporter);
        } else if (reporter->index >= node.first_index() && reporter->index <= host_.delivered() &&
                   std::holds_alternative<service::NotYet>(node.read(now, reporter->index))) {
            reporter->exchange->reply(
                error_response(HttpStatus::unavailable, "refilling",
                               fmt::format("this node cannot read entry {} just now; repeat the report later",
                                           reporter->index)));
        } else {
            reporter->exchange->reply(error_response(
                HttpStatus::not_found, "not_a_target",
                fmt::format("this node has no entry {} that it may act on as a target", reporter->index)));
        }
    });
}

void LogRoutes::answer_once_saved(const Reporter& reporter) const {
    if (!reporter.taken) {
        return;
    }
    if (!host_.node().is_durable(reporter.taken->write)) {
        if (host_.is_disk_failing()) {
            reporter.exchange->reply(report_not_saved());
        }
    } else if (reporter.taken->standing == reporter.outcome) {
        reporter.exchange->reply({.body = to_line({{"index", reporter.index}, {"reported", true}})});
    } else {
        reporter.exchange->reply(
            error_response(HttpStatus::conflict, "already_reported",
                           fmt::format("entry {} was reported {} already, and the first report stands",
                                       reporter.index, word_for(reporter.taken->standing))));
    }
}

void LogRoutes::on_log_changed(Instant now) {
    for (const auto& reporter : reporters_) {
        answer_once_saved(*reporter);
    }
    for (const ReaderPointer& reader : readers_) {
        reader->has_news = true;
        if (!reader->busy && (is_behind(*reader) || (reader->inbox && !reader->inbox->owed().empty()))) {
            advance(reader, now);
        }
    }
}

bool LogRoutes::is_behind(const Reader& reader) const {
    return reader.entries_left > 0 && reader.next.value_or(1) <= std::min(reader.last, host_.delivered());
}

void LogRoutes::advance_soon(const ReaderPointer& reader) {
    host_.soon([this, reader](Node&, Instant now) { advance(reader, now); });
}

void LogRoutes::advance(const ReaderPointer& reader, Instant now) {
    reader->clock_read = WallClock::now();
    // An answer that does not follow ends where the log did when it was asked for.
    if (reader->trusts_node && !reader->follows && !reader->began_in_arrears) {
        reader->began_in_arrears = is_in_arrears(now) || reader->last < arrears_end_;
    }
    send_part(reader, now);
}

void LogRoutes::send_part(const ReaderPointer& reader, Instant now) {
    // A node that was behind may since have learnt of an order to go on.
    if (auto refusal = reader->start.hash ? std::nullopt : refusal_of_name(host_, reader->start)) {
        reader->exchange->reply(std::move(*refusal));
        return;
    }
    std::vector<service::Delivery> entries = take_entries(*reader, now);
    const bool stuck = entries.empty() && reader->stuck;
    if (const std::optional<HttpResponse> refusal = stuck ? obstacle(*reader) : std::nullopt) {
        reader->exchange->reply(*refusal);
        return;
    }
    // The search may yet find a reason to refuse, which an answer that has begun could not give.
    if (entries.empty() && !stuck && reader->search && !reader->begun &&
        host_.node().filter_fault(reader->filter)) {
        reader->busy = true;
        advance_soon(reader);
        return;
    }
    if (stuck && !reader->follows && !reader->begun) {
        wait_before_beginning(reader);
        return;
    }
    reader->begun = true;
    reader->busy = true;
    if (reader->inbox) {
        std::ranges::move(take_owed(*reader, now), std::inserter(entries, entries.begin()));
    }
    host_.checker().check(std::move(entries), [this, reader, stuck, now](std::vector<Entry> checked) {
        with_clock(reader, now, [this, reader, stuck, checked = std::move(checked)](Instant later) {
            stream_part(reader, lines_of(*reader, checked, later), stuck, later);
        });
    });
}

// Once an answer has begun, it can no longer say why it ends.
void LogRoutes::wait_before_beginning(const ReaderPointer& reader) {
    reader->busy = false;
    if (std::exchange(reader->has_waited, true)) {
        return;
    }
    reader->exchange->after(meaning_patience, [reader] {
        if (!reader->begun) {
            reader->busy = true;
            reader->exchange->reply(cannot_judge(reader->next.value_or(1)));
        }
    });
}

void LogRoutes::with_clock(const ReaderPointer& reader, Instant last_read,
                           std::function<void(Instant)> task) {
    if (WallClock::now() - reader->clock_read < clock_reuse_max) {
        task(last_read);
        return;
    }
    host_.soon([reader, task = std::move(task)](Node&, Instant now) {
        reader->clock_read = WallClock::now();
        task(now);
    });
}

void LogRoutes::stream_part(const ReaderPointer& reader, std::string lines, bool stuck, Instant now) {
    reader->exchange->stream(std::move(lines), [this, reader, stuck, now] {
        if (reader->entries_left == 0 || reader->next.value_or(1) > reader->last) {
            finish(reader, now);
        } else if ((stuck && !reader->has_news) || !is_behind(*reader)) {
            reader->busy = false;
            if (std::exchange(reader->is_held, false) && !std::exchange(reader->is_polled, true)) {
                // A node can catch up with no change of its log.
                reader->exchange->after(held_poll_gap, [this, reader] {
                    reader->is_polled = false;
                    if (!std::exchange(reader->busy, true)) {
                        advance_soon(reader);
                    }
                });
            }
        } else {
            with_clock(reader, now, [this, reader](Instant later) { send_part(reader, later); });
        }
    });
}

std::vector<service::Delivery> LogRoutes::take_entries(Reader& reader, Instant now) {
    if (!reader.next && is_behind(reader)) {
        reader.next = host_.node().first_index();
    }
    std::vector<service::Delivery> entries;
    std::size_t bytes = 0;
    reader.stuck = reader.has_news = false;
    for (int reads = 0; reads < reads_at_once_max && bytes < stream_part_bytes && skip_to_match(reader) &&
                        reader.next && is_behind(reader);
         ++reads) {
        service::Reading reading = host_.read(
            now, *reader.next,
            {.filter = reader.filter, .may_wait = reader.may_wait, .effort = service::Effort::of_batch});
        if (auto* const delivery = std::get_if<service::Delivery>(&reading)) {
            bytes += line_bytes_min + 2 * delivery->entry.payload.size();
            entries.push_back(std::move(*delivery));
            --reader.entries_left;
        } else if (const auto* const filtered = std::get_if<service::Filtered>(&reading);
                   filtered == nullptr || *filtered == service::Filtered::cannot_tell) {
            reader.stuck = true;
            reader.is_unsure = filtered != nullptr;
            break;
        }
        ++*reader.next;
    }
    return entries;
}

std::vector<service::Delivery> LogRoutes::take_owed(Reader& reader, Instant now) {
    InboxPlace& inbox = reader.inbox.value();
    inbox.forget_through(std::max(host_.node().incident_began_at(), host_.node().first_index() - 1));
    std::vector<service::Delivery> entries;
    for (const LogIndex index : inbox.owed() | std::views::keys) {
        service::Reading reading =
            host_.read(now, index, {.filter = reader.filter, .may_wait = reader.may_wait});
        if (auto* const delivery = std::get_if<service::Delivery>(&reading)) {
            entries.push_back(std::move(*delivery));
        }
    }
    return entries;
}

bool LogRoutes::is_in_arrears(Instant now) {
    const NodeStatus status = host_.status(now);
    arrears_end_ =
        status.entries_missing > 0 ? status.newest_index : std::min(arrears_end_, status.newest_index);
    return !host_.node().is_caught_up() || status.entries_missing > 0 || host_.delivered() < arrears_end_;
}

bool LogRoutes::is_for_inbox(Reader& reader, const Entry& entry, Instant now) {
    InboxPlace& inbox = reader.inbox.value();
    inbox.reach(entry.index, cursor_text({host_.config().mesh, entry.index, entry.hash}));
    if (entry.index <= host_.node().incident_began_at()) {
        return false;
    }
    if (is_superseded_at(entry, host_.config().id)) {
        return reader.takes_superseded && is_superseded_safe(entry, host_.config().id);
    }
    if (entry.verdict == Verdict::applies && entry.authenticated) {
        const Instruction instruction = instruction_of(entry);
        // What the node lacks may undo it, or end its incident. One that would not end it keeps its place
        // behind.
        const Directive::Kind kind = usual_kind_of(instruction);
        const bool keeps_its_place = (kind == Directive::Kind::call_off || !instruction.start_s.empty()) &&
                                     inbox.owes_before(entry.index, instruction.topic);
        if (reader.trusts_node && !instruction.topic.empty() && sets_something(instruction.topic) &&
            (keeps_its_place || (kind == Directive::Kind::unsafe && host_.freshness(now, entry).catch_up)) &&
            (reader.began_in_arrears || is_in_arrears(now))) {
            inbox.owe(entry.index, code_of(instruction.topic));
            reader.is_held = true;
            return false;
        }
        inbox.note_given(entry.index, instruction.topic);
        return true;
    }
    if (entry.verdict == Verdict::applies || entry.verdict == Verdict::unproven ||
        entry.verdict == Verdict::unknown) {
        reader.newest_unjudged = entry.index;
        inbox.owe(entry.index, code_of(instruction_of(entry).topic));
    }
    return false;
}

std::string LogRoutes::lines_of(Reader& reader, const std::vector<Entry>& entries, Instant now) {
    std::string lines;
    for (const Entry& entry : entries) {
        if (reader.inbox && !is_for_inbox(reader, entry, now)) {
            continue;
        }
        // It has aged while its proof was checked.
        Document document = entry_document(host_.config().mesh, entry, host_.freshness(now, entry));
        if (reader.inbox) {
            document["cursor"] = reader.inbox->cursor_for(document.at("cursor"));
        }
        add_own_fields(document, host_.node(), std::bind_front(&NodeHost::read, &host_, now), host_.config(),
                       entry);
        if (reader.with_record) {
            add_record(document, logbook_.record_of(entry));
            document["names"] = names_in(entry, host_.node().roster());
        }
        lines += to_line(document);
    }
    return lines;
}

// An inbox ends with a line of its own, so that a cut shows, and its reader gets past what was not for it.
void LogRoutes::finish(const ReaderPointer& reader, Instant now) {
    if (!reader->inbox) {
        reader->exchange->end_stream();
        return;
    }
    const std::optional<Cursor> cursor =
        host_.cursor_at(std::max(reader->last, host_.node().first_index() - 1));
    if (!cursor) {
        reader->exchange->abort();
        return;
    }
    reader->inbox->reach(0, cursor_text(*cursor));
    const Document end{
        {"end", true},
        {"cursor", reader->inbox->cursor_for(cursor_text(*cursor))},
        {"run", run_},
        {"incident_began_at", reader->incident_began_at},
        {"clock_s",
         std::chrono::duration<double>{Pace{host_.config().radio}.real(now.time_since_epoch())}.count()},
        {"newest_live", index_or_null(newest_live(now, reader->last))},
        {"newest_off_roster",
         index_or_null(newest_off_roster(host_.node().roster(), host_.config(), reader->last))},
        {"newest_skipped", index_or_null(host_.node().own_commands().newest_skipped(reader->serves))},
        {"newest_unjudged", index_or_null(reader->newest_unjudged)}};
    reader->exchange->stream(to_line(end), [reader] { reader->exchange->end_stream(); });
}

std::optional<LogIndex> LogRoutes::newest_live(Instant now, LogIndex last) const {
    for (LogIndex index = last; index >= host_.node().first_index() && last - index < live_looks_max;
         --index) {
        const service::Reading reading =
            host_.read(now, index, {.proves_all = false, .effort = service::Effort::none});
        if (const auto* const delivery = std::get_if<service::Delivery>(&reading);
            delivery != nullptr && !delivery->freshness.catch_up) {
            return index;
        }
    }
    return std::nullopt;
}

// Why the next entry cannot be read; nothing if the reader should wait for it. It is never skipped.
std::optional<HttpResponse> LogRoutes::obstacle(const Reader& reader) const {
    const LogIndex wanted = reader.next.value_or(1);
    if (const LogIndex first = host_.node().first_index(); wanted < first) {
        return error_response(
            HttpStatus::gone, "before_first_index",
            fmt::format("this node was started at index {}, and has no entry {}", first, wanted));
    }
    if (reader.is_unsure) {
        return error_response(HttpStatus::bad_request, "invalid",
                              host_.node().filter_fault(reader.filter).value());
    }
    if (reader.follows || !host_.node().has_damaged_entries()) {
        return std::nullopt;
    }
    return error_response(HttpStatus::unavailable, "refilling",
                          fmt::format("{} is damaged, and this node is refilling it from its neighbours",
                                      reader.search ? "an entry" : fmt::format("entry {}", wanted)));
}

}  // namespace emberline
