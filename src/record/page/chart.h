// A plot as inline SVG, so that a report needs no script and fetches nothing. Labels are written as given:
// they must be our own words, never a user's.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace emberline {

struct Axis {
    std::string label;
    double low = 0;
    double high = 1;
};

struct ChartPoint {
    double x = 0;
    double y = 0;
};

// An empty name stays out of the legend.
struct Series {
    std::string_view name;
    std::string_view colour;
};

// Later marks cover earlier ones. A value beyond an axis is drawn at its end.
class Chart {
public:
    Chart(Axis x, Axis y);

    void line(std::span<const ChartPoint> points, Series series);
    void area(std::span<const ChartPoint> points, Series series);  // from the points down to zero
    void dots(std::span<const ChartPoint> points, Series series);
    void band(double from_x, double to_x, Series series);
    void limit(double y, Series series);

    [[nodiscard]] std::string figure(std::string_view title) const;

private:
    [[nodiscard]] double across(double x) const;
    [[nodiscard]] double down(double y) const;
    [[nodiscard]] std::string path(std::span<const ChartPoint> points) const;
    [[nodiscard]] std::string axes() const;
    void add(Series series, const std::string& mark);

    Axis x_;
    Axis y_;
    std::string marks_;
    std::vector<Series> legend_;
};

}  // namespace emberline
