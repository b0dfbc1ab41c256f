#include "core/replica/stamping/stamper.h"

#include "core/base/require.h"
#include "core/replica/view/pulse.h"

namespace emberline::ordering {

namespace {
// A long queue, sent all at once over poor links, may be the very thing that gets a console dropped each
// time. A slow start has this many fragments under way, and one more for each that is accepted.
constexpr std::size_t slow_start_fragments = 4;
// The transport cannot hold back messages that it has not seen yet. So those that are stamped ahead, for a
// slow disk, keep to the pace of a console's usual slots, or all would wait while a burst of them gets out.
constexpr Stamp gap_when_ahead = 10;
}  // namespace

Stamper::Stamper(const Common& common, OrderQueue& queue, WriteTimer& disk, SourceIndex source_index,
                 bool starts_slowly)
    : common_(common),
      queue_(queue),
      disk_(disk),
      source_index_(source_index),
      source_(common.view().sources[source_index]),
      window_(starts_slowly ? slow_start_fragments : common.caps.unaccepted_fragments) {}

bool Stamper::survives_in(const View& view) const {
    return view.has_source(source_index_) && view.sources[source_index_].is(source_);
}

void Stamper::drop(Instant now, ViewNumber last_view) {
    for (const Unsaved& unsaved : unsaved_) {
        common_.records.erase_message(unsaved.message);
    }
    if (!queue_knows_) {
        return;
    }
    const std::optional<CommandId> last = common_.timeline.committed_state().last_command(common_.self.node);
    if (const View& view = common_.view(); view.number == last_view + 1) {
        accept_through(now, view.ends.empty() ? view.start.through : view.ends[source_index_]);
    } else if (last && last->boot == source_.member.boot && last->admitted == source_.admitted) {
        accept_through(now, last->stamp);
    }
    queue_.on_dropped(now);
}

void Stamper::step(Timers& timers, Stamp mesh_time, std::vector<Message>& released) {
    const Instant now = timers.now();
    Timeline& timeline = common_.timeline;
    // The console's last command is final only once the cut that dropped its last source is reached.
    if (!queue_knows_ && timeline.has_reached_view()) {
        queue_knows_ = true;
        queue_.on_admitted(now, timeline.committed_state().last_command(common_.self.node));
    }
    clock_ = std::max({clock_, mesh_time, timeline.newest_clock()});
    for (; can_release(); unsaved_.pop_front()) {
        const Message& message = released.emplace_back(std::move(unsaved_.front().message));
        timeline.add_message(message, true);
        ++released_count_;
        unmarked_.push_back(message.stamp);
    }
    if (!unsaved_.empty() && unsaved_.front().message.stamp > clock_) {
        timers.wake_at(now + (unsaved_.front().message.stamp - clock_) * stamp_tick);
    }
    publish_clock(timers, mesh_time);
    accept_through(now, timeline.watermarks().stable);
    if (queue_knows_) {
        queue_.on_clock(next_stamp() - 1, timeline.watermarks().commit_point.through);
    }
}

// A clock needs no write: a source never outlives its boot.
void Stamper::publish_clock(Timers& timers, Stamp mesh_time) {
    const Stamp step = common_.clock_step;
    if (std::exchange(stepped_clock_, clock_) != clock_) {
        paused_.reset();
    }
    // Mesh time will not soon carry a clock that is ahead of it to the next step. Rounding up without a
    // pause would let each of a run of stamps take a whole step.
    if (paused_.lasted(timers, clock_ > mesh_time && clock_ % step != 0, step * stamp_tick)) {
        clock_ += step - clock_ % step;
    }
    const Stamp published =
        (unsaved_.empty() ? clock_ : std::min(clock_, unsaved_.front().message.stamp - 1)) / step * step;
    unmarked_.erase(unmarked_.begin(), std::ranges::upper_bound(unmarked_, published));
    common_.timeline.hear_watermark(source_index_, {published, released_count_ - unmarked_.size()});
}

void Stamper::accept_through(Instant now, Stamp through) {
    const std::size_t before = unaccepted_fragments_;
    for (; !unaccepted_.empty() && unaccepted_.front().stamp <= through; unaccepted_.pop_front()) {
        unaccepted_fragments_ -= unaccepted_.front().fragments;
    }
    if (unaccepted_fragments_ < before) {
        window_ = std::min(window_ + before - unaccepted_fragments_, common_.caps.unaccepted_fragments);
        queue_.on_accepted(now, through);
    }
}

bool Stamper::has_room() const {
    return queue_knows_ && unaccepted_fragments_ < window_ && !common_.records.is_failing() &&
           disk_.can_foresee() && clock_ >= paced_until_;
}

bool Stamper::is_order_stalled() const {
    const Stamp next = next_stamp();
    return next - common_.timeline.pool().first_stamp().value_or(next) >
           common_.caps.waiting_span + 2 * common_.stretch() / stamp_tick;
}

bool Stamper::is_far_ahead_of(Stamp mesh_time) const {
    const Stamp next = next_stamp();
    return next - mesh_time > command_lead_max(next, common_.view().start.through);
}

Stamp Stamper::next_stamp() const {
    return std::max({clock_, source_.head_start_end, common_.timeline.newest_clock()}) + 1;
}

Stamp Stamper::choose_stamp(Instant now) const {
    return std::max({next_stamp(), clock_ + disk_.lead(now), last_stamp_ + 1});
}

void Stamper::stamp_command(Instant now, Stamp mesh_time) {
    const Stamp next = choose_stamp(now);
    const StampingRoom room{window_ - unaccepted_fragments_, common_.timeline.backlog(),
                            (next - common_.timeline.last_ordered()) * stamp_tick,
                            next == next_stamp() ? Duration{} : (next - mesh_time) * stamp_tick,
                            next - common_.timeline.watermarks().commit_point.through};
    if (std::optional<Draft> draft =
            queue_.stamp_next(now, {source_.member.boot, source_.admitted, next}, room)) {
        stamp(next, std::move(*draft));
    }
}

void Stamper::announce(const ClockAnnouncement& announcement) {
    stamp(std::max(next_stamp(), last_stamp_ + 1), {MessageKind::control, announcing_pulse(announcement)});
}

void Stamper::stamp_control(Instant now, Bytes body) {
    stamp(choose_stamp(now), {MessageKind::control, std::move(body)});
}

void Stamper::stamp(Stamp stamp, Draft draft) {
    require(!draft.body.empty() && draft.body.size() <= message_bytes_max, "a parcel's body fits its bounds");
    if (epoch_of(stamp) != epoch_of(last_stamp_)) {
        next_places_ = {};
    }
    std::size_t& place = next_places_[has_long_fragments(draft.body.size()) ? 1 : 0];
    Message message{source_index_, stamp, static_cast<std::uint16_t>(place), draft.kind,
                    std::move(draft.body)};
    const std::size_t fragments = fragment_count(message.body.size());
    place += fragments;
    // Each command of a pack counts, since the window also bounds the entries that can become stable at once.
    const std::size_t weight = std::max(fragments, draft.commands);
    unaccepted_fragments_ += weight;
    paced_until_ = stamp > next_stamp() ? clock_ + gap_when_ahead * static_cast<Stamp>(fragments) : 0;
    clock_ = stamp == next_stamp() ? stamp : clock_;
    last_stamp_ = stamp;
    unaccepted_.push_back({stamp, weight});
    disk_.expect_message();
    const WriteId write = common_.records.save_message(message);
    unsaved_.push_back({std::move(message), write});
}

}  // namespace emberline::ordering
