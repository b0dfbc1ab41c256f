#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace emberline::cluster {

struct Exit {
    bool by_outsider = false;  // someone else told it to stop, so it did not fail
    bool clean = false;
    std::string words;
};

// This very program with other arguments. It dies with its parent, however the parent dies.
class ChildProcess {
public:
    // Both of its outputs are appended to `log`. Throws std::system_error.
    ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log);
    ~ChildProcess();  // SIGKILL, and waits
    ChildProcess(const ChildProcess&) = delete;
    ChildProcess& operator=(const ChildProcess&) = delete;

    [[nodiscard]] pid_t pid() const { return pid_; }
    void begin_kill() const;  // lets many die at once, before their destructors wait for each
    void stop() const;        // returns once it has stopped
    void resume() const;
    // Every write to a file then fails, as on a full disk.
    void forbid_writes(bool forbidden) const;
    // How it ended, if it has. After that, only destroy it.
    [[nodiscard]] std::optional<Exit> reap();

private:
    pid_t pid_ = 0;
};

// A thousand nodes need more descriptors than the usual soft limit.
void raise_descriptor_limit();

// The end of a child's log, for a message.
[[nodiscard]] std::string last_words(const std::filesystem::path& log);

}  // namespace emberline::cluster
