// For trials: K(NAME, default) reads K_NAME from the environment.
#pragma once
#include <cstdlib>
inline int knob_generation = 0;
#define K(name, usual) ([]() -> float { static int g = -1; static float v; if (g != knob_generation) { g = knob_generation; const char* s = std::getenv("K_" #name); v = s ? std::strtof(s, nullptr) : static_cast<float>(usual); } return v; }())
