#include "medium/process_state.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace emberline::airlink {
namespace {

TEST(ProcessState, AProcessRunsUnlessItIsStoppedOrHasEnded) {
    const pid_t child = ::fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
        ::pause();
        ::_exit(0);
    }
    const auto runs_after = [&](int signal, int change) {
        siginfo_t news{};
        ::kill(child, signal);
        ::waitid(P_PID, child, &news, change);
        return is_running_here(child);
    };
    EXPECT_TRUE(is_running_here(child));
    EXPECT_FALSE(runs_after(SIGSTOP, WSTOPPED));
    EXPECT_TRUE(runs_after(SIGCONT, WCONTINUED));
    EXPECT_FALSE(runs_after(SIGKILL, WEXITED | WNOWAIT));
    EXPECT_FALSE(runs_after(SIGKILL, WEXITED));
}

}  // namespace
}  // namespace emberline::airlink
