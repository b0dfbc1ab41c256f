// How a running cluster keeps its user informed.
#pragma once

#include <functional>
#include <stdexcept>
#include <string_view>

namespace emberline::cluster {

struct Observer {
    std::function<void(double fraction, std::string_view words)> progress;
    std::function<void(std::string_view words)> note;
};

// Ctrl-C or SIGTERM. Unwinding ends every process that the cluster started.
class Interrupted : public std::runtime_error {
public:
    Interrupted() : std::runtime_error("interrupted") {}
};

}  // namespace emberline::cluster
