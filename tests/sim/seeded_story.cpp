#include "sim/seeded_story.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>
#include <future>
#include <iostream>
#include <utility>

#include "core/base/require.h"
#include "sim/drawn_story.h"
#include "sim/limits.h"
#include "source_folder.h"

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
    draw_until_the_scene_comes([&] {
        this_play() = {seed, &limits};
        story();
    });
    return std::exchange(this_play(), {}).figures;
}

std::optional<std::string> setting(const char* name) {
    const char* const value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets it
    return value == nullptr ? std::nullopt : std::optional{value};
}

void save(const Figures& figures, const std::string& path) {
    std::ofstream file{path};
    for (const auto& [row, value] : figures) {
        file << fmt::format("{} {}\n", row, value);
    }
    ASSERT_TRUE(file.flush()) << "cannot write " << path;
}

// The file goes, so that no later run is judged by it.
Figures collect(const std::string& path) {
    Figures figures;
    std::ifstream file{path};
    for (std::string row, value; file >> row >> value;) {
        figures[row] = std::stod(value);
    }
    EXPECT_TRUE(std::filesystem::remove(path)) << "no seed has written " << path;
    return figures;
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
    const std::optional<std::string> only = setting("STORY_SEED");
    if (only) {
        limits.first_seed = limits.last_seed = std::stoull(*only);
    }
    const std::optional<std::string> folder = setting("STORY_FIGURES");
    const auto path_of = [&](std::uint64_t seed) { return fmt::format("{}/{}.{}", *folder, name, seed); };
    if (only && folder) {
        return save(play_one(story, limits, limits.first_seed), path_of(limits.first_seed));
    }

    std::vector<std::future<Figures>> plays;
    for (std::uint64_t seed = limits.first_seed; seed <= limits.last_seed; ++seed) {
        plays.push_back(std::async(std::launch::async, [&, seed] {
            return folder ? collect(path_of(seed)) : play_one(story, limits, seed);
        }));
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
        const bool can_judge = !only || !limit.miss || limits.first_seed <= limit.kept_seeds;
        if (const auto objection = limit.objection_to(figures); objection && can_judge) {
            ADD_FAILURE() << row << ": " << *objection << ". tools/retrial.py tells whether that is luck.";
        }
    }
}

}  // namespace emberline
