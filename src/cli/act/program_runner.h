#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

namespace emberline::act {

// An old move must not finish after a new one. So a run lasts until all that the program started has ended,
// however that detaches, and none of it outlives this process, or at worst the next runner with that `name`.
// A keeper process adopts it all. What runs as another user cannot be ended.
class ProgramRunner {
public:
    ProgramRunner(std::vector<std::string> words, std::chrono::duration<double> limit, std::string_view name);

    // The action is the last argument, unless it is empty, and the payload is the standard input. Gives the
    // reason for a failure, or nothing. The process must have only one thread. A run that must stop gets
    // SIGTERM, and is killed soon after.
    [[nodiscard]] std::string run(
        const std::string& action, std::string_view payload,
        const std::function<bool()>& must_stop = [] { return false; }) const;

private:
    std::vector<std::string> words_;
    std::chrono::duration<double> limit_;
    std::uint32_t mark_;
};

}  // namespace emberline::act
