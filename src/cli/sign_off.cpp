#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/operate/command_answer.h"
#include "cli/operate/shift_change.h"
#include "daemon/api/command_goal.h"
#include "daemon/crew/sectors.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

constexpr std::chrono::milliseconds poll_interval{200};
constexpr std::size_t listed_max = 20;
constexpr const char* holding_words = "Not signed off. Hand its sectors over, or add --release or --keep.";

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

// The console itself keeps count only from the request to sign off, which a release may hold up.
std::set<Ticket> tickets_at_stake(const NodeTarget& node, const nlohmann::json& status) {
    auto tickets = status.at("dropped_in_sign_off").get<std::set<Ticket>>();
    for (const nlohmann::json& command : commands_at(node)) {
        if (is_open(command) || awaits_a_receipt(command)) {
            tickets.insert(command.at("ticket").get<Ticket>());
        }
    }
    return tickets;
}

bool is_given_up(const nlohmann::json& command) {
    return !is_open(command) && (command.at("state") != "accepted" || command.at("verdict") == "overridden");
}

// Whether the console's log has gained a sector's step of its own after that index. It waits for those on
// their way.
bool has_taken_since(const NodeTarget& node, LogIndex known) {
    bool has_taken = false;
    for (const nlohmann::json& command : commands_at(node)) {
        if (command.at("state") == "accepted" && command.at("subject") == sector_subject &&
            (command.at("index").is_null() || command.at("index") > known)) {
            const std::string target =
                fmt::format("/v1/commands/{}?wait=delivered", command.at("ticket").dump());
            std::ignore =
                call_node(node.address(), {.method = "GET", .target = target, .patience = patience_max});
            has_taken = true;
        }
    }
    return has_taken;
}

bool has_failed_somewhere(const nlohmann::json& command) {
    return !command.at("superseded_at").empty() ||
           std::ranges::any_of(command.at("receipts"),
                               [](const nlohmann::json& receipt) { return receipt.at("state") == "failed"; });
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

// The sectors that the console held, by what became of them.
struct HeldSectors {
    std::vector<std::string> held;
    std::vector<std::string> released;
    std::string doubt;  // why it cannot tell which it holds
    LogIndex known_through = 0;

    [[nodiscard]] std::string words() const {
        const auto line = [](std::string_view title, const std::vector<std::string>& names) {
            return names.empty() ? "" : fmt::format("\n{}: {}", title, fmt::join(names, ", "));
        };
        return line("Sectors released", released) +
               line("Sectors that it still holds, so that no other console can take them", held) +
               (doubt.empty() ? "" : "\nIt cannot tell which sectors it holds: " + printable(doubt));
    }
};

class ReleaseFailure : public CommandFailure {
public:
    using CommandFailure::CommandFailure;
};

// It signs the console on again for any that it releases.
void settle_sectors(const SignOffOptions& options, HeldSectors& sectors) {
    const nlohmann::json status = options.node.ask("GET", "/v1/status");
    sectors = {.released = std::move(sectors.released), .known_through = status.at("delivered")};
    try {
        for (const nlohmann::json& sector : options.node.ask_lines("/v1/sectors", patience_max)) {
            if (sector.at("holder") == status.at("node")) {
                sectors.held.push_back(sector.at("sector"));
            }
        }
    } catch (const CommandFailure& failure) {
        sectors.doubt = failure.what();
    }
    for (const std::string& sector :
         options.releases ? std::exchange(sectors.held, {}) : std::vector<std::string>{}) {
        try {
            std::ignore = options.node.ask("POST", "/v1/sign-on");
            std::ignore = ask_for_job(options.node, "/v1/sectors?step=release&sector=" + url_encoded(sector),
                                      options.timeout, token_for_now(), "It may yet become free.");
        } catch (const CommandFailure& failure) {
            throw ReleaseFailure(
                failure.code(),
                fmt::format("Not signed off: {} is not known to be released: {}", sector, failure.what()));
        }
        sectors.released.push_back(sector);
    }
}

// A console that could not tell its sectors at first may have caught up since, and one whose take was queued
// holds more. True if it has to sign off anew.
bool review_sectors(const SignOffOptions& options, HeldSectors& sectors) {
    const std::size_t released = sectors.released.size();
    const bool is_in_doubt = !sectors.doubt.empty();
    if (!(is_in_doubt && options.keeps) &&
        (has_taken_since(options.node, sectors.known_through) || is_in_doubt)) {
        settle_sectors(options, sectors);
    }
    return sectors.released.size() > released;
}

// Once the console is off, nobody can ask it about these.
std::string add_loose_ends(const NodeTarget& node, const std::set<Ticket>& at_stake, ShiftChange& change,
                           nlohmann::json& status) {
    auto dropped = status.at("dropped_in_sign_off").get<std::set<Ticket>>();
    nlohmann::json& passed = status["passed_on"] = nlohmann::json::array();
    nlohmann::json& open = status["not_accepted_yet"] = nlohmann::json::array();
    nlohmann::json& given_up = status["given_up"] = nlohmann::json::array();
    nlohmann::json& awaited = status["awaiting_receipts"] = nlohmann::json::array();
    for (nlohmann::json& command : commands_at(node)) {
        const Ticket ticket = command.at("ticket");
        if (at_stake.contains(ticket) && is_given_up(command) && dropped.insert(ticket).second) {
            status.at("dropped_in_sign_off").push_back(ticket);
        }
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
        } else if (awaits_a_receipt(command) ||
                   (at_stake.contains(ticket) && has_failed_somewhere(command))) {
            awaited.push_back(command);
        }
    }
    return list_of("Commands passed on", passed) + list_of("Commands given up meanwhile", given_up) +
           list_of("Commands that are not accepted yet, and may never be", open) +
           list_of(
               std::ranges::all_of(awaited, awaits_a_receipt)
                   ? "Commands that still await a target's report"
                   : "Commands that failed or were superseded meanwhile, or still await a target's report",
               awaited);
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

class Departure {
public:
    Departure(const SignOffOptions& options, Output& output, nlohmann::json status)
        : options_(options), output_(output), status_(std::move(status)) {}

    ExitCode run() {
        try {
            return depart();
        } catch (const ReleaseFailure& failure) {
            status_ = options_.node.ask("GET", "/v1/status");
            status_["error"] = failure.what();
            sectors_.doubt = "a release has failed";
            return finish(failure.code(), printable(failure.what()));
        }
    }

private:
    ExitCode depart() {
        change_.pass_commands();  // they may expire while a release waits
        settle_sectors(options_, sectors_);
        if (!sectors_.held.empty() && !options_.keeps) {
            status_ = options_.node.ask("GET", "/v1/status");
            return finish(ExitCode::negative, holding_words);
        }
        status_ = options_.node.ask("POST", "/v1/sign-off");
        for (;;) {
            change_.pass_commands();
            if (const std::optional<ExitCode> code = try_to_part()) {
                return *code;
            }
            const std::chrono::duration<double> waited = ShiftChange::Clock::now() - began_;
            const std::string summary = printable(status_.value("summary", ""));
            if (waited >= timeout_) {
                return finish(ExitCode::undecided, "Still signing off. " + summary);
            }
            output_.progress(waited / timeout_, summary);
            std::this_thread::sleep_for(poll_interval);
            status_ = options_.node.ask("GET", "/v1/status");
            if (status_.at("signing_off") == false) {
                return finish(ExitCode::negative,
                              "Not signed off: this console has restarted, or was signed on again.");
            }
        }
    }

    std::optional<ExitCode> try_to_part() {
        const bool is_over = has_left(status_) && !change_.awaits_heir();
        if (!is_over && !(change_.is_complete() && status_.at("cut_off") == true)) {
            return std::nullopt;
        }
        if (review_sectors(options_, sectors_)) {
            at_stake_.merge(tickets_at_stake(options_.node, status_));
            status_ = options_.node.ask("POST", "/v1/sign-off");
            return std::nullopt;
        }
        if (!options_.keeps && (!sectors_.doubt.empty() || !sectors_.held.empty())) {
            status_["signing_off"] = options_.node.ask("POST", "/v1/sign-on").at("signing_off");
            return finish(ExitCode::negative,
                          sectors_.doubt.empty()
                              ? holding_words
                              : "Not signed off, since it may hold a sector. Try again, or add --keep.");
        }
        if (!is_over) {
            return part_while_cut_off();
        }
        return finish(status_.at("vote_needed") == true ? ExitCode::negative : ExitCode::ok,
                      parting_words(status_));
    }

    // All other voters look lost from here, so only the heir can tell whether its vote is needed.
    ExitCode part_while_cut_off() {
        const nlohmann::json theirs = heir_.value().ask("GET", "/v1/status");
        const auto is_among = [&](const char* list) {
            return theirs.at(list).get<std::set<NodeId>>().contains(status_.at("node"));
        };
        if (is_among("voters") && theirs.at("voters_to_spare") < (is_among("voters_missing") ? 0 : 1)) {
            return finish(ExitCode::negative,
                          "This console is cut off, and the mesh needs its vote. Leave it on, and bring it "
                          "back in range.");
        }
        return finish(ExitCode::ok,
                      "This console is cut off, and the mesh goes on without it. It can be switched off.");
    }

    ExitCode finish(ExitCode code, const std::string& words) {
        status_["sectors_held"] = sectors_.doubt.empty() ? nlohmann::json(sectors_.held) : nlohmann::json{};
        status_["sectors_released"] = sectors_.released;
        const std::string commands = add_loose_ends(options_.node, at_stake_, change_, status_);
        output_.result(status_, words + sectors_.words() + commands);
        const auto is_passed = [&](const nlohmann::json& ticket) { return change_.is_passed(ticket); };
        const bool sent_all = std::ranges::all_of(status_.at("dropped_in_sign_off"), is_passed) &&
                              status_.at("not_accepted_yet").empty();
        return code == ExitCode::ok && !sent_all ? ExitCode::negative : code;
    }

    const SignOffOptions& options_;
    Output& output_;
    nlohmann::json status_;
    std::chrono::duration<double> timeout_{options_.timeout.seconds(slowdown_in(status_))};
    ShiftChange::Clock::time_point began_ = ShiftChange::Clock::now();
    std::optional<NodeTarget> heir_ = heir_of(options_);
    ShiftChange change_{options_.node, heir_ ? &*heir_ : nullptr};
    std::set<Ticket> at_stake_ = tickets_at_stake(options_.node, status_);
    HeldSectors sectors_;
};

ExitCode sign_off(const SignOffOptions& options, Output& output) {
    nlohmann::json status = options.node.ask("GET", "/v1/status");
    if (status.at("role") != "console") {
        throw InputError("that node is a relay, and needs no sign-off");
    }
    if (options.undo) {
        output.result(options.node.ask("POST", "/v1/sign-on"),
                      "Signed on: this console takes commands again.");
        return ExitCode::ok;
    }
    return Departure{options, output, std::move(status)}.run();
}

}  // namespace

void add_sign_off_command(Command program) {
    Command command = program.subcommand(
        {"sign-off",
         "Send a console's last commands and leave the order, so that switching it off stalls nobody.",
         "emberline sign-off --data data/3\n"
         "emberline sign-off --pass-to https://truck-2:7600 --pass-token-file truck-2/api-token"});
    auto& options = command.state<SignOffOptions>();
    const Option heir = command.option("--pass-to", options.heir, "Give its open commands to this console")
                            .value_name("URL|FOLDER");
    command.option("--pass-token-file", options.heir_token_file, "With a URL: that console's api-token")
        .needs(heir);
    const Option release = command.flag("--release", options.releases, "Release the sectors that it holds");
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
