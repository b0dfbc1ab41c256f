#include "record/page/page.h"

#include "core/base/names.h"
#include "embedded/report_css.h"
#include "record/page/plots.h"
#include "record/wording.h"

namespace emberline {
namespace {

constexpr std::string_view frame = R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Emberline run: {result}</title>
<style>{style}</style>
<h1>Emberline run <span class="badge" data-result="{result}">{result}</span></h1>
<h2>Promises</h2>
<table id="promises">{promises}</table>
<h2>Figures</h2>
<table id="figures">{figures}</table>
<h2>Latency</h2>
<section>{latency_plots}</section>
<table class="numbers">{waiting}</table>
<h2>Airtime</h2>
<section>{air_plots}</section>
<table class="numbers">{airtime}</table>
</html>
)";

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
        rows += fmt::format("<tr><th>{}<td>{}\n", name, value);
    }
    return rows;
}

}  // namespace

std::string report_page(const Scenario& scenario, const RunReport& report) {
    using fmt::arg;
    return fmt::format(fmt::runtime(frame), arg("result", report.passed() ? "passed" : "failed"),
                       arg("style", embedded::report_css), arg("promises", promise_rows(report)),
                       arg("figures", figure_rows(report)),
                       arg("latency_plots", latency_plot(scenario, report) + waiting_plot(report)),
                       arg("waiting", rows_of(waiting_table(report))),
                       arg("air_plots", cost_plot(scenario, report) + airtime_plot(report)),
                       arg("airtime", rows_of(airtime_table(report))));
}

}  // namespace emberline
