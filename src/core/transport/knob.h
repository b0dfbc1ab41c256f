#pragma once
#include <cstdlib>
#include <string>
namespace emberline {
inline float knob(const char* name, float usual) {
    const char* text = std::getenv((std::string{"JAM_"} + name).c_str());
    return text ? std::strtof(text, nullptr) : usual;
}
}
