#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/frame/wording.h"
#include "core/base/names.h"
#include "field/layouts.h"
#include "field/site_map.h"
#include "table/files.h"
#include "tools/commands.h"
#include "tools/forecast.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr double length_max_m = 100'000;  // past any radio's horizon
constexpr double area_min_km2 = 0.0001;   // a yard
constexpr double area_max_km2 = 100'000;
constexpr std::size_t weak_points_shown = 10;
constexpr std::size_t hops_wide_max = 150;
constexpr double mean_neighbours_min = 8;
constexpr std::size_t thin_hops_min = 6;  // across a few hops, few neighbours do no harm

struct PlanOptions {
    fs::path site;
    double range_m = standard_range_m;
    std::optional<fs::path> map;
    std::optional<std::string> layout;
    FieldRecipe recipe;
    bool skips_forecast = false;
};

bool is_too_thin(const Survey& survey) {
    return survey.hops_wide >= thin_hops_min && survey.mean_neighbours() < mean_neighbours_min;
}

// Empty if there is to be one.
std::string why_no_forecast(const PlanOptions& options, const Survey& survey) {
    if (options.skips_forecast || options.layout) {
        return "run `emberline plan` on this file again, with only its --range-m";
    }
    if (!survey.connected() || survey.hops_wide > hops_wide_max) {
        return "mend the site first";
    }
    if (survey.units.size() > forecast_nodes_max || survey.links.size() > forecast_links_max) {
        return fmt::format("it takes at most {} nodes and {} links", forecast_nodes_max, forecast_links_max);
    }
    return {};
}

void generate_site(const PlanOptions& options) {
    if (exists(options.site)) {
        throw InputError(
            fmt::format("{} exists already; --generate never overwrites", options.site.string()));
    }
    FieldRecipe recipe = options.recipe;
    recipe.layout = from_name<Layout>(options.layout.value(), layout_names).value();
    write_site_plan({options.site, generate_field(recipe)});
}

nlohmann::json to_json(const Survey& survey, const Roster& site, const std::optional<Forecast>& forecast) {
    nlohmann::json weak_points = nlohmann::json::array();
    for (const WeakPoint& point : survey.weak_points) {
        weak_points.push_back({{"node", point.node},
                               {"role", role_name(site.find(point.node)->role)},
                               {"cuts_off", point.cuts_off}});
    }
    nlohmann::json necks = survey.necks ? nlohmann::json::array() : nlohmann::json{};
    for (const Neck& neck : survey.necks.value_or(std::vector<Neck>{})) {
        necks.push_back({{"nodes", neck.nodes}, {"behind", neck.behind}});
    }
    const auto or_null = [](const auto& value) { return value ? nlohmann::json(*value) : nlohmann::json{}; };
    const nlohmann::json unknown;
    return {{"nodes", survey.units.size()},
            {"range_m", survey.range_m},
            {"links", survey.links.size()},
            {"mean_neighbours", survey.mean_neighbours()},
            {"connected", survey.connected()},
            {"pieces", survey.pieces},
            {"cut_off", survey.cut_off},
            {"hops_wide", survey.hops_wide},
            {"forecast",
             {{"light_wait_s", forecast ? or_null(forecast->light_wait_s) : unknown},
              {"busy_wait_s", forecast ? or_null(forecast->busy_wait_s) : unknown},
              {"commands_per_s", forecast ? nlohmann::json(forecast->commands_per_s) : unknown},
              {"overloaded", forecast ? nlohmann::json(!forecast->busy_wait_s) : unknown},
              {"too_thin", is_too_thin(survey)},
              {"too_wide", survey.hops_wide > hops_wide_max}}},
            {"weak_points", weak_points},
            {"necks", necks},
            {"rely_on_consoles", survey.rely_on_consoles},
            {"unplaced_consoles", survey.unplaced_consoles}};
}

std::string describe_weak_points(const Survey& survey, const Roster& site) {
    const std::span points{survey.weak_points};
    if (points.empty()) {
        return "No single node's loss would split it.\n";
    }
    std::string words = fmt::format("It has {} of failure:\n", counted(points.size(), "single point"));
    for (const WeakPoint& point : points.first(std::min(points.size(), weak_points_shown))) {
        words += fmt::format("  losing {} {} cuts off {}\n", role_name(site.find(point.node)->role),
                             fmt::underlying(point.node), counted(point.cuts_off, "node"));
    }
    if (points.size() > weak_points_shown) {
        words += fmt::format("  and {} more; --json lists all\n", points.size() - weak_points_shown);
    }
    return words;
}

std::string describe_necks(const Survey& survey) {
    if (!survey.necks) {
        return fmt::format("Necks are not looked for in a plan of over {} nodes.\n", neck_search_nodes_max);
    }
    const std::span necks{*survey.necks};
    std::string words =
        necks.empty() ? "" : fmt::format("It has {} of two nodes:\n", counted(necks.size(), "neck"));
    for (const auto& [nodes, behind] : necks.first(std::min(necks.size(), weak_points_shown))) {
        words += fmt::format("  {} and {} are the only way to {}\n", fmt::underlying(nodes[0]),
                             fmt::underlying(nodes[1]), counted(behind, "node"));
    }
    if (necks.size() > weak_points_shown) {
        words += fmt::format("  and {} more; --json lists all\n", necks.size() - weak_points_shown);
    }
    if (!necks.empty() || !survey.weak_points.empty()) {
        words += "One or two nodes cannot pass on a peak of 30 commands a second. Add relays beside them.\n";
    }
    return words;
}

std::string describe(const Forecast& forecast) {
    const auto wait = [](std::optional<int> wait_s) {
        return wait_s ? fmt::format("commands are everywhere within about {} s", *wait_s)
                      : "it is TOO SLOW, and commands can queue up. Add relays at its narrow places, or thin "
                        "out "
                        "its crowds";
    };
    return fmt::format(
        "Simulated at 30% loss, it carries about {} commands a second.\nAt one a second, {}.\nAt ten a "
        "second, {}.\n",
        forecast.commands_per_s, wait(forecast.light_wait_s), wait(forecast.busy_wait_s));
}

std::string describe(const Survey& survey, const Roster& site) {
    std::string words =
        fmt::format("{} with {:.1f} neighbours on average, at a range of {} m.\n",
                    counted(survey.units.size(), "node"), survey.mean_neighbours(), survey.range_m);
    if (survey.connected()) {
        words += fmt::format("Connected, and {} wide.\n", counted(survey.hops_wide, "hop"));
    } else {
        words += fmt::format(
            "NOT CONNECTED: it falls into {} pieces. Cut off: {}.\nThe largest piece is {} wide.\n",
            survey.pieces, listed(survey.cut_off), counted(survey.hops_wide, "hop"));
    }
    if (is_too_thin(survey)) {
        words += fmt::format(
            "TOO THIN: with under {} neighbours, commands take two to ten times the airtime. Add relays.\n",
            mean_neighbours_min);
    }
    if (survey.hops_wide > hops_wide_max) {
        words += fmt::format(
            "TOO WIDE: past {} hops, commands can expire on their way, and faults stall the order for long. "
            "Split the site, or join its consoles by IP links.\n",
            hops_wide_max);
    }
    words += describe_weak_points(survey, site) + describe_necks(survey);
    if (!survey.rely_on_consoles.empty()) {
        words += fmt::format("Cut off once the consoles drive away: {}.\n", listed(survey.rely_on_consoles));
    }
    if (!survey.unplaced_consoles.empty()) {
        words += fmt::format("Consoles left out, since they have no place: {}.\n",
                             listed(survey.unplaced_consoles));
    }
    return words;
}

ExitCode run_plan(const PlanOptions& options, Output& output) {
    if (options.map && options.map->extension() != ".svg") {
        throw InputError(
            fmt::format("the map is an SVG picture, so {} must end in .svg", options.map->string()));
    }
    if (options.layout) {
        generate_site(options);
    }
    const Roster site = read_roster(options.site);
    site.require_trusted_places();
    if (!site.names_unit) {
        throw InputError(
            fmt::format("{}: the places' columns name no unit, and a grid in feet looks like one in "
                        "metres. Give latitude and longitude; or, if these are metres, call the "
                        "columns x_m and y_m",
                        site.path.string()));
    }
    if (!site.relay_types.empty()) {
        output.note(site.note_on_types());
    }
    const Survey survey = survey_site(site, options.range_m);
    std::string words = describe(survey, site);
    if (options.map) {
        write_text_file(*options.map, draw_site_map(survey));
        words += fmt::format("Map: {}\n", printable(options.map->string()));
    }
    std::optional<Forecast> forecast;
    if (const std::string why = why_no_forecast(options, survey); !why.empty()) {
        words += fmt::format("No forecast: {}.\n", why);
    } else {
        forecast = forecast_site(survey, [&](double fraction) {
            output.progress(fraction, "simulating the site; --no-forecast skips this");
        });
        words += describe(*forecast);
    }
    output.result(to_json(survey, site, forecast), words);
    return survey.connected() ? ExitCode::ok : ExitCode::negative;
}

}  // namespace

void add_plan_command(Command program) {
    Command command =
        program.subcommand({"plan", "Check a site plan before anyone flies, or make one up.",
                            "emberline plan site.csv --range-m 520 --map site.svg\n"
                            "emberline plan trial.csv --generate lines --nodes 300 --area-km2 20"});
    auto& options = command.state<PlanOptions>();
    command.option("SITE", options.site, "A table of id, role, and x_m and y_m or latitude and longitude")
        .required();
    command.option("--range-m", options.range_m, "How far a radio reaches").between(1, length_max_m);
    command.option("--map", options.map, "Draw the field into this SVG file");
    command.flag("--no-forecast", options.skips_forecast,
                 "Skip the simulation, which takes over a minute for 600 nodes");

    const Option generate = command.option("--generate", options.layout, "First write SITE, with this layout")
                                .one_of({layout_names.begin(), layout_names.end()});
    FieldRecipe& recipe = options.recipe;
    command.option("--nodes", recipe.nodes, "Consoles included").between(1, node_id_max).needs(generate);
    command.option("--consoles", recipe.consoles, "They get the first ids")
        .between(1, consoles_max)
        .needs(generate);
    command.option("--area-km2", recipe.area_km2, "The zone's area")
        .between(area_min_km2, area_max_km2)
        .needs(generate);
    command.option("--drift-m", recipe.drift_m, "How far from its aim a unit may land")
        .between(0, length_max_m)
        .needs(generate);
    command.option("--seed", recipe.seed, "The same seed gives the same field").needs(generate);
    command.on_run([&options](Output& output) { return run_plan(options, output); });
}

}  // namespace emberline
