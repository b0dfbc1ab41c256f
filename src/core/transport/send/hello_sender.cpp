#include "core/transport/send/hello_sender.h"

namespace emberline {

namespace {

// Links leave this much to the watermarks, which are the last to go in.
constexpr std::size_t watermarks_bytes_min = 6;
constexpr std::size_t hello_bytes_min = 10;  // with no link
constexpr std::size_t rider_bytes_max = 72;  // which leaves room for the links of twenty neighbours
constexpr std::size_t rider_head_bytes_max = 10;
constexpr unsigned stray_delay_steps = 4;
constexpr unsigned stranded_delay_steps = 2;
// Repair can press for a long time, and leases would run out. A claimant's hello never waits: its slots are
// few, and nothing reaches it until its claim is heard. A mere rider does, or a census would leave it no slot
// in which to ask for what it lacks.
constexpr int hello_patience = 4;
constexpr double calling_chance = 0.6;  // for a lifeline, in a slot that others may call in too
constexpr int hails_max = 24;
constexpr Duration hail_gap = std::chrono::milliseconds{120};

}  // namespace

HelloSender::HelloSender(const TransportContext& context, FrameWriter& frames, Presence& presence,
                         SavedSchedule& saved_schedule, Live& live, Routes& routes, ForkWatch& forks,
                         PlanKeeper& plan, Seed seed)
    : forks_(forks),
      plan_keeper_(plan),
      riders_(context.hellos),
      frames_(frames),
      neighbours_(frames.link().neighbours()),
      presence_(presence),
      saved_schedule_(saved_schedule),
      live_(live),
      routes_(routes),
      random_(seed) {}

std::optional<Slot> HelloSender::borrows_at(Instant /*now*/, Slot first) const {
    const auto meeting =
        presence_.attends_meetings() ? std::optional{Presence::next_meeting(first)} : std::nullopt;
    if (!presence_.next_hello_strays()) {
        return meeting;
    }
    const Slot due = frames_.slot_after(presence_.hello_due());
    return std::min(due, meeting.value_or(due));
}

std::optional<Bid> HelloSender::offer(const Turn& turn) {
    const bool is_due = turn.now >= presence_.hello_due();
    if (turn.access == Access::hushed && presence_.lifeline().is_unanswered() &&
        !HushPlace::of(turn.slot).is_suppliers() && random_.chance(calling_chance)) {
        return Bid{priority::strayed, [this, &turn] { return write(turn, 0); }};
    }
    if (turn.access != Access::claimed) {
        const bool meets = Presence::next_meeting(turn.slot) == turn.slot;
        if (meets && !presence_.attends_meetings()) {
            return Bid{priority::relayed - 1, [] { return std::nullopt; }};
        }
        if (meets || (is_due && (presence_.next_hello_strays() || turn.access == Access::shared))) {
            return Bid{priority::strayed, [this, &turn] { return sensing(stray(turn)); }};
        }
    }
    if (turn.is_own() && (is_due || riders_.wants_own_slot(turn.now))) {
        return Bid{priority::hello, [this, &turn] { return write(turn, 0); },
                   neighbours_.is_swamped() && is_due ? 0 : hello_patience};
    }
    return std::nullopt;
}

Send HelloSender::stray(const Turn& turn) {
    // Under load many come to a meeting, and they give way to a stranded node. So does a guest to an owner.
    const bool meets = Presence::next_meeting(turn.slot) == turn.slot;
    if (meets && presence_.is_stranded()) {
        return write(turn, random_.below(stranded_delay_steps));
    }
    const unsigned least = meets ? stranded_delay_steps : static_cast<unsigned>(presence_.is_guest());
    return write(turn, least + random_.below(stray_delay_steps - least));
}

Send HelloSender::write_alone(const Turn& turn, unsigned delay_steps, ByteView rider) {
    const Origin origin = frames_.origin_across_views(turn.slot);
    while (delay_steps > 0 && rider.size() + rider_head_bytes_max > bytes_max_after(origin, delay_steps)) {
        --delay_steps;
    }
    BitWriter out = frames_.begin({FrameKind::rider, delay_steps});
    out.blob(rider);
    presence_.end_hurry();
    return {frames_.link().seal(origin, delay_steps, out.bytes(), true), Purpose::hello};
}

Send HelloSender::write(const Turn& turn, unsigned delay_steps) {
    const Bytes rider = riders_.rider(turn.now, frames_.link().clock().slot_at(turn.now));
    if (rider.size() > rider_bytes_max) {
        return write_alone(turn, delay_steps, rider);
    }
    const Origin origin = frames_.origin_at(turn.slot);
    const std::size_t bytes_max = bytes_max_after(origin, delay_steps);
    BitWriter out = frames_.begin({FrameKind::hello, delay_steps});
    const Hello own = presence_.say_hello(turn.now, neighbours_);
    if (!presence_.is_settling()) {
        saved_schedule_.offer(turn.now, own, plan_keeper_.plan(), neighbours_);
    }
    Ways ways = routes_.announce();
    const Report report = live_.report(turn.now, origin.slot);
    const ForkWatch::Claim claim = forks_.claim(turn.now);
    const auto write_tail = [&](BitWriter& to) {
        to.blob(rider);
        write_ways(to, ways);
        write_claim(to, claim);
        write_plan_summary(to, plan_keeper_.plan().summary);
    };
    const auto bytes_taken = [&] {
        BitWriter rest = out;
        write_tail(rest);
        write_report(rest, origin, report);
        return rest.bytes().size() + 1 + watermarks_bytes_min;  // the rider may start a byte later
    };
    // The links get the room that the rest leaves. If there is none, the ways wait for the next hello.
    if (bytes_taken() + hello_bytes_min > bytes_max) {
        ways = {};
    }
    write_hello(out, own, 8 * (bytes_max - std::min(bytes_max, bytes_taken())));
    write_tail(out);
    live_.write_news(turn.now, origin, report, bytes_max, out);
    return {frames_.link().seal(origin, delay_steps, out.bytes(), true), Purpose::hello};
}

bool HelloSender::hear(Instant now, Incoming& frame) {
    Hello hello = read_hello(frame.body);
    const ByteView rider = frame.body.blob();
    const Ways ways = read_ways(frame.body);
    const ForkWatch::Claim claim = read_claim(frame.body);
    const PlanSummary plan = read_plan_summary(frame.body);
    if (!frame.body.ok()) {
        return false;
    }
    forks_.hear_claim(now, frame.origin, claim);
    if (forks_.shuns(frame.origin.node)) {
        // Its slots are in use, but it carries nothing for anyone.
        Hello bystander;
        bystander.schedule.slots = hello.schedule.slots;
        neighbours_.hear_hello(frame.heard.index, std::move(bystander));
        return true;
    }
    plan_keeper_.hear(plan);
    presence_.hear_hello(neighbours_, frame.heard.index, hello);
    neighbours_.hear_hello(frame.heard.index, std::move(hello));
    hear_rider(now, frame, rider);
    if (frame.origin.view == frames_.origin_at(frame.origin.slot).view) {
        routes_.hear(frame.heard.index, ways);
    }
    return true;
}

bool HelloSender::hear_rider(Instant now, const Incoming& frame, ByteView rider) {
    if (frame.body.ok()) {
        riders_.hear_rider(now, frames_.link().clock().slot_at(now), frame.origin.node, frame.origin.boot,
                           rider);
    }
    return frame.body.ok();
}

// Frames that it cannot open tell a node that has just booted that a mesh is running, so it asks the time.
void HelloSender::on_discord(Instant now, Discord discord) {
    has_heard_ = has_heard_ || neighbours_.count() > 0;
    if (!has_heard_ && discord == Discord::stranger && saved_schedule_.last() && now >= next_hail_ &&
        hails_ < hails_max) {
        ++hails_;
        next_hail_ = now + hail_gap;
        presence_.hurry_hello(now);
    }
    presence_.on_discord(now, discord);
}

}  // namespace emberline
