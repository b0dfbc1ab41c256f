// The log's records on disk. None grows with the log, so neither does a restart.
#pragma once

#include <map>

#include "core/port/config.h"
#include "core/port/disk.h"
#include "core/replica/log/gaps.h"
#include "core/replica/log/stored_entry.h"

namespace emberline {

inline constexpr const char* log_state_key = "log/state";
inline constexpr const char* log_copy_key = "log/copy";              // the end of an unverified copy
inline constexpr const char* log_late_start_key = "log/late-start";  // present until the order is spent
inline constexpr std::string_view log_target_prefix = "log/target/";
inline constexpr std::string_view log_name_prefix = "log/name/";  // zones and subjects

// Evidence that two logs of one mesh differ.
struct Fork {
    LogIndex index = 0;
    NodeId neighbour{};  // no_node if the evidence did not name its sender
    bool operator==(const Fork&) const = default;
};

struct LogState {
    LogPosition base;    // just before the first index
    LogPosition judged;  // the end of the prefix that is delivered once this state is saved
    LogPosition tip;
    Gaps gaps;
    std::optional<Fork> fork;
    std::optional<Stamp> base_bound;  // no entry that was given up has a later stamp
    bool operator==(const LogState&) const = default;
};

// All of the log's records, decoded.
struct LogRecords {
    LogState state;
    std::map<NameKey, LogIndex> last_named;  // each key's last entry in the judged prefix
    Records notes;                           // whatever else its judge has saved under "log/"
    std::optional<LogPosition> copy;
    bool late_start_ordered = false;
    LogState blank;          // as in an empty folder
    LogIndex inherited = 0;  // the entries of the mesh that this one succeeds
    Dictionary dictionary;
};

[[nodiscard]] Bytes encode_log_state(const LogState& state);
[[nodiscard]] Bytes encode_position(LogPosition position);
[[nodiscard]] std::pair<std::string, Bytes> encode_last_named(NameKey key, LogIndex index);
// Nothing if any is malformed.
[[nodiscard]] std::optional<LogRecords> decode_log_records(const NodeConfig& config, const Records& records);

}  // namespace emberline
