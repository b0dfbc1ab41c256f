#include "core/service/read/entry_search.h"

#include <fmt/format.h>

#include <ranges>

#include "core/base/short_text.h"
#include "core/service/command/address.h"
#include "core/service/command/command_body.h"
#include "core/service/command/judged_log.h"
#include "core/service/roster/node_roster.h"

namespace emberline {

namespace {

// A random read of a cold disk is slow, and the same thread serves the radio.
constexpr int reads_at_once_max = 128;

std::vector<NameKey> keys_to_follow(const EntryFilter& filter, const NodeRoster& roster) {
    if (!filter.subject.empty()) {
        return {subject_key(code_of(filter.subject)), subject_key(code_of(subject_name(filter.subject)))};
    }
    return filter.unit
               ? keys_of({.id = *filter.unit, .zones = roster.zones_of(*filter.unit)})
               : std::vector{zone_key(code_of(filter.zone)), zone_key(code_of(plain_name(filter.zone)))};
}

bool is_called(const std::string& name, const std::string& wanted) {
    return name == wanted || name == plain_name(wanted);
}

bool has_names_of(const EntryFilter& filter, const Entry& entry) {
    const auto is_wanted = [&](const std::string& zone) { return is_called(zone, filter.zone); };
    return (filter.zone.empty() || (entry.zone && is_wanted(entry.zone->name)) ||
            std::ranges::any_of(listed_zones(entry), is_wanted)) &&
           (filter.subject.empty() || is_called(entry.subject, filter.subject) ||
            entry.subject == subject_name(filter.subject));
}

}  // namespace

bool EntryFilter::matches(const Entry& entry, const NodeRoster& roster) const {
    // A repeat has no links, so a search could not find it either.
    const bool is_filtering = unit || !zone.empty() || !subject.empty();
    return (!is_filtering || entry.verdict != Verdict::repeat) && (!unit || roster.is_target(entry, *unit)) &&
           has_names_of(*this, entry);
}

bool EntryFilter::doubts(const Entry& entry, const NodeRoster& roster) const {
    return unit && roster.doubts(entry, *unit) && has_names_of(*this, entry);
}

std::optional<std::string> EntryFilter::fault(const NodeRoster& roster) const {
    if (!unit || roster.knows(*unit)) {
        return std::nullopt;
    }
    return fmt::format(
        "this node does not know which zones node {} was in at some of these entries, and could leave out "
        "commands to them; ask a console or that node, read later entries, or filter by zone",
        fmt::underlying(*unit));
}

EntrySearch::EntrySearch(EntryFilter filter, LogIndex first, LogIndex last, std::uint64_t count_max)
    : filter_(std::move(filter)), first_(first), last_(last), count_left_(count_max) {}

void EntrySearch::begin(const Log& log, const NodeRoster& roster) {
    std::vector<NameKey> keys = keys_to_follow(filter_, roster);
    if (filter_.subject.empty() && filter_.fault(roster)) {
        std::ranges::copy(log.zones_named(), std::back_inserter(keys));
    }
    for (const NameKey key : keys) {
        next_[key] = log.last_named(key);
    }
}

bool EntrySearch::judge(const Entry& entry, const NodeRoster& roster) {
    if (filter_.unit && !roster.can_tell(entry)) {
        return false;
    }
    if (filter_.doubts(entry, roster)) {
        sure_ = 0;
    } else if (!filter_.matches(entry, roster)) {
        return true;
    } else if (sure_) {
        ++*sure_;
    }
    found_.push_back(entry.index);
    --count_left_;
    return true;
}

EntrySearch::Progress EntrySearch::advance(Log& log, const NodeRoster& roster) {
    if (next_.empty()) {
        begin(log, roster);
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
        if (index <= last_ && !judge(entry, roster)) {
            return Progress::damaged;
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
