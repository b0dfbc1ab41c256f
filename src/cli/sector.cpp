#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/operate/command_answer.h"
#include "daemon/api/command_goal.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

struct SectorOptions {
    NodeTarget node;
    std::string step;
    std::string sector;
    std::optional<std::string> to;
    std::optional<std::string> reason;
    std::optional<LogIndex> after;
    Timeout timeout{patience_default};
};

std::string words_of(const nlohmann::json& sector) {
    return fmt::format("{} {}.{}\n", sector.value("sector", ""), sector.value("summary", ""),
                       sector.value("settling", false) ? " It is settling: do not fly yet." : "");
}

ExitCode sector(const SectorOptions& options, Output& output) {
    if (options.step == "list") {
        const std::vector<nlohmann::json> sectors = ask_for_list(options.node, "/v1/sectors");
        std::string words = sectors.empty() ? "No sector has been taken in this incident." : "";
        for (const nlohmann::json& each : sectors) {
            words += words_of(each);
        }
        output.result({{"sectors", sectors}}, words);
        return ExitCode::ok;
    }
    const std::string target =
        fmt::format("/v1/sectors?step={}&sector={}{}{}{}", options.step, url_encoded(options.sector),
                    options.to ? "&to=" + url_encoded(*options.to) : "",
                    options.reason ? "&reason=" + url_encoded(*options.reason) : "",
                    options.after ? fmt::format("&after={}", *options.after) : "");
    const nlohmann::json changed = ask_for_job(options.node, target, options.timeout, token_for_now(),
                                               "It is not decided yet. Run this again.");
    output.result(changed, words_of(changed));
    return ExitCode::ok;
}

}  // namespace

void add_sector_command(Command program) {
    Command command = program.subcommand({"sector", "Hold a drone's sector, or hand it to a named crew.",
                                          "emberline sector take sector-3\n"
                                          "emberline sector offer sector-3 --to truck-2\n"
                                          "emberline sector seize sector-3 --reason 'truck 1 has burnt'"});
    auto& options = command.state<SectorOptions>();
    command.option("STEP", options.step, "Fly only after take, accept or seize has ended with 0")
        .one_of({"list", "take", "offer", "accept", "release", "seize"})
        .required();
    command.option("SECTOR", options.sector, "Its name");
    command.option("--to", options.to, "With offer: the console that may accept it").value_name("CONSOLE");
    command.option("--reason", options.reason, "With seize: what its holder is told");
    command
        .option("--after", options.after,
                "The sector's last step that you saw. To seize it, once it has changed hands")
        .value_name("INDEX");
    options.timeout.add_option(command).between(0, patience_max.count());
    options.node.add_options(command);
    command.on_run([&options](Output& output) { return sector(options, output); });
}

}  // namespace emberline
