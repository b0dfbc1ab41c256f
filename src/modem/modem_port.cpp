#include "modem/modem_port.h"

#include <bitset>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "modem/own_frames.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

// On the node's clock. A turnaround this long also tells the node that there is no carrier sense to rely on.
constexpr Duration turnaround_min = 1ms;
constexpr Duration notice_max = 3ms;
constexpr Duration timestamp_error = 200us;
constexpr float signal_db = 30;  // no modem reports it, so every link counts as strong
// The loop's timers stand still through a suspend, so none waits longer than this.
constexpr WallDuration sleep_max = 1s;
// A client whose deadline never moves gets this many calls, and the rest after other work.
constexpr int timer_calls_max = 64;
constexpr std::size_t wakes_judged = 128;

class ModemPort final : public RadioPort {
public:
    ModemPort(boost::asio::io_context& loop, std::unique_ptr<Modem> modem, int slowdown)
        : loop_(loop),
          modem_(std::move(modem)),
          limits_(modem_->limits()),
          slowdown_(slowdown),
          now_(to_instant(WallClock::now())),
          timer_(loop) {}

    void attach(RadioClient& client) override {
        client_ = &client;
        modem_->use_keys([this] { return client_->mesh_keys(); });
        modem_->use_count([this] { return client_->frames_opened(); });
        modem_->start([this](WallTime started, ByteView frame) {
            if (!own_frames_.has(frame)) {
                run([&](Instant now) { client_->on_frame(now, {to_instant(started), signal_db, frame}); });
            }
        });
        sleep();
    }

    [[nodiscard]] Instant now() const override { return now_; }
    [[nodiscard]] double speed_max() const override { return 1.0 / slowdown_; }
    [[nodiscard]] bool has_machine_clock() const override { return true; }
    [[nodiscard]] bool working() const override { return modem_->fault().empty(); }
    [[nodiscard]] bool keeps_time() const override { return true; }

    [[nodiscard]] RadioTiming timing() const override {
        const Duration notice = std::chrono::ceil<Duration>(limits_.notice / slowdown_);
        return {turnaround_min + std::min(notice, notice_max), timestamp_error, slowdown_};
    }

    [[nodiscard]] std::optional<ModemReport> report() const override {
        const auto slowdown_for = [](WallDuration real, Duration room) {
            return static_cast<int>((real - 1ns) / room) + 1;
        };
        return ModemReport{.fault = modem_->fault(),
                           .slowdown_min = std::max(slowdown_for(limits_.full_frame, stamp_tick),
                                                    slowdown_for(limits_.notice, notice_max)),
                           .frames_dropped = frames_dropped_,
                           .late_share = static_cast<double>(late_wakes_.count()) / wakes_judged};
    }

    // Without carrier sense, a send that asks for it goes out all the same.
    void transmit(const Send& send) override {
        const WallTime start = to_wall(send.transmission.at);
        waiting_.push_back(
            {modem_->handover(start, send.transmission.frame), start, send.transmission.frame});
    }

    void soon(Task task) override {
        boost::asio::post(loop_, [this, task = std::move(task)] { run(task); });
    }

    void write_started() override {}
    void write_finished(Task report) override { run(report); }

private:
    struct Waiting {
        WallTime handover;
        WallTime start;
        Bytes frame;
    };

    [[nodiscard]] Instant to_instant(WallTime wall) const {
        return Instant{std::chrono::floor<Duration>(wall.time_since_epoch() / slowdown_)};
    }
    [[nodiscard]] WallTime to_wall(Instant time) const {
        return WallTime{time.time_since_epoch() * slowdown_};
    }

    // Timers come first: an event that carried the clock past a deadline would cost the node that slot.
    void run(const Task& event) {
        const Instant reading = to_instant(WallClock::now());
        call_timers(reading);
        hand_over_frames();
        now_ = reading;
        if (event) {
            event(now_);
        }
        sleep();
    }

    // A node that is told of any lateness gives up its slot, and every wake is a little late. So it is told
    // its deadline, as long as the modem can still use the frame.
    void call_timers(Instant reading) {
        for (int calls = 0; calls < timer_calls_max; ++calls) {
            const Instant deadline = std::max(client_->next_deadline().value_or(Instant::max()), now_);
            if (deadline > reading) {
                return;
            }
            const bool is_late = (reading - deadline) * slowdown_ > limits_.patience;
            (late_wakes_ <<= 1).set(0, is_late);
            now_ = is_late ? reading : deadline;
            client_->on_timer(now_);
        }
    }

    void hand_over_frames() {
        for (; !waiting_.empty() && waiting_.front().handover <= WallClock::now(); waiting_.pop_front()) {
            const Waiting& next = waiting_.front();
            own_frames_.note(next.frame);
            if (WallClock::now() - next.handover > limits_.patience ||
                !modem_->send(next.start, next.frame)) {
                ++frames_dropped_;
            }
        }
    }

    void sleep() {
        const Instant latest = to_instant(WallClock::now() + sleep_max);
        WallTime wake = to_wall(std::min(client_->next_deadline().value_or(latest), latest));
        if (!waiting_.empty()) {
            wake = std::min(wake, waiting_.front().handover);
        }
        timer_.expires_after(wake - WallClock::now());
        timer_.async_wait([this](boost::system::error_code error) {
            if (!error) {
                run({});
            }
        });
    }

    boost::asio::io_context& loop_;
    std::unique_ptr<Modem> modem_;
    ModemLimits limits_;
    int slowdown_;
    Instant now_;
    boost::asio::steady_timer timer_;
    RadioClient* client_ = nullptr;
    std::deque<Waiting> waiting_;  // a node sends once a slot, and at most a slot ahead
    OwnFrames own_frames_;
    std::bitset<wakes_judged> late_wakes_;
    std::uint64_t frames_dropped_ = 0;
};

}  // namespace

std::unique_ptr<RadioPort> open_modem_port(boost::asio::io_context& loop, std::unique_ptr<Modem> modem,
                                           int slowdown) {
    return std::make_unique<ModemPort>(loop, std::move(modem), slowdown);
}

}  // namespace emberline
