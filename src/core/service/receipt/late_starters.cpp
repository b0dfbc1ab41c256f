#include "core/service/receipt/late_starters.h"

#include "core/entry/address.h"
#include "core/service/read/entry_search.h"

namespace emberline {

namespace {
constexpr std::uint64_t looked_back_max = 256;
constexpr std::size_t topics_max = 16;

// The newest of each topic. Nothing if the log cannot be read just now.
std::optional<ReceiptRequest> skipped_commands(NodeId unit, LogIndex last, Log& log, const NodeRoster& roster,
                                               const LateStarters::Reader& read) {
    EntrySearch search{{.unit = unit}, log.first_index(), last, looked_back_max};
    EntrySearch::Progress progress{};
    while ((progress = search.advance(log, roster)) == EntrySearch::Progress::unfinished) {
    }
    if (progress == EntrySearch::Progress::damaged) {
        return std::nullopt;
    }
    ReceiptRequest newest;
    for (const LogIndex index : search.found()) {
        std::optional<Entry> entry = log.entry(index);
        const NameCode topic = entry && entry->span ? code_of(entry->topic) : 0;
        if (entry &&
            (std::ranges::count(newest, topic, &OpenReceipt::topic) > 0 || newest.size() == topics_max)) {
            continue;  // with no search for its rivals
        }
        entry = read(index);
        if (!entry) {
            return std::nullopt;
        }
        if (entry->verdict == Verdict::applies && !is_superseded_at(*entry, unit)) {
            newest.push_back({.target = unit, .index = index, .topic = topic});
        }
    }
    return newest;
}
}  // namespace

void LateStarters::hear(NodeId unit, const ReceiptSheet& sheet) {
    if (sheet.first == 1) {
        starts_.erase(unit);
    } else if (Start& start = starts_[unit]; start.first != sheet.first || start.boot != sheet.boot) {
        start = {sheet.first, sheet.boot};
    }
}

ReceiptRequest LateStarters::take_request(Log& log, const NodeRoster& roster, const Incidents& incidents,
                                          const Reader& read) {
    ReceiptRequest request;
    for (auto& [unit, start] : starts_) {
        const LogIndex last = start.first - 1;
        if (start.is_told || last < log.first_index() || last > log.delivered() ||
            request.size() + topics_max >= request_receipts_max) {
            continue;
        }
        if (const std::optional<ReceiptRequest> skipped = skipped_commands(unit, last, log, roster, read)) {
            start.is_told = true;
            request.insert(request.end(), skipped->begin(), skipped->end());
            if (const LogIndex incident = incidents.began_at(last); incident > 0) {
                request.push_back({unit, incident});
            }
        }
    }
    return request;
}

}  // namespace emberline
