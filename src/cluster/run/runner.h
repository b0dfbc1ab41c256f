// Plays one machine's share of a scenario. It takes turns from the medium like a node, so faults and submits
// happen on time, and mesh time waits whenever this process falls behind with what the nodes hand over.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

#include "airlink/link/peer_link.h"
#include "cluster/host/fleet.h"
#include "cluster/run/observer.h"
#include "medium/pace.h"

namespace emberline::cluster {

struct RunnerOptions {
    FleetOptions fleet;
    // Without one it records nothing, and runs until it is interrupted.
    std::optional<std::filesystem::path> trace_file;
    double speed_asked = 1;
};

class Runner {
public:
    // `scenario` and `observer` outlive it.
    Runner(const Scenario& scenario, RunnerOptions options, const Observer& observer);

    // Throws Interrupted, or std::runtime_error if a node fails by itself in a recorded run.
    // `on_check` is called a few times a second.
    void run(std::function<void()> on_check);

    [[nodiscard]] boost::asio::io_context& loop() { return loop_; }
    [[nodiscard]] const Fleet& fleet() const { return fleet_; }
    [[nodiscard]] TrueTime now() const { return now_; }
    [[nodiscard]] double speed() const { return gauge_.speed(); }
    [[nodiscard]] std::string speed_in_words() const;
    [[nodiscard]] const airlink::AirTotals& totals() const { return totals_; }
    [[nodiscard]] const airlink::Orders& orders() const { return orders_; }

    // Faults beyond the scenario's.
    void kill(Station station);
    void revive(Station station);
    void cut_off(std::span<const Station> stations);  // in place of the last partition

private:
    void resume_from(const trace::Row& row);
    [[nodiscard]] NodeClient& client_in_trace(NodeId node);
    void on_row(const trace::Row& row);
    void on_turn(const airlink::Turn& turn);
    void record_pending(TrueTime time);
    void save_trace();
    void play_script();
    void answer_once_booted(WallTime since);
    void check();
    void on_exit(const Member& member, const Exit& exit);
    void show_progress() const;

    const Scenario& scenario_;
    RunnerOptions options_;
    const Observer& observer_;
    std::function<void()> on_check_;
    airlink::RunShape shape_;
    TrueTime end_;
    boost::asio::io_context loop_{1};
    boost::asio::signal_set signals_;
    boost::asio::steady_timer check_timer_{loop_};
    boost::asio::steady_timer turn_timer_{loop_};
    airlink::PeerLink link_;
    Fleet fleet_;
    std::vector<Action> script_;
    std::size_t played_ = 0;
    std::optional<TraceWriter> trace_;
    std::vector<trace::Row> pending_;  // since the last turn, which mesh time cannot leave far behind

    TrueTime now_;
    airlink::SpeedGauge gauge_;
    airlink::AirTotals totals_;
    airlink::Orders orders_;
    std::size_t submitted_ = 0;
    std::size_t accepted_ = 0;
};

}  // namespace emberline::cluster
