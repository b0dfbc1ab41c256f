#include "medium/medium_server.h"

#include <fmt/core.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/lexical_cast.hpp>

#include "airlink/link/datagram_cipher.h"
#include "airlink/link/medium_key.h"
#include "core/base/require.h"
#include "medium/outbox.h"
#include "medium/pace.h"
#include "medium/process_state.h"
#include "medium/switchboard.h"
#include "medium/time_file.h"
#include "modem/endpoint.h"

namespace emberline::airlink {

namespace {

using boost::asio::ip::udp;

// Holds an answer from every node at once. The system may grant less, and repeats make up for that.
constexpr int socket_buffer_bytes = 4 << 20;
// Chores wait no longer than this, and a kill loses no more of the trace.
constexpr std::chrono::milliseconds chore_period{5};
// An idle medium lets this much fall due before it wakes, so that it works in batches.
constexpr std::chrono::microseconds nap_min{500};
// After this many datagrams the lockstep gets its say, so a flood cannot starve it.
constexpr int datagrams_per_round = 64;

class Server final : private SwitchboardHost {
public:
    Server(const Scenario& scenario, const MediumOptions& options, const MediumObserver& observer)
        : options_(options),
          observer_(observer),
          end_(options.folder.empty() ? forever : scenario.duration),
          key_(read_medium_key(options.key_file)),
          switchboard_(scenario, options.runners, options.frames, *this, WallClock::now()) {
        listen();
        time_file_.emplace(options.key_file.string() + ".time");
        if (!options.folder.empty()) {
            std::filesystem::create_directories(options.folder);
            trace_.emplace(options.folder / trace_file_name, trace::Opened{fingerprint_of(scenario), true},
                           [this](const trace::Row&) { continues_trace_ = true; });
        }
        observer_.on_listening(boost::lexical_cast<std::string>(socket_.local_endpoint()));
    }

    MediumProgress run() {
        while (lockstep_.now() < end_ || lockstep_.is_waiting()) {
            const WallTime wall = WallClock::now();
            switchboard_.set_wall_time(wall);
            const bool drained = read_datagrams();
            if (wall >= next_chores_ && (drained || wall >= next_chores_ + keepalive_period)) {
                do_chores(wall);
            }
            if (pace_) {
                switchboard_.advance_to(std::min(end_, pace_->allowed(lockstep_.now(), wall)));
                count_through(lockstep_.now());
            }
            outbox_.flush();
            if (drained) {
                wait_for_work();
            }
        }
        trace_->add(trace::Ended{});
        trace_->sync();
        return progress();
    }

private:
    void listen() {
        const udp::endpoint endpoint = resolve_udp(options_.listen);
        socket_.open(endpoint.protocol());
        socket_.set_option(udp::socket::receive_buffer_size{socket_buffer_bytes});
        socket_.set_option(udp::socket::send_buffer_size{socket_buffer_bytes});
        socket_.non_blocking(true);
        if (boost::system::error_code error; socket_.bind(endpoint, error)) {
            throw InputError(fmt::format("cannot listen on {}: {}", options_.listen, error.message()));
        }
    }

    // True if none is left.
    bool read_datagrams() {
        for (int count = 0; count < datagrams_per_round; ++count) {
            udp::endpoint from;
            boost::system::error_code error;
            const std::size_t length = socket_.receive_from(boost::asio::buffer(received_), from, 0, error);
            if (error) {
                return true;
            }
            const std::optional<ByteView> opened = cipher_.open(ByteView{received_}.first(length));
            if (auto message = opened ? decode_peer_message(*opened) : std::nullopt) {
                switchboard_.on_message(from, std::move(*message));
            } else {
                ++datagrams_rejected_;
            }
        }
        return false;
    }

    void do_chores(WallTime wall) {
        next_chores_ = wall + chore_period;
        switchboard_.look_after_peers();
        if (!pace_ && switchboard_.is_running()) {
            if (!switchboard_.has_resumed()) {
                begin_trace();
            }
            pace_.emplace(options_.speed, lockstep_.now(), wall);
            gauge_ = {};
        }
        if (trace_ && pace_) {
            save_trace(wall);
        }
        if (gauge_.update(lockstep_.now(), wall)) {
            observer_.on_progress(progress());
        }
    }

    void begin_trace() {
        if (continues_trace_) {
            throw InputError(fmt::format("{} holds the trace of another run", options_.folder.string()));
        }
        record(trace::Began{});
    }

    // Shares on other machines outlive this one's power. Frames that it forgot would flatter the cost.
    void save_trace(WallTime wall) {
        trace_->flush();
        if (options_.runners > 1 && wall >= next_sync_) {
            trace_->sync();
            next_sync_ = WallClock::now() + trace_sync_period;  // a slow disk must leave time for work
        }
    }

    void wait_for_work() {
        const WallTime wall = WallClock::now();
        WallTime until = next_chores_;
        if (pace_ && !switchboard_.is_regrouping() && lockstep_.next_due() != forever) {
            const WallTime due = pace_->wall_time_of(lockstep_.next_due());
            // What is overdue waits for an answer, and not for the clock.
            if (due > wall || !lockstep_.is_waiting()) {
                until = std::min(until, due + nap_min);
            }
        }
        const timespec timeout{.tv_nsec = std::max(until - wall, WallDuration::zero()) /
                                          std::chrono::nanoseconds{1}};
        pollfd readable{.fd = socket_.native_handle(), .events = POLLIN};
        ::ppoll(&readable, 1, &timeout, nullptr);
    }

    [[nodiscard]] double speed_max() const override { return options_.speed; }
    [[nodiscard]] bool is_only_held_up(ProcessId process) const override {
        return options_.patient && is_running_here(process);
    }
    TimeCount count_through(TrueTime now) override {
        return time_file_->note(pace_ ? now - pace_->start() : Duration{});
    }

    void send(const UdpEndpoint& to, ByteView message) override { outbox_.add(to, message); }

    void record(const trace::Row& row) override {
        if (trace_) {
            trace_->add(row);
        }
    }

    [[nodiscard]] MediumProgress progress() const {
        return {.running = switchboard_.is_running(),
                .now = lockstep_.now(),
                .speed = gauge_.speed(),
                .nodes_present = lockstep_.totals().nodes_present,
                .runners_present = switchboard_.runners_present(),
                .frames = lockstep_.totals().frames,
                .sends_refused = lockstep_.sends_refused(),
                .datagrams_rejected = datagrams_rejected_};
    }

    const MediumOptions& options_;
    const MediumObserver& observer_;
    TrueTime end_;
    boost::asio::io_context loop_;
    udp::socket socket_{loop_};
    MeshKey key_;
    DatagramCipher cipher_{key_, LinkEnd::medium};
    Outbox outbox_{socket_, key_};
    std::array<std::uint8_t, datagram_bytes_max> received_{};
    Switchboard switchboard_;
    const Lockstep& lockstep_ = switchboard_.lockstep();
    std::optional<Pace> pace_;
    std::optional<TimeFile> time_file_;
    SpeedGauge gauge_;
    std::optional<TraceWriter> trace_;
    bool continues_trace_ = false;
    WallTime next_chores_;
    WallTime next_sync_;
    std::uint64_t datagrams_rejected_ = 0;
};

}  // namespace

MediumProgress serve_medium(const Scenario& scenario, const MediumOptions& options,
                            const MediumObserver& observer) {
    check_fits_medium(scenario);
    ensure_medium_key(options.key_file);
    return Server{scenario, options, observer}.run();
}

void check_fits_medium(const Scenario& scenario) {
    if (scenario.nodes.size() > cluster_nodes_max) {
        throw InputError(
            fmt::format("the scenario has {} nodes, and a medium serves {} at most; `sim` takes more",
                        scenario.nodes.size(), cluster_nodes_max));
    }
}

double scenario_fraction(const Scenario& scenario, TrueTime time) {
    return std::min(to_seconds(scenario.warmup + time) / to_seconds(scenario.warmup + scenario.duration),
                    1.0);
}

std::string speed_in_words(double speed, double speed_asked) {
    constexpr double tolerance = 0.1;  // a lag that is being made up moves one reading by this much
    if (std::abs(speed - 1) <= tolerance) {
        return "real time";
    }
    const bool slowed = speed < std::min(speed_asked, 1.0) * (1 - tolerance);
    return fmt::format("{:.2f} x real time{}", speed, slowed ? " (slowed: the host cannot keep up)" : "");
}

}  // namespace emberline::airlink
