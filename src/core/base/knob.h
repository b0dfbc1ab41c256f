#pragma once
#include <cstdio>
#include <cstdlib>
// Temporary trial switches.
inline int knob_epoch = 1;
#define KNOB(name, usual) ([] { static int epoch = 0; static float v = 0; if (epoch != knob_epoch) { epoch = knob_epoch; v = std::getenv("K_" #name) ? static_cast<float>(std::atof(std::getenv("K_" #name))) : static_cast<float>(usual); } return v; }())
#define ON(name) (KNOB(name, 0) != 0)
