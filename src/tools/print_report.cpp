#include "tools/print_report.h"

#include <nlohmann/json.hpp>

namespace emberline {

ExitCode print_report(Output& output, const RunReport& report) {
    output.result(nlohmann::json::parse(report_json(report)), summary_text(report));
    return report.failed() ? ExitCode::negative : ExitCode::ok;
}

}  // namespace emberline
