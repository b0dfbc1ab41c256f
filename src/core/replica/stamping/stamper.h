#pragma once

#include <deque>

#include "core/clock/clock_name.h"
#include "core/replica/stamping/write_timer.h"
#include "core/replica/timeline/common.h"

namespace emberline::ordering {

// This console as a source, from its admission until it is dropped: its clock, and its unaccepted messages.
class Stamper {
public:
    Stamper(const Common& common, OrderQueue& queue, WriteTimer& disk, SourceIndex source_index,
            bool starts_slowly);

    [[nodiscard]] SourceIndex source_index() const { return source_index_; }
    [[nodiscard]] bool survives_in(const View& view) const;
    // `last_view` is the last in which this source is known to have had its source index.
    void drop(Instant now, ViewNumber last_view);

    [[nodiscard]] Stamp clock() const { return clock_; }
    // It covers all that this source has stamped. Nothing while a message waits for its write.
    [[nodiscard]] std::optional<Watermark> closing_watermark() const {
        return unsaved_.empty() ? std::optional{Watermark{clock_, released_count_}} : std::nullopt;
    }
    // A message that was stamped ahead waits for its time too, or every clock would leap to it.
    [[nodiscard]] bool can_release() const {
        return !unsaved_.empty() && common_.records.is_durable(unsaved_.front().write) &&
               unsaved_.front().message.stamp <= clock_;
    }
    // Raises and publishes the clock, reports acceptances, and adds newly saved messages to `released`.
    void step(Timers& timers, Stamp mesh_time, std::vector<Message>& released);

    [[nodiscard]] bool has_room() const;
    // A command stamped now could only wait with the others. Unstamped it burdens no other node, and can
    // still expire.
    [[nodiscard]] bool is_order_stalled() const;
    [[nodiscard]] bool is_far_ahead_of(Stamp mesh_time) const;
    void stamp_command(Instant now, Stamp mesh_time);
    // Its later stamps are by that clock. It takes the next stamp, so call it before step() follows the
    // clock.
    void announce(const ClockAnnouncement& announcement);
    [[nodiscard]] bool is_in_head_start(Stamp mesh_time) const { return mesh_time < source_.head_start_end; }
    void stamp_control(Instant now, Bytes body);

private:
    struct Unsaved {
        Message message;
        WriteId write = 0;
    };

    struct Unaccepted {
        Stamp stamp = 0;
        std::size_t fragments = 0;
    };

    void publish_clock(Timers& timers, Stamp mesh_time);
    [[nodiscard]] Stamp next_stamp() const;
    // The next stamp, or a later one if the disk is slow.
    [[nodiscard]] Stamp choose_stamp(Instant now) const;
    void stamp(Stamp stamp, Draft draft);
    void accept_through(Instant now, Stamp through);

    const Common& common_;
    OrderQueue& queue_;
    WriteTimer& disk_;
    SourceIndex source_index_;
    Source source_;
    std::size_t window_;  // it stamps no more with this many fragments unaccepted
    bool queue_knows_ = false;
    Stamp clock_ = 0;
    Stamp paced_until_ = 0;
    Stamp last_stamp_ = 0;
    Stamp stepped_clock_ = 0;
    ConditionTimer paused_;
    std::array<std::size_t, 2> next_places_{};  // in the epoch of last_stamp_: short, and long
    std::uint64_t released_count_ = 0;
    std::deque<Unsaved> unsaved_;
    std::deque<Stamp> unmarked_;  // released, and past the last watermark
    std::deque<Unaccepted> unaccepted_;
    std::size_t unaccepted_fragments_ = 0;
};

}  // namespace emberline::ordering
