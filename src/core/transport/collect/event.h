#pragma once
#include "core/base/trial.h"
namespace emberline {
inline void event(long slot, auto node, const char* what, long a = 0, long b = 0, long c = 0) {
    static std::FILE* const file = std::getenv("EVENTS") ? std::fopen(std::getenv("EVENTS"), "w") : nullptr;
    if (file != nullptr) {
        std::fprintf(file, "%ld %d %s %ld %ld %ld\n", slot, static_cast<int>(node), what, a, b, c);
    }
}
}  // namespace emberline
