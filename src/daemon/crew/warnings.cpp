#include "daemon/crew/warnings.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/service/receipt/receipt_sheet.h"
#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint64_t entries_max = 4096;  // a console may be in a zone that has had a million commands
constexpr std::size_t messages_kept = outcomes_kept_max / 2;  // the node remembers its reports on so many

// Other steps may have followed it.
std::string words_of(const Entry& entry) {
    const std::optional<SectorStep> step = sector_step_in(entry);
    if (!step) {
        return payload_text(entry.payload);
    }
    return printable(step->verb == SectorVerb::offer
                         ? fmt::format("Offer of {}: see the sectors", step->sector)
                         : fmt::format("Seizure of {} ({}): see the sectors", step->sector, step->reason));
}

// A step that counted for nothing warns of nothing, and nor does an offer that can no longer be accepted.
bool is_void(const Entry& entry, const Sectors& sectors) {
    const std::optional<SectorStep> step = sector_step_in(entry);
    return sectors.has_dropped(entry.index) ||
           (step && step->verb == SectorVerb::offer && sectors.find(step->sector).index > entry.index);
}

}  // namespace

Warnings::Warnings(NodeHost& host, SectorRoutes& sectors)
    : host_(host),
      sectors_(sectors),
      reader_(
          host, {{.unit = host.config().id}, std::string{message_topic}, entries_max},
          [this](LogIndex) { messages_.clear(); }, std::bind_front(&Warnings::add, this)) {}

// Only a new incident supersedes a message.
bool Warnings::add(Entry entry) {
    if (!is_superseded_at(entry, host_.config().id)) {
        messages_.push_front(std::move(entry));
    }
    if (messages_.size() <= messages_kept) {
        return true;
    }
    const bool was_seen = host_.node().reported_outcome(messages_.back().index).has_value();
    messages_.pop_back();
    return was_seen;
}

void Warnings::list(const HttpRequest& request, const ExchangePointer& exchange) {
    const bool is_stale = QueryOptions{request, {"stale"}}.flag("stale");
    reader_.read(exchange, 0, [=, this](Doubt doubt, Node& node, Instant now) {
        const auto answer = [=, this](const Sectors* sectors, Node& then, Instant at) {
            std::string body = lines(sectors, doubt, then, at);
            exchange->reply(body.empty() && doubt != Doubt::none && !is_stale
                                ? refusal_for(doubt, "whether a warning waits")
                                : HttpResponse{.content_type = json_lines_type, .body = std::move(body)});
        };
        const auto is_unseen_step = [&](const Entry& entry) {
            return entry.subject == sector_subject && !node.reported_outcome(entry.index);
        };
        std::ranges::any_of(messages_, is_unseen_step) ? sectors_.read(exchange, answer)
                                                       : answer(nullptr, node, now);
    });
}

// The urgent come first, since the banner has room for one.
std::string Warnings::lines(const Sectors* sectors, Doubt doubt, Node& node, Instant now) const {
    std::string urgent;
    std::string routine;
    for (const Entry& entry : messages_) {
        if (!node.reported_outcome(entry.index) && (sectors == nullptr || !is_void(entry, *sectors))) {
            (entry.urgent ? urgent : routine) +=
                to_line({{"cursor", cursor_text({host_.config().mesh, entry.index, entry.hash})},
                         {"console", entry.console},
                         {"from", printable(node.roster().directory().name_of(entry.console))},
                         {"text", words_of(entry)},
                         {"age_min_s", seconds_or_null(host_.freshness(now, entry).age_min)},
                         {"whole", doubt == Doubt::none}});
        }
    }
    return urgent + routine;
}

}  // namespace emberline
