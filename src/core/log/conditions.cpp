#include "core/log/conditions.h"

#include "core/log/command_body.h"

namespace emberline {

Conditions::Conditions(EntryStore& entry_store, WriteQueue& writes, std::map<NodeId, LogIndex> last_named)
    : entry_store_(entry_store), writes_(writes), last_named_(std::move(last_named)) {}

std::optional<Verdict> Conditions::judge_next(const Entry& entry) {
    LogIndex latest = 0;
    for (const NodeId target : entry.targets) {
        latest = std::max(latest, last_named(target));
    }
    for (const NodeId target : entry.targets) {
        last_named_[target] = entry.index;
        auto [key, value] = encode_last_named(target, entry.index);
        writes_.put(std::move(key), std::move(value));
    }
    if (!entry.if_quiet_since) {
        return std::nullopt;
    }
    return latest > *entry.if_quiet_since ? Verdict::overridden
                                          : verdict_if_none_named(*entry.if_quiet_since);
}

std::optional<Verdict> Conditions::judge_again(const Entry& entry) {
    const LogIndex since = entry.if_quiet_since.value();
    const LogIndex floor = std::max(since, entry_store_.state().base.index);
    LogIndex& next = unfinished_.try_emplace(entry.index, entry.index - 1).first->second;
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
        if (share_a_target(open_entry(next, *earlier).targets, entry.targets)) {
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

LogIndex Conditions::last_named(NodeId target) const {
    const auto named = last_named_.find(target);
    return named == last_named_.end() ? 0 : named->second;
}

Verdict Conditions::verdict_if_none_named(LogIndex since) const {
    return since < entry_store_.state().base.index ? Verdict::unknown : Verdict::applies;
}

}  // namespace emberline
