#pragma once  // DBG
#include <cstdio>
#include <cstdlib>
inline double dbg_t = 0;
inline bool dbg_on = getenv("DBG");
#define DBG(f, ...) do { if (dbg_on) fprintf(stderr, "@ %.3f " f "\n", dbg_t, __VA_ARGS__); } while (0)
inline int dbg_gen = 1;
#define KNOB(n, d) ([] { static double v; static int g; if (g != dbg_gen) { g = dbg_gen; v = getenv(n) ? atof(getenv(n)) : (d); } return v; }())
