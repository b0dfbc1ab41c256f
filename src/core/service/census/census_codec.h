// What a census puts on the air. docs/maintainers/wire.md has the layouts.
#pragma once

#include <map>

#include "core/base/bits.h"
#include "core/entry/target_receipt.h"
#include "core/replica/gossip_store.h"
#include "core/service/census/unit_status.h"
#include "core/service/roster/unit_identity.h"
#include "core/wire/survey.h"

namespace emberline {

// Of two calls, the greater is answered.
struct CensusCall {
    Stamp at = 0;
    NodeId caller{};
    Stamp since = 0;  // the caller has all reports as they stood at the call of this time; 0 if it has none
    bool only_identities = false;  // nobody looks at the table, which stays as it is
    bool only_links = false;       // a survey: a report has an identity and `links`
    auto operator<=>(const CensusCall&) const = default;
};

struct UnitReport {
    UnitState state;
    LogIndex index = 0;  // of the last entry that named it; 0 if none has
    ReceiptState receipt = ReceiptState::delivered;
    std::string reason;
    LogMark mark{};                        // at `index`
    std::optional<UnitIdentity> identity;  // a shared result has no room for these
    SurveyedNode links;
    bool operator==(const UnitReport&) const = default;
};

// An answer has a report only if that has changed since CensusCall::since.
using Answers = std::map<NodeId, std::optional<UnitReport>>;

inline constexpr int census_level_max = 1023;
inline constexpr int census_detours_max = 1 << 17;  // more than a census has slots
// It has a frame to itself, but for what the node's health has to say.
inline constexpr std::size_t census_rider_bytes_max = 184;
inline constexpr std::size_t census_acknowledgements_max = 12;

// Answers flow to ever nearer places.
struct CensusPlace {
    int recalls = 0;  // how often the caller had called again, when it was `level` hops away
    int level = 0;

    [[nodiscard]] bool is_nearer_than(CensusPlace other) const {
        return recalls != other.recalls ? recalls > other.recalls : level < other.level;
    }
    bool operator==(const CensusPlace&) const = default;
};

struct CensusPiggyback {
    CensusCall call;
    CensusPlace place;
    bool forwarder = false;
    bool wants_result = false;
    bool has_more = false;    // its sender holds answers besides these
    NodeId parent = no_node;  // that is to take the answers over, and acknowledge them
    std::uint8_t serial = 0;
    int detours = 0;  // that any of the answers may have taken
    Answers answers;
    std::map<NodeId, std::uint8_t> acknowledgements;  // of senders' serials
    bool operator==(const CensusPiggyback&) const = default;
};

// A finished census, which its caller floods so that other consoles need not make their own. One with
// no answers says that its caller is still gathering them.
struct CensusResult {
    CensusCall call;
    bool has_reports = true;  // false if they did not fit
    Answers answers;
    Stamp took = 0;  // from the call until this was posted

    [[nodiscard]] Stamp posted() const { return call.at + took; }
    bool operator==(const CensusResult&) const = default;
};

[[nodiscard]] Bytes encode_rider(const CensusPiggyback& rider);
[[nodiscard]] std::optional<CensusPiggyback> decode_rider(ByteView bytes);
// Its body may be longer than a notice's may.
[[nodiscard]] Notice census_notice(const CensusResult& result);
[[nodiscard]] std::optional<CensusResult> read_census_notice(const Notice& notice);

}  // namespace emberline
