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
    for (LogIndex index = entry.index - 1; index > std::max(since, entry_store_.state().base.index);
         --index) {
        const std::optional<StoredEntry> earlier = entry_store_.read(index);
        if (!earlier) {
            return std::nullopt;
        }
        if (share_a_target(open_entry(index, *earlier).targets, entry.targets)) {
            return Verdict::overridden;
        }
    }
    return verdict_if_none_named(since);
}

LogIndex Conditions::last_named(NodeId target) const {
    const auto named = last_named_.find(target);
    return named == last_named_.end() ? 0 : named->second;
}

Verdict Conditions::verdict_if_none_named(LogIndex since) const {
    return since < entry_store_.state().base.index ? Verdict::unknown : Verdict::applies;
}

}  // namespace emberline
