#include "core/log/entry_search.h"

#include <ranges>

#include "core/log/address.h"
#include "core/log/command_body.h"
#include "core/log/log.h"

namespace emberline {

namespace {

// A random read of a cold disk is slow, and the same thread serves the radio.
constexpr int reads_at_once_max = 128;

std::vector<NameKey> keys_to_follow(const EntryFilter& filter) {
    if (!filter.subject.empty()) {
        return {subject_key(code_of(filter.subject))};
    }
    return filter.unit ? keys_of(*filter.unit) : std::vector{zone_key(code_of(filter.zone))};
}

}  // namespace

bool EntryFilter::matches(const Entry& entry) const {
    return (!unit || is_target(entry, *unit)) && (zone.empty() || (entry.zone && entry.zone->name == zone)) &&
           (subject.empty() || entry.subject == subject);
}

EntrySearch::EntrySearch(EntryFilter filter, LogIndex first, LogIndex last, std::uint64_t count_max)
    : filter_(std::move(filter)), first_(first), last_(last), count_left_(count_max) {}

EntrySearch::Progress EntrySearch::advance(Log& log) {
    if (next_.empty()) {
        for (const NameKey key : keys_to_follow(filter_)) {
            next_[key] = log.last_named(key);
        }
    }
    for (int reads = 0; reads < reads_at_once_max; ++reads) {
        const LogIndex index = std::ranges::max(next_ | std::views::values);
        if (index < std::max(first_, log.first_index()) || count_left_ == 0) {
            return Progress::finished;
        }
        const std::optional<StoredEntry> stored = log.entry_store().read(index);
        if (!stored) {
            return Progress::damaged;
        }
        const Entry entry = open_entry(index, *stored);
        if (index <= last_ && filter_.matches(entry)) {
            found_.push_back(index);
            --count_left_;
        }
        // An entry that release 1.0.0 saved, or that was refilled after damage, has no links.
        const std::vector<NameKey> keys = keys_named(entry);
        for (auto& [key, next] : next_) {
            const auto place = static_cast<std::size_t>(std::ranges::find(keys, key) - keys.begin());
            const LogIndex step =
                place < std::min(keys.size(), stored->links.size()) ? stored->links[place] : 1;
            next = next == index ? index - std::clamp<LogIndex>(step, 1, index) : next;
        }
    }
    return Progress::unfinished;
}

}  // namespace emberline
