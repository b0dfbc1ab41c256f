// Stands in for a name server. It never answers for "silent.invalid", and knows "at-ADDRESS" as that address.
#include <dlfcn.h>
#include <unistd.h>

#include <cstring>

struct addrinfo;

extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
    while (name != nullptr && std::strcmp(name, "silent.invalid") == 0) {
        pause();
    }
    const bool is_known = name != nullptr && std::strncmp(name, "at-", 3) == 0;
    const auto next = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
    return next(is_known ? name + 3 : name, service, hints, found);
}
