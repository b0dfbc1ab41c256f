#pragma once

#include "core/disk/write_queue.h"

namespace emberline {

// Present from the loss of the log's records until the node has seen the order work again.
inline constexpr const char* rejoining_key = "rejoining";

// When this node's data folder began, in mesh time. A unit that replaces another gets the whole log, and its
// application must not take the old unit's commands for its own.
class Installation {
public:
    Installation(const Records& records, WriteQueue& writes);

    [[nodiscard]] bool is_dated() const { return stamp_.has_value(); }
    [[nodiscard]] std::optional<Stamp> stamp() const { return stamp_; }
    void date(Stamp stamp);
    // True of every stamp until it is dated.
    [[nodiscard]] bool is_after(Stamp stamp) const { return stamp <= stamp_.value_or(stamp); }

    // Until then its log may have come from a unit that an order to go on has left behind.
    [[nodiscard]] bool has_seen_order() const { return is_dated() && !is_rejoining_; }
    void on_order_seen();

private:
    WriteQueue& writes_;
    std::optional<Stamp> stamp_;
    bool is_rejoining_;
};

}  // namespace emberline
