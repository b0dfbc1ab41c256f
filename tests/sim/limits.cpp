#include "sim/limits.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "core/base/require.h"
#include "scenario/settings.h"

namespace emberline {
namespace {

constexpr std::array<std::string_view, 3> kind_names{"at_most", "under", "at_least"};
constexpr int seed_max = 1'000'000;

// How much worse than a recorded miss a mere redraw may come out.
Spread with_margin(Spread miss, Limit::Kind kind) {
    const double worse = kind == Limit::Kind::at_least ? -1 : 1;
    const double spread = miss.worst == miss.median ? 0 : std::abs(miss.worst - miss.median);
    return {miss.median + worse * std::max(spread, std::abs(miss.median) / 10),
            miss.worst + worse * std::max(2 * spread, std::abs(miss.worst) / 5)};
}

const toml::table& table_in(const toml::node& node) {
    if (!node.is_table()) {
        throw InputError{fmt::format("line {} of the limits must be a table", node.source().begin.line)};
    }
    return *node.as_table();
}

double number_of(const Settings& settings, std::string_view key) {
    settings.expect(key);
    return settings.number(key, -HUGE_VAL, HUGE_VAL).value();
}

Limit read_limit(const Settings& row) {
    const auto is_given = [&](std::string_view name) { return row.has(name); };
    if (std::ranges::count_if(kind_names, is_given) != 1) {
        row.fail("at_most", "or under or at_least must be given, and only one of them");
    }
    const auto* const kind = std::ranges::find_if(kind_names, is_given);
    Limit limit{static_cast<Limit::Kind>(kind - kind_names.begin()), number_of(row, *kind),
                row.text("promise").has_value()};
    if (row.has("miss")) {
        const Settings miss = row.table("miss", {"median", "worst", "kept_seeds"});
        limit.miss = Spread{number_of(miss, "median"), number_of(miss, "worst")};
        limit.kept_seeds = static_cast<std::size_t>(miss.integer("kept_seeds", 1, seed_max).value_or(0));
        if (limit.is_kept_by(limit.miss->worst)) {
            row.fail("miss", "keeps the limit");
        }
    }
    return limit;
}

StoryLimits read_story(const toml::table& rows) {
    StoryLimits story;
    for (const auto& [name, row] : rows) {
        const std::string key{name.str()};
        if (key == "seeds") {
            const Settings seeds{table_in(row), key, {"first", "last"}};
            const std::int64_t first = seeds.integer("first", 1, seed_max).value_or(1);
            seeds.expect("last");
            story.first_seed = static_cast<std::uint64_t>(first);
            story.last_seed = static_cast<std::uint64_t>(seeds.integer("last", first, seed_max).value());
        } else {
            story.figures[key] =
                read_limit({table_in(row), key, {"at_most", "under", "at_least", "promise", "miss"}});
        }
    }
    return story;
}

}  // namespace

bool Limit::is_kept_by(double figure) const {
    if (kind == Kind::at_least) {
        return figure >= value;
    }
    return kind == Kind::under ? figure < value : figure <= value;
}

double Limit::worse_of(double one, double other) const {
    return kind == Kind::at_least ? std::min(one, other) : std::max(one, other);
}

Spread Limit::spread_of(std::vector<double> figures) const {
    std::ranges::sort(figures);
    return {(figures.at((figures.size() - 1) / 2) + figures.at(figures.size() / 2)) / 2,
            worse_of(figures.front(), figures.back())};
}

std::optional<std::string> Limit::objection_to(const std::vector<double>& figures) const {
    const Spread now = spread_of(figures);
    const bool median_missed = miss && !is_kept_by(miss->median);
    if (is_kept_by(now.worst)) {
        return median_missed ? std::optional{"the miss is gone: remove it, and its known issue"}
                             : std::nullopt;
    }
    const auto first_miss = std::ranges::find_if(figures, [&](double one) { return !is_kept_by(one); });
    if (!miss || std::cmp_less(first_miss - figures.begin(), kept_seeds)) {
        return "a seed misses the limit";
    }
    if (!median_missed && !is_kept_by(now.median)) {
        return "the median misses the limit";
    }
    const Spread bound = with_margin(*miss, kind);
    if (median_missed && worse_of(now.median, bound.median) != bound.median) {
        return fmt::format("the miss has grown: the median is past {:.4g}", bound.median);
    }
    if (worse_of(now.worst, bound.worst) != bound.worst) {
        return fmt::format("the miss has grown: the worst is past {:.4g}", bound.worst);
    }
    return std::nullopt;
}

std::string Limit::describe(const std::vector<double>& figures) const {
    const Spread now = spread_of(figures);
    const auto misses = std::ranges::count_if(figures, [&](double one) { return !is_kept_by(one); });
    return fmt::format("{} {} {}, {}: median = {:.4g}, worst = {:.4g} of {:.4g}",
                       is_promise ? "promise" : "limit", kind_names.at(static_cast<std::size_t>(kind)), value,
                       misses == 0 ? "kept" : fmt::format("MISSED on {}", misses), now.median, now.worst,
                       fmt::join(figures, " "));
}

std::map<std::string, StoryLimits> read_limits(const std::filesystem::path& path) {
    std::map<std::string, StoryLimits> table;
    for (const auto& [suite, stories] : Settings::parse(path)) {
        for (const auto& [name, rows] : table_in(stories)) {
            table[fmt::format("{}.{}", suite.str(), name.str())] = read_story(table_in(rows));
        }
    }
    return table;
}

}  // namespace emberline
