#pragma once

#include <deque>
#include <functional>

#include "core/replica/order/host.h"

namespace emberline::order_test {

using namespace std::chrono_literals;

// Nodes are numbered from 0. The consoles come first, and the founders last.
struct Shape {
    std::size_t nodes = 12;
    std::size_t consoles = 3;
    std::size_t founders = 9;
};

struct Unit {
    NodeConfig config;
    Disk disk;
    std::unique_ptr<Host> host;  // null while it is down
    int side = 0;                // of a partition
    bool deaf = false;
    Stamp clock_lead = 0;  // over mesh time
    Stamp clock_step = 1;
    Duration sync_time{};
    Uptake uptake;
};

// Ordering with no radio: in each tick, every node hears what a few others knew `latency` ago.
class Mesh {
public:
    static constexpr Duration tick_time = 200ms;

    Mesh(Shape shape, Seed seed);

    [[nodiscard]] static NodeId id(std::size_t node) { return static_cast<NodeId>(node + 1); }
    [[nodiscard]] std::size_t size() const { return units_.size(); }
    [[nodiscard]] Unit& operator[](std::size_t node) { return units_[node]; }
    [[nodiscard]] Order& order(std::size_t node) { return units_[node].host->order(); }
    [[nodiscard]] OrderStatus status(std::size_t node) { return order(node).status(now_); }
    [[nodiscard]] Witness& witness() { return witness_; }
    [[nodiscard]] Random& random() { return random_; }
    [[nodiscard]] Instant now() const { return now_; }
    [[nodiscard]] Stamp mesh_time() const { return now_.time_since_epoch() / stamp_tick; }

    void boot(std::size_t node);
    void crash(std::size_t node) { units_[node].host.reset(); }
    // Adds a second unit with this node's id and `disk`, and returns its number.
    std::size_t add_twin(std::size_t node, Disk disk);
    void remove_twin() { units_.pop_back(); }
    Serial submit(std::size_t console) { return units_[console].host->submit(); }
    // It leaves every bundle's list, and all nodes restart.
    void add_console_by_order(std::size_t console);
    void order_to_go_on(std::size_t node, std::vector<NodeId> gone);
    void set_latency(Duration latency) { latency_ticks_ = static_cast<std::size_t>(latency / tick_time); }

    void pass(Duration time) { now_ += time; }
    // The node runs its timers and finishes its writes.
    void work(std::size_t node);
    // One exchange, whatever the partition.
    void tell(std::size_t from, std::size_t to, const Uptake& uptake = {});
    void tick();
    void run_for(Duration time);
    [[nodiscard]] bool run_until(Duration limit, const std::function<bool()>& done);
    [[nodiscard]] bool run_until_admitted(Duration limit = 30s);
    [[nodiscard]] bool run_until_accepted(Serial command, Duration limit);
    // Every node that is up and hears has the whole log.
    [[nodiscard]] bool is_caught_up() const;

private:
    Random random_;
    Witness witness_;
    Barred barred_;
    std::deque<Unit> units_;
    Instant now_;
    std::size_t latency_ticks_ = 0;
    std::uint64_t go_on_serial_ = 0;
    std::deque<std::vector<std::pair<std::size_t, Packet>>> air_;
};

}  // namespace emberline::order_test
