// The table of the stories' limits on time, rate and cost. limits.toml states the rules.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace emberline {

struct Spread {
    double median = 0;
    double worst = 0;
};

struct Limit {
    enum class Kind : std::uint8_t { at_most, under, at_least };

    Kind kind = Kind::at_most;
    double value = 0;
    bool is_promise = false;
    std::optional<Spread> miss;
    std::size_t kept_seeds = 0;  // the first so many keep the limit in spite of the miss

    [[nodiscard]] bool is_kept_by(double figure) const;
    [[nodiscard]] double worse_of(double one, double other) const;
    [[nodiscard]] Spread spread_of(std::vector<double> figures) const;
    // What is wrong with these figures, one for each seed.
    [[nodiscard]] std::optional<std::string> objection_to(const std::vector<double>& figures) const;
    [[nodiscard]] std::string describe(const std::vector<double>& figures) const;
};

struct StoryLimits {
    std::uint64_t first_seed = 1;
    std::uint64_t last_seed = 8;
    std::map<std::string, Limit> figures;
};

// By the name of the story's test. Throws InputError.
std::map<std::string, StoryLimits> read_limits(const std::filesystem::path& path);

}  // namespace emberline
