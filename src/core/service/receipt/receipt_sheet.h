#pragma once

#include "core/base/bits.h"
#include "core/entry/target_receipt.h"
#include "core/service/console/command.h"

namespace emberline {

inline constexpr std::size_t sheet_outcomes_max = 64;  // some 100 bytes
inline constexpr std::size_t sheet_reasons_max = 16;
inline constexpr std::size_t sheet_macs_max = 12;
// Past this many a target never posts its oldest "done", and that command stays "delivered".
inline constexpr std::size_t outcomes_kept_max = 256;

struct EntryOutcome {
    LogIndex index = 0;
    Outcome outcome{};
    std::string reason;  // a short text, if it failed
    bool operator==(const EntryOutcome&) const = default;
};

// One target's receipts, as its notice carries them. "Delivered" is a range, so one sheet serves any number
// of commands, and a later sheet makes up for a lost one.
struct ReceiptSheet {
    LogIndex first = 1;    // the target's first index
    LogIndex through = 0;  // it has delivered every entry from `first` to here
    std::vector<EntryOutcome> outcomes;
    LogMark mark{};  // at `through`; none if an earlier release saved it
    // Only a notice carries these.
    InstallationNonce installation{};
    BootTag boot{};
    std::optional<DatedState> state;    // if it has outcomes
    std::map<NodeId, ReceiptMac> macs;  // for the consoles that lately needed it. To all others it is hearsay
    bool operator==(const ReceiptSheet&) const = default;
};

[[nodiscard]] ReceiptState receipt_for(const ReceiptSheet& sheet, LogIndex index);
[[nodiscard]] std::string reason_for(const ReceiptSheet& sheet, LogIndex index);

// Indexes are written as distances below `ceiling`, which the notice's version gives.
void write_sheet(BitWriter& out, const ReceiptSheet& sheet, LogIndex ceiling);
[[nodiscard]] ReceiptSheet read_sheet(BitReader& in, LogIndex ceiling, std::size_t outcomes_max);
// The same with all else that a notice has, but for its MACs and reasons.
void write_statement(BitWriter& out, const ReceiptSheet& sheet, LogIndex ceiling);
[[nodiscard]] ReceiptSheet read_statement(BitReader& in, LogIndex ceiling);
// Reasons end a notice or a record, and take no byte if there are none. False if they are malformed.
[[nodiscard]] Bytes encode_reasons(const ReceiptSheet& sheet);
[[nodiscard]] bool read_reasons(ByteView bytes, ReceiptSheet& sheet);

}  // namespace emberline
