#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/frame/wording.h"
#include "cli/operate/command_answer.h"
#include "cli/operate/node_target.h"
#include "daemon/http/url.h"

namespace emberline {
namespace {

struct StatusOptions {
    NodeTarget node;
    std::optional<std::uint64_t> ticket;
    bool page = false;
};

std::string id_list(const nlohmann::json& ids) {
    auto sorted = ids.get<std::vector<NodeId>>();
    std::ranges::sort(sorted);
    return sorted.empty() ? "none" : listed(sorted);
}

std::string log_words(const nlohmann::json& status) {
    std::string words = "delivered through index " + status.at("delivered").dump();
    if (status.at("first_index") > 1) {
        words += ", from index " + status.at("first_index").dump();
    }
    if (!status.value("caught_up", true)) {
        words += "; not caught up";
    }
    if (status.at("entries_missing") > 0) {
        words += fmt::format("; {} entries refilled, {} to go", status.at("entries_refilled").dump(),
                             status.at("entries_missing").dump());
    }
    return words;
}

std::string voter_words(const nlohmann::json& status) {
    std::string words = id_list(status.at("voters"));
    if (!status.at("voters_missing").empty()) {
        words += "; missing: " + id_list(status.at("voters_missing"));
    }
    if (status.at("view") == 0) {
        return words + " (the founders)";
    }
    const int spare = status.at("voters_to_spare");
    return words + (spare < 0 ? "; too few remain" : fmt::format("; {} to spare", spare));
}

std::string radio_words(const nlohmann::json& radio) {
    std::string words = "neighbours heard: " + radio.at("neighbours").dump();
    if (const auto late = radio.find("late_ms"); late != radio.end() && late->is_number()) {
        words += fmt::format("; frames come {:.1f} ms {}", std::abs(late->get<double>()),
                             *late < 0 ? "early" : "late");
    }
    if (radio.value("slowdown", 1) > 1) {
        words += "; slow-down " + radio.at("slowdown").dump();
    }
    return words;
}

std::string link_words(const nlohmann::json& link) {
    const std::string place =
        fmt::format("{} {}", link.at("dials") == true ? "to" : "from", link.value("address", ""));
    if (!link.at("fault").is_null()) {
        return fmt::format("{}: down; {}", place, link.value("fault", ""));
    }
    const nlohmann::json& trip = link.at("round_trip_s");
    return fmt::format(
        "{}: node {}{}", place, link.at("peer").dump(),
        trip.is_null() ? "" : fmt::format(", round trip {:.0f} ms", 1000 * trip.get<double>()));
}

std::string status_words(const nlohmann::json& status) {
    std::string words = fmt::format("Node {}, a {} in mesh {}\n{}\n", status.at("node").dump(),
                                    printable(status.value("role", "")), printable(status.value("mesh", "")),
                                    printable(status.value("summary", "")));
    const auto add = [&](std::string_view label, const std::string& text) {
        words += fmt::format("  {:10}{}\n", label, printable(text));
    };
    if (const auto& pause = status.at("pause"); !pause.is_null()) {
        add("paused", "since " + pause.value("since", ""));
        if (!pause.at("waiting_for").empty()) {
            add("waits for", id_list(pause.at("waiting_for")));
        }
        if (pause.at("cause") == "voters" ||
            (pause.at("cause") == "view_change" && !status.at("voters_missing").empty())) {
            add("remedy",
                "if the missing voters cannot be switched on, run `emberline go-on` where the register is");
        }
    }
    for (const auto& alarm : status.at("alarms")) {
        add("ALARM", alarm);
    }
    add("log", log_words(status));
    if (const auto history = status.find("history");
        history != status.end() && history->at("name") != "0000") {
        add("history", fmt::format("{}, since a go-on after index {}", history->value("name", ""),
                                   history->at("began_after").dump()));
    }
    add("voters", voter_words(status));
    add("consoles", id_list(status.at("sources")));
    if (const auto orders = status.find("orders"); orders != status.end() && orders->at("count") > 0) {
        add("key", fmt::format("number {}{}; {} in force", orders->at("key").dump(),
                               orders->at("next_key").is_null() ? "" : ", about to change",
                               counted(orders->at("count"), "order")));
    }
    add("radio", status.at("cut_off") == true ? "cut off" : radio_words(status.at("radio")));
    if (const auto plan = status.at("radio").value("plan", nlohmann::json{}); !plan.is_null()) {
        add("capacity", fmt::format("{} commands a second; narrowest before node {}, with {} behind",
                                    plan.at("rate").dump(), plan.at("narrowest").dump(),
                                    counted(plan.at("behind"), "node")));
    }
    for (const auto& link : status.value("links", nlohmann::json::array())) {
        add("IP link", link_words(link));
    }
    if (status.at("role") == "console") {
        add("commands",
            fmt::format("{} queued, {} pending", status.at("queued").dump(), status.at("pending").dump()));
    }
    return words;
}

ExitCode show_status(const StatusOptions& options, Output& output) {
    if (options.page) {
        const NodeAddress address = options.node.address();
        const std::string link = fmt::format("{}/#token={}", address.url, url_encoded(address.token));
        output.result({{"page", link}}, printable(link));
        if (address.url.starts_with("http://127.")) {
            output.note(
                "This link is for this machine. For a phone, start the node with --listen 0.0.0.0:7600, and "
                "use https:// with this machine's address. The phone must trust the bundle's api-cert.pem.");
        }
        return ExitCode::ok;
    }
    if (options.ticket) {
        const std::string target = fmt::format("/v1/commands/{}?wait=accepted&timeout_s=0", *options.ticket);
        return print_command_answer(
            call_node(options.node.address(), {.target = target, .patience = answer_patience}), output);
    }
    const nlohmann::json status = options.node.ask("GET", "/v1/status");
    output.result(status, status_words(status));
    return status.at("pause").is_null() ? ExitCode::ok : ExitCode::negative;
}

}  // namespace

void add_status_command(Command program) {
    Command command = program.subcommand(
        {"status",
         "Say how a node is, and why it waits. Exits with 1 unless it has lately seen the order work.",
         "emberline status --data data/7"});
    auto& options = command.state<StatusOptions>();
    const Option ticket =
        command.option("--command", options.ticket, "Show one command instead, and exit as `send` would")
            .value_name("TICKET");
    command.flag("--page", options.page, "Print a link to the node's page instead; it holds the token")
        .excludes(ticket);
    options.node.add_options(command);
    command.on_run([&options](Output& output) { return show_status(options, output); });
}

}  // namespace emberline
