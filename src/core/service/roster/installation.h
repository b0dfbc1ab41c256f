#pragma once

#include "core/disk/write_queue.h"
#include "core/time/timekeeper.h"

namespace emberline {

// When this node's data folder began, or came to serve a bundle of another generation. A unit that replaces
// another gets the whole log, and its application must not take the old unit's commands for its own.
class Installation {
public:
    // `commit_point` is the one in those records. Only a running node needs it, and `generation`.
    Installation(const Records& records, WriteQueue& writes, Pace pace, Stamp commit_point = clock_offset_max,
                 std::optional<UnitGeneration> generation = {});

    // No entry with a later stamp can have reached an earlier folder. Nothing until the node is first
    // current.
    [[nodiscard]] std::optional<Stamp> stamp() const;
    // Call it about once a second, and when the order has changed.
    void look(Instant now, Stamp mesh_time, const Timekeeper& time, bool is_current);
    // Whether the entry may have been submitted before. True of every entry until it has a stamp.
    [[nodiscard]] bool is_after(const Entry& entry) const {
        return !age_ || age_->may_follow_submission(entry, pace_);
    }

    [[nodiscard]] Duration age_min() const { return age_ ? pace_.real(age_->age_min()) : Duration{}; }
    // Whether what is at least that old is sure to be from before. Only the boot that began the folder can
    // tell, since no other knows for how long the node was off.
    [[nodiscard]] bool is_surely_younger_than(Instant now, Duration age) const;

    // Until then its log may have come from a unit that an order to go on has left behind.
    [[nodiscard]] bool has_seen_order() const { return age_ && !is_rejoining_; }

private:
    WriteQueue& writes_;
    Pace pace_;
    std::optional<FolderAge> age_;
    bool is_rejoining_;
    bool is_first_boot_ = false;
    std::optional<Instant> began_;
};

}  // namespace emberline
