// Preloaded into a process, this makes a stop look like a suspend of its machine: CLOCK_MONOTONIC is held
// back by the nanoseconds in the file that SLEPT names, and CLOCK_BOOTTIME runs on.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
    static const auto* const slept = static_cast<const volatile std::int64_t*>(
        mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, open(std::getenv("SLEPT"), O_RDONLY), 0));
    const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
    if (clock == CLOCK_MONOTONIC) {
        constexpr std::int64_t second = 1'000'000'000;
        const std::int64_t held_back = time->tv_sec * second + time->tv_nsec - *slept;
        *time = {held_back / second, held_back % second};
    }
    return result;
}
