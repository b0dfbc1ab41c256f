#include "core/replica/seats/roll_call.h"

#include "core/replica/seats/agenda.h"
#include "core/replica/seats/seats.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// Time for a called voter to answer before it is replaced.
constexpr Duration answer_time = 4s;
constexpr int answer_stretches = 4;
// A voter that answers but stays behind must not cause a stream of calls.
constexpr Duration call_gap = 30s;
constexpr Duration call_gap_amid_losses = 5s;
// Most volunteers offer sooner for the seat of a barred voter. An empty seat is filled later all the same.
constexpr Duration volunteers_awaited = 10s;
constexpr Duration staying_recalled_after = 60s;

}  // namespace

// With their answers, the next view can do without the seats of the barred. The wait runs on through other
// changes, since a replacement may end view after view until then.
void RollCall::call_those_that_stay(Timers& timers, Duration turn) {
    ViewChangeState& view_change = common_.view_change;
    const VoterSet barred = barred_voter_indexes(view_change);
    const VoterSet all = common_.view().all_voters();
    const VoterSet rest = (barred == all ? all : all & ~barred) | silent_voter_indexes(view_change);
    const Duration wait =
        view_change.called_since_bar() == rest ? staying_recalled_after : volunteers_awaited;
    if (seat_barred_.lasted(timers, barred != 0, wait + turn + answer_stretches * common_.stretch()) &&
        !is_change_due(view_change)) {
        seat_barred_.reset();
        view_change.post(Call{view_change.call().number + 1, rest});
    }
}

void RollCall::step(Timers& timers, Duration turn) {
    ViewChangeState& view_change = common_.view_change;
    call_those_that_stay(timers, turn);
    if (std::exchange(call_seen_, view_change.call().number) != view_change.call().number) {
        call_standing_.reset();
    }
    const VoterSet silent = silent_voter_indexes(view_change);
    is_over_ =
        call_standing_.lasted(timers, silent != 0, answer_time + answer_stretches * common_.stretch()) ||
        silent == 0;

    VoterSet unfrozen = ~VoterSet{0};
    for (const auto& [voter_index, promise] : view_change.promises()) {
        unfrozen &= ~bit(voter_index);
    }
    const Watermarks& watermarks = common_.timeline.watermarks();
    const VoterSet unheard = common_.seats.unheard(timers);
    const VoterSet uncalled = (common_.voter_watch.lost(timers, watermarks) | unheard) & unfrozen & ~silent;
    Duration gap{};
    if ((uncalled & (unheard | ~view_change.call().voter_indexes)) == 0) {
        gap = silent == 0 ? call_gap : call_gap_amid_losses;
    }
    if (voters_lost_.lasted(timers, uncalled != 0, turn + gap)) {
        voters_lost_.reset();
        // Voters burn together, and asking the doubtful ones too costs only their answers.
        const VoterSet doubtful = common_.voter_watch.late(timers, watermarks) | unheard | silent;
        view_change.post(Call{view_change.call().number + 1, doubtful & unfrozen});
    }
}

}  // namespace emberline::ordering
