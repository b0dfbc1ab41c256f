// Preloaded into a process, this kills it as it enters the rename, removal or sync that KILL_AT counts to.
#include <dlfcn.h>

#include <csignal>
#include <cstdlib>

namespace {

// Outside the template, or each kind of call would have a count of its own.
void count() {
    static long left = std::strtol(std::getenv("KILL_AT"), nullptr, 10);
    if (--left == 0) {
        static_cast<void>(std::raise(SIGKILL));
    }
}

template <typename... Arguments>
int count_and_call(const char* name, Arguments... arguments) {
    count();
    return reinterpret_cast<int (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int rename(const char* from, const char* to) noexcept {
    return count_and_call("rename", from, to);
}

extern "C" int remove(const char* path) noexcept {
    return count_and_call("remove", path);
}

extern "C" int fsync(int descriptor) {
    return count_and_call("fsync", descriptor);
}

extern "C" int fdatasync(int descriptor) {
    return count_and_call("fdatasync", descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
