#include "scenario/place_columns.h"

#include <fmt/format.h>

#include <GeographicLib/AzimuthalEquidistant.hpp>
#include <GeographicLib/DMS.hpp>
#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/regex.hpp>
#include <complex>
#include <numeric>

#include "scenario/geometry.h"
#include "table/text.h"

namespace emberline {
namespace {

using GeographicLib::DMS;

// Each name with each unit after it, as CsvReader takes them.
std::string names_with(std::initializer_list<std::string_view> names,
                       std::initializer_list<std::string_view> units) {
    std::vector<std::string> all;
    for (const std::string_view unit : units) {
        for (const std::string_view name : names) {
            all.push_back(fmt::format("{}{}", name, unit));
        }
    }
    return fmt::to_string(fmt::join(all, "|"));
}

std::string in_metres(std::initializer_list<std::string_view> names) {
    return names_with(names, {"_m", "_metres", "_meters"});
}

std::string in_degrees(std::initializer_list<std::string_view> names) {
    return names_with(names, {"", "_deg", "_degrees", "_decimal", "_decimal_degrees", "_dd", "_ddm", "_dms",
                              "_wgs84", "_wgs84_deg", "_wgs84_dd", "_wgs84_ddm", "_wgs84_dms"});
}

constexpr double longitude_max = 180;
constexpr double latitude_max = 90;
// The projection's error is still under 0.05% here. A unit farther out has a wrong sign or swapped columns.
constexpr double field_radius_max_m = 300'000;
// A field as narrow as this in unnamed units is more likely to be in kilometres or degrees than in metres.
constexpr double unnamed_width_min = 30;
// UTM and local grids stay within these. Web Mercator stretches its metres, and state planes count feet.
constexpr double unnamed_east_max = 1e6;
constexpr double unnamed_north_max = 1e7;
// Across a UTM zone's edge, eastings leap by over 200 km as far north as there are forests.
constexpr double utm_east_min = 1e5;
constexpr double utm_width_max = 2e5;

std::size_t count_numbers(std::string_view text) {
    constexpr std::string_view numeral = "0123456789.,";
    std::size_t count = 0;
    for (std::size_t at = text.find_first_of(numeral); at != std::string_view::npos; ++count) {
        at = text.find_first_of(numeral, text.find_first_not_of(numeral, at));
    }
    return count;
}

double read_angle(const CsvReader& table, CsvColumn column, DMS::flag axis, bool has_minutes) {
    const double limit = axis == DMS::LATITUDE ? latitude_max : longitude_max;
    std::string text{table.text(column)};
    if (text.find_first_not_of("0123456789+-.,") == std::string::npos || parse_number<double>(text)) {
        const double angle = table.number(column, -limit, limit);
        if (has_minutes && angle != std::trunc(angle)) {
            table.fail(column, "may be degrees, or degrees and minutes run together; write it like 38°30.6'");
        }
        return angle;
    }
    // The library knows these for minus signs too.
    for (const std::string_view dash : {"\u2010", "\u2011", "\u2013", "\u2014", "\u2212", "\u2796"}) {
        boost::replace_all(text, dash, "-");
    }
    // Navigators put the mark before the point: 30'.617 is 30.617'.
    static const boost::regex mark_before_point{R"((\d)([^\d.,: ]+)[.,](\d+))"};
    text = boost::regex_replace(text, mark_before_point, "$1.$3$2");
    // Fire maps part degrees, minutes and seconds by spaces alone.
    static const boost::regex space_between_parts{R"((\d) +(?=\d\d))"};
    text = boost::regex_replace(text, space_between_parts, "$1:");
    // Aviation joins them by hyphens. Only with a hemisphere, and two digits a part, can that be no range or
    // date.
    static const boost::regex joined_by_hyphens{
        R"((?i)(?=.*[NSEW])[NSEW]? *\d{1,3}(-\d\d){1,2}([.,]\d+)? *[NSEW]?)"};
    if (boost::regex_match(text, joined_by_hyphens)) {
        std::ranges::replace(text, '-', ':');
    }
    // The library allows no spaces, and closing one between two digits would change the number.
    const std::size_t numbers = count_numbers(text);
    std::erase(text, ' ');
    std::ranges::replace(text, ',', '.');
    // The library would add parts that have signs of their own, and take a bare fraction for the next part.
    static const boost::regex misleading{R"(\d.*[-+]|\d[^\d]+\.)"};
    try {
        DMS::flag hemisphere = DMS::NONE;
        const double angle = DMS::Decode(text, hemisphere);
        const bool signed_twice = hemisphere != DMS::NONE && text.find('-') != std::string::npos;
        if ((hemisphere == DMS::NONE || hemisphere == axis) && std::abs(angle) <= limit && !signed_twice &&
            count_numbers(text) == numbers && !boost::regex_search(text, misleading)) {
            return angle;
        }
    } catch (const GeographicLib::GeographicErr&) {  // NOLINT(bugprone-empty-catch): reported below
    }
    table.fail(column, axis == DMS::LATITUDE ? "is not a latitude like 38.5103 or 38°30'37\"N"
                                             : "is not a longitude like -122.4786 or 122°28'43\"W");
}

// Unlike a mean, one wrong row cannot move it, and the 180th meridian cannot throw it across the globe.
double median(std::vector<double> values) {
    const auto middle = values.begin() + std::ssize(values) / 2;
    std::ranges::nth_element(values, middle);
    return *middle;
}

using Flat = std::complex<double>;

// Not a number if `degrees` is no place on the globe.
Flat flatten(Point middle, Point degrees) {
    Point place;
    GeographicLib::AzimuthalEquidistant{}.Forward(middle.y_m, middle.x_m, degrees.y_m, degrees.x_m, place.x_m,
                                                  place.y_m);
    return {place.x_m, place.y_m};
}

// How much further apart than is allowed two maps put a unit at worst, and which.
std::pair<double, std::size_t> worst_excess(std::span<const Flat> one, std::span<const Flat> other,
                                            double stretch) {
    constexpr double rounding_m = 25;
    std::pair<double, std::size_t> worst;
    for (std::size_t each = 0; each < one.size(); ++each) {
        worst = std::max(
            worst, {std::abs(one[each] - other[each]) - rounding_m - stretch * std::abs(one[each]), each});
    }
    return worst;
}

// The same, once the grid is laid on the map by least squares.
std::pair<double, std::size_t> worst_fit(std::vector<Flat> map, std::vector<Flat> grid) {
    constexpr double stretch = 0.015;  // as by a grid that keeps areas, or Web Mercator across a long site
    for (auto* const places : {&map, &grid}) {
        const Flat sum = std::reduce(places->begin(), places->end());
        std::ranges::for_each(*places,
                              [&](Flat& place) { place -= sum / static_cast<double>(places->size()); });
    }
    Flat agreement;
    double spread = std::numeric_limits<double>::min();
    for (std::size_t each = 0; each < map.size(); ++each) {
        agreement += map[each] * std::conj(grid[each]);
        spread += std::norm(grid[each]);
    }
    std::ranges::for_each(grid, [&](Flat& place) { place *= agreement / spread; });
    return worst_excess(map, grid, stretch);
}

}  // namespace

PlaceColumns::PlaceColumns(const CsvReader& table) {
    const std::string longitude_names = in_degrees({"longitude", "lon", "long", "lng"});
    const std::string latitude_names = in_degrees({"latitude", "lat"});
    const std::string east_names_with_unit = in_metres({"x", "easting", "east"});
    const std::string east_names = east_names_with_unit + "|x|easting";
    const std::string north_names = in_metres({"y", "northing", "north"}) + "|y|northing";

    in_degrees_ = table.find_column(longitude_names) || table.find_column(latitude_names);
    if (in_degrees_) {
        east_ = table.column(longitude_names);
        north_ = table.column(latitude_names);
        grid_east_ = table.find_column(east_names + "|point_x|x_coord");
        grid_north_ = table.find_column(north_names + "|point_y|y_coord");
        shape_ = table.find_column("wkt|geometry|geom|the_geom");
        has_minutes_ = north_ == table.find_column(names_with({"latitude", "lat"},
                                                              {"_ddm", "_dms", "_wgs84_ddm", "_wgs84_dms"}));
        is_split_ =
            table
                .find_column(names_with({"latitude", "lat", "longitude", "lon", "long", "lng"},
                                        {"_min", "_minutes", "_dir", "_direction", "_hemisphere", "_ref"}) +
                             "|hemisphere|n/s|e/w")
                .has_value();
    } else if (table.find_column(east_names) || table.find_column(north_names)) {
        east_ = table.column(east_names);
        north_ = table.column(north_names);
        names_metres_ = table.find_column(east_names_with_unit).has_value();
    }
}

std::optional<Point> PlaceColumns::read(const CsvReader& table) {
    if (!east_ || (table.text(*east_).empty() && table.text(*north_).empty())) {
        return std::nullopt;
    }
    if (grid_east_ && grid_north_ && !table.text(*grid_east_).empty()) {
        grid_places_[table.line()] = {table.number(*grid_east_), table.number(*grid_north_)};
    }
    static const boost::regex point{R"((?i).*POINT *Z?M?[ (]+(-?\d{1,9}\.?\d*) +(-?\d{1,9}\.?\d*)[ )].*)"};
    const std::string shape{shape_ ? table.text(*shape_) : ""};
    if (boost::smatch parts; boost::regex_match(shape, parts, point)) {
        grid_places_[table.line()] = {parse_number<double>(parts.str(1)).value_or(0),
                                      parse_number<double>(parts.str(2)).value_or(0)};
    }
    if (in_degrees_) {
        const double latitude = read_angle(table, *north_, DMS::LATITUDE, has_minutes_);
        return Point{read_angle(table, *east_, DMS::LONGITUDE, has_minutes_), latitude};
    }
    return Point{table.number(*east_, -scenario_metres_max, scenario_metres_max),
                 table.number(*north_, -scenario_metres_max, scenario_metres_max)};
}

std::string PlaceColumns::doubt_of(const Roster& roster) const {
    if (is_split_) {
        return "minutes or hemispheres have columns of their own. Give each latitude and longitude in one "
               "cell, "
               "like 38°30.6'N";
    }
    std::vector<Point> places;
    for (const Unit& unit : roster.units) {
        if (in_degrees_ && unit.place == Point{}) {
            return fmt::format(
                "node {}, on line {}, is at latitude 0 and longitude 0, which is what a receiver with no fix "
                "gives",
                fmt::underlying(unit.id), unit.line);
        }
        if (unit.place) {
            places.push_back(*unit.place);
        }
    }
    if (places.size() < 2) {
        return {};
    }
    const auto [west, east] = std::ranges::minmax(places, {}, &Point::x_m);
    const auto [south, north] = std::ranges::minmax(places, {}, &Point::y_m);
    const double width = std::max(east.x_m - west.x_m, north.y_m - south.y_m);
    const auto is_within = [&](double east_max, double north_max) {
        return std::ranges::all_of(places, [&](Point place) {
            return std::abs(place.x_m) <= east_max && std::abs(place.y_m) <= north_max;
        });
    };
    if (width == 0) {
        return names_metres_ ? "" : "every node has the same place";
    }
    if (in_degrees_) {
        return doubt_of_grid(roster);
    }
    if (width < 1 && is_within(longitude_max, latitude_max)) {
        return "the places look like degrees, and their columns mean metres. If they are degrees, call the "
               "columns longitude and latitude";
    }
    if (width > utm_width_max && west.x_m >= utm_east_min && east.x_m <= unnamed_east_max) {
        return fmt::format(
            "the places lie {:.0f} km apart, as if they were from two UTM zones. Give latitude and "
            "longitude, or put all on one zone's grid",
            width / 1000);
    }
    if (!names_metres_ && (width < unnamed_width_min || !is_within(unnamed_east_max, unnamed_north_max))) {
        return fmt::format(
            "the places' columns name no unit, and the numbers look like {}. Give latitude and longitude; "
            "or, if these are true metres, call the columns x_m and y_m",
            width < unnamed_width_min ? "kilometres or degrees" : "feet or Web Mercator");
    }
    return {};
}

// The grid may be in degrees too. Any other has the same shape, after a shift, a turn, a scale and maybe a
// mirror.
std::string PlaceColumns::doubt_of_grid(const Roster& roster) const {
    std::vector<const Unit*> units;
    std::array<std::vector<Flat>, 4> maps;
    auto& [given, as_degrees, as_grid, as_mirrored] = maps;
    for (const Unit& unit : roster.units) {
        if (const auto grid = grid_places_.find(unit.line); grid != grid_places_.end()) {
            units.push_back(&unit);
            const Point middle = units.front()->place.value();
            given.push_back(flatten(middle, unit.place.value()));
            as_degrees.push_back(flatten(middle, grid->second));
            as_grid.emplace_back(grid->second.x_m, grid->second.y_m);
            as_mirrored.push_back(std::conj(as_grid.back()));
        }
    }
    const bool is_in_degrees =
        std::ranges::any_of(as_degrees, [](Flat place) { return std::abs(place) < field_radius_max_m; });
    const auto [excess_m, worst] = is_in_degrees
                                       ? worst_excess(given, as_degrees, 0)
                                       : std::min(worst_fit(given, as_grid), worst_fit(given, as_mirrored));
    if (excess_m <= 0) {
        return {};
    }
    return fmt::format(
        "the X and Y columns disagree with latitude and longitude, most for node {}, on line {}. Remove the "
        "pair "
        "that is out of date",
        fmt::underlying(units[worst]->id), units[worst]->line);
}

void PlaceColumns::convert_to_metres(Roster& roster) const {
    std::vector<double> longitudes;
    std::vector<double> latitudes;
    for (const Unit& unit : roster.units) {
        if (in_degrees_ && unit.place) {
            longitudes.push_back(unit.place->x_m);
            latitudes.push_back(unit.place->y_m);
        }
    }
    if (longitudes.empty()) {
        return;
    }
    const double middle_longitude = median(longitudes);
    const double middle_latitude = median(latitudes);
    const GeographicLib::AzimuthalEquidistant projection;
    for (Unit& unit : roster.units) {
        if (!unit.place) {
            continue;
        }
        const auto [longitude, latitude] = *unit.place;
        unit.label.place = {.latitude = latitude, .longitude = longitude};
        projection.Forward(middle_latitude, middle_longitude, latitude, longitude, unit.place->x_m,
                           unit.place->y_m);
        if (const double distance = distance_m({}, *unit.place); distance > field_radius_max_m) {
            roster.fail(unit, fmt::format("is {:.0f} km from the others; check its signs and columns",
                                          distance / 1000));
        }
    }
}

}  // namespace emberline
