#include "daemon/http/arrival_witness.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <ranges>
#include <utility>

namespace emberline {
namespace {

// A timer queues one signal at most, so a ring dates one turn of a freeze: two minutes, and then an hour.
constexpr std::chrono::milliseconds fine_step{200};
constexpr int fine_ticks = 600;
constexpr std::chrono::seconds coarse_step{15};
constexpr int coarse_ticks = 240;

tcp_info info_of(int socket) {
    tcp_info info{};
    socklen_t length = sizeof info;
    ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
    return info;
}

timespec as_timespec(WallDuration span) {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(span);
    return {static_cast<time_t>(seconds.count()), static_cast<long>((span - seconds).count())};
}

}  // namespace

std::chrono::milliseconds time_since_last_input(int socket) {
    return std::chrono::milliseconds{info_of(socket).tcpi_last_data_recv};
}

std::chrono::milliseconds time_since_last_output(int socket) {
    return std::chrono::milliseconds{info_of(socket).tcpi_last_data_sent};
}

// The signals stay blocked for good, since a socket may outlive this.
ArrivalWitness::ArrivalWitness(const boost::asio::any_io_executor& loop) : reading_timer_(loop) {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGRTMIN);
    sigaddset(&signals_, SIGIO);  // comes in its place if the queue is full
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    add_ring(fine_step, fine_ticks);
    add_ring(coarse_step, coarse_ticks);
    keep_reading();
}

ArrivalWitness::~ArrivalWitness() {
    for (const Tick& tick : ticks_) {
        timer_delete(tick.timer);
    }
}

// A timer that the system refuses only makes some windows wider.
void ArrivalWitness::add_ring(WallDuration step, int ticks) {
    const WallTime start = WallClock::now();
    for (int number = 1; number <= ticks; ++number) {
        sigevent event{};
        event.sigev_notify = SIGEV_THREAD_ID;
        event.sigev_signo = SIGRTMIN;
        event.sigev_value.sival_int = static_cast<int>(ticks_.size());
        event._sigev_un._tid = gettid();
        Tick tick{.due = start + number * step, .period = ticks * step};
        if (timer_create(CLOCK_BOOTTIME, &event, &tick.timer) == 0) {
            const itimerspec times{as_timespec(tick.period), as_timespec(tick.due.time_since_epoch())};
            timer_settime(tick.timer, TIMER_ABSTIME, &times, nullptr);
            ticks_.push_back(tick);
        }
    }
}

void ArrivalWitness::keep_reading() {
    read_signals();
    reading_timer_.expires_after(fine_step);
    reading_timer_.async_wait([this](boost::system::error_code cancelled) {
        if (!cancelled) {
            keep_reading();
        }
    });
}

void ArrivalWitness::watch(int socket) {
    take(socket);  // of the last connection that had this number
    const f_owner_ex owner{F_OWNER_TID, gettid()};
    if (fcntl(socket, F_SETOWN_EX, &owner) == 0 && fcntl(socket, F_SETSIG, SIGRTMIN) == 0) {
        fcntl(socket, F_SETFL, fcntl(socket, F_GETFL) | O_ASYNC);
    }
}

std::optional<ArrivalWitness::Window> ArrivalWitness::take(int socket) {
    read_signals();
    return std::exchange(first_[socket], std::nullopt);
}

void ArrivalWitness::read_signals() {
    WallTime from = std::exchange(read_at_, WallClock::now());
    std::vector<Window*> seen;
    const timespec no_wait{};
    for (siginfo_t signal{}; sigtimedwait(&signals_, &signal, &no_wait) > 0;) {
        if (signal.si_signo == SIGIO) {  // any socket's may be lost
            for (std::optional<Window>& window : first_ | std::views::values) {
                window = window.value_or(Window{from, WallTime::max()});
            }
        } else if (signal.si_code == SI_TIMER && std::cmp_less(signal.si_value.sival_int, ticks_.size())) {
            Tick& tick = ticks_.at(static_cast<std::size_t>(signal.si_value.sival_int));
            from = std::max(from, tick.due);
            tick.due += tick.period * (1 + signal.si_overrun);
            if (!seen.empty()) {
                seen.back()->by = std::min(seen.back()->by, from);
            }
        } else if (signal.si_code == POLL_IN && !first_[signal.si_fd]) {
            // A hang-up brings no bytes, so the last ones may be from long before it.
            const WallTime now = WallClock::now();
            const WallTime last = now - time_since_last_input(signal.si_fd);
            seen.push_back(&first_[signal.si_fd].emplace(Window{from, last < from ? now : last}));
        }
    }
    WallTime next = WallTime::max();
    for (Window* const window : seen | std::views::reverse) {
        next = window->by = std::min(window->by, next - std::chrono::microseconds{1});
    }
}

}  // namespace emberline
