#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/operate/shift_change.h"
#include "daemon/api/command_goal.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds poll_interval{200};
constexpr std::size_t listed_max = 20;

struct SignOffOptions {
    NodeTarget node;
    std::optional<std::string> heir;
    std::optional<std::filesystem::path> heir_token_file;
    bool releases = false;
    bool keeps = false;
    bool undo = false;
    Timeout timeout{patience_default};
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
               return !receipt.contains("stands_by") &&
                      (receipt.at("state") == "unknown" || receipt.at("state") == "delivered");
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
        const std::string passing = command.value("passing_on", "");
        words += fmt::format("\n  command {}, {}{}{}: {}", command.at("ticket").dump(),
                             printable(command.value("summary", "")), passing.empty() ? "" : "; ",
                             printable(passing), printable(command.value("text", "")));
    }
    return words;
}

// The subjects that the console held, by what became of them.
struct Subjects {
    std::vector<std::string> held;
    std::vector<std::string> handed_over;
    std::string doubt;  // why it cannot tell which it holds

    [[nodiscard]] std::string words(bool has_heir) const {
        const auto line = [](std::string_view title, const std::vector<std::string>& names) {
            return names.empty()
                       ? ""
                       : fmt::format("\n{}: {}", title, printable(fmt::to_string(fmt::join(names, ", "))));
        };
        return line(has_heir ? "Subjects that the other console now holds" : "Subjects released",
                    handed_over) +
               line("Subjects that it still holds, so that no other console can take them", held) +
               (doubt.empty() ? "" : "\nIt cannot tell which subjects it holds: " + printable(doubt));
    }
};

Subjects settle_subjects(const SignOffOptions& options, const ShiftChange& change) {
    Subjects subjects;
    std::vector<nlohmann::json> held;
    try {
        held = options.node.ask_lines("/v1/held/subjects", patience_max);
    } catch (const CommandFailure& failure) {
        subjects.doubt = failure.what();
    }
    const bool hands_over = !options.keeps && (options.releases || options.heir);
    if (hands_over && !held.empty()) {
        std::ignore = options.node.ask("POST", "/v1/sign-on");
    }
    for (const nlohmann::json& subject : held) {
        if (hands_over) {
            change.hand_over(subject);
        }
        (hands_over ? subjects.handed_over : subjects.held).push_back(subject.at("subject"));
    }
    return subjects;
}

// A console that could not tell its subjects at first may have caught up since.
bool may_part(const SignOffOptions& options, const ShiftChange& change, Subjects& subjects) {
    if (options.keeps || subjects.doubt.empty()) {
        return true;
    }
    subjects = settle_subjects({.node = options.node}, change);
    return subjects.doubt.empty() && subjects.held.empty();
}

// Once the console is off, nobody can ask it about these.
std::string add_loose_ends(const NodeTarget& node, ShiftChange& change, nlohmann::json& status) {
    const auto dropped = status.at("dropped_in_sign_off").get<std::set<Ticket>>();
    nlohmann::json& passed = status["passed_on"] = nlohmann::json::array();
    nlohmann::json& open = status["not_accepted_yet"] = nlohmann::json::array();
    nlohmann::json& given_up = status["given_up"] = nlohmann::json::array();
    nlohmann::json& awaited = status["awaiting_receipts"] = nlohmann::json::array();
    for (nlohmann::json& command : commands_at(node)) {
        const Ticket ticket = command.at("ticket");
        if (dropped.contains(ticket)) {
            change.look_for(command);
        }
        if (const std::string remark = change.remark_on(ticket); !remark.empty()) {
            command["passing_on"] = remark;
        }
        if (change.is_passed(ticket)) {
            passed.push_back(command);
        } else if (dropped.contains(ticket)) {
            given_up.push_back(command);
        } else if (is_open(command)) {
            open.push_back(command);
        } else if (awaits_a_receipt(command)) {
            awaited.push_back(command);
        }
    }
    return list_of("Commands passed on", passed) + list_of("Commands given up meanwhile", given_up) +
           list_of("Commands that are not accepted yet, and may never be", open) +
           list_of("Commands that still await a target's report", awaited);
}

std::optional<NodeTarget> heir_of(const SignOffOptions& options) {
    if (options.heir_token_file) {
        return NodeTarget{options.heir.value(), *options.heir_token_file};
    }
    if (options.heir && options.heir->find("://") != std::string::npos) {
        throw InputError("--pass-to with a URL needs --pass-token-file");
    }
    return options.heir ? std::optional{NodeTarget{*options.heir}} : std::nullopt;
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
    nlohmann::json status = options.node.ask("GET", "/v1/status");
    const double timeout_s = options.timeout.seconds(slowdown_in(status));
    if (status.at("role") != "console") {
        throw InputError("that node is a relay, and needs no sign-off");
    }
    if (options.undo) {
        output.result(options.node.ask("POST", "/v1/sign-on"),
                      "Signed on: this console takes commands again.");
        return ExitCode::ok;
    }
    const auto began = ShiftChange::Clock::now();
    const std::optional<NodeTarget> heir = heir_of(options);
    ShiftChange change{options.node, heir ? &*heir : nullptr, std::chrono::duration<double>{timeout_s}};
    change.pass_commands();  // they may expire while a release waits
    Subjects subjects = settle_subjects(options, change);
    const bool may_leave = subjects.held.empty() || options.keeps;
    status = may_leave ? options.node.ask("POST", "/v1/sign-off") : options.node.ask("GET", "/v1/status");
    const auto finish = [&](ExitCode code, const std::string& words) {
        status["subjects_held"] = subjects.doubt.empty() ? nlohmann::json(subjects.held) : nlohmann::json{};
        status["subjects_handed_over"] = subjects.handed_over;
        const std::string commands = add_loose_ends(options.node, change, status);
        output.result(status, words + subjects.words(heir.has_value()) + commands);
        const auto is_passed = [&](const nlohmann::json& ticket) { return change.is_passed(ticket); };
        const bool sent_all = std::ranges::all_of(status.at("dropped_in_sign_off"), is_passed) &&
                              status.at("not_accepted_yet").empty();
        return code == ExitCode::ok && !sent_all ? ExitCode::negative : code;
    };
    if (!may_leave) {
        return finish(ExitCode::negative, "Not signed off. Add --pass-to, --release or --keep.");
    }
    const auto part = [&](ExitCode code, const std::string& words) {
        if (may_part(options, change, subjects)) {
            return finish(code, words);
        }
        status["signing_off"] = options.node.ask("POST", "/v1/sign-on").at("signing_off");
        return finish(ExitCode::negative,
                      "Not signed off, since it may hold a subject. Try again, or add --keep.");
    };
    for (change.pass_commands(); !has_left(status) || change.awaits_heir(); change.pass_commands()) {
        const std::chrono::duration<double> waited = ShiftChange::Clock::now() - began;
        const std::string summary = printable(status.value("summary", ""));
        if (change.is_complete() && status.at("cut_off") == true) {
            return part(ExitCode::ok,
                        "This console is cut off, and the mesh goes on without it. It can be switched off.");
        }
        if (waited.count() >= timeout_s) {
            return finish(ExitCode::undecided, "Still signing off. " + summary);
        }
        output.progress(waited.count() / timeout_s, summary);
        std::this_thread::sleep_for(poll_interval);
        status = options.node.ask("GET", "/v1/status");
        if (status.at("signing_off") == false) {
            return finish(ExitCode::negative,
                          "Not signed off: this console has restarted, or was signed on again.");
        }
    }
    return part(status.at("vote_needed") == true ? ExitCode::negative : ExitCode::ok, parting_words(status));
}

}  // namespace

void add_sign_off_command(Command program) {
    Command command = program.subcommand(
        {"sign-off",
         "Send a console's last commands and leave the order, so that switching it off stalls nobody.",
         "emberline sign-off --data data/3\n"
         "emberline sign-off --pass-to https://truck-2:7600 --pass-token-file truck-2/api-token"});
    auto& options = command.state<SignOffOptions>();
    const Option heir =
        command.option("--pass-to", options.heir, "Give its subjects and its open commands to this console")
            .value_name("URL|FOLDER");
    command.option("--pass-token-file", options.heir_token_file, "With a URL: that console's api-token")
        .needs(heir);
    const Option release =
        command.flag("--release", options.releases, "Release the subjects that it holds").excludes(heir);
    command.flag("--keep", options.keeps, "Keep them, so that no other console can take them")
        .excludes(release);
    command.flag("--undo", options.undo, "Sign on again; a restart does so too")
        .excludes(heir)
        .excludes(release);
    options.timeout.add_option(command);
    options.node.add_options(command);
    command.on_run([&options](Output& output) { return sign_off(options, output); });
}

}  // namespace emberline
