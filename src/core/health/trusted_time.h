#pragma once

#include <optional>

#include "core/base/types.h"

namespace emberline {

// Whether this boot's mesh time is the present one.
//
// A node boots with the last time that it saved, and so does the whole field after a power cut. Its time is
// trusted only once it has come, over any number of hops, from a boot that a view names: that view was made
// after the boot, so the order was running then.
class TrustedTime {
public:
    // Call it about once a second, and just before the others. A source or voter `is_member`.
    void observe(Instant now, Stamp mesh_time, bool is_member = false);
    // This node's time has caught up with one that is trusted, and has not stood still since `unbroken`.
    void vouch(Stamp unbroken);

    // Another node's time leapt to this stamp, and the order may have run on the time that it left.
    void hear_break(Stamp stamp) { told_break_ = std::max(told_break_, stamp); }

    // The first trusted time since the clock last leapt. All that was delivered before this boot is older.
    [[nodiscard]] std::optional<Stamp> first() const { return first_; }
    // Mesh time has moved at least as far as real time since every later stamp.
    [[nodiscard]] std::optional<Stamp> unbroken_since(Instant now, Stamp mesh_time) const;
    // A stamp up to this one may come from a time that lagged. What has passed since is then less than it
    // seems.
    [[nodiscard]] Stamp last_break() const { return std::max(own_break_, told_break_); }
    // The same, for others to hear. A mere relay's leap may only show that its own clock had stood.
    [[nodiscard]] Stamp break_to_tell() const { return told_break_; }

private:
    [[nodiscard]] Stamp leap_to(Instant now, Stamp mesh_time) const;

    Instant observed_;
    Stamp observed_time_ = 0;
    std::optional<Stamp> first_;
    std::optional<Stamp> unbroken_;
    Stamp own_break_ = 0;
    Stamp told_break_ = 0;
};

}  // namespace emberline
