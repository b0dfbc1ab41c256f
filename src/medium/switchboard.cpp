#include "medium/switchboard.h"

#include <algorithm>
#include <span>
#include <utility>

#include "bundle/secrets.h"

namespace emberline::airlink {

namespace {

// Every live peer speaks within this time, even if one of its datagrams is lost.
constexpr WallDuration gathering_time = 2 * keepalive_period;

}  // namespace

Switchboard::Switchboard(const Scenario& scenario, std::size_t runners, bool record_receivers,
                         SwitchboardHost& host, WallTime wall)
    : scenario_(scenario),
      host_(host),
      lockstep_(scenario, runners, record_receivers, *this),
      lines_(scenario.nodes.size() + runners),
      wall_(wall),
      opened_(wall) {
    for (Line& line : lines_) {
        line.ticket = fresh_number();
    }
}

void Switchboard::set_wall_time(WallTime wall) {
    // If the medium itself was stopped or starved, that is no silence of the peers'.
    if (const WallDuration gap = wall - wall_; gap > keepalive_period) {
        for (Line& line : lines_) {
            line.heard += gap;
        }
        runner_heard_ += gap;
        opened_ += gap;
    }
    wall_ = wall;
}

void Switchboard::on_message(const UdpEndpoint& from, PeerMessage message) {
    const std::optional<Party> party = party_of(message.peer);
    if (!party || lockstep_.is_barred(*party)) {
        return;
    }
    Line& line = lines_[*party];
    if (line.session != message.session && !try_join(line, message)) {
        return host_.send(from, encode(Challenge{message.session, line.ticket}));
    }
    if (message.count <= line.count) {
        return;
    }
    if (std::exchange(line.lost, false)) {
        await_companions(line);
    }
    line.count = message.count;
    line.address = from;
    line.heard = wall_;
    if (message.peer >= first_runner_peer) {
        runner_heard_ = wall_;
    }
    if (message.wants_pulse) {
        host_.send(from, encode(Pulse{message.session}));
    }
    take_part(*party, std::move(message));
}

std::optional<Party> Switchboard::party_of(PeerId peer) const {
    if (peer < first_runner_peer) {
        return scenario_.find(static_cast<NodeId>(peer));
    }
    const std::size_t party = scenario_.nodes.size() + (peer - first_runner_peer);
    return party < lines_.size() ? std::optional<Party>{party} : std::nullopt;
}

// The ticket proves that the request is fresh: a recorded one cannot displace a live process.
bool Switchboard::try_join(Line& line, const PeerMessage& message) {
    if (!message.join || message.join->ticket != line.ticket) {
        return false;
    }
    line = Line{.ticket = fresh_number(),
                .session = message.session,
                .awake_in = message.join->awake_in,
                .process = message.join->process,
                .new_process = true};
    witnessed_ = std::max(witnessed_, message.join->last_turn);
    return true;
}

// A machine's nodes speak again one by one, each at its own keepalive. If time ran on meanwhile, the record
// would show many returns of one node each, and the judge allows those less time than a region's.
void Switchboard::await_companions(const Line& returning) {
    const auto was_lost_with_it = [&](const Line& line) {
        return line.lost && std::chrono::abs(line.heard - returning.heard) < gathering_time;
    };
    if (!is_regrouping() && std::ranges::any_of(lines_, was_lost_with_it)) {
        regrouping_until_ = wall_ + gathering_time;
    }
}

void Switchboard::take_part(Party party, PeerMessage message) {
    Line& line = lines_[party];
    if (line.new_process || !lockstep_.is_present(party)) {
        return lockstep_.admit(party, std::exchange(line.new_process, false));
    }
    if (message.answered != line.turn_number) {
        return;
    }
    lockstep_.take_answer(party, std::move(message.answer));
    if (message.wants_turn) {
        lockstep_.offer_turn(party);
    }
}

void Switchboard::advance_to(TrueTime time) {
    lockstep_.advance_to(is_regrouping() ? lockstep_.now() : time);
}

void Switchboard::look_after_peers() {
    if (misses_every_runner()) {
        patient_until_ = wall_ + peer_patience;
    }
    for (Party party = 0; party < lines_.size(); ++party) {
        Line& line = lines_[party];
        if (lockstep_.is_present(party) && wall_ > std::max(line.heard + peer_patience, patient_until_) &&
            !host_.is_only_held_up(line.process)) {
            line.lost = true;
            lockstep_.lose(party);
        } else if (lockstep_.owes_answer(party) && wall_ >= line.repeat_at) {
            host_.send(line.address, line.turn);
            line.repeat_after = std::min<WallDuration>(2 * line.repeat_after, keepalive_period / 2);
            line.repeat_at = wall_ + line.repeat_after;
        }
    }
    if (!running_) {
        try_to_start();
    }
}

// With no runner, the scenario's load would go unplayed and the nodes unwatched, so time waits for one.
// It may be the medium that is cut off, which is no outage of any node's.
bool Switchboard::misses_every_runner() const {
    return lines_.size() > scenario_.nodes.size() && lockstep_.now() < scenario_.duration &&
           wall_ - runner_heard_ > gathering_time;
}

std::size_t Switchboard::runners_present() const {
    std::size_t present = 0;
    for (auto party = static_cast<Party>(scenario_.nodes.size()); party < lines_.size(); ++party) {
        present += lockstep_.is_present(party) ? 1 : 0;
    }
    return present;
}

// A new run needs all of its runners. One that is under way goes on with whoever is left.
void Switchboard::try_to_start() {
    const std::size_t runners = lines_.size() - scenario_.nodes.size();
    const bool gathered = wall_ - opened_ >= gathering_time;
    if (!witnessed_) {
        running_ = runners > 0 ? runners_present() == runners : gathered;
        era_ = running_ ? fresh_number() : 0;
    } else if (gathered && (runners == 0 || runners_present() > 0)) {
        running_ = true;
        era_ = era_vouched_for().value_or(fresh_number());
        lockstep_.resume_at(*witnessed_);
        for (Party party = 0; party < scenario_.nodes.size(); ++party) {
            if (!lines_[party].session && !lockstep_.is_barred(party)) {
                lockstep_.lose(party);
            }
        }
    }
}

// The last medium may have run on without any peers that were frozen or cut off, so the one that is absent
// may have seen a later time. But time waits for a runner, and without any node nobody saw it pass.
std::optional<Era> Switchboard::era_vouched_for() const {
    const auto shared_by = [](std::span<const Line> peers) {
        const bool agree = !peers.empty() && std::ranges::all_of(peers, [&](const Line& line) {
            return line.awake_in == peers.front().awake_in;
        });
        return agree ? peers.front().awake_in : std::nullopt;
    };
    const std::size_t nodes = scenario_.nodes.size();
    const std::optional<Era> of_runners = shared_by(std::span{lines_}.subspan(nodes));
    return of_runners ? of_runners : shared_by(std::span{lines_}.first(nodes));
}

void Switchboard::give_turn(Party party, Turn turn) {
    Line& line = lines_[party];
    turn.session = line.session.value_or(0);
    turn.number = ++line.turn_number;
    turn.era = era_;
    turn.speed_max = static_cast<float>(host_.speed_max());
    turn.count = host_.count_through(turn.true_time);
    line.turn = encode(MediumMessage{std::move(turn)});
    line.repeat_after = repeat_delay;
    line.repeat_at = wall_ + repeat_delay;
    host_.send(line.address, line.turn);
}

void Switchboard::on_powered_off(Party party) {
    lines_[party].session.reset();
}

// A repeated turn makes a paused process speak the moment that it runs again.
void Switchboard::on_unbarred(Party party) {
    if (const Line& line = lines_[party]; line.session && !line.turn.empty()) {
        host_.send(line.address, line.turn);
    }
}

}  // namespace emberline::airlink
