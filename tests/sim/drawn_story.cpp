#include "sim/drawn_story.h"

#include <iostream>
#include <stdexcept>
#include <utility>

#include "scenario/streams.h"
#include "support/scene.h"

namespace emberline {
namespace {

struct MissedScene : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// Returns the scene that did not come about.
std::optional<std::string> play_this_draw(const std::function<void()>& story) {
    const Scene outer = std::exchange(this_scene(), {.can_redraw = true});
    try {
        story();
    } catch (const MissedScene& missed) {
        miss_scene(missed.what());
    } catch (const std::exception& error) {
        ADD_FAILURE() << error.what();
    }
    return std::exchange(this_scene(), outer).missed;
}

}  // namespace

void need_scene(bool has_come_about, const std::string& scene) {
    if (!has_come_about) {
        throw MissedScene{"The scene did not come about: " + scene};
    }
}

void draw_until_the_scene_comes(const std::function<void()>& story) {
    const std::uint32_t first = this_draw();
    std::optional<std::string> missed;
    for (unsigned attempt = 0; attempt < draws_max; ++attempt) {
        this_draw() = first + (attempt << 16U);  // past any that EMBERLINE_DRAW can name
        missed = play_this_draw(story);
        if (!missed) {
            break;
        }
        std::cout << "Draw " << attempt + 1 << " of " << draws_max << ". " << *missed << '\n';
    }
    this_draw() = first;
    if (missed) {
        ADD_FAILURE() << "In all " << draws_max << " draws: " << *missed;
    }
}

}  // namespace emberline
