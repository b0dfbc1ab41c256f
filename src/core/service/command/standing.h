// Which command holds at a unit. A command is undone only by a later one, or by an urgent one that may be
// later. docs/maintainers/ordering.md has the rules.
#pragma once

#include <map>

#include "core/entry/entry.h"

namespace emberline {

// Two consoles' clocks may differ by this much, so nearer spans do not say which command is later.
inline constexpr Stamp doubt_ticks = 16;

// On the order's clock, or on another that both have.
[[nodiscard]] bool ends_before(const Span& span, const Span& other);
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
    // The members of its zone that this node knows of, rising.
    [[nodiscard]] virtual std::vector<NodeId> members(const Entry& entry) const = 0;
    [[nodiscard]] virtual bool knows_all_members(const Entry& entry) const = 0;
    [[nodiscard]] virtual bool begins_incident(const Entry& entry) const = 0;
};

// A pure function of the log, so all nodes that can tell agree. It keeps recent answers only to save time.
class Standings {
public:
    explicit Standings(const Past& past) : past_(past) {}

    // Fills in where the entry is superseded, and by what. Gives the targets at which this node cannot tell.
    std::vector<NodeId> judge(Entry& entry) const;

private:
    class Search;
    using Place = std::tuple<LogIndex, LogHash, NodeId>;
    using Answers = std::map<Place, LogIndex>;  // the entry that supersedes it there, or 0

    const Past& past_;
    mutable Answers recent_;
    mutable Answers older_;
};

}  // namespace emberline
