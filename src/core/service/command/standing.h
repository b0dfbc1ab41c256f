// Which command holds at a unit. A command is undone only by a later one, or by an urgent one that may be
// later. docs/maintainers/ordering.md has the rules.
#pragma once

#include "core/entry/entry.h"

namespace emberline {

// Two consoles' clocks may differ by this much, so nearer spans do not say which command is later.
inline constexpr Stamp doubt_ticks = 16;

// On the order's clock, or on another that both have.
[[nodiscard]] bool ends_before(const Span& span, const Span& other);
[[nodiscard]] bool may_apply(const Entry& entry);
[[nodiscard]] bool can_supersede(const Entry& entry);
// Both need a span. If neither is later than the other, their order is in doubt.
[[nodiscard]] bool is_later(const Entry& entry, const Entry& other);
// Whether the entry stands where `stood` has stood before it, in its topic.
[[nodiscard]] bool may_follow(const Entry& entry, const Entry& stood);
// It was given after all that have this stamp or an earlier one.
[[nodiscard]] bool is_given_after(const Entry& entry, Stamp stamp);

// The log files the entries that may supersede others under these, so that a search reads few others.
using StandingKey = std::uint64_t;
[[nodiscard]] std::vector<StandingKey> standing_keys_of(const Entry& entry);
inline constexpr StandingKey key_of_admin_records = 0;
// In the entry's topic.
[[nodiscard]] StandingKey key_to_any(const Entry& entry);
[[nodiscard]] StandingKey key_to_many(const Entry& entry);  // a zone, or a long list
[[nodiscard]] StandingKey key_to_unit(const Entry& entry, NodeId unit);

// What one node knows of the entries before the one that is judged.
class Past {
public:
    Past() = default;
    Past(const Past&) = delete;
    Past& operator=(const Past&) = delete;
    virtual ~Past() = default;

    // The last entry before `index` that has the key, or may have it. 0 if there is none.
    [[nodiscard]] virtual LogIndex last_before(LogIndex index, StandingKey key) const = 0;
    // With the verdict that it has if its proof holds. Nothing if this node lacks it.
    [[nodiscard]] virtual std::optional<Entry> read(LogIndex index) const = 0;
    // Of an entry that it lacks: neither that nor an earlier one has a later stamp.
    [[nodiscard]] virtual std::optional<Stamp> stamp_bound(LogIndex index) const = 0;
    // Nothing if this node does not know that unit's zones then.
    [[nodiscard]] virtual std::optional<bool> reaches(const Entry& entry, NodeId unit) const = 0;
    // Both are to a zone, and reach the same units. False is always right.
    [[nodiscard]] virtual bool reach_alike(const Entry& /*earlier*/, const Entry& /*later*/) const {
        return false;
    }
    // The members of its zone that this node knows of, rising.
    [[nodiscard]] virtual std::vector<NodeId> members(const Entry& entry) const = 0;
    [[nodiscard]] virtual bool knows_all_members(const Entry& entry) const = 0;
    [[nodiscard]] virtual bool begins_incident(const Entry& entry) const = 0;
    // While it stays the same, this node has learnt nothing that it could not tell of the entries up to that
    // one.
    [[nodiscard]] virtual std::uint64_t knowledge(LogIndex through) const = 0;
};

}  // namespace emberline
