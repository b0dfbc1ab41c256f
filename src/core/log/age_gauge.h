#pragma once

#include "core/log/entry.h"

namespace emberline {

// Tells an entry's age from its stamp, when that can be trusted.
//
// Mesh time stands still while the whole field is without power, and a node cannot tell its own restart from
// that. So an age is known only for stamps made after this boot has seen the mesh alive, with no leap in
// mesh time since.
class AgeGauge {
public:
    AgeGauge(Instant now, Stamp mesh_time);

    // Call it about once a second, and before any of the next three.
    void observe(Instant now, Stamp mesh_time);
    // A view has begun whose new consoles stamp from `first_stamp`, which may be ahead of mesh time.
    void on_view(Stamp first_stamp);
    // A view names this boot, so the mesh has run since the boot began.
    void on_named();
    // The order has reached `commit_point`, in a view that began at `view_start`.
    void on_ordered(Stamp commit_point, Stamp view_start);
    [[nodiscard]] bool has_evidence() const { return known_after_.has_value(); }

    [[nodiscard]] Freshness freshness(Instant now, Stamp mesh_time, const Entry& entry) const;

private:
    [[nodiscard]] bool has_leapt(Instant now, Stamp mesh_time) const;

    Instant observed_;
    Stamp observed_time_;
    Stamp steady_since_;
    std::optional<Stamp> known_after_;
    Stamp lead_ = 0;      // how far ahead of mesh time stamps may have run
    Stamp lead_end_ = 0;  // and the last of those stamps
};

}  // namespace emberline
