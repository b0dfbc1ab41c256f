#pragma once

#include "core/port/credentials.h"
#include "core/replica/order_feed.h"
#include "core/replica/timeline/timeline.h"
#include "core/replica/timeline/voter_watch.h"
#include "core/replica/timeline/width.h"
#include "core/replica/view/view_change_state.h"

namespace emberline::ordering {

class Seats;

// What a node's roles (voter, source, planner, volunteer) all work on.
struct Common {
    Member self;
    RecordKeeper& records;
    const OrderLog& log;
    Timeline& timeline;
    ViewChangeState& view_change;
    const VoterWatch& voter_watch;
    const Seats& seats;
    const Siting& siting;
    const Width& width;
    const Credentials& credentials;
    Caps caps;
    Stamp clock_step = 1;
    bool has_twin = false;  // another unit runs under this id
    bool is_salvage_full = false;
    Stamp pulse_asked = 0;                     // some node waits for the commit point to reach this
    Instant stands_by_until = Instant::min();  // while a new history is prepared
    Instant refill_until = Instant::min();     // of the nodes around, after a cut

    [[nodiscard]] const View& view() const { return timeline.view(); }
    [[nodiscard]] Duration stretch() const { return width.stretch(); }
    // Its disk has every command before this view, so replacing voters never thins out the old ones.
    [[nodiscard]] bool may_vouch() const { return timeline.has_reached_view() && log.is_whole(); }
};

}  // namespace emberline::ordering
