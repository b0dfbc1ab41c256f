#pragma once

#include <sys/types.h>

#include <filesystem>

namespace emberline::cluster {

// A new private folder that is removed when this process ends, even by SIGKILL.
// Make it before any thread or socket, since its janitor is a fork of this process.
class WorkFolder {
public:
    // `companion` is a file elsewhere that goes with it. With `keep`, only that is removed.
    WorkFolder(const std::filesystem::path& parent, bool keep, const std::filesystem::path& companion = {});
    ~WorkFolder();
    WorkFolder(const WorkFolder&) = delete;
    WorkFolder& operator=(const WorkFolder&) = delete;

    [[nodiscard]] const std::filesystem::path& path() const { return path_; }

private:
    std::filesystem::path path_;
    pid_t janitor_ = 0;
    int lifeline_ = -1;  // the janitor sets to work when this pipe closes
};

}  // namespace emberline::cluster
