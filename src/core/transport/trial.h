// A trial's constants, by name. journal/lanes.md has what each setting gave.
#pragma once
#define K(name, usual) static_cast<float>(usual)
inline long cnt[8];
