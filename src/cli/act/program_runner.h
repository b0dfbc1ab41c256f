#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace emberline::act {

inline constexpr std::string_view stopped = "stopped";  // the failure of a run that was told to stop

// An old move must not finish after a new one. So a run lasts until all that the program started has ended,
// however that detaches, and none of it outlives this process, or at worst the next runner with that `name`.
// A keeper process adopts it all. What runs as another user cannot be ended.
class ProgramRunner {
public:
    ProgramRunner(std::vector<std::string> words, std::string_view name);

    // The action is the last argument, unless it is empty, and the payload is the standard input. Gives the
    // reason for a failure, or nothing. The process must have only one thread. A run that must stop gets
    // SIGTERM, and is killed soon after. `output` is a descriptor for its standard output.
    [[nodiscard]] std::string run(
        const std::string& action, std::string_view payload, std::chrono::duration<double> limit,
        const std::function<bool()>& must_stop = [] { return false; }, int output = -1) const;
    // Runs it for the first line that it prints. Nothing if it fails.
    [[nodiscard]] std::optional<std::string> ask(std::chrono::duration<double> limit) const;

private:
    std::vector<std::string> words_;
    std::uint32_t mark_;
};

}  // namespace emberline::act
