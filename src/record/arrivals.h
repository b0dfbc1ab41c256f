// Follows each command to the nodes that stayed connected: its everywhere time, and promise 2.
#pragma once

#include "record/connectivity.h"
#include "record/findings.h"
#include "record/order_check.h"
#include "record/report.h"

namespace emberline {

// A node stayed connected for a command if it was connected without a break from the command's submission
// until it delivered it, or else until the run's end. `command` is a place in Record::commands.
class Arrivals {
public:
    Arrivals(const Record& record, const Connectivity& connectivity);

    void see(const Sighting& sighting);

    // Fills in the timings, the counts and first_late, and returns the violations of promise 2.
    Findings conclude(const OrderCheck& order, RunReport& report) const;

    // When a connected node first delivered it; `forever` if none did.
    [[nodiscard]] TrueTime first_connected(std::size_t command) const {
        return arrivals_[command].first_connected;
    }
    [[nodiscard]] TrueTime last_delivery() const { return last_delivery_; }

private:
    struct Arrival {
        TrueTime first = forever;
        TrueTime first_connected = forever;
        TrueTime last{};  // at a node that stayed connected
        NodeId last_node = no_node;
        TrueTime acted{};  // by the last target that stayed connected
        std::optional<TrueTime> last_but_one;
        std::optional<TrueTime> last_bystander;
        std::size_t lasting_nodes = 0;  // deliveries by nodes that stayed connected to the run's end
    };

    [[nodiscard]] bool stayed_to_end(std::size_t node, const CommandRow& row) const;
    [[nodiscard]] bool is_owed(std::size_t command) const;
    [[nodiscard]] bool is_missing_somewhere(std::size_t command) const;
    [[nodiscard]] std::vector<std::size_t> nodes_that_lack(std::size_t command,
                                                           const OrderCheck& order) const;
    [[nodiscard]] std::optional<double> confirm_time(const CommandRow& row) const;
    void add_narrower_waits(std::size_t command, std::span<const std::size_t> lacking,
                            CommandTiming& timing) const;
    [[nodiscard]] CommandTiming timing_of(std::size_t command, const OrderCheck& order) const;

    const Record& record_;
    const Connectivity& connectivity_;
    std::vector<Arrival> arrivals_;
    std::vector<bool> is_bystander_;
    std::vector<TrueTime> last_spells_;  // when each node became connected for good, sorted
    TrueTime last_delivery_{};
};

}  // namespace emberline
