#include "airlink/link/peer_link.h"

#include <unistd.h>

#include "bundle/secrets.h"

namespace emberline::airlink {

PeerLink::PeerLink(boost::asio::io_context& loop, const boost::asio::ip::udp::endpoint& medium,
                   const MeshKey& key, PeerId peer)
    : socket_(loop, medium.protocol()), keepalive_(loop), medium_(medium), cipher_(key, LinkEnd::peer) {
    socket_.non_blocking(true);
    state_.peer = peer;
}

void PeerLink::start(TurnHandler on_turn) {
    on_turn_ = std::move(on_turn);
    last_spoke_ = WallClock::now();
    begin_session(JoinTicket{});
    await_datagram();
    keep_alive();
}

void PeerLink::answer(Answer answer) {
    if (state_.answered == turn_number_) {
        return;  // The turn belonged to a session that has ended since.
    }
    state_.answered = turn_number_;
    state_.answer = std::move(answer);
    speak();
}

void PeerLink::ask_for_turn() {
    state_.wants_turn = true;
    speak();
}

void PeerLink::await_datagram() {
    socket_.async_receive(boost::asio::buffer(received_), [this](auto error, std::size_t length) {
        if (error == boost::asio::error::operation_aborted) {
            return;
        }
        if (const auto opened = cipher_.open(ByteView{received_}.first(length))) {
            if (auto message = decode_medium_message(*opened)) {
                on_message(std::move(*message));
            }
        }
        await_datagram();
    });
}

void PeerLink::on_message(MediumMessage message) {
    if (std::visit([](const auto& any) { return any.session; }, message) != state_.session) {
        return;
    }
    note_own_absence();
    heard_until_ = WallClock::now() + peer_patience;
    if (auto* turn = std::get_if<Turn>(&message)) {
        on_turn(std::move(*turn));
    } else if (const auto* challenge = std::get_if<Challenge>(&message)) {
        begin_session(challenge->ticket);
    }
}

void PeerLink::on_turn(Turn turn) {
    if (turn.number <= turn_number_) {
        speak();
        return;
    }
    turn_number_ = turn.number;
    last_turn_ = turn.true_time;
    if (knows_the_time()) {
        awake_in_ = turn.era;
    }
    state_.join.reset();
    state_.wants_turn = false;
    on_turn_(std::move(turn));
}

// A fresh id each time makes every datagram of earlier sessions worthless to a replayer.
void PeerLink::begin_session(JoinTicket ticket) {
    state_ = PeerMessage{.peer = state_.peer,
                         .session = fresh_number(),
                         .join = Join{ticket, last_turn_, awake_in_, static_cast<ProcessId>(::getpid())}};
    turn_number_ = first_fresh_turn_ = 0;
    speak();
}

// The medium has gone on without this peer, which was frozen or cut off, and the next turn may be one that it
// sent before.
void PeerLink::note_own_absence() {
    const bool was_frozen = WallClock::now() - last_spoke_ > peer_patience;
    if (was_frozen) {
        awake_in_.reset();
    }
    if (was_frozen || (turn_number_ > 0 && !hears_medium())) {
        first_fresh_turn_ = turn_number_ + 2;
    }
}

void PeerLink::show_life() {
    if (on_turn_ && WallClock::now() - last_spoke_ >= keepalive_period) {
        state_.wants_pulse = true;
        speak();
    }
}

void PeerLink::keep_alive() {
    show_life();
    keepalive_.expires_after(last_spoke_ + keepalive_period - WallClock::now());
    keepalive_.async_wait([this](auto error) {
        if (!error) {
            keep_alive();
        }
    });
}

void PeerLink::speak() {
    note_own_absence();
    ++state_.count;
    // Whatever it has to say: a medium that waits for another peer answers nothing else.
    if (WallClock::now() >= heard_until_ - peer_patience + keepalive_period) {
        state_.wants_pulse = true;
    }
    last_spoke_ = WallClock::now();  // a freeze most often begins in the call below
    // A datagram that cannot leave is one more lost datagram.
    boost::system::error_code ignored;
    socket_.send_to(boost::asio::buffer(cipher_.seal(encode(state_))), medium_, 0, ignored);
    state_.wants_pulse = false;
}

}  // namespace emberline::airlink
