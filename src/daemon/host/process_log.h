#pragma once

#include <memory>

namespace emberline {

// Whether a short write to that descriptor would end at once. It would not if its reader has stalled.
[[nodiscard]] bool takes_a_line_now(int descriptor);

// While it lives, what the process logs goes to standard error on a thread of its own, so that neither a
// reader that stalls nor a slow card holds the node up. If too many lines wait, later ones are dropped and
// counted.
class ProcessLog {
public:
    ProcessLog();
    ~ProcessLog();  // gives the last lines a moment to leave
    ProcessLog(const ProcessLog&) = delete;
    ProcessLog& operator=(const ProcessLog&) = delete;

private:
    class Sink;
    std::shared_ptr<Sink> sink_;
};

}  // namespace emberline
