#include "core/service/command/conditions.h"

#include <utility>

#include "core/service/command/command_body.h"

namespace emberline {

Conditions::Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NameKey, LogIndex> last_named)
    : entry_store_(entry_store), writes_(writes), last_named_(std::move(last_named)) {}

void Conditions::judge_next(LogIndex index, StoredEntry& stored) {
    const Entry entry = open_entry(index, stored);
    stored.verdict.reset();
    if (const std::optional<LogIndex> since = entry.if_quiet_since) {
        const auto is_named = [&](NameKey key) { return last_named(key) > *since; };
        if (std::ranges::any_of(keys_watched(entry), is_named)) {
            stored.verdict = Verdict::overridden;
        } else {
            stored.verdict = std::ranges::any_of(own_zones_(entry), is_named) ? Verdict::unknown
                                                                              : verdict_if_none_named(*since);
        }
    }
    stored.links.clear();
    for (const NameKey key : keys_named(entry)) {
        stored.links.push_back(index - std::min(index, std::exchange(last_named_[key], index)));
        auto [record, value] = encode_last_named(key, index);
        writes_.put(std::move(record), std::move(value));
    }
    if (stored.verdict || !stored.links.empty()) {
        entry_store_.put(index, stored);
    }
}

std::optional<Verdict> Conditions::judge_again(const Entry& entry) {
    const LogIndex since = entry.if_quiet_since.value();
    const LogIndex floor = std::max(since, entry_store_.state().base.index);
    Rereading& progress =
        unfinished_.try_emplace(entry.index, Rereading{entry.index - 1, verdict_if_none_named(since)})
            .first->second;
    const std::vector<NameKey> watched = keys_watched(entry);
    const std::vector<NameKey> own = own_zones_(entry);
    for (LogIndex reads = 0; progress.next > floor && progress.verdict != Verdict::overridden;
         --progress.next) {
        if (++reads > entries_read_at_once_max) {
            std::ignore = entry_store_.change();  // the end of that write brings the next call
            return std::nullopt;
        }
        const std::optional<StoredEntry> earlier = entry_store_.read(progress.next);
        if (!earlier) {
            return std::nullopt;
        }
        const std::vector<NameKey> named = keys_named(open_entry(progress.next, *earlier));
        if (std::ranges::find_first_of(watched, named) != watched.end()) {
            progress.verdict = Verdict::overridden;
        } else if (std::ranges::find_first_of(own, named) != own.end()) {
            progress.verdict = Verdict::unknown;
        }
    }
    const Verdict verdict = progress.verdict;
    unfinished_.erase(entry.index);
    if (std::optional<StoredEntry> stored = entry_store_.read(entry.index)) {
        stored->verdict = verdict;
        entry_store_.put(entry.index, *stored);
    }
    return verdict;
}

void Conditions::resume() {
    if (unfinished_.empty()) {
        return;
    }
    const LogIndex index = unfinished_.begin()->first;
    if (const std::optional<StoredEntry> stored = entry_store_.read(index)) {
        std::ignore = judge_again(open_entry(index, *stored));
    } else {
        unfinished_.erase(index);
    }
}

LogIndex Conditions::last_named(NameKey key) const {
    const auto named = last_named_.find(key);
    return named == last_named_.end() ? 0 : named->second;
}

std::vector<NodeId> Conditions::units_named() const {
    std::vector<NodeId> units;
    for (const auto& [key, index] : last_named_) {
        if (static_cast<std::size_t>(key) <= units_max) {
            units.push_back(static_cast<NodeId>(key));
        }
    }
    return units;
}

bool Conditions::has_named_a_zone() const {
    return last_named_.lower_bound(zone_key(0)) != last_named_.lower_bound(subject_key(0));
}

std::vector<NameKey> Conditions::zones_named() const {
    std::vector<NameKey> zones;
    for (auto named = last_named_.lower_bound(zone_key(0));
         named != last_named_.end() && named->first < subject_key(0); ++named) {
        zones.push_back(named->first);
    }
    return zones;
}

Verdict Conditions::verdict_if_none_named(LogIndex since) const {
    return since < entry_store_.state().base.index ? Verdict::unknown : Verdict::applies;
}

}  // namespace emberline
