#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/act/actuator.h"
#include "cli/act/program_runner.h"
#include "cli/act/state_folder.h"
#include "cli/commands.h"
#include "cli/operate/node_target.h"
#include "core/base/short_text.h"
#include "daemon/http/boot_clock.h"
#include "daemon/http/url.h"
#include "modem/wall_clock.h"

namespace emberline {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::seconds event_patience{5};
constexpr Seconds retry_interval{1};
constexpr double day_s = 86400;
constexpr double event_timeout_s = 3600;
constexpr Seconds sensing_limit{2};  // a command waits for it
constexpr std::chrono::milliseconds sensing_gap_min{250};

struct ActOptions {
    NodeTarget node;
    std::string topic;
    std::vector<std::string> program;
    std::string actions;
    std::string safe;
    bool once = false;
    std::optional<double> within_s;
    std::optional<double> late_s;
    std::optional<double> timeout_s;
    std::optional<std::string> sense;
    std::optional<std::string> test;
    std::optional<std::filesystem::path> state;
};

// Beside the data folder, so that it outlives the emptying of that.
std::filesystem::path state_folder(const ActOptions& options) {
    if (!options.state && !options.node.is_by_data()) {
        throw InputError("give --state, since the node's data folder is not known");
    }
    std::filesystem::path folder =
        (std::filesystem::absolute(options.state.value_or(options.node.data())) / "")
            .lexically_normal()
            .parent_path();
    return options.state ? folder : folder += ".act";
}

// A path, or a line for the shell.
act::ProgramRunner runner_of(const std::string& program, const std::string& name) {
    std::error_code unreadable;
    return {std::filesystem::exists(program, unreadable)
                ? std::vector{std::filesystem::absolute(program).string()}
                : std::vector<std::string>{"/bin/sh", "-c", program},
            name};
}

// Its failure leaves the position unknown.
std::function<std::string()> sensor(const std::string& program, const std::string& name,
                                    const std::function<void(const std::string&)>& note) {
    const act::ProgramRunner runner = runner_of(program, name + " sensor");
    return [runner, note, next = std::chrono::steady_clock::now()]() mutable -> std::string {
        std::this_thread::sleep_until(next);
        std::string position = runner.ask(sensing_limit).value_or("");
        next = std::chrono::steady_clock::now() + sensing_gap_min;
        if (position.empty() || short_text_fault(position)) {
            note("the program of --sense failed, or printed no position of up to 32 bytes");
            return unknown_position;
        }
        return position;
    };
}

// Returns early if the unit gets a command, or its node stops.
void await_command(const NodeTarget& node, const act::Topic& topic, const std::string& after, Seconds most) {
    if (most <= retry_interval) {  // a follower that has left keeps its place at the node for a while
        std::this_thread::sleep_for(most);
        return;
    }
    boost::asio::io_context context;
    bool is_refused = false;
    start_call(
        context, node.address(),
        {.target = fmt::format("/v1/inbox?follow&superseded=true&serves={}&after={}",
                               url_encoded(topic.word()), url_encoded(after))},
        [&](const ApiReply& reply) { is_refused = !reply.ok(); }, [](std::string_view) { return false; });
    context.run_for(std::chrono::ceil<std::chrono::milliseconds>(most));
    if (is_refused) {
        std::this_thread::sleep_for(retry_interval / 5);
    }
}

act::Topic topic_of(const ActOptions& options) {
    act::Topic topic = act::Topic::declare(options.topic, options.actions, options.safe);
    topic.once = options.once;
    topic.within_s = options.within_s;
    topic.timeout_s = options.timeout_s.value_or(topic.timeout_s);
    if (options.once && options.sense) {
        throw InputError("--sense gives a position, and with --once there is none");
    }
    return topic;
}

[[noreturn]] void run_act(const ActOptions& options, Output& output) {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    const act::Topic topic = topic_of(options);
    const std::filesystem::path path = state_folder(options);
    options.node.require_as_lasting(path, "what this has done, and it would do that again");
    act::StateFolder folder{path, topic.name};
    const std::string name = (std::filesystem::weakly_canonical(path) / topic.name).string();
    const act::ProgramRunner runner{options.program, name};
    std::string told;
    const auto note = [&](const std::string& words) {
        if (std::exchange(told, words) != words) {
            output.note(printable(words));
        }
    };
    note("Obeying the commands of the topic " + topic.word());
    const auto call = [&](const std::string& method, const std::string& target, double most_s,
                          const LineHandler& on_line) {
        return call_node(options.node.address(),
                         {.method = method,
                          .target = target,
                          .patience = std::chrono::ceil<std::chrono::milliseconds>(Seconds{most_s})},
                         on_line);
    };
    const auto raise_event = [&](const std::string& text) {
        const ApiReply reply =
            call_node(options.node.address(),
                      {.method = "POST", .target = "/v1/events", .body = text, .patience = event_patience});
        if (!reply.ok()) {
            note("the node did not take the event " + in_quotes(text));
        }
        return reply.ok() || reply.is_refusal("invalid");
    };
    const auto save = [&](std::string_view text) {
        try {
            folder.save(text);
            return true;
        } catch (const std::system_error& error) {
            note(error.what());
            return false;
        }
    };
    const auto run = [&](const act::Pending& command, const std::function<bool()>& must_stop) {
        const bool may_last = topic.once && !command.is_safe;
        return runner.run(topic.as_declared(command.request.action), command.payload,
                          Seconds{may_last ? options.timeout_s.value_or(event_timeout_s) : topic.timeout_s},
                          must_stop);
    };
    const auto test = [&](const std::function<bool()>& must_stop) {
        return runner_of(options.test.value(), name + " test")
            .run("", "", Seconds{topic.timeout_s}, must_stop);
    };
    act::Actuator actuator{topic,
                           options.late_s,
                           folder.load(),
                           {.node = call,
                            .run = run,
                            .save = save,
                            .now_s = [] { return Seconds{WallClock::now().time_since_epoch()}.count(); },
                            .note = note,
                            .raise_event = raise_event,
                            .boot = this_boot(),
                            .sense = options.sense ? sensor(*options.sense, name, note) : nullptr,
                            .test = options.test ? std::function{test} : nullptr}};
    for (;;) {
        try {
            const Seconds wait{actuator.step()};
            await_command(options.node, topic, actuator.end(), wait);
            continue;
        } catch (const CommandFailure& failure) {
            note(failure.what() + std::string{"; trying again"});
        } catch (const InputError& error) {  // such as a token, which a node's new bundle changes
            note(error.what() + std::string{"; trying again"});
        } catch (const nlohmann::json::exception&) {
            note("the node's answer was not whole; trying again");
        }
        std::this_thread::sleep_for(retry_interval);
    }
}

}  // namespace

void add_act_command(Command program) {
    Command command = program.subcommand(
        {"act", "Run a program for this unit's newest command of a topic, and report how it went.",
         "emberline act gate --actions open,close --safe close -- /usr/local/bin/move-gate\n"
         "emberline act siren --actions sound,stop --safe stop --once -- /usr/local/bin/sound-horn"});
    auto& options = command.state<ActOptions>();
    command.option("TOPIC", options.topic, "What this drives, as in the unit's kind").required();
    command
        .option("PROGRAM", options.program,
                "It gets the action as its last argument, and the whole command as its input")
        .required();
    command.option("--actions", options.actions, "The only actions").value_name("WORD,...");
    command.option("--safe", options.safe, "The action that is obeyed at any age, and if it may have expired")
        .value_name("WORD");
    command.flag("--once", options.once,
                 "Actions are events: none is repeated or restored, and each is done once it has started");
    command
        .option("--sense", options.sense,
                "Run this every few seconds. It prints the true position, such as closed")
        .value_name("PROGRAM");
    command
        .option("--test", options.test,
                "Run this for `emberline test`. It moves nothing, and ends with 0 if all is well")
        .value_name("PROGRAM");
    command
        .option("--within", options.within_s,
                "Refuse an unsafe action that arrives later. If left out: 60, times the radio's slow-down")
        .value_name("SECONDS")
        .between(0, 365 * day_s);
    command
        .option("--late", options.late_s,
                "Refuse one that misses its start time by more. If left out: 2 with --once, else 20 times "
                "the slow-down")
        .value_name("SECONDS")
        .between(0.5, day_s);
    command
        .option("--timeout", options.timeout_s,
                "Kill a program that runs longer, as stuck. If left out: 30, or 3600 for an unsafe event")
        .value_name("SECONDS")
        .between(0.1, day_s);
    command.option("--state", options.state,
                   "The folder for its file. If left out: the data folder's path + .act");
    options.node.add_options(command);
    command.on_run([&options](Output& output) -> ExitCode { run_act(options, output); });
}

}  // namespace emberline
