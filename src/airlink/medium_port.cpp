#include "airlink/medium_port.h"

#include <deque>

#include "airlink/link/medium_key.h"
#include "airlink/link/peer_link.h"
#include "airlink/write_pacer.h"
#include "bundle/secrets.h"
#include "core/base/require.h"
#include "modem/endpoint.h"

namespace emberline {

using namespace airlink;

namespace {

// Outside work runs on the stopped clock if no turn comes within this time, so that the API always answers.
constexpr std::chrono::milliseconds task_wait_max{500};
// A disk that has hung must not stop everyone else's time.
constexpr std::chrono::seconds disk_wait_max{5};
// A client whose deadline never moves gets this many calls in a turn, and the rest in the next.
constexpr int timer_calls_max = 64;
// Clocks start anywhere in about twelve days.
constexpr unsigned clock_start_bits = 40;

class MediumPort final : public RadioPort {
public:
    MediumPort(boost::asio::io_context& loop, NodeId node, const MediumAddress& medium)
        : link_(loop, resolve_udp(medium.host_and_port), read_medium_key(medium.key_file),
                static_cast<PeerId>(node)),
          task_timer_(loop),
          disk_timer_(loop) {}

    void attach(RadioClient& client) override {
        client_ = &client;
        link_.start([this](const Turn& turn) { on_turn(turn); });
    }
    [[nodiscard]] Instant now() const override { return now_; }
    [[nodiscard]] double speed_max() const override { return speed_max_; }
    [[nodiscard]] bool working() const override { return link_.knows_the_time(); }

    void transmit(const Send& send) override {
        require(send.transmission.frame.size() <= frame_bytes_max, "a frame fits the radio");
        if (in_turn_) {
            answer_.sends.push_back(send);
            answer_.sends.back().transmission.at -= shift_;
        }
    }

    void soon(Task task) override {
        tasks_.push_back(std::move(task));
        if (tasks_.size() == 1 && !in_turn_) {
            chase_turn(WallClock::now());
        }
    }

    void write_started() override { write_.start(now_, WallClock::now(), sync_time_); }

    void write_finished(Task report) override {
        write_.finish(WallClock::now());
        write_report_ = std::move(report);
        if (awaiting_disk_) {
            finish_turn();
        } else if (!in_turn_ && (!working() || !disk_watched_)) {
            soon([this](Instant) { report_write(); });
        }
    }

private:
    void on_turn(const Turn& turn) {
        set_clock(turn);
        sync_time_ = turn.sync_time;
        speed_max_ = turn.speed_max;
        in_turn_ = true;
        awaiting_disk_ = false;
        answer_ = {};
        for (const RadioEvent& event : turn.events) {
            hand_over(event);
        }
        if (write_.holds_time(now_)) {
            await_disk();
        } else {
            finish_turn();
        }
    }

    // Each session brings another clock from the medium. Ours runs on across them, and never goes back.
    void set_clock(const Turn& turn) {
        if (turn.session != session_) {
            shift_ = now_ + missed_before(turn) - turn.clock;
            era_ = turn.era;
            session_ = turn.session;
        }
        now_ = std::max(now_, turn.clock + shift_);
        true_time_ = turn.true_time;
        count_ = turn.count;
    }

    [[nodiscard]] Duration missed_before(const Turn& turn) const {
        if (!true_time_) {
            return {};
        }
        if (turn.count.id == count_.id) {
            return std::max(turn.count.run - count_.run, Duration{});
        }
        if (turn.era == era_) {
            return std::max(turn.true_time - *true_time_, Duration{});
        }
        // Any guess would make ages wrong. A boot knows that it has missed an unknown time.
        throw InputError(
            "a new medium cannot tell for how long the last one ran without this node; start the node again");
    }

    void hand_over(const RadioEvent& event) {
        if (const auto* heard = std::get_if<HeardFrame>(&event)) {
            client_->on_frame(now_, {heard->started + shift_, heard->signal_db, heard->frame});
        } else if (const auto* noise = std::get_if<Noise>(&event)) {
            client_->on_noise(now_, {noise->started + shift_, noise->ended + shift_});
        } else {
            client_->on_send_skipped(now_);
        }
    }

    void await_disk() {
        awaiting_disk_ = true;
        disk_timer_.expires_after(disk_wait_max);
        disk_timer_.async_wait([this](auto error) {
            if (!error && awaiting_disk_) {
                write_.stop_holding();
                finish_turn();
            }
        });
    }

    void finish_turn() {
        awaiting_disk_ = false;
        if (write_.is_due(now_)) {
            report_write();
        }
        run_tasks();
        for (int calls = 0; calls < timer_calls_max && answer_.sends.size() < answer_sends_max; ++calls) {
            if (client_->next_deadline().value_or(Instant::max()) > now_) {
                break;
            }
            client_->on_timer(now_);
        }
        run_tasks();
        in_turn_ = false;
        send_answer();
    }

    void send_answer() {
        answer_.settings = client_->radio_settings();
        Instant deadline = client_->next_deadline().value_or(Instant::max());
        const std::optional<Instant> look = write_.next_look(now_, answer_.settings.grid);
        disk_watched_ = look.has_value();
        deadline = std::min(deadline, look.value_or(Instant::max()));
        if (deadline != Instant::max()) {
            answer_.deadline = std::max(deadline, now_ + Duration{1}) - shift_;
        }
        if (answer_.settings.grid) {
            answer_.settings.grid->origin -= shift_;
        }
        link_.answer(std::move(answer_));
    }

    void report_write() {
        if (const Task report = std::exchange(write_report_, {})) {
            write_ = {};
            disk_watched_ = false;
            report(now_);
        }
    }

    void run_tasks() {
        // Each stays in the queue while it runs, so that the tasks it adds are seen to have company.
        for (; !tasks_.empty(); tasks_.pop_front()) {
            tasks_.front()(now_);
        }
    }

    void chase_turn(WallTime since) {
        link_.ask_for_turn();
        task_timer_.expires_after(working() ? WallDuration{repeat_delay} : WallDuration::zero());
        task_timer_.async_wait([this, since](auto error) {
            if (error || tasks_.empty()) {
                return;
            }
            if (working() && WallClock::now() - since < task_wait_max) {
                chase_turn(since);
            } else {
                report_write();  // the turn that it waited for may never come
                run_tasks();
            }
        });
    }

    PeerLink link_;
    boost::asio::steady_timer task_timer_;
    boost::asio::steady_timer disk_timer_;
    RadioClient* client_ = nullptr;

    Instant now_{Duration{fresh_number() >> (64 - clock_start_bits)}};
    Duration shift_{};  // our clock less the one that the medium keeps for us
    double speed_max_ = 1;
    SessionId session_ = 0;
    Era era_ = 0;
    TimeCount count_;
    std::optional<TrueTime> true_time_;

    bool in_turn_ = false;
    Answer answer_;
    std::deque<Task> tasks_;  // bounded by the API's connections

    WritePacer write_;
    Duration sync_time_{};
    Task write_report_;
    bool awaiting_disk_ = false;
    bool disk_watched_ = false;  // the last answer asked for a turn in which to look at the write
};

}  // namespace

std::unique_ptr<RadioPort> open_medium_port(boost::asio::io_context& loop, NodeId node,
                                            const MediumAddress& medium) {
    return std::make_unique<MediumPort>(loop, node, medium);
}

}  // namespace emberline
