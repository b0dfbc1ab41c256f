// The log, as an application sees it.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/types.h"
#include "core/clock/freshness.h"
#include "core/entry/giving.h"
#include "core/port/mesh_keys.h"

namespace emberline {

// What became of a command's condition. Every node that can judge it judges it alike.
enum class Verdict : std::uint8_t {
    applies,     // it has no condition, or its condition holds
    overridden,  // another entry named one of its targets first: nobody may act on it
    unknown,     // this node started late, and lacks the history to tell
    forged,      // its proof is wrong or missing: nobody may act on it. Only a check of the proof gives this
    order,       // it is for the mesh itself, and no application; likewise
    unproven,    // it would apply, but has no proof that this node can check; likewise
    repeat,      // an earlier entry is the same command: nobody may act on it
    superseded,  // at the one unit that its reader has asked about, which may not act on it
};
inline constexpr std::array<std::string_view, 8> verdict_names{
    "applies", "overridden", "unknown", "forged", "order", "unproven", "repeat", "superseded"};

// How a command shows that its console gave it.
enum class ProofKind : std::uint8_t {
    none,
    signature,  // Ed25519, over this entry and those of its pack before it
    macs,       // one for each target, which only that target can check
    in_pack,    // a later entry of its pack has the signature
};
inline constexpr std::array<std::string_view, 4> proof_kind_names{"none", "signature", "macs", "in_pack"};

struct Proof {
    ProofKind kind = ProofKind::none;
    Bytes bytes;
    bool operator==(const Proof&) const = default;
};

inline constexpr std::size_t targets_max = 256;  // each takes two bytes, and sends a receipt
// More take a longer form, and answer in waves as a zone's members do.
inline constexpr std::size_t few_targets_max = 8;
inline constexpr std::size_t zone_exceptions_max = 8;
inline constexpr std::uint8_t waited_unknown = 255;

// Names a command across consoles and disks, so that the log can judge a retry. try_tag.h has its parts.
using RetryTag = std::uint64_t;

// A hash of a zone's or a subject's name, so that there are only so many to remember.
using NameCode = std::uint16_t;

// Each unit knows its own zones, so the members do not travel.
struct ZoneAddress {
    std::string name;
    std::uint16_t size = 0;      // by its sender's roster; the members time their receipts by it
    std::vector<NodeId> except;  // members that an urgent command took away, before disk format 6
    // Its sender was shown the members at this index, and means no others. It needs a span.
    std::optional<LogIndex> shown_at;
    bool operator==(const ZoneAddress&) const = default;
};

// How a client's names of units or zones came to be an entry's targets. Any target that is in neither list
// was given by its own name.
struct Wording {
    std::vector<std::string> zones;  // rising, like the others
    std::vector<NodeId> members;     // that only those zones brought in
    std::vector<NodeId> numbered;    // that were given by their ids
    bool operator==(const Wording&) const = default;
};

struct Entry {
    LogIndex index = 0;
    NodeId console{};
    Stamp stamp = 0;
    Bytes payload;
    LogHash hash = 0;
    std::vector<NodeId> targets;  // rising. With a zone: only the node that hands it over, if it is a member
    std::optional<ZoneAddress> zone;
    std::string subject;  // what it is about, such as "sector-3"; empty for nothing
    std::optional<LogIndex> if_quiet_since;
    std::vector<NameCode> quiet_zones;  // its targets' zones, which a condition on them also covers
    std::vector<NameCode> passed_by;    // this and `overtaken` are only for former_verdicts.h
    // The last change of the roster that its console knew. It travels only if a name or `passed_by` depends
    // on it.
    AdminNumber roster_number = 0;
    bool by_name = false;            // its client gave a target's name, or a list with a zone
    std::optional<Wording> wording;  // with `by_name`. Disk format 4 has none, and keeps its own rules
    std::vector<RetryTag> overtaken;
    // Seconds at its console before it was stamped, or waited_unknown. A broadcast leaves out a wait that
    // its stamp's usual lead covers.
    std::uint8_t waited_s = 0;
    // With waited_unknown: seconds that cover all the mesh time of that wait. A power cut may have been
    // longer.
    std::optional<std::uint32_t> long_wait_s;
    std::optional<RetryTag> retry_tag;
    std::optional<std::uint32_t> unseen;  // how far before its stamp its console's log ended; see try_tag.h
    // What was left, when it was stamped, of an expiry that its sender chose. Rounded down.
    std::optional<std::uint32_t> expires_after_s;
    // Of its stamp over mesh time, at most. Only if it is unusual, or the radio is slowed.
    std::optional<std::uint32_t> lead;
    Proof proof;
    // If there is any, it travels in the payload's place. The payload is empty if it does not unpack.
    Bytes compressed;
    // Only a command with targets or a zone has a span, and the other three need one. Earlier releases gave
    // none.
    std::optional<Span> span;
    std::optional<Giver> giver;
    std::string topic;
    bool urgent = false;
    // The hash covers every field above, and none below.
    Verdict verdict = Verdict::applies;
    std::optional<LogIndex> repeat_of;
    bool authenticated = false;  // this node has checked the proof, and it holds
    bool awaits_proof = false;   // its MAC was for this unit's predecessor, and its console may yet sign
    // The units where it does not stand, and the entries that stood in its way. Both rise. `targets` stays
    // whole.
    std::vector<NodeId> superseded_at;
    std::vector<LogIndex> superseded_by;
    bool may_be_superseded = false;  // at other units too: this node lacks the history to tell
    bool operator==(const Entry&) const = default;
};

[[nodiscard]] inline const Bytes& payload_on_air(const Entry& entry) {
    return entry.compressed.empty() ? entry.payload : entry.compressed;
}

[[nodiscard]] inline bool is_left_out(const Entry& entry, NodeId unit) {
    return entry.zone && std::ranges::count(entry.zone->except, unit) > 0;
}

// A command to a zone is for the units that are its members at both of these indexes.
[[nodiscard]] inline std::array<LogIndex, 2> indexes_of_membership(const Entry& entry) {
    return {entry.index, std::min(entry.index, entry.zone.value().shown_at.value_or(entry.index))};
}

[[nodiscard]] inline bool is_superseded_at(const Entry& entry, NodeId unit) {
    return std::ranges::binary_search(entry.superseded_at, unit);
}

// Of one of its targets: its sender did not give that unit's name or id.
[[nodiscard]] inline bool is_reached_by_zone(const Entry& entry, NodeId unit) {
    return entry.zone || (entry.wording && std::ranges::count(entry.wording->members, unit) > 0);
}

[[nodiscard]] inline bool is_reached_by_name(const Entry& entry, NodeId unit) {
    return entry.by_name && (!entry.wording || (!is_reached_by_zone(entry, unit) &&
                                                std::ranges::count(entry.wording->numbered, unit) == 0));
}

[[nodiscard]] inline std::span<const std::string> listed_zones(const Entry& entry) {
    return entry.wording ? std::span{entry.wording->zones} : std::span<const std::string>{};
}

// What is left of `known` where time may have passed uncounted.
[[nodiscard]] inline Freshness without_upper_bound(const Entry& entry, const Freshness& known = {}) {
    const Expiry expiry = known.expiry == Expiry::expired ? Expiry::expired : Expiry::unknown;
    return {.age_min = known.age_min,
            .expiry = entry.expires_after_s ? expiry : Expiry::live,
            .before_installation = known.before_installation};
}

}  // namespace emberline
