// One node's roster, and what it makes of each entry: docs/maintainers/roster.md.
#pragma once

#include "core/service/roster/admin_watch.h"
#include "core/service/roster/migrate/carried_zones.h"

namespace emberline {

class NodeRoster {
public:
    // The references outlive it.
    NodeRoster(const NodeConfig& config, const Recovered& recovered, Log& log, WriteQueue& writes,
               GossipStore& gossip);
    NodeRoster(const NodeRoster&) = delete;
    NodeRoster& operator=(const NodeRoster&) = delete;

    // Takes each entry as it is appended, and again as it joins the log's gapless prefix.
    void on_entry(LogIndex index, const StoredEntry& entry);
    // Of Topic::unit_order or Topic::roster.
    void hear(const Notice& notice);
    void enter_history();

    [[nodiscard]] const RosterLog& history() const { return chain_.roster(); }
    [[nodiscard]] bool was_carried_zones() const { return carried_.has_value(); }
    [[nodiscard]] AdminChain& chain() { return chain_; }
    [[nodiscard]] const AdminChain& chain() const { return chain_; }
    [[nodiscard]] AdminWatch& watch() { return watch_; }
    [[nodiscard]] const AdminWatch& watch() const { return watch_; }

    // False while this node may lack a record that bears on that delivered entry. A write follows the end of
    // that.
    [[nodiscard]] bool can_tell(const Entry& entry) const;
    // Gives it the roster's verdict. A zone's members are not on the air, so each lists itself as the target.
    void judge(Entry& entry) const;
    // The same verdict for its console, which must know all records up to there. Nothing if that is
    // `overridden` and the log has yet to judge the entry: it may repeat a try that applies.
    [[nodiscard]] std::optional<StoredEntry> with_verdict(LogIndex index, StoredEntry stored) const;

    // Of an entry by name: a target had lost its name before it, or was retired.
    [[nodiscard]] bool has_stale_name(const Entry& entry) const;

    [[nodiscard]] bool is_target(const Entry& entry, NodeId unit) const;
    // is_target() may be wrong of this entry, as at a relay, which is not told the others' founding zones.
    [[nodiscard]] bool doubts(const Entry& entry, NodeId unit) const;
    [[nodiscard]] bool knows(NodeId unit) const { return known_after(unit) == 0; }  // so it doubts none
    // Those through which any entry can have reached the unit.
    [[nodiscard]] std::vector<std::string> zones_of(NodeId unit) const;

    // As RosterLog::past(), less what this node cannot be sure of.
    [[nodiscard]] FormerRoster past(LogIndex entries) const;

    // The highest in any bundle that this node has heard of. It has not risen since disk format 3.
    [[nodiscard]] std::uint64_t revision() const { return revision_; }
    // Such bundles may disagree, and no record has restated the roster yet.
    [[nodiscard]] bool awaits_restatement() const { return revision_ > 0 && !history().restated_at(); }
    // And this node's is not the last of them.
    [[nodiscard]] bool has_stale_bundle() const {
        return awaits_restatement() && revision_ > config_.directory.revision;
    }

private:
    // Its console had missed a record that changes its meaning. Every node finds the same.
    [[nodiscard]] bool overrides(const Entry& entry) const;
    void note_revision(std::uint64_t revision);
    [[nodiscard]] LogIndex known_after(NodeId unit) const;
    // The zones that this unit was carried, if they still speak for it at that index.
    [[nodiscard]] const CarriedZones* carried_at(LogIndex index) const;

    const NodeConfig& config_;
    WriteQueue& writes_;
    GossipStore& gossip_;
    AdminChain chain_;
    AdminWatch watch_;
    std::optional<CarriedZones> carried_;
    std::uint64_t revision_ = 0;
};

}  // namespace emberline
