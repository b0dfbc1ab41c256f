// How far a command has come, against how far its sender wants to see it go.
#pragma once

#include "core/port/directory.h"
#include "core/service/console/command.h"

namespace emberline {

// How long a request waits for its goal.
inline constexpr std::chrono::seconds patience_default = 2 * expiry_default;  // long enough to hear "expired"
inline constexpr std::chrono::seconds census_patience{180};  // another console's census may come first
inline constexpr std::chrono::seconds patience_max{3600};

enum class Goal : std::uint8_t {
    queued,
    accepted,   // and it stands at every target, and its condition, if it has one, holds
    delivered,  // in this console's log, and at every target
    confirmed,  // every target's application reported it done
};
inline constexpr std::array<std::string_view, 4> goal_names{"queued", "accepted", "delivered", "confirmed"};

enum class GoalReach : std::uint8_t {
    not_yet,
    reached,
    expired,
    in_doubt,
    unsent,
    overridden,
    failed,
    overtaken,
    revoked
};
inline constexpr std::array<std::string_view, 9> reach_names{
    "timed_out", "reached", "expired", "in_doubt", "unsent", "overridden", "failed", "overtaken", "revoked"};

// Of those that owe a report.
[[nodiscard]] std::vector<NodeId> superseded_at(const CommandUpdate& progress);
// `delivered` is the end of this console's saved log. A zone's other members are waited for after one has
// failed, until the wait is `out_of_time`.
[[nodiscard]] GoalReach reach_of(const CommandReport& report, Goal goal, LogIndex delivered,
                                 bool out_of_time = false);
// For an operator.
[[nodiscard]] std::string describe(const CommandReport& report, const Directory& directory = {});

}  // namespace emberline
