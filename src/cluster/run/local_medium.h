#pragma once

#include "airlink/medium_port.h"
#include "cluster/host/child_process.h"
#include "cluster/run/observer.h"
#include "scenario/scenario.h"

namespace emberline::cluster {

// An `emberline medium` on loopback, for one runner. It keeps its files in `folder`.
class LocalMedium {
public:
    struct Options {
        double speed = 1;
        bool traced = false;
        bool frames = false;
    };

    // Returns once the medium listens.
    LocalMedium(const Scenario& scenario, std::filesystem::path folder, Options options);

    [[nodiscard]] const MediumAddress& address() const { return address_; }
    [[nodiscard]] pid_t pid() const { return process_ ? process_->pid() : 0; }
    [[nodiscard]] std::filesystem::path trace_file() const;

    // Starts it again if someone has killed it. Throws std::runtime_error if it failed by itself.
    void supervise(const Observer& observer);
    void await_end(const Observer& observer);

private:
    void start();

    std::filesystem::path folder_;
    Options options_;
    MediumAddress address_;
    std::optional<ChildProcess> process_;
};

}  // namespace emberline::cluster
