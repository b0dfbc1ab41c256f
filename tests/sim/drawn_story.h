// A story that needs luck to set its scene is drawn again until the scene comes about. Only a missed scene is
// forgiven: an expectation that fails on any draw fails the test.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>

namespace emberline {

constexpr unsigned draws_max = 16;

// Ends this draw unless the scene has come about. Never ask so for what the product promises.
void need_scene(bool has_come_about, const std::string& scene);

// Fails unless a draw meets every need_scene(), and shows every open bug.
void draw_until_the_scene_comes(const std::function<void()>& story);

}  // namespace emberline

// Like TEST.
#define DRAWN_STORY(suite, name)                           \
    void draw_##suite##_##name();                          \
    TEST(suite, name) {                                    \
        draw_until_the_scene_comes(draw_##suite##_##name); \
    }                                                      \
    void draw_##suite##_##name()
