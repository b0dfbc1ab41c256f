#include "core/base/names.h"
#include "record/report.h"
#include "record/wording.h"

namespace emberline {
namespace {

constexpr int label_width = 17;
constexpr int cell_width = 11;
constexpr int promise_width = 24;

std::string table_text(const TextTable& table) {
    if (table.size() == 1) {
        return "";
    }
    std::string text;
    for (const std::vector<std::string>& row : table) {
        text += fmt::format("{:<{}}{:>{}}\n", row.front(), label_width,
                            fmt::join(row.begin() + 1, row.end(), ""), cell_width);
    }
    return text + "\n";
}

}  // namespace

std::string summary_text(const RunReport& report) {
    std::string text = table_text(waiting_table(report)) + table_text(airtime_table(report));
    for (const auto& [name, value] : figure_lines(report)) {
        text += fmt::format("{:<{}}{}\n", name, label_width, value);
    }
    if (report.link_bytes) {
        text +=
            fmt::format("{:<{}}{} bytes, {:.1f} kbit/s in all\n", "IP links", label_width, *report.link_bytes,
                        8e-3 * static_cast<double>(*report.link_bytes) / report.duration);
    }
    text += "\n";
    for (std::size_t promise = 0; promise < report.promises.size(); ++promise) {
        const PromiseVerdict& verdict = report.promises[promise];
        text += fmt::format("promise {}  {:<{}}{:<{}} {}\n", promise + 1, verdict.name, promise_width,
                            name_of(verdict.judgement, judgement_names), cell_width, verdict.detail);
    }
    if (report.failed()) {
        return text + "FAILED\n";
    }
    return text +
           (report.passed() ? "PASSED\n" : "MISSED a promised time or cost, with no wrong answer or loss\n");
}

}  // namespace emberline
