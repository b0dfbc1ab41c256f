// Preloaded into a process, this stops it once, just before it sends bytes that begin with PAUSE_BEFORE.
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <string_view>

namespace {

void pause_before(const void* bytes, size_t size) {
    static bool has_paused = false;
    const std::string_view wanted = std::getenv("PAUSE_BEFORE");
    if (!has_paused &&
        std::string_view{static_cast<const char*>(bytes), size}.substr(0, wanted.size()) == wanted) {
        has_paused = true;
        static_cast<void>(std::raise(SIGSTOP));
    }
}

}  // namespace

extern "C" ssize_t send(int socket, const void* bytes, size_t size, int flags) {
    pause_before(bytes, size);
    return syscall(SYS_sendto, socket, bytes, size, flags, nullptr, 0);
}

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
    for (size_t part = 0; part < message->msg_iovlen; ++part) {
        pause_before(message->msg_iov[part].iov_base, message->msg_iov[part].iov_len);
    }
    return syscall(SYS_sendmsg, socket, message, flags);
}
