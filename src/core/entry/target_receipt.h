// One target's word on one entry, as a transport takes it to that entry's console.
#pragma once

#include "core/base/bits.h"
#include "core/entry/entry.h"
#include "core/port/installation_nonce.h"

namespace emberline {

// A report names an entry by its index, and in a log that has forked an index may mean another command. So
// it also carries a little of that entry's hash, which covers all before it.
enum class LogMark : std::uint16_t { none };
inline constexpr unsigned log_mark_bits = 8 * sizeof(LogMark);
constexpr LogMark mark_of(LogHash hash) {
    return static_cast<LogMark>(hash % 0xffff + 1);
}

inline constexpr unsigned boot_tag_bits = 8 * sizeof(BootTag);

enum class ReceiptMac : std::uint32_t {};
inline constexpr unsigned receipt_mac_bits = 8 * sizeof(ReceiptMac);

enum class EventId : std::uint64_t {};  // drawn at random
inline constexpr unsigned event_id_bits = 48;

// What a unit's application had said of it, at a mesh time.
struct DatedState {
    std::string text;
    Stamp at = 0;
    bool operator==(const DatedState&) const = default;
};

inline constexpr Stamp state_delay_step = 16;  // about a seventh of a second

// The same, as told to somebody who has the entry. A state mostly echoes its command, as "closed" does.
struct PackedState {
    std::uint8_t shared = 0;  // bytes at the start of the payload
    std::string rest;
    std::uint32_t delay = 0;  // in steps since the entry's stamp, rounded up; 0 for an empty state
    bool operator==(const PackedState&) const = default;
};

[[nodiscard]] PackedState pack_state(const DatedState& state, const Entry& entry);
// Nothing if that makes no short text.
[[nodiscard]] std::optional<DatedState> unpack_state(const PackedState& state, const Entry& entry);

inline constexpr std::size_t earlier_entries_max = 32;

struct TargetReceipt {
    enum class Word : std::uint8_t { done, delivered, failed, event };

    LogIndex index = 0;
    std::uint16_t place = 0;  // of its writer among the entry's targets; in a zone, its id
    Word word{};
    InstallationNonce installation{};
    BootTag boot{};     // shows two copies of one card, which have one nonce
    PackedState state;  // with an outcome
    ReceiptMac mac{};
    EventId event{};           // with that word, which speaks of no entry
    bool is_of_crowd = false;  // many answer its entry, so it waits on the way for theirs
    // With that: more entries, of which it says the same. They fall.
    std::vector<LogIndex> earlier;
    bool operator==(const TargetReceipt&) const = default;
};

// What the members of a crowd mostly say alike.
inline auto claim_of(const TargetReceipt& receipt) {
    return std::tie(receipt.index, receipt.word, receipt.is_of_crowd, receipt.earlier, receipt.state.shared,
                    receipt.state.rest);
}
// One writer has said all of `older` again, or more.
[[nodiscard]] bool covers(const TargetReceipt& newer, const TargetReceipt& older);

// A claim, but for its index, which the reader must have.
template <typename Io, typename Receipt>
void code_claim(Io& io, Receipt& receipt);  // as in two_way.h
// What is its writer's own, but for its MAC. Its place is no less than `place_min`.
template <typename Io, typename Receipt>
void code_writer(Io& io, Receipt& receipt, std::uint16_t place_min);

void code_statement(auto& io, auto& receipt) {
    code_claim(io, receipt);
    code_writer(io, receipt, 0);
}

}  // namespace emberline
