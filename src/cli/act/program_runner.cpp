#include "cli/act/program_runner.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/crc.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <thread>

#include "table/text.h"

namespace emberline::act {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds reap_interval{20};
constexpr std::chrono::milliseconds ask_interval{200};
constexpr std::chrono::seconds stop_patience{2};
constexpr std::chrono::seconds kill_patience{5};  // what runs as another user never ends
constexpr int cannot_start = 127;                 // as in a shell
constexpr int keepers_line = STDERR_FILENO + 1;
constexpr pid_t no_keeper = -1;

// Linux ignores RLIMIT_LOCKS, and every process inherits it. Its value marks a run, in case the keeper is
// killed. It is far above any real limit, and within that of a 32-bit system.
std::uint32_t mark_of(std::string_view name) {
    boost::crc_32_type sum;
    sum.process_bytes(name.data(), name.size());
    return 1U << 30U | sum.checksum() >> 2U;
}

// Kills the process groups of the keeper's children, of its session, and of whatever bears the mark.
void kill_run(pid_t keeper, std::uint32_t mark, int signal = SIGKILL) {
    std::set<pid_t> groups;
    std::error_code ignored;
    for (const auto& folder : std::filesystem::directory_iterator{"/proc", ignored}) {
        const std::optional<pid_t> process = parse_number<pid_t>(folder.path().filename().string());
        std::string stat;
        if (!process || !std::getline(std::ifstream{folder.path() / "stat"}, stat, '\0')) {
            continue;
        }
        std::istringstream fields{stat.substr(stat.rfind(')') + 1)};
        char state = 0;
        pid_t parent = 0;
        pid_t group = 0;
        pid_t session = 0;
        rlimit locks{};
        if (fields >> state >> parent >> group >> session && group > 1 && group != keeper &&
            (parent == keeper || session == keeper ||
             (prlimit(*process, RLIMIT_LOCKS, nullptr, &locks) == 0 && locks.rlim_cur == mark))) {
            groups.insert(group);
        }
    }
    for (const pid_t group : groups) {
        killpg(group, signal);
    }
}

[[noreturn]] void become_program(std::vector<std::string> words, std::string_view payload,
                                 std::uint32_t mark) {
    setpgid(0, 0);
    sigset_t none{};
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
    std::ignore = std::signal(SIGPIPE, SIG_DFL);
    rlimit locks{};
    getrlimit(RLIMIT_LOCKS, &locks);
    locks.rlim_cur = mark;
    setrlimit(RLIMIT_LOCKS, &locks);  // under a lower hard limit, only the keeper can end it

    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    // Any pipe has room for a command.
    if (std::array<int, 2> input{}; pipe2(input.data(), O_CLOEXEC) == 0 &&
                                    write(input[1], payload.data(), payload.size()) == std::ssize(payload) &&
                                    dup2(input[0], STDIN_FILENO) >= 0) {
        execvp(arguments.front(), arguments.data());
    }
    _exit(cannot_start);
}

// Notes how the program has ended. Gives whether any child is left.
bool reap(pid_t program, int& status) {
    int ending = 0;
    pid_t ended = 0;
    while ((ended = waitpid(-1, &ending, WNOHANG)) > 0) {
        status = ended == program ? ending : status;
    }
    return ended == 0;
}

std::string failure_of(int status) {
    if (WIFSIGNALED(status)) {
        return fmt::format("program got signal {}", WTERMSIG(status));
    }
    const int code = WEXITSTATUS(status);
    return code == cannot_start ? "program does not start" : fmt::format("program ended with {}", code);
}

std::string keep(std::vector<std::string> words, std::string_view payload,
                 std::chrono::duration<double> limit, std::uint32_t mark) {
    setsid();
    // A launcher may have left it ignored, and the kernel then discards how a child has ended.
    std::ignore = std::signal(SIGCHLD, SIG_DFL);
    sigset_t all{};
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);  // it bears the runner's name, and must outlive it
    const pid_t program = prctl(PR_SET_CHILD_SUBREAPER, 1UL, 0UL, 0UL, 0UL) == 0 ? fork() : -1;
    if (program == 0) {
        become_program(std::move(words), payload, mark);
    }
    int status = program < 0 ? W_EXITCODE(cannot_start, 0) : 0;
    bool is_running = true;
    pollfd runner{.fd = keepers_line, .events = POLLIN};  // it says to stop, or hangs up, if only by SIGKILL
    for (const auto deadline = Clock::now() + limit; is_running && status == 0 && Clock::now() < deadline &&
                                                     poll(&runner, 1, reap_interval.count()) == 0;) {
        is_running = reap(program, status);
    }
    int killed = 0;
    char word = 0;
    const bool is_stopped = is_running && recv(keepers_line, &word, 1, MSG_DONTWAIT) == 1;
    if (is_running) {  // it may have a motor to stop
        kill_run(getpid(), mark, SIGTERM);
        for (const auto deadline = Clock::now() + stop_patience;
             reap(program, killed) && Clock::now() < deadline;) {
            std::this_thread::sleep_for(reap_interval);
        }
    }
    for (const auto deadline = Clock::now() + kill_patience;
         reap(program, killed) && Clock::now() < deadline;) {
        kill_run(getpid(), mark);
        std::this_thread::sleep_for(reap_interval);
    }
    if (status != 0) {
        return failure_of(status);
    }
    if (is_stopped) {
        return std::string{stopped};
    }
    return is_running ? "stuck" : "";
}

}  // namespace

ProgramRunner::ProgramRunner(std::vector<std::string> words, std::string_view name)
    : words_(std::move(words)), mark_(mark_of(name)) {
    kill_run(no_keeper, mark_);  // one whose keeper was killed too
}

std::string ProgramRunner::run(const std::string& action, std::string_view payload,
                               std::chrono::duration<double> limit, const std::function<bool()>& must_stop,
                               int output) const {
    std::vector<std::string> words = words_;
    if (!action.empty()) {
        words.push_back(action);
    }
    std::array<int, 2> line{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, line.data()) != 0) {
        return failure_of(W_EXITCODE(cannot_start, 0));
    }
    const pid_t keeper = fork();
    if (keeper == 0) {
        if (output >= 0) {
            dup2(output, STDOUT_FILENO);
        }
        // It must not hold the runner's lock against the next one.
        dup2(line[1], keepers_line);
        fcntl(keepers_line, F_SETFD, FD_CLOEXEC);
        closefrom(keepers_line + 1);
        const std::string answer = keep(std::move(words), payload, limit, mark_) + '\n';
        _exit(write(keepers_line, answer.data(), answer.size()) < 0 ? 1 : 0);
    }
    close(line[1]);
    for (pollfd ending{.fd = line[0], .events = POLLIN}; poll(&ending, 1, ask_interval.count()) <= 0;) {
        if (must_stop()) {
            send(line[0], "\n", 1, MSG_NOSIGNAL);
            break;
        }
    }
    std::array<char, 256> answer{};
    const ssize_t length = TEMP_FAILURE_RETRY(read(line[0], answer.data(), answer.size()));
    close(line[0]);
    if (length <= 0) {
        kill_run(keeper, mark_);
    }
    if (keeper > 0) {
        waitpid(keeper, nullptr, 0);
    }
    return length > 0 ? std::string(answer.data(), answer.data() + length - 1) : "move was cut short";
}

std::optional<std::string> ProgramRunner::ask(std::chrono::duration<double> limit) const {
    // A program that prints without end fills the pipe, and runs out of time.
    std::array<char, 256> printed{};
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) {
        return std::nullopt;
    }
    const auto never = [] { return false; };
    const bool is_read = fcntl(ends[0], F_SETFL, O_NONBLOCK) == 0 &&
                         run("", "", limit, never, ends[1]).empty() &&
                         (read(ends[0], printed.data(), printed.size() - 1) >= 0 || errno == EAGAIN);
    std::ranges::for_each(ends, close);
    const std::string_view text = trimmed(printed.data());
    return is_read ? std::optional<std::string>{trimmed(text.substr(0, text.find_first_of("\r\n")))}
                   : std::nullopt;
}

}  // namespace emberline::act
