#include "core/replica/voting/absences.h"

namespace emberline::ordering {

namespace {

using namespace std::chrono_literals;

// A denial trails its report by the way from the witness to the console and back, and by the console's wait
// for a slot.
constexpr Duration trail_per_frame = 40ms;
constexpr Duration trail_min = 400ms;
// Where a way has ended, a live console may be left with a long one round, or a single poor link.
constexpr Duration detour_time = 600ms;
// Voters freeze this much sooner, so that their promises reach the leader meanwhile.
constexpr Duration promises_time = 250ms;
constexpr Stamp silence_before_report = 500ms / stamp_tick;
// Fewer may only have handed their clocks to the dead one, in a collection.
constexpr int many_sources = 5;
// An older report was made beyond a cut, and tells only of that.
constexpr Duration report_life = 4s;

Duration trail_of(const Absence& absence) {
    return trail_min +
           (absence.distance == 0 ? Duration{} : detour_time + trail_per_frame * absence.distance);
}

}  // namespace

void Absences::update(Timers& timers, Stamp mesh_time) {
    const Timeline& timeline = common_.timeline;
    const auto is_silent_since = [&](std::size_t source_index, Stamp since) {
        const Stamp clock =
            std::max(timeline.watermarks().sources[source_index].clock, timeline.proven(source_index));
        return common_.view().has_source(source_index) && clock < std::min(since, timeline.newest_work());
    };
    reported_ = likely_ = sure_ = doubtful_ = 0;
    for (const auto& [source_index, absence] : common_.view_change.absences()) {
        if (absence.is_denied || !is_silent_since(source_index, absence.since) ||
            (mesh_time > absence.since + (report_life + common_.stretch()) / stamp_tick &&
             !reported_at_.contains(source_index))) {
            reported_at_.erase(source_index);
            continue;
        }
        const Instant heard = reported_at_.try_emplace(source_index, timers.now()).first->second;
        const Instant denial_due = heard + trail_of(absence) + common_.stretch() / 2;  // floods drift apart
        likely_ |= timers.reached(denial_due - promises_time) ? bit(source_index) : 0;
        sure_ |= timers.reached(denial_due) ? bit(source_index) : 0;
        SourceSet silent = 0;
        for (std::size_t other = 0; other < common_.view().sources.size(); ++other) {
            silent |= is_silent_since(other, absence.since - silence_before_report) ? bit(other) : 0;
        }
        const bool is_alone = absence.distance == 0 && std::popcount(silent) < many_sources;
        reported_ |= bit(source_index);
        doubtful_ |= is_alone ? 0 : silent;
    }
    for (const auto& [source_index, absence] : common_.view_change.absences()) {
        doubtful_ &= absence.is_denied ? ~bit(source_index) : doubtful_;
    }
}

}  // namespace emberline::ordering
