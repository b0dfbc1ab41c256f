#pragma once

#include "core/disk/write_queue.h"
#include "core/service/command/entry.h"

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
    // Call it at the boot, and before each batch of writes. Any leap of this node's clock counts, with or
    // without trust: it cannot tell the time that it was off from a leap of the whole field.
    void follow_clock(Instant now, Stamp mesh_time, Stamp commit_point);
    // Whether the entry may have been submitted before. True of every entry until it is dated.
    [[nodiscard]] bool is_after(const Entry& entry, int slowdown) const;

    // Until then its log may have come from a unit that an order to go on has left behind.
    [[nodiscard]] bool has_seen_order() const { return is_dated() && !is_rejoining_; }
    void on_order_seen();

private:
    struct Leap {
        Stamp left = 0;
        Stamp landing = 0;
        Stamp age = 0;  // of the folder then, at least
    };

    struct Reading {
        Instant at;
        Stamp mesh_time = 0;
        Stamp commit_point = 0;
    };

    void note_leap(Stamp earliest, Stamp length, Stamp present);
    void save();

    WriteQueue& writes_;
    std::optional<Stamp> stamp_;
    std::vector<Leap> leaps_;  // since then; the oldest stands for several
    std::optional<Reading> reading_;
    bool is_rejoining_;
};

}  // namespace emberline
