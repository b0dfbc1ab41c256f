// Long commands, and loads that part of the field cannot carry.
#include "sim/stories.h"

namespace emberline {
namespace {

// With its retry tag, this payload makes the longest body that is one fragment.
constexpr std::size_t longest_single_payload = 221;

SEEDED_STORY(LoadStory, TheLongestCommandOfOneFrameIsCarriedAtThePeakRate) {
    Scenario scenario = incident_field();
    add_load(scenario, nodes(1, 12), 30, 0s, 15s);
    for (auto& command : scenario.commands) {
        command.bytes = longest_single_payload;
    }
    const RunReport report = play(scenario, 30s);
    figure("everywhere_p99_s", report.everywhere.p99);
    figure("cost", report.cost.value());
}

// Each spell pays for its start and for its last watermarks, which the next must make up for.
SEEDED_STORY(LoadStory, ALoadThatComesAndGoesKeepsTheCostPromise) {
    Scenario scenario = field(grid_of(400), 6);
    scenario.warmup = 2min;
    for (Duration start = 0s; start < 120s; start += 15s) {
        add_load(scenario, nodes(1, 6), 10, start, start + 5s);
    }
    figure("cost", play(scenario, 125s).cost.value());
}

// A third of the commands come from one console, and their lengths differ.
SEEDED_STORY(LoadStory, AnUnevenPeakGetsOutOfAPostOfTwelve) {
    std::vector<Point> places = grid_of(100);
    const std::vector<Point> post = yard_of(12, places.front());
    places.insert(places.begin(), post.begin(), post.end());
    Scenario scenario = field(places, 12);
    scenario.warmup = 2min;
    for (int rank = 1; rank <= 12; ++rank) {
        add_load(scenario, {node(rank)}, 9.7 / rank, 0s, 12s);
    }
    for (std::size_t at = 0; at < scenario.commands.size(); ++at) {
        scenario.commands[at].bytes = longest_single_payload - at * 17 % 41;
    }
    figure("everywhere_p99_s", play(scenario, 40s).everywhere.p99);
}

// Every hop of a line is a neck, and a load's last watermarks have nothing to ride on.
SEEDED_STORY(LoadStory, TheLastCommandOfEachSpellCrossesALongLineAsPromptlyAsTheRest) {
    Scenario scenario = field(line_of(30), 2);
    for (Duration start = 10s; start < 200s; start += 35s) {
        add_load(scenario, {node(1)}, 3, start, start + 10s);
    }
    figure("everywhere_max_s", play(scenario, 230s).everywhere.max);
}

// A tail of four relays in single file, which cannot pass on the load.
SEEDED_STORY(LoadStory, NodesBehindANeckSlowTheConsolesAndNeverLeap) {
    std::vector<Point> places = grid_of(25);
    const Point rim = places.back();
    for (int hop = 1; hop <= 4; ++hop) {
        places.push_back({rim.x_m + 0.9 * hop, rim.y_m});
    }
    Scenario scenario = field(places, 6);
    add_load(scenario, nodes(1, 6), 30, 0s, 40s);
    Mesh mesh{scenario};
    warm_up(mesh);
    std::size_t refills = 0;
    mesh.on_air = [&](const AirRecord& record) { refills += record.purpose == Purpose::refill ? 1 : 0; };
    mesh.run_for(40s);
    EXPECT_TRUE(makes_progress(mesh, 120s));
    figure("refill_frames", static_cast<double>(refills));
}

}  // namespace
}  // namespace emberline
