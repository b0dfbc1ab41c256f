#include "record/page/page.h"

#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "core/base/names.h"
#include "embedded/report_css.h"
#include "record/page/plots.h"
#include "record/wording.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::string_view frame = R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{name}: {result}</title>
<style>{style}</style>
<h1>Emberline run of <bdi>{name}</bdi> <span class="badge" data-result="{result}">{result}</span></h1>
<p id="scenario">{scenario}</p>
<ul id="causes">{causes}</ul>
<h2>Promises</h2>
<table id="promises">{promises}</table>
<h2>Figures</h2>
<table id="figures">{figures}</table>
<h2>Latency</h2>
<p class="meaning">A command is <em>stamped</em> when its console gives it a place in the order, and <em>accepted</em> once a
majority of voters have saved it. A curve that ends below 100% shows commands that never got that far, or whose time a fault
left undefined. The indented rows are everywhere times too: far from any fault, of urgent commands, without each command's slowest
node, and among nodes that no fault touched. <em>Confirmed</em> is when the console knew that every target had acted.</p>
<section>{latency_plots}</section>
<table class="numbers">{waiting}</table>
<h2>Airtime</h2>
<p class="meaning">The table splits the cost by what each frame was for. <em>Arrived</em> and <em>collided</em> are shares of the
nodes in a frame's reach.</p>
<section>{air_plots}</section>
<table class="numbers">{airtime}</table>
</html>
)";

constexpr std::array<std::pair<std::string_view, std::string_view>, 10> figure_meanings{{
    {"commands", "Accepted means saved by a majority of voters."},
    {"late", "A command that should have reached every connected node, and never did."},
    {"unconfirmed", "The console never heard that every target had acted."},
    {"everywhere time",
     "From submit until the last connected node has delivered it. Half take at most p50, and 99% at most "
     "p99."},
    {"goodput", "Commands that got everywhere, for each second of the load."},
    {"cost",
     "Transmissions for each node and each command delivered everywhere. Air cost weights them by their "
     "length."},
    {"stall", "The longest time that nothing was delivered while a command waited."},
    {"catch-up time",
     "From the end of a fault until every connected node had all that any had then. The worst is shown."},
    {"resume time", "From the last boot after a power cut until a new command was everywhere."},
    {"most often last", "The nodes that set the everywhere time, and for what share of the commands."},
}};

std::string as_text(std::string_view words) {
    return boost::replace_all_copy(boost::replace_all_copy(printable(words), "&", "&amp;"), "<", "&lt;");
}

std::string scenario_words(const Scenario& scenario) {
    const RadioSpec& radio = scenario.radio;
    std::string words = fmt::format("Seed {}. ", scenario.seed);
    if (radio.links) {
        words += "Listed links. ";
    } else {
        words += fmt::format(
            "The {} radio, with a range of {:g} m and {:g}{}% loss. ",
            radio.model == RadioModel::disc ? "disc" : "sinr", radio.range_m, 100 * radio.loss_min,
            radio.loss_max > radio.loss_min ? fmt::format(" to {:g}", 100 * radio.loss_max) : "");
    }
    std::map<std::string_view, int> kinds;
    for (const Fault& fault : scenario.faults) {
        ++kinds[name_of(fault.kind, fault_kind_names)];
    }
    std::string faults;
    for (const auto& [kind, count] : kinds) {
        faults += fmt::format("{}{} ({})", faults.empty() ? "" : ", ", kind, count);
    }
    return words + (faults.empty() ? "No faults." : "Faults: " + faults + ".");
}

// A run can fail with no promise broken: none covers a command that was never accepted.
std::string cause_items(const RunReport& report) {
    std::string items;
    for (const PromiseVerdict& verdict : report.promises) {
        if (verdict.judgement == Judgement::broken) {
            items += fmt::format("<li>It broke the promise “{}”: {}\n", verdict.name, verdict.detail);
        } else if (verdict.judgement == Judgement::missed) {
            items += fmt::format("<li>It missed the promise “{}”: {}\n", verdict.name, verdict.detail);
        }
    }
    if (!report.complete) {
        items += fmt::format("<li>{} of {} commands never reached every connected node: {}\n",
                             report.counts.late, report.counts.submitted, report.first_late);
    }
    return items;
}

std::string rows_of(const TextTable& table) {
    std::string rows = fmt::format("<tr><th>{}\n", fmt::join(table.front(), "<th>"));
    for (const std::vector<std::string>& row : std::span{table}.subspan(1)) {
        rows += fmt::format("<tr><td>{}\n", fmt::join(row, "<td>"));
    }
    return rows;
}

std::string promise_rows(const RunReport& report) {
    std::string rows;
    int number = 0;
    for (const PromiseVerdict& verdict : report.promises) {
        rows +=
            fmt::format(R"(<tr><th>{0}. {1}<td><span class="badge" data-result="{2}">{2}</span><td>{3})"
                        "\n",
                        ++number, verdict.name, name_of(verdict.judgement, judgement_names), verdict.detail);
    }
    return rows;
}

std::string figure_rows(const RunReport& report) {
    std::string rows;
    for (const auto& [name, value] : figure_lines(report)) {
        const auto* const meaning =
            std::ranges::find(figure_meanings, name, [](const auto& each) { return each.first; });
        rows += fmt::format("<tr><th>{}<td>{}<div class=\"meaning\">{}</div>\n", name, value,
                            meaning != figure_meanings.end() ? meaning->second : "");
    }
    return rows;
}

}  // namespace

std::string report_page(const Scenario& scenario, const RunReport& report) {
    using fmt::arg;
    return fmt::format(fmt::runtime(frame), arg("result", report.result()),
                       arg("name", as_text(scenario.name)), arg("scenario", scenario_words(scenario)),
                       arg("causes", cause_items(report)), arg("style", embedded::report_css),
                       arg("promises", promise_rows(report)), arg("figures", figure_rows(report)),
                       arg("latency_plots", latency_plot(scenario, report) + waiting_plot(report)),
                       arg("waiting", rows_of(waiting_table(report))),
                       arg("air_plots", cost_plot(scenario, report) + airtime_plot(report)),
                       arg("airtime", rows_of(airtime_table(report))));
}

}  // namespace emberline
