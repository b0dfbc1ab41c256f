// What a census puts on the air. docs/wire.md has the layouts.
#pragma once

#include <map>

#include "core/base/bits.h"
#include "core/census/unit_status.h"
#include "core/order/gossip_store.h"

namespace emberline {

// Of two calls, the greater is answered.
struct CensusCall {
    Stamp at = 0;
    NodeId caller{};
    Stamp since = 0;  // the caller has all reports as they stood at the call of this time; 0 if it has none
    auto operator<=>(const CensusCall&) const = default;
};

struct UnitReport {
    UnitState state;
    LogIndex index = 0;  // of the last entry that named it; 0 if none has
    ReceiptState receipt = ReceiptState::delivered;
    std::string reason;
    bool operator==(const UnitReport&) const = default;
};

// An answer has a report only if that has changed since CensusCall::since.
using Answers = std::map<NodeId, std::optional<UnitReport>>;

inline constexpr int census_level_max = 1023;

struct CensusRider {
    CensusCall call;
    int level = 0;           // its sender's hops from the caller
    bool is_repeat = false;  // its sender has not heard these go on
    Answers answers;
    bool operator==(const CensusRider&) const = default;
};

// A finished census, which its caller floods so that other consoles need not make their own.
struct CensusResult {
    CensusCall call;
    bool has_reports = true;  // false if they did not fit
    Answers answers;
    bool operator==(const CensusResult&) const = default;
};

[[nodiscard]] Bytes encode_rider(const CensusRider& rider);
[[nodiscard]] std::optional<CensusRider> decode_rider(ByteView bytes);
// Its body may be longer than a notice's may.
[[nodiscard]] Notice census_notice(const CensusResult& result);
[[nodiscard]] std::optional<CensusResult> read_census_notice(const Notice& notice);

}  // namespace emberline
