#include "daemon/api/log_routes.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint64_t no_limit = std::numeric_limits<std::uint64_t>::max();
// A fresh reading of the radio's clock can take milliseconds. Ages are rounded up by far more than this.
constexpr std::chrono::milliseconds clock_reuse_max{100};

}  // namespace

void LogRoutes::read(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions options{request, {"from", "mesh", "limit", "follow"}};
    const bool follows = options.flag("follow");
    Reader wanted{.exchange = exchange,
                  .next = options.whole_number("from", 1),
                  .last = follows ? no_limit : host_.delivered(),
                  .entries_left = options.whole_number("limit", 1).value_or(no_limit),
                  .follows = follows};
    if (refuse_other_mesh(options.text("mesh"), *exchange)) {
        return;
    }
    if (const ReaderPointer reader = readers_.add(std::move(wanted))) {
        advance_soon(reader);
    }
}

void LogRoutes::report(const HttpRequest& request, LogIndex index, Outcome outcome,
                       const ExchangePointer& exchange) {
    if (refuse_other_mesh(QueryOptions{request, {"mesh"}}.text("mesh"), *exchange)) {
        return;
    }
    host_.soon([=](Node& node, Instant now) {
        if (node.report_outcome(now, index, outcome)) {
            exchange->reply({.body = to_line({{"index", index}, {"reported", true}})});
        } else {
            exchange->reply(error_response(
                HttpStatus::not_found, "not_a_target",
                fmt::format("this node has no entry {} that it may act on as a target", index)));
        }
    });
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
    for (const ReaderPointer& reader : readers_) {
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
    reader->clock_read = std::chrono::steady_clock::now();
    send_part(reader, now);
}

void LogRoutes::send_part(const ReaderPointer& reader, Instant now) {
    std::string lines = take_lines(*reader, now);
    const bool stuck = lines.empty() && is_behind(*reader);
    if (const std::optional<HttpResponse> refusal = stuck ? obstacle(*reader, now) : std::nullopt) {
        reader->begun ? reader->exchange->abort() : reader->exchange->reply(*refusal);
        return;
    }
    reader->begun = true;
    reader->busy = true;
    reader->exchange->stream(std::move(lines), [this, reader, stuck, now] {
        if (reader->entries_left == 0 || reader->next.value_or(1) > reader->last) {
            reader->exchange->end_stream();
        } else if (stuck || !is_behind(*reader)) {
            reader->busy = false;
        } else if (std::chrono::steady_clock::now() - reader->clock_read < clock_reuse_max) {
            send_part(reader, now);
        } else {
            advance_soon(reader);
        }
    });
}

std::string LogRoutes::take_lines(Reader& reader, Instant now) {
    if (!reader.next && is_behind(reader)) {
        reader.next = host_.node().status(now).first_index;
    }
    std::string lines;
    while (reader.next && is_behind(reader) && lines.size() < stream_part_bytes) {
        const std::optional<Entry> entry = host_.entry(*reader.next);
        if (!entry) {
            break;
        }
        lines += to_line(entry_document(host_.config().mesh, *entry, host_.freshness(now, *entry)));
        ++*reader.next;
        --reader.entries_left;
    }
    return lines;
}

// Why the next entry cannot be read; nothing if the reader should wait for it. It is never skipped.
std::optional<HttpResponse> LogRoutes::obstacle(Reader& reader, Instant now) {
    const LogIndex wanted = reader.next.value_or(1);
    if (const LogIndex first = host_.node().status(now).first_index; wanted < first) {
        return error_response(
            HttpStatus::gone, "before_first_index",
            fmt::format("this node was started at index {}, and has no entry {}", first, wanted));
    }
    if (reader.follows) {
        return std::nullopt;
    }
    return error_response(
        HttpStatus::unavailable, "refilling",
        fmt::format("entry {} is damaged, and this node is refilling it from its neighbours", wanted));
}

}  // namespace emberline
