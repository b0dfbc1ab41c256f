// The program of a field unit. What it lacks, it leaves to the whole program, which emberline-tools installs.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "cli/commands.h"

namespace emberline {
namespace {

using namespace std::string_view_literals;

constexpr std::array tools{"plan"sv, "provision"sv, "revoke"sv, "new-incident"sv, "go-on"sv, "successor"sv,
                           "sim"sv,  "swarm"sv,     "medium"sv, "cluster"sv,      "check"sv, "report"sv};

// Returns only if the tools are not installed.
void become_whole_program(char** argv) {
    std::error_code unknown;
    const std::filesystem::path prefix =
        std::filesystem::read_symlink("/proc/self/exe", unknown).parent_path().parent_path();
    if (!unknown) {
        execv((prefix / "libexec/emberline/emberline").c_str(), argv);
    }
}

void add_commands(Command program, char** argv) {
    const std::string_view first = argv[0] != nullptr && argv[1] != nullptr ? argv[1] : "--help";
    const bool is_tool = std::ranges::find(tools, first) != tools.end();
    if (is_tool || first == "--help" || first == "-h") {
        become_whole_program(argv);
    }
    if (is_tool) {
        throw InputError(fmt::format("`emberline {}` needs the package emberline-tools", first));
    }
    add_unit_commands(program);
}

}  // namespace
}  // namespace emberline

int main(int argc, char** argv) {
    return emberline::run_program(
        {.name = "emberline",
         .summary = std::string{emberline::program_summary} +
                    "\nThe package emberline-tools adds planning, provisioning and simulation.",
         .example = "emberline status"},
        [argv](emberline::Command program) { emberline::add_commands(program, argv); }, argc, argv);
}
