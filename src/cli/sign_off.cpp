#include <nlohmann/json.hpp>
#include <thread>

#include "cli/commands.h"
#include "cli/operate/node_target.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds poll_interval{200};

struct SignOffOptions {
    NodeTarget node;
    bool undo = false;
    double timeout_s = 60;
};

bool has_left(const nlohmann::json& status) {
    return status.at("source") == false && status.at("queued") == 0 && status.at("pending") == 0;
}

ExitCode sign_off(const SignOffOptions& options, Output& output) {
    if (options.node.ask("GET", "/v1/status").at("role") != "console") {
        throw InputError("that node is a relay, and needs no sign-off");
    }
    if (options.undo) {
        output.result(options.node.ask("POST", "/v1/sign-on"),
                      "Signed on: this console takes commands again.");
        return ExitCode::ok;
    }
    const auto began = std::chrono::steady_clock::now();
    nlohmann::json status = options.node.ask("POST", "/v1/sign-off");
    while (!has_left(status)) {
        const std::chrono::duration<double> waited = std::chrono::steady_clock::now() - began;
        const std::string summary = printable(status.value("summary", ""));
        if (waited.count() >= options.timeout_s) {
            output.result(status, "Still signing off. " + summary);
            return ExitCode::undecided;
        }
        output.progress(waited.count() / options.timeout_s, summary);
        std::this_thread::sleep_for(poll_interval);
        status = options.node.ask("GET", "/v1/status");
    }
    output.result(status, "Signed off: this console can be switched off, and nobody will wait for it.");
    return ExitCode::ok;
}

}  // namespace

void add_sign_off_command(Command program) {
    Command command = program.subcommand(
        {"sign-off",
         "Send a console's last commands and leave the order, so that switching it off stalls nobody.",
         "emberline sign-off --data data/3"});
    auto& options = command.state<SignOffOptions>();
    command.flag("--undo", options.undo, "Sign on again; a restart does so too");
    command.option("--timeout", options.timeout_s, "The longest wait").value_name("SECONDS");
    options.node.add_options(command);
    command.on_run([&options](Output& output) { return sign_off(options, output); });
}

}  // namespace emberline
