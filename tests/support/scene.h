// A story's scene is what must come about by chance before the story can show anything.
#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>

namespace emberline {

struct Scene {
    bool can_redraw = false;  // see sim/drawn_story.h
    std::optional<std::string> missed;
};

inline Scene& this_scene() {
    thread_local Scene scene;
    return scene;
}

// The story goes on, and is then drawn again. One that cannot be drawn again fails.
inline void miss_scene(const std::string& what) {
    if (this_scene().can_redraw) {
        this_scene().missed = what;
    } else {
        ADD_FAILURE() << what;
    }
}

}  // namespace emberline
