// A story that measures a time, rate or cost is played on several seeds, and limits.toml judges its figures.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>

namespace emberline {

// The seed that this thread plays, which field() gives to its scenario. It is 1 outside a seeded story.
std::uint64_t story_seed();

// States a figure of this seed. Of several by one name, the worst counts.
void figure(const std::string& name, double value);

// Plays each seed in a thread of its own. With STORY_SEED set it plays only that one, and judges no miss.
// CTest gives each seed a process instead: with STORY_FIGURES set, a lone seed leaves its figures in that
// folder, and the whole story is judged from there.
void play_on_seeds(const std::string& name, const std::function<void()>& story);

}  // namespace emberline

// Like DRAWN_STORY. Its assertions must hold on every seed.
#define SEEDED_STORY(suite, name)                               \
    void play_##suite##_##name();                               \
    TEST(suite, name) {                                         \
        play_on_seeds(#suite "." #name, play_##suite##_##name); \
    }                                                           \
    void play_##suite##_##name()
