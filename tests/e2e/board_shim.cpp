// Preloaded into a process, this gives its board the serial in the file that BOARD_SERIAL names.
#include <dlfcn.h>

#include <cstdlib>
#include <cstring>

extern "C" void* fopen64(const char* path, const char* mode) {
    static const auto real = reinterpret_cast<decltype(&fopen64)>(dlsym(RTLD_NEXT, "fopen64"));
    const bool is_serial = std::strcmp(path, "/proc/device-tree/serial-number") == 0;
    return real(is_serial ? std::getenv("BOARD_SERIAL") : path, mode);
}
