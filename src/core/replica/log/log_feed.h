#pragma once

#include <optional>

#include "core/replica/order_host.h"

namespace emberline {

struct IndexRange {
    LogIndex first = 0;
    LogIndex last = 0;  // inclusive
    bool operator==(const IndexRange&) const = default;
};

enum class Match : std::uint8_t { unknown, same, different };

// The log, as a transport sees it: entries to refill gaps with.
class LogFeed {
public:
    virtual ~LogFeed() = default;

    // The earliest gap that this node wants filled and has room to take.
    [[nodiscard]] virtual std::optional<IndexRange> first_gap() const = 0;
    // Only entries that are shown to be of the same history as the tip count, so they may be served.
    [[nodiscard]] virtual bool has_entry(LogIndex index) const = 0;
    // An entry's form on air, the same at every node: its body and at most packed_entry_overhead more.
    [[nodiscard]] virtual std::optional<Bytes> packed_entry(LogIndex index) = 0;
    // Likewise, but also one that is in doubt. It serves to decode the entry that will prove it.
    [[nodiscard]] virtual std::optional<Bytes> presumed_entry(LogIndex index) { return packed_entry(index); }
    // The entry that would prove the latest run of those in doubt, unless first_gap() starts with it.
    // hear_entry() takes it.
    [[nodiscard]] virtual std::optional<LogIndex> proof_wanted() const { return std::nullopt; }
    // How often its past has come into doubt. So has then whatever was fetched before.
    [[nodiscard]] virtual unsigned doubts() const { return 0; }
    // Takes an entry that lies in a gap, in any order within refill_window of the gap's start. It must come
    // from a node in the same view.
    virtual void hear_entry(LogIndex index, ByteView packed) = 0;

    [[nodiscard]] virtual LogPosition tip() const = 0;
    [[nodiscard]] virtual std::optional<LogHash> hash_at(LogIndex /*index*/) { return std::nullopt; }
    // The place before a gap, if the entries that are fetched keep failing to follow it.
    [[nodiscard]] virtual std::optional<LogPosition> contradicted() const { return std::nullopt; }
    // Compares a neighbour's tip with our log.
    virtual Match hear_tip(NodeId neighbour, LogPosition theirs) = 0;
    // That neighbour's log is the mesh's, and differs by that index. This one halts, until the neighbour has
    // it too, or stand_by() reaches the index.
    virtual void halt_for(NodeId /*neighbour*/, LogIndex /*index*/) {}
    // A working order shares this log through that index.
    virtual void stand_by(LogIndex /*index*/) {}
    [[nodiscard]] virtual bool is_halted() const { return false; }
};

inline constexpr std::size_t packed_entry_overhead = 10;
inline constexpr LogIndex refill_window = 256;

}  // namespace emberline
