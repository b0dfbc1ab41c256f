#include "cluster/host/work_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <thread>

#include "core/base/require.h"
#include "table/text.h"

namespace emberline::cluster {

namespace {

// Dying nodes may still add a file to a folder that is being removed.
constexpr int removal_attempts = 20;
constexpr std::chrono::milliseconds removal_pause{100};

[[noreturn]] void be_janitor(int lifeline, const std::filesystem::path& folder,
                             const std::filesystem::path& companion) {
    // Outside the parent's session, it survives a signal to the whole group.
    ::setsid();
    char nothing = 0;
    TEMP_FAILURE_RETRY(::read(lifeline, &nothing, 1));
    ::unlink(companion.c_str());
    for (int attempt = 0; attempt < removal_attempts; ++attempt) {
        std::error_code error;
        std::filesystem::remove_all(folder, error);
        if (!error) {
            break;
        }
        std::this_thread::sleep_for(removal_pause);
    }
    ::_exit(0);
}

}  // namespace

WorkFolder::WorkFolder(const std::filesystem::path& parent, bool keep,
                       const std::filesystem::path& companion) {
    std::error_code ignored;  // mkdtemp reports it
    std::filesystem::create_directories(parent, ignored);
    std::string name = std::filesystem::absolute(parent / "work-XXXXXX");
    if (::mkdtemp(name.data()) == nullptr) {
        throw InputError(fmt::format("cannot make a folder in {}: {}", printable(parent.string()),
                                     std::generic_category().message(errno)));
    }
    path_ = name;
    std::array<int, 2> ends{};
    janitor_ = ::pipe2(ends.data(), O_CLOEXEC) == 0 ? ::fork() : -1;
    if (janitor_ < 0) {
        throw std::system_error(errno, std::generic_category(), "cannot start a process");
    }
    if (janitor_ == 0) {
        ::close(ends[1]);
        be_janitor(ends[0], keep ? "" : path_, companion);
    }
    ::close(ends[0]);
    lifeline_ = ends[1];
}

WorkFolder::~WorkFolder() {
    if (janitor_ > 0) {
        ::close(lifeline_);
        TEMP_FAILURE_RETRY(::waitpid(janitor_, nullptr, 0));
    }
}

}  // namespace emberline::cluster
