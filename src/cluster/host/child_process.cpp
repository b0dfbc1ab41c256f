#include "cluster/host/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

#include "table/text.h"

namespace emberline::cluster {

namespace {

[[noreturn]] void fail(int cause, const char* what) {
    throw std::system_error(cause, std::generic_category(), what);
}

// Runs between fork and exec, so it only makes system calls. Returns if one of them fails.
void become(char* const* arguments, const char* program, const char* log, pid_t parent) {
    const int output = ::open(log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR);
    // In a group of its own, it does not get the terminal's Ctrl-C: the parent ends it in good order.
    if (output >= 0 && ::dup2(output, STDOUT_FILENO) >= 0 && ::dup2(output, STDERR_FILENO) >= 0 &&
        ::setpgid(0, 0) == 0 && ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent &&
        ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC) == 0) {
        ::execv(program, arguments);
    }
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& log) {
    static const std::string program = std::filesystem::read_symlink("/proc/self/exe");
    arguments.insert(arguments.begin(), program);
    std::vector<char*> pointers;
    std::ranges::transform(arguments, std::back_inserter(pointers),
                           [](std::string& text) { return text.data(); });
    pointers.push_back(nullptr);

    // The pipe closes at exec, or carries the reason why there was none.
    std::array<int, 2> report{};
    if (::pipe2(report.data(), O_CLOEXEC) != 0) {
        fail(errno, "cannot start a process");
    }
    const pid_t parent = ::getpid();
    pid_ = ::fork();
    if (pid_ == 0) {
        become(pointers.data(), program.c_str(), log.c_str(), parent);
        ::_exit(static_cast<int>(::write(report[1], &errno, sizeof errno)));
    }
    int cause = errno;
    ::close(report[1]);
    const bool failed = pid_ < 0 || TEMP_FAILURE_RETRY(::read(report[0], &cause, sizeof cause)) > 0;
    ::close(report[0]);
    if (failed) {
        fail(cause, "cannot start a process");
    }
}

ChildProcess::~ChildProcess() {
    if (pid_ > 0) {
        begin_kill();
        TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
    }
}

void ChildProcess::begin_kill() const {
    ::kill(pid_, SIGKILL);
}

void ChildProcess::stop() const {
    ::kill(pid_, SIGSTOP);
    siginfo_t ignored{};
    TEMP_FAILURE_RETRY(::waitid(P_PID, static_cast<id_t>(pid_), &ignored, WSTOPPED | WEXITED | WNOWAIT));
}

void ChildProcess::resume() const {
    ::kill(pid_, SIGCONT);
}

void ChildProcess::forbid_writes(bool forbidden) const {
    rlimit limit{};
    ::getrlimit(RLIMIT_FSIZE, &limit);
    limit.rlim_cur = forbidden ? 0 : limit.rlim_cur;
    if (::prlimit(pid_, RLIMIT_FSIZE, &limit, nullptr) != 0) {
        fail(errno, "cannot limit a node's writes");
    }
}

std::optional<Exit> ChildProcess::reap() {
    int status = 0;
    if (::waitpid(pid_, &status, WNOHANG) != pid_) {
        return std::nullopt;
    }
    pid_ = 0;
    if (WIFEXITED(status)) {
        const int code = WEXITSTATUS(status);
        return Exit{code == 0, code == 0, fmt::format("exited with code {}", code)};
    }
    const int signal = WTERMSIG(status);
    return Exit{signal == SIGKILL || signal == SIGTERM || signal == SIGINT, false,
                fmt::format("was ended by SIG{}", ::sigabbrev_np(signal))};
}

void raise_descriptor_limit() {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
}

std::string last_words(const std::filesystem::path& log) {
    std::ifstream lines{log};
    std::string last;
    for (std::string line; std::getline(lines, line);) {
        last = line.empty() ? last : line;
    }
    return printable(last);
}

}  // namespace emberline::cluster
