#include "sim/seeded_story.h"

#include <cmath>
#include <future>
#include <iostream>

#include "core/base/require.h"
#include "sim/limits.h"

namespace emberline {
namespace {

using Figures = std::map<std::string, double>;

struct Play {
    std::uint64_t seed = 1;
    const StoryLimits* limits = nullptr;
    Figures figures;
};

Play& this_play() {
    thread_local Play play;
    return play;
}

Figures play_one(const std::function<void()>& story, const StoryLimits& limits, std::uint64_t seed) {
    SCOPED_TRACE("replay with STORY_SEED=" + std::to_string(seed));
    this_play() = {seed, &limits};
    try {
        story();
    } catch (const std::exception& error) {
        ADD_FAILURE() << error.what();
    }
    return this_play().figures;
}

}  // namespace

std::uint64_t story_seed() {
    return this_play().seed;
}

void figure(const std::string& name, double value) {
    Play& play = this_play();
    require(play.limits != nullptr, "only a seeded story states figures");
    ASSERT_TRUE(play.limits->figures.contains(name)) << "limits.toml has no row for " << name;
    ASSERT_FALSE(std::isnan(value)) << name;
    double& worst = play.figures.try_emplace(name, value).first->second;
    worst = play.limits->figures.at(name).worse_of(worst, value);
}

void play_on_seeds(const std::string& name, const std::function<void()>& story) {
    const auto table = read_limits(EMBERLINE_SOURCE_DIR "/tests/sim/limits.toml");
    ASSERT_TRUE(table.contains(name)) << "limits.toml lacks this story";
    StoryLimits limits = table.at(name);
    const char* const only = std::getenv("STORY_SEED");  // NOLINT(concurrency-mt-unsafe): no thread yet
    if (only != nullptr) {
        limits.first_seed = limits.last_seed = std::stoull(only);
    }

    std::vector<std::future<Figures>> plays;
    for (std::uint64_t seed = limits.first_seed; seed <= limits.last_seed; ++seed) {
        plays.push_back(std::async(std::launch::async, [&, seed] { return play_one(story, limits, seed); }));
    }
    std::map<std::string, std::vector<double>> stated;
    for (std::future<Figures>& play : plays) {
        for (const auto& [row, value] : play.get()) {
            stated[row].push_back(value);
        }
    }

    for (const auto& [row, limit] : limits.figures) {
        const std::vector<double>& figures = stated[row];
        ASSERT_EQ(figures.size(), plays.size()) << "not every seed has stated " << row;
        std::cout << "figure " << name << ' ' << row << ": " << limit.describe(figures) << '\n';
        const bool can_judge = only == nullptr || !limit.miss || limits.first_seed <= limit.kept_seeds;
        if (const auto objection = limit.objection_to(figures); objection && can_judge) {
            ADD_FAILURE() << row << ": " << *objection;
        }
    }
}

}  // namespace emberline
