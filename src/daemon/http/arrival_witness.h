#pragma once

#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <map>
#include <optional>
#include <vector>

#include "modem/wall_clock.h"

namespace emberline {

// Tells when a connection's first unread bytes came, even if this process was frozen then. The kernel dates
// only the last ones, which may be a later request or the goodbye of TLS.
//
// But it queues real-time signals in order, also for a frozen process. So the sockets and a ring of timers
// all raise one blocked signal, and the timers on either side of a socket's date it.
// journal/frozen-arrivals.md has the options. It belongs to the thread that made it, which may have only one.
class ArrivalWitness {
public:
    struct Window {
        WallTime from;
        WallTime by;  // these rise in the order of arrival, across connections
    };

    explicit ArrivalWitness(const boost::asio::any_io_executor& loop);
    ~ArrivalWitness();
    ArrivalWitness(const ArrivalWitness&) = delete;
    ArrivalWitness& operator=(const ArrivalWitness&) = delete;

    void watch(int socket);
    // Of the first bytes that came since the last call of either. Nothing if it saw none.
    std::optional<Window> take(int socket);

private:
    struct Tick {
        timer_t timer{};
        WallTime due;
        WallDuration period{};
    };

    void add_ring(WallDuration step, int ticks);
    void keep_reading();
    void read_signals();

    sigset_t signals_{};
    std::vector<Tick> ticks_;
    std::map<int, std::optional<Window>> first_;  // by socket
    WallTime read_at_ = WallClock::now();
    boost::asio::steady_timer reading_timer_;
};

// The kernel takes data for a process that is frozen, also on connections that it has yet to accept.
[[nodiscard]] std::chrono::milliseconds time_since_last_input(int socket);
// Or since the connection was made, if nothing has been sent on it.
[[nodiscard]] std::chrono::milliseconds time_since_last_output(int socket);

}  // namespace emberline
