#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/operate/node_target.h"
#include "core/service/console/command.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds poll_interval{200};
constexpr std::size_t listed_max = 20;

struct SignOffOptions {
    NodeTarget node;
    bool undo = false;
    double timeout_s = 60;
};

bool has_left(const nlohmann::json& status) {
    return status.at("source") == false && status.at("queued") == 0 && status.at("pending") == 0;
}

std::vector<nlohmann::json> commands_at(const NodeTarget& node) {
    return node.ask_lines(fmt::format("/v1/commands?limit={}", commands_known_max));
}

bool is_open(const nlohmann::json& command) {
    const nlohmann::json& state = command.at("state");
    return state == "saving" || state == "queued" || state == "pending";
}

bool awaits_a_receipt(const nlohmann::json& command) {
    return command.at("state") == "accepted" && command.at("verdict") != "overridden" &&
           std::ranges::any_of(command.at("receipts"), [](const nlohmann::json& receipt) {
               return receipt.at("state") == "unknown" || receipt.at("state") == "delivered";
           });
}

std::string list_of(std::string_view title, const nlohmann::json& commands) {
    if (commands.empty()) {
        return "";
    }
    const std::size_t left_out = commands.size() - std::min(commands.size(), listed_max);
    std::string words = fmt::format("\n{}: {}{}", title, commands.size(),
                                    left_out > 0 ? ". These are the newest; --json has all" : "");
    for (std::size_t place = left_out; place < commands.size(); ++place) {
        const nlohmann::json& command = commands.at(place);
        words += fmt::format("\n  command {}, {}: {}", command.at("ticket").dump(),
                             printable(command.value("summary", "")), printable(command.value("text", "")));
    }
    return words;
}

// Once the console is off, nobody can ask it about these. False if it gave up any.
bool print_with_loose_ends(const NodeTarget& node, nlohmann::json status, const std::string& words,
                           Output& output) {
    const auto dropped = status.at("dropped_in_sign_off").get<std::set<Ticket>>();
    nlohmann::json& open = status["not_accepted_yet"] = nlohmann::json::array();
    nlohmann::json& given_up = status["given_up"] = nlohmann::json::array();
    nlohmann::json& awaited = status["awaiting_receipts"] = nlohmann::json::array();
    for (const nlohmann::json& command : commands_at(node)) {
        if (dropped.contains(command.at("ticket").get<Ticket>())) {
            given_up.push_back(command);
        } else if (is_open(command)) {
            open.push_back(command);
        } else if (awaits_a_receipt(command)) {
            awaited.push_back(command);
        }
    }
    output.result(status, words + list_of("Commands given up meanwhile", given_up) +
                              list_of("Commands that are not accepted yet, and may never be", open) +
                              list_of("Commands that still await a target's report", awaited));
    return dropped.empty();
}

std::string parting_words(const nlohmann::json& status) {
    if (status.at("vote_needed") == true) {
        return "Signed off, but leave this console on: the order would stop without its vote.";
    }
    const std::string words = "Signed off: this console can be switched off, and nobody will wait for it.";
    return status.at("voter") == true && status.at("voters").size() > 1
               ? words + " It is a voter, so after a power cut the mesh may need it switched on again."
               : words;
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
            print_with_loose_ends(options.node, status, "Still signing off. " + summary, output);
            return ExitCode::undecided;
        }
        output.progress(waited.count() / options.timeout_s, summary);
        std::this_thread::sleep_for(poll_interval);
        status = options.node.ask("GET", "/v1/status");
        if (status.at("signing_off") == false) {
            print_with_loose_ends(options.node, status,
                                  "Not signed off: this console has restarted, or was signed on again.",
                                  output);
            return ExitCode::negative;
        }
    }
    const bool is_needed = status.at("vote_needed");
    const bool sent_all = print_with_loose_ends(options.node, status, parting_words(status), output);
    return sent_all && !is_needed ? ExitCode::ok : ExitCode::negative;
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
