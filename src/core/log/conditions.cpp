#include "core/log/conditions.h"

#include <utility>

#include "core/log/command_body.h"

namespace emberline {

Conditions::Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NameKey, LogIndex> last_named)
    : entry_store_(entry_store), writes_(writes), last_named_(std::move(last_named)) {}

void Conditions::judge_next(LogIndex index, StoredEntry& stored) {
    const Entry entry = open_entry(index, stored);
    stored.verdict.reset();
    if (const std::optional<LogIndex> since = entry.if_quiet_since) {
        const bool is_overridden =
            std::ranges::any_of(keys_watched(entry), [&](NameKey key) { return last_named(key) > *since; });
        stored.verdict = is_overridden ? Verdict::overridden : verdict_if_none_named(*since);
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
    LogIndex& next = unfinished_.try_emplace(entry.index, entry.index - 1).first->second;
    const std::vector<NameKey> watched = keys_watched(entry);
    Verdict verdict = verdict_if_none_named(since);
    for (LogIndex reads = 0; next > floor && verdict != Verdict::overridden; --next) {
        if (++reads > entries_read_at_once_max) {
            std::ignore = entry_store_.change();  // the end of that write brings the next call
            return std::nullopt;
        }
        const std::optional<StoredEntry> earlier = entry_store_.read(next);
        if (!earlier) {
            return std::nullopt;
        }
        if (std::ranges::find_first_of(watched, keys_named(open_entry(next, *earlier))) != watched.end()) {
            verdict = Verdict::overridden;
        }
    }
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

Verdict Conditions::verdict_if_none_named(LogIndex since) const {
    return since < entry_store_.state().base.index ? Verdict::unknown : Verdict::applies;
}

}  // namespace emberline
