// How a log fills a gap from bare messages, when no node has the entries. order/salvage.h brings them.
#include "core/replica/log/log.h"

namespace emberline::replica {

namespace {

// Gives each entry its hash, and returns the last.
LogHash chain_all(LogHash previous, std::span<StoredEntry> entries) {
    for (StoredEntry& entry : entries) {
        previous = entry.hash = chain(previous, entry);
    }
    return previous;
}

}  // namespace

std::optional<LogIndex> Log::first_missing() const {
    if (state().gaps.empty() || is_halted()) {
        return std::nullopt;
    }
    return state().gaps.ranges().front().first;
}

std::optional<StoredEntry> Log::entry_before(LogIndex index) {
    // An inherited entry has a stamp in another mesh's time.
    return index - 1 > inherited_ ? entry_store_.read(index - 1) : std::nullopt;
}

Stamp Log::stamp_before(LogIndex index) {
    const std::optional<StoredEntry> before = entry_before(index);
    return before ? before->stamp : 0;
}

void Log::rebuild(std::span<const SkippedMessage> messages) {
    const std::optional<IndexRange> gap = first_gap();
    const std::optional<LogHash> previous = gap ? entry_store_.hash_at(gap->first - 1) : std::nullopt;
    if (!gap || !previous) {
        return;
    }
    const StoredEntry before = entry_before(gap->first).value_or(StoredEntry{});
    std::vector<StoredEntry> entries;
    std::size_t held_max = 0;  // a refill may have stopped inside a pack
    for (const auto& [console, message] : messages) {
        const auto order = std::pair{message.stamp, console} <=> std::pair{before.stamp, before.console};
        if (std::is_lt(order)) {
            continue;
        }
        for (Draft& command : split(message)) {
            entries.push_back({.console = console,
                               .stamp = message.stamp,
                               .kind = command.kind,
                               .body = std::move(command.body)});
        }
        held_max = std::is_eq(order) ? entries.size() : held_max;
    }
    const std::size_t missing = gap->last - gap->first + 1;
    for (std::size_t held = 0; held <= held_max && held + missing <= entries.size(); ++held) {
        const std::span<StoredEntry> filling = std::span{entries}.subspan(held, missing);
        if (entry_store_.continues({gap->last, chain_all(*previous, filling)}).value_or(false)) {
            for (std::size_t place = 0; place < missing; ++place) {
                hear_entry(gap->first + place, pack(filling[place]));
            }
            return;
        }
    }
}

}  // namespace emberline::replica
