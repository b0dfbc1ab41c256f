// For trials: a constant that the environment may override, as K_NAME.
#pragma once

#include <cstdlib>

#define K(name, usual)                                                            \
    ([]() -> float {                                                              \
        static const char* const text = std::getenv("K_" #name);                  \
        return text != nullptr ? std::strtof(text, nullptr) : static_cast<float>(usual); \
    }())
