#include "core/service/command/conditions.h"

#include <utility>

#include "core/base/short_text.h"
#include "core/entry/command_body.h"
#include "core/entry/quiet_zones.h"

namespace emberline {

namespace {

// Earlier releases compared only the codes, and their entries keep those verdicts. A console sends a
// former spelling only if the log has broken the condition under that code.
bool compares_texts(const Entry& entry) {
    return !entry.subject.empty() && try_tag_of(entry) && entry.subject == plain_name(entry.subject);
}

// Of one that has a watched key: whether that is more than a code that another name shares.
bool breaks_condition(const Entry& earlier, const Entry& entry) {
    if (!rules_zones_out(entry)) {
        return !compares_texts(entry) || earlier.subject == entry.subject;
    }
    const auto counts = [&](const std::string& zone) {
        return watches_zone(entry, zone) || std::ranges::count(listed_zones(entry), zone) > 0;
    };
    return (earlier.zone
                ? counts(earlier.zone->name)
                : std::ranges::find_first_of(earlier.targets, entry.targets) != earlier.targets.end()) ||
           std::ranges::any_of(listed_zones(earlier), counts);
}

// A node that cannot tell whether it is a repeat cannot tell its verdict either.
void add_verdict(StoredEntry& stored, Verdict of_condition) {
    if (stored.verdict.value_or(Verdict::applies) == Verdict::applies) {
        stored.verdict = of_condition;
    }
}

}  // namespace

Conditions::Conditions(EntryStore& entry_store, WriteQueue& writes, Repeats& repeats,
                       std::map<NameKey, LogIndex> last_named)
    : entry_store_(entry_store), writes_(writes), repeats_(repeats), last_named_(std::move(last_named)) {}

bool Conditions::judge_next(const Entry& entry, StoredEntry& stored) {
    const LogIndex index = entry.index;
    std::optional<Verdict> verdict;
    if (const std::optional<LogIndex> since = entry.if_quiet_since) {
        LogIndex newest = 0;
        for (const NameKey key : keys_watched(entry)) {
            newest = std::max(newest, last_named(key));
        }
        const LogIndex base = entry_store_.state().base.index;
        // An entry of unknown verdict may be a repeat, which overrides nothing.
        const bool is_plain =
            newest > *since && !compares_texts(entry) && !rules_zones_out(entry) &&
            (newest <= base ||
             (base == 0 && entry_store_.peek(newest).value_or(StoredEntry{}).verdict != Verdict::unknown));
        verdict = is_plain ? Verdict::overridden : read_back(entry, std::min(newest, index - 1));
        if (!verdict) {
            return false;
        }
    }
    if (!repeats_.judge_next(entry, stored)) {
        return false;
    }
    if (verdict) {
        add_verdict(stored, *verdict);
    }
    stored.links.clear();
    for (const NameKey key : stored.repeat_of ? std::vector<NameKey>{} : keys_named(entry)) {
        stored.links.push_back(index - std::min(index, std::exchange(last_named_[key], index)));
        auto [record, value] = encode_last_named(key, index);
        writes_.put(std::move(record), std::move(value));
    }
    if (stored.verdict || !stored.links.empty()) {
        entry_store_.put(index, stored);
    }
    return true;
}

bool Conditions::judge_again(LogIndex index, StoredEntry& stored) {
    const Entry entry = open_entry(index, stored);
    const std::optional<Verdict> verdict =
        entry.if_quiet_since ? read_back(entry, index - 1) : Verdict::applies;
    if (!verdict || !repeats_.judge(entry, stored)) {
        return false;
    }
    add_verdict(stored, *verdict);
    entry_store_.put(index, stored);
    ++verdicts_renewed_;
    return true;
}

std::optional<Verdict> Conditions::read_back(const Entry& entry, LogIndex newest) {
    const LogIndex since = entry.if_quiet_since.value();
    const LogIndex floor = std::max(since, entry_store_.state().base.index);
    Rereading& progress =
        unfinished_.try_emplace(entry.index, Rereading{newest, verdict_if_none_named(since)}).first->second;
    const std::vector<NameKey> watched = keys_watched(entry);
    for (LogIndex reads = 0; progress.next > floor && progress.verdict != Verdict::overridden;) {
        if (++reads > entries_read_at_once_max) {
            std::ignore = entry_store_.change();  // the end of that write brings the next call
            return std::nullopt;
        }
        std::optional<StoredEntry> stored = entry_store_.read(progress.next);
        if (!stored) {
            return std::nullopt;
        }
        const Entry earlier = open_entry(progress.next, *stored);
        const bool shares_a_key = std::ranges::find_first_of(watched, keys_named(earlier)) != watched.end();
        if (shares_a_key && breaks_condition(earlier, entry)) {
            if (stored->verdict.value_or(Verdict::unknown) == Verdict::unknown &&
                !repeats_.judge(earlier, *stored)) {
                return std::nullopt;
            }
            if (!stored->repeat_of) {
                progress.verdict =
                    stored->verdict == Verdict::unknown ? Verdict::unknown : Verdict::overridden;
            }
        }
        // An entry's last link leads to the one before it with its subject's code.
        const bool has_link = shares_a_key && !entry.subject.empty() && !stored->links.empty();
        progress.next -= std::clamp<LogIndex>(has_link ? stored->links.back() : 1, 1, progress.next);
    }
    const Verdict verdict = progress.verdict;
    unfinished_.erase(entry.index);
    return verdict;
}

void Conditions::resume() {
    if (unfinished_.empty()) {
        return;
    }
    const LogIndex index = unfinished_.begin()->first;
    if (index > entry_store_.state().judged.index) {
        return;  // judge_next() is called again
    }
    if (std::optional<StoredEntry> stored = entry_store_.read(index)) {
        std::ignore = judge_again(index, *stored);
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
