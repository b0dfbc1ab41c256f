#include "medium/lockstep.h"

#include <utility>

namespace emberline::airlink {

namespace {

// Room for one more event of any kind.
constexpr std::size_t kept_bytes_max = turn_event_bytes_max - 2 * frame_bytes_max;

bool concerns_the_medium(const Action& action) {
    return action.kind == ActionKind::boot || action.kind == ActionKind::power_off ||
           action.kind == ActionKind::pause || action.kind == ActionKind::resume ||
           action.kind == ActionKind::pace_disk;
}

bool flag_at(const std::vector<bool>& flags, Station station) {
    return station < flags.size() && flags[station];
}

}  // namespace

Lockstep::Lockstep(const Scenario& scenario, std::size_t runners, bool record_receivers, LockstepHost& host)
    : host_(host),
      medium_(scenario, *this),
      record_receivers_(record_receivers),
      script_(script_of(scenario)),
      parties_(scenario.nodes.size() + runners),
      shape_{fingerprint_of(scenario), runners} {
    for (const ScenarioNode& node : scenario.nodes) {
        ids_.push_back(node.id);
    }
    std::erase_if(script_, std::not_fn(concerns_the_medium));
}

bool Lockstep::is_barred(Party party) const {
    const PartyState& state = parties_[party];
    return state.down || state.paused || state.ordered_off;
}

TrueTime Lockstep::next_due() const {
    return std::min({medium_.next_event(), wakes_.empty() ? forever : wakes_.begin()->first,
                     next_action_ < script_.size() ? script_[next_action_].at : forever});
}

void Lockstep::resume_at(TrueTime time) {
    medium_.advance_to(std::max(time, now()));
    play_script();
}

void Lockstep::advance_to(TrueTime time) {
    for (;;) {
        const TrueTime limit = std::min(time, limits_.empty() ? forever : limits_.begin()->first);
        const TrueTime due = next_due();
        // One instant at a time, because each may begin a turn, and so lower the limit.
        medium_.advance_to(std::max(now(), std::min(due, limit)));
        if (due > now()) {
            return;
        }
        play_script();
        while (!wakes_.empty() && wakes_.begin()->first <= now()) {
            begin_turn(wakes_.begin()->second);
        }
    }
}

void Lockstep::admit(Party party, bool new_process) {
    withdraw(party);
    PartyState& state = parties_[party];
    if (new_process) {
        state = {};
    }
    state.present = true;
    wake_by(party, now());
    if (is_runner(party)) {
        return;
    }
    if (new_process) {
        medium_.power_on(party);
    }
    medium_.set_paused(party, false);
    ++totals_.nodes_present;
    host_.record(trace::Found{now(), ids_[party]});
}

void Lockstep::lose(Party party) {
    withdraw(party);
    if (!is_runner(party)) {
        host_.record(trace::Lost{now(), ids_[party]});
    }
}

void Lockstep::take_answer(Party party, Answer answer) {
    PartyState& state = parties_[party];
    if (!state.limit) {
        return;
    }
    end_turn(party);
    if (is_runner(party)) {
        wake_by(party, answer.deadline ? answer.deadline->time_since_epoch() : forever);
        if (answer.orders) {
            obey(*answer.orders);
        }
        return;
    }
    for (Send& send : answer.sends) {
        sends_refused_ += medium_.send(party, std::move(send)) == SendVerdict::taken ? 0 : 1;
    }
    medium_.configure(party, answer.settings);
    state.grid = answer.settings.grid;
    if (answer.deadline) {
        wake_by(party, medium_.clock(party).time_of(*answer.deadline));
    }
    catch_up(party);
}

void Lockstep::offer_turn(Party party) {
    if (parties_[party].present && !parties_[party].limit) {
        wake_by(party,
                is_runner(party) ? now() : grid_time_from(party, medium_.clock(party).reading_at(now())));
    }
}

void Lockstep::on_frame(Station station, Instant now, const Reception& reception) {
    keep(
        station, now,
        HeardFrame{reception.started, reception.signal_db, {reception.frame.begin(), reception.frame.end()}});
}

void Lockstep::on_noise(Station station, Instant now, Noise noise) {
    keep(station, now, noise);
}

void Lockstep::on_send_skipped(Station station, Instant now) {
    keep(station, now, SkippedSend{});
}

void Lockstep::on_transmitted(const AirRecord& record) {
    const auto received = static_cast<std::uint32_t>(record.received_by.size());
    trace::Transmitted row{.at = record.started,
                           .node = ids_[record.sender],
                           .bytes = record.frame.size(),
                           .purpose = record.purpose,
                           .arrived = received,
                           .collided = record.collided,
                           .lost = record.lost,
                           .unheard = record.unheard};
    if (record_receivers_) {
        row.received_by.assign(record.received_by.begin(), record.received_by.end());
    }
    ++totals_.frames;
    totals_.heard += air_time(row.bytes) * (received + row.collided + row.lost + row.unheard);
    host_.record(std::move(row));
}

void Lockstep::keep(Station station, Instant now, RadioEvent event) {
    PartyState& state = parties_[station];
    state.event_bytes += event_bytes(event);
    state.events.push_back(std::move(event));
    const TrueTime wake = grid_time_from(station, now);
    if (wake <= medium_.time_at(station) || state.event_bytes > kept_bytes_max) {
        begin_turn(station);
    } else {
        wake_by(station, wake);
    }
}

// Sets the party's next turn, unless it has an earlier one.
void Lockstep::wake_by(Party party, TrueTime time) {
    TrueTime& wake = parties_[party].wake;
    if (time < wake) {
        wakes_.erase({wake, party});
        wake = time;
        wakes_.insert({wake, party});
    }
}

void Lockstep::begin_turn(Party party) {
    PartyState& state = parties_[party];
    wakes_.erase({std::exchange(state.wake, forever), party});
    Turn turn;
    if (is_runner(party)) {
        turn = {.clock = Instant{now()}, .true_time = now(), .totals = totals_, .shape = shape_};
        state.limit = now() + runner_lookahead;
    } else {
        medium_.hold(party);
        const TrueTime time = medium_.time_at(party);
        turn = {.clock = medium_.clock(party).reading_at(time),
                .true_time = time,
                .events = std::exchange(state.events, {}),
                .sync_time = state.sync_time};
        state.event_bytes = 0;
        state.limit = time + radio_turnaround;
    }
    limits_.insert({*state.limit, party});
    host_.give_turn(party, std::move(turn));
}

void Lockstep::end_turn(Party party) {
    if (const std::optional<TrueTime> limit = std::exchange(parties_[party].limit, std::nullopt)) {
        limits_.erase({*limit, party});
    }
}

// The air has moved on during the station's turn. Whatever fell due meanwhile happens at its own time.
void Lockstep::catch_up(Station station) {
    const PartyState& state = parties_[station];
    for (;;) {
        const Instant after = medium_.clock(station).reading_at(medium_.time_at(station)) + Duration{1};
        const TrueTime until = std::min(state.wake, state.grid ? grid_time_from(station, after) : forever);
        medium_.release(station, until);
        if (state.limit || until > now()) {
            return;
        }
        if (state.wake <= until) {
            return begin_turn(station);
        }
    }
}

TrueTime Lockstep::grid_time_from(Station station, Instant from) const {
    return medium_.clock(station).time_of(next_on_grid(parties_[station].grid, from));
}

void Lockstep::withdraw(Party party) {
    PartyState& state = parties_[party];
    end_turn(party);
    wakes_.erase({std::exchange(state.wake, forever), party});
    if (std::exchange(state.present, false) && !is_runner(party)) {
        --totals_.nodes_present;
        medium_.set_paused(party, true);
    }
}

void Lockstep::play_script() {
    for (; next_action_ < script_.size() && script_[next_action_].at <= now(); ++next_action_) {
        const Action& action = script_[next_action_];
        if (action.kind == ActionKind::pace_disk) {
            parties_[action.station].sync_time = action.sync_time;
            continue;
        }
        if (action.kind == ActionKind::boot || action.kind == ActionKind::power_off) {
            set_bar(action.station, &PartyState::down, action.kind == ActionKind::power_off);
        }
        set_bar(action.station, &PartyState::paused, action.kind == ActionKind::pause);
    }
}

void Lockstep::set_bar(Station station, bool PartyState::*bar, bool raised) {
    if (std::exchange(parties_[station].*bar, raised) == raised) {
        return;
    }
    if (raised) {
        withdraw(station);
    }
    const bool loses_power = raised && bar != &PartyState::paused;
    if (loses_power) {
        medium_.power_off(station);
        host_.on_powered_off(station);
    } else if (!is_barred(station)) {
        host_.on_unbarred(station);
    }
}

void Lockstep::obey(const Orders& orders) {
    if (orders == orders_) {
        return;
    }
    Fault partition{.at = now(), .kind = FaultKind::partition};
    for (Station station = 0; station < ids_.size(); ++station) {
        set_bar(station, &PartyState::ordered_off, flag_at(orders.off, station));
        if (flag_at(orders.cut_off, station)) {
            partition.nodes.push_back(ids_[station]);
        }
    }
    if (orders.cut_off != orders_.cut_off) {
        medium_.heal();
        medium_.add_fault(std::move(partition));
    }
    orders_ = orders;
}

}  // namespace emberline::airlink
