#include "daemon/api/log_routes.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/base/short_text.h"
#include "daemon/api/cursor_check.h"
#include "daemon/api/documents.h"
#include "daemon/api/target_words.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint64_t no_limit = std::numeric_limits<std::uint64_t>::max();
// A fresh reading of the radio's clock can take milliseconds. Ages are rounded up by far more than this.
constexpr std::chrono::milliseconds clock_reuse_max{100};

constexpr std::size_t line_bytes_min = 400;  // roughly, beside the payload in its two forms
constexpr int reads_at_once_max = 256;       // of which a filter may pass none

// For the rest of a pack, an order or the date of a zone, which take seconds while the mesh is heard.
constexpr std::chrono::seconds meaning_patience{5};

// Longer than a busy memory card takes for a write.
constexpr std::chrono::seconds report_patience{10};

HttpResponse report_not_saved() {
    return error_response(HttpStatus::unavailable, "disk_failing",
                          "this node cannot save the report; repeat it later");
}

HttpResponse cannot_judge(const Node& node, LogIndex index, bool lacks_time) {
    if (lacks_time && node.is_caught_up()) {
        return error_response(HttpStatus::unavailable, "no_time",
                              fmt::format("this node has lost the mesh's time, and cannot tell whether entry "
                                          "{} has expired; ask again shortly",
                                          index));
    }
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

void LogRoutes::read(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{
        request,
        {"from", "after_hash", "mesh", "limit", "follow", "stale", "record", "tail", "target", "subject"}};
    const std::optional<std::uint64_t> tail = options.whole_number("tail", 0);
    const bool follows = options.flag("follow");
    Reader wanted{
        .exchange = exchange,
        .next = options.whole_number("from", 1),
        .last = follows ? no_limit : host_.delivered(),
        .entries_left = options.whole_number("limit", 1).value_or(no_limit),
        .follows = follows,
        .awaits_time = !options.flag("stale"),
        .with_record = options.flag("record"),
        .filter = parse_filter(options.text("target"), options.text("subject"), host_.config().directory)};
    if (refuse_other_mesh(options.text("mesh"), *exchange)) {
        return;
    }
    if (auto refusal = refusal_of_cursor(host_, wanted.next.value_or(1) - 1, options, "after_hash")) {
        exchange->reply(std::move(*refusal));
        return;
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
        reader.search.emplace(reader.filter, first, last, tail.value_or(no_limit),
                              EntrySearch::Doubts::found);
        reader.searched_through = last;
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
        reader.next = found.empty() ? reader.searched_through + 1 : found.back();
        if (found.empty()) {
            reader.search.reset();
        }
    }
    return true;
}

void LogRoutes::report(const HttpRequest& request, LogIndex index, Outcome outcome,
                       const ExchangePointer& exchange) {
    const QueryOptions options = outcome == Outcome::failed
                                     ? QueryOptions{request, {"mesh", "hash", "stale", "reason"}}
                                     : QueryOptions{request, {"mesh", "hash", "stale"}};
    const std::string reason = options.text("reason").value_or("");
    if (const std::optional<std::string> fault = short_text_fault(reason)) {
        throw InputError("the reason " + *fault);
    }
    if (refuse_other_mesh(options.text("mesh"), *exchange)) {
        return;
    }
    if (auto refusal = refusal_until_caught_up(host_.node(), options); refusal || host_.is_disk_failing()) {
        exchange->reply(refusal.value_or(report_not_saved()));
        return;
    }
    if (auto refusal = refusal_of_cursor(host_, index, options, "hash")) {
        exchange->reply(std::move(*refusal));
        return;
    }
    const auto reporter = reporters_.add({exchange, index, outcome, reason});
    if (!reporter) {
        return;
    }
    exchange->after(report_patience, [reporter] { reporter->exchange->reply(report_not_saved()); });
    host_.soon([this, reporter](Node& node, Instant now) {
        reporter->taken = node.report_outcome(now, reporter->index, reporter->outcome, reporter->reason);
        if (reporter->taken) {
            answer_once_saved(*reporter);
        } else if (reporter->index >= node.first_index() && reporter->index <= host_.delivered() &&
                   !node.entry(reporter->index)) {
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
        reporter.exchange->reply(error_response(
            HttpStatus::conflict, "already_reported",
            fmt::format("entry {} was reported {} already, and the first report stands", reporter.index,
                        reporter.taken->standing == Outcome::done ? "done" : "failed")));
    }
}

bool LogRoutes::refuse_other_mesh(const std::optional<std::string>& mesh, Exchange& exchange) const {
    const std::string ours = hex_name(host_.config().mesh);
    if (!mesh || boost::iequals(*mesh, ours)) {
        return false;
    }
    exchange.reply(error_response(
        HttpStatus::conflict, "other_mesh",
        fmt::format("that cursor is for mesh {}, and this node is in mesh {}", in_quotes(*mesh), ours)));
    return true;
}

void LogRoutes::on_log_changed(Instant now) {
    for (const auto& reporter : reporters_) {
        answer_once_saved(*reporter);
    }
    for (const ReaderPointer& reader : readers_) {
        reader->has_news = true;
        if (!reader->busy && is_behind(*reader)) {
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
    send_part(reader, now);
}

void LogRoutes::send_part(const ReaderPointer& reader, Instant now) {
    std::vector<UncheckedEntry> entries = take_entries(*reader, now);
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
    // A node that has the time settles its doubt within 30 s, so that answer may begin.
    const bool will_go_on = reader->lacks_time && host_.knows_time();
    if (stuck && !reader->follows && !reader->begun && !will_go_on) {
        wait_before_beginning(reader);
        return;
    }
    if (stuck && !reader->follows && reader->awaits_time && !host_.knows_time()) {
        reader->exchange->reply(
            cannot_judge(host_.node(), reader->next.value_or(1), true));  // it may never hear the mesh
        return;
    }
    reader->begun = true;
    reader->busy = true;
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
    reader->exchange->after(meaning_patience, [this, reader] {
        if (!reader->begun) {
            reader->busy = true;
            reader->exchange->reply(cannot_judge(host_.node(), reader->next.value_or(1), reader->lacks_time));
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
            reader->exchange->end_stream();
        } else if ((stuck && !reader->has_news) || !is_behind(*reader)) {
            reader->busy = false;
        } else {
            with_clock(reader, now, [this, reader](Instant later) { send_part(reader, later); });
        }
    });
}

std::vector<UncheckedEntry> LogRoutes::take_entries(Reader& reader, Instant now) {
    if (!reader.next && is_behind(reader)) {
        reader.next = host_.node().first_index();
    }
    std::vector<UncheckedEntry> entries;
    std::size_t bytes = 0;
    reader.stuck = reader.lacks_time = reader.has_news = false;
    for (int reads = 0; reads < reads_at_once_max && bytes < stream_part_bytes && skip_to_match(reader) &&
                        reader.next && is_behind(reader);
         ++reads) {
        std::optional<Entry> entry = host_.entry(*reader.next);
        if (entry && host_.node().doubts(reader.filter, *entry)) {
            reader.stuck = reader.is_unsure = true;
            break;
        }
        if (!entry || host_.node().matches(reader.filter, *entry)) {
            reader.lacks_time = entry && must_await_time(reader, *entry, now);
            std::optional<UncheckedEntry> next =
                entry && !reader.lacks_time ? host_.with_check(std::move(*entry)) : std::nullopt;
            if (!next) {
                reader.stuck = true;
                break;
            }
            bytes += line_bytes_min + 2 * next->entry.payload.size();
            entries.push_back(std::move(*next));
            --reader.entries_left;
        }
        ++*reader.next;
    }
    return entries;
}

// Without the time, any expiry may have passed, and a reader acts on what it is told first.
bool LogRoutes::must_await_time(Reader& reader, const Entry& entry, Instant now) const {
    return reader.awaits_time && host_.doubts_expiry(now, entry, reader.follows ? &reader.spell : nullptr);
}

std::string LogRoutes::lines_of(Reader& reader, const std::vector<Entry>& entries, Instant now) const {
    std::string lines;
    std::size_t left = entries.size();
    for (const Entry& entry : entries) {
        Document document = entry_document(host_.config().mesh, entry, host_.freshness(now, entry));
        if (must_await_time(reader, entry, now)) {  // it was lost while the proofs were checked
            reader.next = entry.index;
            reader.entries_left += left;
            reader.search.reset();
            break;
        }
        --left;
        if (reader.with_record) {
            add_record(document, logbook_.record_of(entry));
        }
        lines += to_line(document);
    }
    return lines;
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
