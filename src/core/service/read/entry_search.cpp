#include "core/service/read/entry_search.h"

#include <fmt/format.h>

#include <ranges>

#include "core/base/short_text.h"
#include "core/entry/address.h"
#include "core/entry/command_body.h"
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
               : std::vector{zone_key(code_of(filter.zone)), zone_key(code_of(plain_name(filter.zone))),
                             zone_key(code_of(unlisted_zones))};
}

bool is_called(const std::string& name, const std::string& wanted) {
    return name == wanted || name == plain_name(wanted);
}

bool names_zone(const Entry& entry, const std::string& wanted) {
    const auto is_wanted = [&](const std::string& zone) { return is_called(zone, wanted); };
    return wanted.empty() || (entry.zone && is_wanted(entry.zone->name)) ||
           std::ranges::any_of(listed_zones(entry), is_wanted);
}

bool names_subject(const Entry& entry, const std::string& wanted) {
    return wanted.empty() || is_called(entry.subject, wanted) || entry.subject == subject_name(wanted);
}

bool has_unlisted_zones(const Entry& entry) {
    return std::ranges::count(listed_zones(entry), unlisted_zones) > 0;
}

// Then only its members tell.
bool reaches_unlisted(const Entry& entry, const std::string& zone, const NodeRoster& roster) {
    return has_unlisted_zones(entry) &&
           std::ranges::any_of(roster.history().members(plain_name(zone), entry.index),
                               [&](NodeId unit) { return is_reached_by_zone(entry, unit); });
}

}  // namespace

bool EntryFilter::matches(const Entry& entry, const NodeRoster& roster) const {
    // A repeat has no links, so a search could not find it either.
    return (is_empty() || entry.verdict != Verdict::repeat) && (!unit || roster.is_target(entry, *unit)) &&
           (names_zone(entry, zone) || reaches_unlisted(entry, zone, roster)) &&
           names_subject(entry, subject);
}

bool EntryFilter::doubts(const Entry& entry, const NodeRoster& roster) const {
    const bool doubts_zone = has_unlisted_zones(entry) && !roster.knows(no_node) && !matches(entry, roster);
    return names_subject(entry, subject) &&
           (names_zone(entry, zone) ? unit && roster.doubts(entry, *unit) : doubts_zone);
}

std::optional<std::string> EntryFilter::fault(const NodeRoster& roster) const {
    if (!zone.empty() && !roster.knows(no_node)) {
        return "a command's list had no room to name all its zones, and this node does not know their "
               "members; ask a console";
    }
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
    if (filter_.unit && filter_.subject.empty() && filter_.fault(roster)) {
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

bool EntrySearch::scan_finishes(Log& log, const NodeRoster& roster) {
    for (int reads = 0; reads < reads_at_once_max && oldest_.size() < oldest_wanted_; ++reads) {
        const LogIndex index = first_ + scanned_++;
        const auto stored =
            index <= last_ && log.entry_store().holds(index) ? log.entry_store().peek(index) : std::nullopt;
        const Entry entry = stored ? open_entry(index, *stored) : Entry{};
        if (!stored || !roster.can_tell(entry) || filter_.doubts(entry, roster)) {
            oldest_wanted_ = 0;  // the links may lead past it
        } else if (filter_.matches(entry, roster)) {
            oldest_.push_back(index);
        }
    }
    if (oldest_wanted_ == 0 || oldest_.size() < oldest_wanted_) {
        return false;
    }
    found_.assign(oldest_.rbegin(), oldest_.rend());
    last_ = oldest_.back();
    count_left_ = oldest_wanted_ = 0;
    sure_.reset();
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
        // An entry from before disk format 3, or that was refilled after damage, has no links.
        const std::vector<NameKey> keys = keys_named(entry);
        for (auto& [key, next] : next_) {
            const auto place = static_cast<std::size_t>(std::ranges::find(keys, key) - keys.begin());
            const LogIndex step =
                place < std::min(keys.size(), stored->links.size()) ? stored->links[place] : 1;
            next = next == index ? index - std::clamp<LogIndex>(step, 1, index) : next;
        }
    }
    return scan_finishes(log, roster) ? Progress::finished : Progress::unfinished;
}

}  // namespace emberline
