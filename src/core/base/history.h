// A history of the log, as the register declares it when a mesh must go on without its quorum.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "core/base/bits.h"

namespace emberline {

using HistoryName = std::uint32_t;  // a hash of the signed record; 0 only for a mesh's first history

inline constexpr std::size_t history_ends_max = 8;
// Of so many seats, others than the first node hold most.
inline constexpr std::uint16_t history_seats_max = 3;
inline constexpr std::uint64_t history_serial_max = std::uint64_t{1} << 48U;
// With its mark and signature. The rest of a frame is for the call that carries it.
inline constexpr std::size_t history_bytes_max = 180;

// A log has the entries of that history up to this index.
struct HistoryEnd {
    HistoryName history = 0;
    LogIndex index = 0;
    bool operator==(const HistoryEnd&) const = default;
};

// The default is a mesh's first history, which has no record.
struct History {
    std::uint64_t serial = 0;
    // It begins after this entry.
    LogIndex base_index = 0;
    LogHash base_hash = 0;
    // Its claim to weigh more than its voters, as claim_of() gives it, and the units on the roster.
    std::uint16_t count = units_max;
    std::uint16_t roster = units_max;
    // `go-on` waits for so many voters. The count is believed only if they come.
    std::uint16_t seats = 0;
    // The latest histories that the base has passed through, oldest first. The last ends at the base.
    std::vector<HistoryEnd> ends;
    // Only this boot of this node may begin it.
    NodeId first{};
    BootId boot{};
    // The register's newest key, by its number and a hash, and how many changes of units it had signed.
    std::uint32_t key = 0;
    std::uint32_t key_name = 0;
    std::uint32_t orders = 0;

    // These follow from the fields above.
    HistoryName name = 0;
    Bytes signed_record;

    bool operator==(const History&) const = default;
};

// The part of the name that labels show and people type.
[[nodiscard]] constexpr std::uint16_t short_name(HistoryName name) {
    return static_cast<std::uint16_t>(name);
}

[[nodiscard]] inline bool is_later(const History& one, const History& other) {
    return std::pair{one.serial, one.name} > std::pair{other.serial, other.name};
}

// With each one's present weight as its count. A first history weighs the whole roster.
[[nodiscard]] inline bool outweighs(const History& later, const History& earlier) {
    return 2 * later.count > later.roster || later.count > earlier.count;
}

// The count for a new record. A few units claim nothing, unless they abandon a history of that weight.
[[nodiscard]] inline std::uint16_t claim_of(std::size_t answered, std::size_t roster,
                                            std::optional<std::size_t> abandoned) {
    return static_cast<std::uint16_t>(
        std::max(2 * answered > roster ? answered : 1, abandoned ? std::min(*abandoned + 1, roster) : 0));
}

// The fields that are signed. Check the reader's ok() afterwards.
void write_history(BitWriter& out, const History& history);
[[nodiscard]] History read_history(BitReader& in);
// Its short name is never 0.
[[nodiscard]] HistoryName name_of_history(ByteView signed_record);

// Nothing unless the bytes are a history's record, and the authority has signed it.
using HistoryReader = std::function<std::optional<History>(ByteView)>;

}  // namespace emberline
