#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "bundle/secrets.h"
#include "cli/commands.h"
#include "cli/frame/wording.h"
#include "cli/operate/command_answer.h"
#include "core/base/short_text.h"
#include "daemon/api/command_goal.h"
#include "daemon/http/url.h"
#include "modem/wall_clock.h"

namespace emberline {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds poll_interval{200};

struct RunOptions {
    NodeTarget node;
    std::optional<std::string> name;
    std::optional<std::uint32_t> id;
    std::string tested;
    std::optional<std::string> topic;
    bool previews = false;
    bool shows = false;
    bool finishes = false;
    bool calls_off = false;
    Timeout timeout{patience_default};
    WallTime began = WallClock::now();
};

std::string step_words(const json& step) {
    return fmt::format(
        "{} {} to {}, {}", step.value("topic", ""), step.value("action", ""), step.value("to", ""),
        step.at("start_s") == 0 ? "at once" : fmt::format("after {} s", step.value("start_s", 0)));
}

std::string plan_words(const json& plan) {
    std::string words = printable(plan.value("name", "")) + ":";
    words += plan.at("fault").is_null() ? "" : " CANNOT RUN: " + plan.value("fault", "");
    for (const json& step : plan.at("steps")) {
        words += fmt::format("\n  {}: {}", step_words(step), counted(step.at("units").size(), "unit"));
    }
    return words;
}

// As hours, minutes and seconds of UTC.
std::string time_words(std::string_view lead, const json& time) {
    return time.is_null() ? "" : fmt::format("{}{}Z", lead, time.get<std::string>().substr(11, 8));
}

std::string run_words(const json& run) {
    std::string words =
        fmt::format("{}, run {} from console {}{}: {}", run.value("name", ""), run.at("id").dump(),
                    run.at("console").dump(), time_words(" at ", run.at("time")), run.value("state", ""));
    for (const char* const part : {"steps", "call_offs"}) {
        for (const json& step : run.at(part)) {
            words += fmt::format("\n  {}{}: {}", step_words(step), time_words(", from ", step.at("starts")),
                                 step.value("summary", ""));
            for (const json& unit : step.at("units")) {
                words += fmt::format("\n    {:20} {}{}{}",
                                     unit.at("name").is_null() ? "node " + unit.at("node").dump()
                                                               : printable(unit.value("name", "")),
                                     unit.value("state", ""), time_words(" by ", unit.at("done_by")),
                                     unit.at("reason").is_null() ? "" : ": " + unit.value("reason", ""));
            }
        }
    }
    return run.at("whole") == true ? words
                                   : words + "\nThis console lacks a part of the log, so there may be more.";
}

// A console that restarts has sent what it had accepted, so the run goes on without it.
json poll(const RunOptions& options, json run) {
    try {
        std::vector<json> lines = options.node.ask_lines("/v1/runs?id=" + run.at("id").dump());
        if (!lines.empty()) {
            return std::move(lines.front());
        }
    } catch (const CommandFailure&) {
        return run;
    }
    throw CommandFailure(ExitCode::negative, "a new incident has ended the run");
}

// The usual wait counts from the last start, and one that is given counts for the whole job.
ExitCode follow(const RunOptions& options, json run, int slowdown, Output& output) {
    const auto is_open = [&] { return run.at("state") == "running" || run.at("state") == "calling off"; };
    double wait_s = options.timeout.seconds(slowdown);
    if (!options.timeout.given_s && !options.calls_off) {
        wait_s += std::ranges::max(run.at("steps"), {}, [](const json& step) {
                      return step.at("start_s");
                  }).value("start_s", 0);
    }
    const std::chrono::duration<double> patience{options.shows && !options.timeout.given_s ? 0 : wait_s};
    const WallTime began = options.timeout.given_s ? options.began : WallClock::now();
    while (is_open() && WallClock::now() - began < patience) {
        output.progress((WallClock::now() - began) / patience, "sent; waiting for the units' reports");
        std::this_thread::sleep_for(poll_interval);
        run = poll(options, std::move(run));
    }
    output.result(run, run_words(run));
    if (options.shows && !options.id && run.at("whole") == false) {
        return ExitCode::undecided;  // it may not be the last
    }
    const bool has_ended = options.calls_off && run.at("can_call_off") == false;
    if (options.calls_off ? has_ended && (run.at("state") == "called off" || run.at("state") == "done")
                          : run.at("state") == "done") {
        return ExitCode::ok;
    }
    if (!is_open() && run.at("state") != "half sent") {
        return ExitCode::negative;
    }
    return ExitCode::undecided;
}

int slowdown_at(const NodeTarget& node) {
    return slowdown_in(node.ask("GET", "/v1/status"));
}

ExitCode start(const RunOptions& options, const std::string& query, Token given, Output& output) {
    const std::uint32_t id = options.id.value_or(static_cast<std::uint32_t>(fresh_number()));
    const int slowdown = slowdown_at(options.node);
    output.note(fmt::format("This is run {}.", id));
    const json run = ask_for_job(
        options.node, fmt::format("/v1/runs?{}&id={}&first_try={}", query, id, !options.id), options.timeout,
        given, fmt::format("To go on without sending a step twice, repeat this with --id {}", id));
    return follow(options, run, slowdown, output);
}

// A repeat with no id would mean whichever run is the last by then.
std::string announce(const RunOptions& options, const std::string& choice, Output& output) {
    for (const json& run : options.node.ask_lines("/v1/runs?stale&limit=2" + choice)) {
        if (run.at("test") == false || (options.finishes && (options.id || options.name))) {
            output.note(fmt::format("This is {}, run {}.", run.value("name", ""), run.at("id").dump()));
            return "It is not decided yet. To go on, repeat this with --id " + run.at("id").dump();
        }
    }
    return "It is not decided yet. Run this again.";
}

ExitCode resume(const RunOptions& options, Token given, Output& output) {
    const std::string choice = fmt::format("{}{}", options.name ? "&plan=" + url_encoded(*options.name) : "",
                                           options.id ? fmt::format("&id={}", *options.id) : "");
    const int slowdown = slowdown_at(options.node);
    if (options.shows) {
        const std::vector<json> runs = ask_for_list(options.node, "/v1/runs?limit=1" + choice);
        return !runs.empty()
                   ? follow(options, runs.front(), slowdown, output)
                   : throw CommandFailure(ExitCode::negative,
                                          "this console's log has no such run in the present incident");
    }
    const std::string target =
        fmt::format("/v1/runs/{}?{}", options.finishes ? "finish" : "call-off", choice);
    json last = ask_for_job(options.node, target, options.timeout, given, announce(options, choice, output));
    const json earlier = last.value("earlier_runs", json::array());
    last.erase("earlier_runs");
    ExitCode gravest = follow(options, last, slowdown, output);
    for (const json& run : earlier) {
        gravest = std::max(gravest, follow(options, run, slowdown, output));
    }
    return gravest;
}

ExitCode run(const RunOptions& options, Output& output) {
    const Token given = token_for_now();
    if (options.shows || options.finishes || options.calls_off) {
        return resume(options, given, output);
    }
    std::vector<json> plans = options.node.ask_lines("/v1/plans");
    std::erase_if(plans, [&](const json& plan) {
        return options.name && plan.at("name") != plain_name(*options.name);
    });
    if (plans.empty()) {
        throw InputError("this console has no such plan; see `emberline node --plans`");
    }
    if (!options.name || options.previews) {
        for (const json& plan : plans) {
            output.result(plan, plan_words(plan));
        }
        const auto is_sound = [](const json& plan) { return plan.at("fault").is_null(); };
        return std::ranges::all_of(plans, is_sound) ? ExitCode::ok : ExitCode::bad_input;
    }
    if (plans.front().at("fault").is_null()) {
        output.note(plan_words(plans.front()));
    }
    return start(
        options,
        fmt::format("plan={}&expect={}", url_encoded(*options.name), plans.front().value("checksum", "")),
        given, output);
}

}  // namespace

void add_test_command(Command program) {
    Command command =
        program.subcommand({"test", "Run the silent test of gates and sirens, and table the results.",
                            "emberline test --to zone:north"});
    auto& options = command.state<RunOptions>();
    command.option("--to", options.tested, "The units and zones").value_name("UNIT|zone:NAME,...").required();
    command.option("--topic", options.topic, "Test this, in place of gate and siren").value_name("WORD");
    command.option("--id", options.id, "Go on with this test").value_name("RUN");
    options.timeout.add_option(command).between(0, patience_max.count());
    options.node.add_options(command);
    command.on_run([&options](Output& output) {
        const std::string topic = options.topic ? "&topic=" + url_encoded(*options.topic) : "";
        return start(options, "test=" + url_encoded(options.tested) + topic, token_for_now(), output);
    });
}

void add_run_command(Command program) {
    Command command = program.subcommand({"run", "Send all the steps of a plan, and show each at each unit.",
                                          "emberline run evacuate-east\n"
                                          "emberline run evacuate-east --call-off"});
    auto& options = command.state<RunOptions>();
    command.option("PLAN", options.name, "Its name. With none, the plans are only listed");
    const Option preview = command.flag("--preview", options.previews, "Only show what it would send");
    const Option show =
        command.flag("--show", options.shows, "Show its last run, from whichever console").excludes(preview);
    const Option finish = command.flag("--finish", options.finishes, "Send the steps that its last run lacks")
                              .excludes(preview)
                              .excludes(show);
    command
        .flag("--call-off", options.calls_off,
              "Stop the sirens of that run and its plan's earlier ones, and drop their steps that still wait")
        .excludes(preview)
        .excludes(show)
        .excludes(finish);
    command.option("--id", options.id, "Mean this run. A repeat with it starts none, and sends no step twice")
        .value_name("RUN");
    options.timeout.add_option(command).between(0, patience_max.count());
    options.node.add_options(command);
    command.on_run([&options](Output& output) { return run(options, output); });
}

}  // namespace emberline
