#include "medium/process_state.h"

#include <fmt/core.h>

#include <fstream>
#include <string>

namespace emberline::airlink {

bool is_running_here(ProcessId process) {
    std::ifstream status{fmt::format("/proc/{}/status", process)};
    for (std::string word; status >> word;) {
        if (word == "State:") {
            return status >> word && (word == "R" || word == "S" || word == "D");
        }
    }
    return false;
}

}  // namespace emberline::airlink
