#pragma once

#include "core/service/command/judged_log.h"
#include "core/service/command/standing.h"
#include "core/service/roster/node_roster.h"

namespace emberline::service {

// The past as a node's log and roster have it.
class KnownPast final : public Past {
public:
    KnownPast(const NodeConfig& config, Log& log, const NodeRoster& roster)
        : config_(config), log_(log), roster_(roster) {}

    [[nodiscard]] LogIndex last_before(LogIndex index, StandingKey key) const override;
    [[nodiscard]] std::optional<Entry> read(LogIndex index) const override;
    [[nodiscard]] std::optional<Stamp> stamp_bound(LogIndex index) const override;
    [[nodiscard]] std::optional<bool> reaches(const Entry& entry, NodeId unit) const override;
    [[nodiscard]] bool reach_alike(const Entry& earlier, const Entry& later) const override;
    [[nodiscard]] std::vector<NodeId> members(const Entry& entry) const override;
    [[nodiscard]] bool knows_all_members(const Entry& entry) const override;
    [[nodiscard]] bool begins_incident(const Entry& entry) const override;
    [[nodiscard]] std::uint64_t knowledge(LogIndex through) const override;

private:
    const NodeConfig& config_;
    Log& log_;
    const NodeRoster& roster_;
};

}  // namespace emberline::service
