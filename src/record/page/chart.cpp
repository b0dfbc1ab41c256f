#include "record/page/chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace emberline {
namespace {

// The frame, in pixels.
constexpr double chart_width = 560;
constexpr double chart_height = 300;
constexpr double plot_left = 56;
constexpr double plot_right = chart_width - 16;
constexpr double plot_top = 10;
constexpr double plot_bottom = chart_height - 42;

constexpr double ticks_max = 8;

// 1, 2 or 5 times a power of ten.
double tick_step(const Axis& axis) {
    const double least = (axis.high - axis.low) / ticks_max;
    const double power = std::pow(10, std::floor(std::log10(least)));
    for (const double factor : {1, 2, 5}) {
        if (power * factor >= least) {
            return power * factor;
        }
    }
    return power * 10;
}

std::vector<double> ticks_of(const Axis& axis) {
    const double step = tick_step(axis);
    std::vector<double> ticks;
    for (auto tick = std::lround(std::ceil(axis.low / step)); tick * step <= axis.high; ++tick) {
        ticks.push_back(tick * step);
    }
    return ticks;
}

Axis with_extent(Axis axis) {
    axis.high = axis.high > axis.low ? axis.high : axis.low + 1;
    return axis;
}

double part_of(const Axis& axis, double value) {
    return std::clamp((value - axis.low) / (axis.high - axis.low), 0.0, 1.0);
}

}  // namespace

Chart::Chart(Axis x, Axis y) : x_(with_extent(std::move(x))), y_(with_extent(std::move(y))) {}

double Chart::across(double x) const {
    return std::lerp(plot_left, plot_right, part_of(x_, x));
}

double Chart::down(double y) const {
    return std::lerp(plot_bottom, plot_top, part_of(y_, y));
}

// Points within one pixel are drawn once, so the page's size does not grow with the run's.
std::string Chart::path(std::span<const ChartPoint> points) const {
    std::string text;
    std::string last;
    for (const ChartPoint& point : points) {
        std::string next = fmt::format("{:.0f},{:.0f} ", across(point.x), down(point.y));
        text += next == last ? "" : next;
        last = std::move(next);
    }
    return text;
}

void Chart::add(Series series, const std::string& mark) {
    marks_ += mark;
    if (!series.name.empty() && std::ranges::count(legend_, series.name, &Series::name) == 0) {
        legend_.push_back(series);
    }
}

void Chart::line(std::span<const ChartPoint> points, Series series) {
    if (!points.empty()) {
        add(series,
            fmt::format(R"(<polyline class="line" stroke="{}" points="{}"/>)", series.colour, path(points)));
    }
}

void Chart::area(std::span<const ChartPoint> points, Series series) {
    if (!points.empty()) {
        const std::array<ChartPoint, 2> floor{{{points.back().x, 0}, {points.front().x, 0}}};
        add(series,
            fmt::format(R"(<polygon fill="{}" points="{}{}"/>)", series.colour, path(points), path(floor)));
    }
}

void Chart::dots(std::span<const ChartPoint> points, Series series) {
    std::set<std::string> dots;
    for (const ChartPoint& point : points) {
        dots.insert(fmt::format("M{:.0f},{:.0f}h0", across(point.x), down(point.y)));
    }
    if (!dots.empty()) {
        add(series,
            fmt::format(R"(<path class="dots" stroke="{}" d="{}"/>)", series.colour, fmt::join(dots, "")));
    }
}

void Chart::band(double from_x, double to_x, Series series) {
    add(series, fmt::format(R"(<rect fill="{}" x="{:.1f}" y="{}" width="{:.1f}" height="{}"/>)",
                            series.colour, across(from_x), plot_top,
                            std::max(1.0, across(to_x) - across(from_x)), plot_bottom - plot_top));
}

void Chart::limit(double y, Series series) {
    add(series, fmt::format(R"(<path class="limit" stroke="{}" d="M{},{:.1f}H{}"/>)", series.colour,
                            plot_left, down(y), plot_right));
}

std::string Chart::axes() const {
    std::string text;
    for (const double tick : ticks_of(x_)) {
        text += fmt::format(
            R"(<path class="grid" d="M{0:.1f},{1}V{2}"/><text x="{0:.1f}" y="{2}" dy="16">{3:g}</text>)",
            across(tick), plot_top, plot_bottom, tick);
    }
    for (const double tick : ticks_of(y_)) {
        text += fmt::format(
            R"(<path class="grid" d="M{1},{0:.1f}H{2}"/><text class="left" x="{1}" y="{0:.1f}" dx="-5" dy="4">{3:g}</text>)",
            down(tick), plot_left, plot_right, tick);
    }
    return text + fmt::format(R"svg(<text x="{}" y="{}" dy="-6">{}</text>)svg"
                              R"svg(<text transform="translate(12,{}) rotate(-90)">{}</text>)svg",
                              (plot_left + plot_right) / 2, chart_height, x_.label,
                              (plot_top + plot_bottom) / 2, y_.label);
}

std::string Chart::figure(std::string_view title) const {
    std::string legend;
    for (const Series& series : legend_) {
        legend += fmt::format(R"(<li><i style="background:{}"></i>{}</li>)", series.colour, series.name);
    }
    return fmt::format(R"(<figure><figcaption>{0}</figcaption><svg role="img" aria-label="{0}" )"
                       R"(viewBox="0 0 {1} {2}">{3}{4}</svg><ul class="legend">{5}</ul></figure>)"
                       "\n",
                       title, chart_width, chart_height, marks_, axes(), legend);
}

}  // namespace emberline
