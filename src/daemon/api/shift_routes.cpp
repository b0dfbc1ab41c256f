#include "daemon/api/shift_routes.h"

#include <nlohmann/json.hpp>

#include "daemon/api/documents.h"
#include "daemon/api/passing_on.h"
#include "daemon/api/query_options.h"

namespace emberline {
namespace {

std::string passage_line(NodeHost& host, const Passage& passage) {
    const std::optional<CommandReport> report = host.node().command(passage.ticket);
    if (!report) {
        return "";
    }
    const Submission& submission = report->submission;
    const Document command = command_document(host.config(), *report, host.node().roster());
    Document line{{"ticket", passage.ticket},
                  {"payload_base64", command.at("payload_base64")},
                  {"stays_because", text_or_null(passage.stays_because)}};
    if (passage.stays_because.empty()) {
        const LogIndex since = submission.if_quiet_since.value_or(0);
        std::optional<Cursor> cursor;
        if (submission.quiet_hash) {
            cursor = {host.config().mesh, since, *submission.quiet_hash};
        } else if (since > 0 && since <= host.delivered()) {
            cursor = host.cursor_at(since);
        }
        line["query"] = retry_query(submission, cursor ? cursor_text(*cursor) : std::to_string(since));
        line["waited_max_s"] = host.on_machine_clock(passage.waited).count();
        line["waited_min_s"] = host.on_machine_clock(passage.least_wait).count();
    }
    return to_line(line);
}

}  // namespace

void ShiftRoutes::stream(const ExchangePointer& exchange, std::uint64_t place, std::uint64_t end,
                         const LineMaker& line_at) {
    std::string lines;
    for (; place < end && lines.size() < stream_part_bytes; ++place) {
        lines += line_at(place);
    }
    exchange->stream(std::move(lines),
                     [=] { place < end ? stream(exchange, place, end, line_at) : exchange->end_stream(); });
}

void ShiftRoutes::list_notes(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    if (readers_.add({exchange})) {
        exchange->set_bounded();
        stream(exchange, 0, notebook_.size(),
               [this](std::uint64_t place) { return notebook_.read(place + 1); });
    }
}

void ShiftRoutes::offer_commands(const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    if (!readers_.add({exchange})) {
        return;
    }
    exchange->set_bounded();
    host_.soon([this, exchange](Node& node, Instant now) {
        const auto passages = std::make_shared<std::vector<Passage>>(
            plan_passing(node.commands(commands_known_max), now, host_.pace(), host_.booted()));
        for (const Passage& passage : *passages) {
            if (passage.stays_because.empty()) {
                node.offer_command(passage.ticket);
            }
        }
        stream(exchange, 0, passages->size(), [this, passages](std::uint64_t place) {
            return passage_line(host_, passages->at(static_cast<std::size_t>(place)));
        });
    });
}

}  // namespace emberline
