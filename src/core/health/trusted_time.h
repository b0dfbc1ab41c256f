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
    // Call it about once a second, and just before the others.
    void observe(Instant now, Stamp mesh_time);
    // This node's time has caught up with one that is trusted, and has not stood still since `unbroken`.
    void vouch(Stamp unbroken);

    // The first trusted time since the clock last leapt. All that was delivered before this boot is older.
    [[nodiscard]] std::optional<Stamp> first() const { return first_; }
    // Mesh time has kept pace with real time for every later stamp.
    [[nodiscard]] std::optional<Stamp> unbroken_since(Instant now, Stamp mesh_time) const;

private:
    [[nodiscard]] bool has_leapt(Instant now, Stamp mesh_time) const;

    Instant observed_;
    Stamp observed_time_ = 0;
    std::optional<Stamp> first_;
    std::optional<Stamp> unbroken_;
};

}  // namespace emberline
