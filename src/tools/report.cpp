#include <nlohmann/json.hpp>

#include "record/files.h"
#include "record/page/page.h"
#include "record/recorder.h"
#include "table/files.h"
#include "table/text.h"
#include "tools/commands.h"

namespace emberline {
namespace {

struct ReportOptions {
    std::filesystem::path folder;
    std::optional<std::filesystem::path> page;
};

ExitCode write_page(const ReportOptions& options, Output& output) {
    const RunReport report = check_record(options.folder);
    const std::filesystem::path page = options.page.value_or(options.folder / page_file);
    write_text_file(page, report_page(load_scenario(options.folder / scenario_copy_folder), report));
    output.result(
        {{"page", page.string()}, {"passed", report.passed()}},
        "The run's result: " + std::string{report.result()} + ". Wrote " + printable(page.string()));
    return ExitCode::ok;
}

}  // namespace

void add_report_command(Command program) {
    Command command = program.subcommand({.name = "report",
                                          .summary = "Write a run's verdicts and plots as one HTML file.",
                                          .example = "emberline report out/demo"});
    auto& options = command.state<ReportOptions>();
    command.option("DIR", options.folder, "The --out folder of `sim` or `cluster run`").required();
    command.option("--out", options.page, "The file to write; by default DIR/report.html").value_name("FILE");
    command.on_run([&options](Output& output) { return write_page(options, output); });
}

}  // namespace emberline
