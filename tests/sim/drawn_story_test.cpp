#include "sim/drawn_story.h"

#include <gtest/gtest-spi.h>

#include <set>

#include "scenario/streams.h"
#include "sim/stories.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

std::vector<TrueTime> first_transmissions() {
    Mesh mesh{field(yard_of(3), 1)};
    std::vector<TrueTime> starts;
    mesh.on_air = [&](const AirRecord& air) { starts.push_back(air.started); };
    warm_up(mesh);
    return starts;
}

TEST(DrawnStory, EachDrawGivesTheNodesOtherLuckAndLeavesTheLinksAlone) {
    std::set<std::vector<TrueTime>> runs;
    std::set<std::uint64_t> losses;
    const std::vector<TrueTime> undrawn = first_transmissions();
    draw_until_the_scene_comes([&] {
        runs.insert(first_transmissions());
        losses.insert(stream_of(1, Stream::link_loss).next());
        need_scene(runs.size() == 3, "three different runs");
    });
    EXPECT_TRUE(runs.contains(undrawn));
    EXPECT_EQ(losses.size(), 1);
    EXPECT_EQ(first_transmissions(), undrawn);
}

TEST(DrawnStory, AFailureCountsThoughItsDrawMissedTheScene) {
    int draws = 0;
    const auto story = [&] {
        EXPECT_NE(++draws, 1) << "unsafe";
        need_scene(draws == 2, "a second draw");
    };
    EXPECT_NONFATAL_FAILURE(draw_until_the_scene_comes(story), "unsafe");
}

TEST(DrawnStory, ASceneThatNeverComesFailsTheStory) {
    EXPECT_NONFATAL_FAILURE(draw_until_the_scene_comes([] { need_scene(false, "a blue moon"); }),
                            "a blue moon");
}

TEST(DrawnStory, AnOpenBugMustShowOnSomeDraw) {
    unsigned draws = 0;
    draw_until_the_scene_comes([&] { expect_open_bug([&] { EXPECT_NE(++draws, draws_max); }); });
    EXPECT_EQ(draws, draws_max);
    EXPECT_NONFATAL_FAILURE(draw_until_the_scene_comes([] { expect_open_bug([] {}); }), "did not show");
    EXPECT_NONFATAL_FAILURE(expect_open_bug([] {}), "did not show");
}

}  // namespace
}  // namespace emberline
