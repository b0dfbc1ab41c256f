#include "field/site_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "core/base/names.h"

namespace emberline {
namespace {

// The page, in pixels.
constexpr double map_side = 900;
constexpr double margin = 52;  // room for a label
constexpr double heading_height = 40;
constexpr double footing_height = 50;
constexpr double map_height_min = 60;
constexpr double legend_step = 135;

// Past these, links are a solid blot and labels cover the map; a unit's id still shows on hovering.
constexpr std::size_t drawn_links_max = 100'000;
constexpr std::size_t labels_max = 150;

// Each kind differs in shape too, for readers who cannot tell the colours apart.
constexpr std::string_view symbols = R"(<defs>
<circle id="relay" r="3" fill="#47525e"/>
<rect id="console" x="-5" y="-5" width="10" height="10" fill="#0b66c3" stroke="white"/>
<circle id="weak" r="8" fill="none" stroke="#d97706" stroke-width="2.5"/>
<path id="cut" d="M-6-6 6 6M-6 6 6-6" stroke="#d01c1c" stroke-width="2.5"/>
</defs>
<rect width="100%" height="100%" fill="white"/>
)";

struct Pixel {
    double x = 0;
    double y = 0;
};

// Fits the field to the page, at one scale both ways.
class Viewport {
public:
    explicit Viewport(const Survey& survey) : low_(*survey.units.front().place), high_(low_) {
        for (const Unit& unit : survey.units) {
            low_ = {std::min(low_.x_m, unit.place->x_m), std::min(low_.y_m, unit.place->y_m)};
            high_ = {std::max(high_.x_m, unit.place->x_m), std::max(high_.y_m, unit.place->y_m)};
        }
        // With five ranges across at least, the scale bar fits beside the legend.
        scale_ = map_side / std::max({high_.x_m - low_.x_m, high_.y_m - low_.y_m, 5 * survey.range_m});
    }

    [[nodiscard]] double pixels(double metres) const { return metres * scale_; }
    [[nodiscard]] double height() const { return std::max(map_height_min, pixels(high_.y_m - low_.y_m)); }
    [[nodiscard]] Pixel at(const Unit& unit) const {
        return {
            margin + map_side / 2 + pixels(unit.place->x_m - (low_.x_m + high_.x_m) / 2),
            margin + heading_height + height() / 2 - pixels(unit.place->y_m - (low_.y_m + high_.y_m) / 2)};
    }

private:
    Point low_;
    Point high_;
    double scale_ = 0;
};

std::string symbol(std::string_view name, Pixel at) {
    return fmt::format(R"(<use href="#{}" x="{:.1f}" y="{:.1f}"/>)", name, at.x, at.y);
}

std::string label(std::string_view words, Pixel beside) {
    return fmt::format(R"(<text x="{:.1f}" y="{:.1f}">{}</text>)", beside.x + 11, beside.y + 4, words);
}

std::string draw_links(const Survey& survey, const Viewport& viewport) {
    if (survey.links.size() > drawn_links_max) {
        return {};
    }
    std::string path;
    for (const auto& [one, other] : survey.links) {
        const Pixel from = viewport.at(survey.units[one]);
        const Pixel to = viewport.at(survey.units[other]);
        path += fmt::format("M{:.1f} {:.1f} {:.1f} {:.1f}", from.x, from.y, to.x, to.y);
    }
    return fmt::format("<path d=\"{}\" stroke=\"#c9d2db\" stroke-width=\"0.7\"/>\n", path);
}

std::string draw_units(const Survey& survey, const Viewport& viewport) {
    std::set<NodeId> weak;
    for (const WeakPoint& point : survey.weak_points) {
        weak.insert(point.node);
    }
    std::string marks;
    std::string labels;
    std::size_t labelled = 0;
    for (const Unit& unit : survey.units) {
        const Pixel at = viewport.at(unit);
        const std::string id = std::to_string(fmt::underlying(unit.id));
        const bool cut_off = std::ranges::binary_search(survey.cut_off, unit.id);
        const std::string trouble = cut_off ? symbol("cut", at) : "";
        const std::string ring = weak.contains(unit.id) ? symbol("weak", at) : "";
        marks += fmt::format("<g><title>{} {}</title>{}{}{}</g>\n", role_name(unit.role), id,
                             symbol(role_name(unit.role), at), trouble, ring);
        const bool notable = cut_off || weak.contains(unit.id) || unit.role == Role::console;
        if (survey.units.size() <= labels_max || (notable && ++labelled <= labels_max)) {
            labels += label(id, at) + '\n';
        }
    }
    return marks + labels;
}

std::string draw_legend(const Survey& survey, const Viewport& viewport, double y) {
    constexpr std::array<std::pair<std::string_view, std::string_view>, 4> entries{
        {{"relay", "relay"}, {"console", "console"}, {"weak", "its loss splits"}, {"cut", "cut off"}}};
    std::string legend;
    Pixel at{margin, y};
    for (const auto& [name, words] : entries) {
        legend += symbol(name, at) + label(words, at);
        at.x += legend_step;
    }
    const double bar = viewport.pixels(survey.range_m);
    return legend +
           fmt::format(R"(<path d="M{} {}h{:.1f}" stroke="black" stroke-width="3"/>)", at.x, y, bar) +
           label(fmt::format("radio range, {} m; north is up", survey.range_m), {at.x + bar, y});
}

std::string draw_heading(const Survey& survey) {
    const std::string verdict = survey.connected() ? "connected" : fmt::format("in {} pieces", survey.pieces);
    return fmt::format(R"(<text x="{0}" y="{0}" font-size="20">Nodes: {1}, {2}. Hops wide: {3}. )"
                       R"(Single points of failure: {4}.</text>)",
                       margin, survey.units.size(), verdict, survey.hops_wide, survey.weak_points.size());
}

}  // namespace

std::string draw_site_map(const Survey& survey) {
    const Viewport viewport{survey};
    const double height = std::ceil(2 * margin + heading_height + viewport.height() + footing_height);
    return fmt::format(
        R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" viewBox="0 0 {0} {1}" )"
        R"(font-family="sans-serif" font-size="12">)"
        "\n{2}{3}\n{4}{5}{6}\n</svg>\n",
        map_side + 2 * margin, height, symbols, draw_heading(survey), draw_links(survey, viewport),
        draw_units(survey, viewport), draw_legend(survey, viewport, height - margin));
}

}  // namespace emberline
