#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/crc.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/act/actuator.h"
#include "cli/act/program_runner.h"
#include "cli/act/state_folder.h"
#include "cli/commands.h"
#include "cli/operate/node_target.h"
#include "daemon/http/boot_clock.h"
#include "daemon/http/url.h"
#include "modem/wall_clock.h"

namespace emberline {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds retry_interval{1};
constexpr double day_s = 86400;

struct ActOptions {
    NodeTarget node;
    std::string topic;
    std::vector<std::string> program;
    std::string actions;
    std::string safe;
    bool once = false;
    std::optional<double> within_s;
    std::optional<double> late_s;
    double timeout_s = 30;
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

// The words may hold a secret, and need not be text.
std::string fingerprint(const std::vector<std::string>& words) {
    boost::crc_32_type sum;
    for (const std::string& word : words) {
        sum.process_bytes(word.c_str(), word.size() + 1);
    }
    return std::to_string(sum.checksum());
}

// Returns early if the unit gets a command, or its node stops.
void await_command(const NodeTarget& node, const std::string& after, Seconds most) {
    if (most <= retry_interval) {  // a follower that has left keeps its place at the node for a while
        std::this_thread::sleep_for(most);
        return;
    }
    boost::asio::io_context context;
    bool is_refused = false;
    start_call(
        context, node.address(), {.target = "/v1/inbox?follow&after=" + url_encoded(after)},
        [&](const ApiReply& reply) { is_refused = !reply.ok(); }, [](std::string_view) { return false; });
    context.run_for(std::chrono::ceil<std::chrono::milliseconds>(most));
    if (is_refused) {
        std::this_thread::sleep_for(retry_interval / 5);
    }
}

[[noreturn]] void run_act(const ActOptions& options, Output& output) {
    std::ignore = std::signal(SIGPIPE, SIG_IGN);
    act::Topic topic = act::Topic::declare(options.topic, options.actions, options.safe);
    topic.once = options.once;
    topic.within_s = options.within_s;
    const std::filesystem::path path = state_folder(options);
    act::StateFolder folder{path, topic.name};
    const act::ProgramRunner runner{options.program, Seconds{options.timeout_s},
                                    (std::filesystem::weakly_canonical(path) / topic.name).string()};
    std::string told;
    const auto note = [&](const std::string& words) {
        if (std::exchange(told, words) != words) {
            output.note(printable(words));
        }
    };
    note(fmt::format("Obeying the commands that begin with: {}{}{}", topic.name,
                     topic.actions.empty() ? "" : ", ", fmt::join(topic.actions, ", ")));
    const auto call = [&](const std::string& method, const std::string& target, double most_s) {
        return call_node(options.node.address(),
                         {.method = method,
                          .target = target,
                          .patience = std::chrono::ceil<std::chrono::milliseconds>(Seconds{most_s})});
    };
    const auto raise_event = [&](const std::string& text) {
        const ApiReply reply =
            call_node(options.node.address(), {.method = "POST", .target = "/v1/events", .body = text});
        if (!reply.ok()) {
            note("the node did not take the event " + in_quotes(text));
        }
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
    act::Actuator actuator{topic,
                           options.late_s,
                           folder.load(),
                           {.node = call,
                            .run =
                                [&](const act::Pending& command, const std::function<bool()>& must_stop) {
                                    return runner.run(topic.as_declared(command.request.action),
                                                      command.payload, must_stop);
                                },
                            .save = save,
                            .other_topics = [&] { return folder.others(); },
                            .now_s = [] { return Seconds{WallClock::now().time_since_epoch()}.count(); },
                            .note = note,
                            .raise_event = raise_event,
                            .boot = this_boot(),
                            .program = fingerprint(options.program)}};
    for (;;) {
        try {
            const Seconds wait{actuator.step()};
            await_command(options.node, actuator.end(), wait);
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
    command.option("TOPIC", options.topic, "What this drives. A command may begin with it").required();
    command
        .option("PROGRAM", options.program,
                "It gets the action as its last argument, and the whole command as its input")
        .required();
    command.option("--actions", options.actions, "The only actions, which then need not name the topic")
        .value_name("WORD,...");
    command.option("--safe", options.safe, "The action that is obeyed at any age, and if it may have expired")
        .value_name("WORD");
    command.flag("--once", options.once,
                 "Actions are events: none is repeated or restored, and NAME=SECONDS gives start times");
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
    command.option("--timeout", options.timeout_s, "Kill a program that runs longer, and report it stuck")
        .value_name("SECONDS")
        .between(0.1, day_s);
    command.option(
        "--state", options.state,
        "The folder that all of this unit's topics share. If left out: the data folder's path + .act");
    options.node.add_options(command);
    command.on_run([&options](Output& output) -> ExitCode { run_act(options, output); });
}

}  // namespace emberline
