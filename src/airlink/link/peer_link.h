// A peer's end of the link to the medium: it joins, rejoins, and repeats what may have been lost.
#pragma once

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "airlink/link/datagram_cipher.h"
#include "airlink/link/messages.h"
#include "airlink/link/timing.h"

namespace emberline::airlink {

class PeerLink {
public:
    // Gets each turn once. The medium waits until answer() is called, which may be later.
    using TurnHandler = std::function<void(Turn)>;

    PeerLink(boost::asio::io_context& loop, const boost::asio::ip::udp::endpoint& medium, const MeshKey& key,
             PeerId peer);

    void start(TurnHandler on_turn);
    void answer(Answer answer);
    // Asks for a turn before the last answer's deadline. Asking again repeats the request.
    void ask_for_turn();
    // For work that keeps the event loop waiting: call it between the steps, or count as paused.
    void show_life();

    // The medium answers, though it may not have started time yet.
    [[nodiscard]] bool hears_medium() const { return WallClock::now() < heard_until_; }
    [[nodiscard]] bool connected() const { return turn_number_ > 0 && hears_medium(); }

    // False from a freeze, a suspend or a cut until a turn has come that cannot have waited through it.
    [[nodiscard]] bool knows_the_time() const { return connected() && turn_number_ >= first_fresh_turn_; }

private:
    void note_own_absence();
    void await_datagram();
    void on_message(MediumMessage message);
    void on_turn(Turn turn);
    void begin_session(JoinTicket ticket);
    void keep_alive();
    void speak();

    boost::asio::ip::udp::socket socket_;
    boost::asio::steady_timer keepalive_;
    boost::asio::ip::udp::endpoint medium_;
    DatagramCipher cipher_;
    TurnHandler on_turn_;
    std::array<std::uint8_t, datagram_bytes_max> received_{};

    PeerMessage state_;
    std::uint64_t turn_number_ = 0;
    std::uint64_t first_fresh_turn_ = 0;
    std::optional<TrueTime> last_turn_;
    std::optional<Era> awake_in_;
    WallTime heard_until_;
    WallTime last_spoke_;
};

}  // namespace emberline::airlink
