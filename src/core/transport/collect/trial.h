#pragma once
#include <cstdio>
#include <cstdlib>
#define KNOB(name, usual) ([] { static const float v = std::getenv("K_" #name) ? std::strtof(std::getenv("K_" #name), nullptr) : (usual); return v; }())
#define TRACE(slot, node, ...) do { if (KNOB(TRACE, 0) > 0) { std::fprintf(stderr, "T %ld %d ", (long)(slot), (int)(node)); std::fprintf(stderr, __VA_ARGS__); std::fputc('\n', stderr); } } while (0)
