#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "bundle/private_files.h"
#include "cli/bridge/bridge_session.h"
#include "cli/commands.h"
#include "cli/operate/node_target.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint16_t plain_port = 1883;
constexpr std::uint16_t tls_port = 8883;
constexpr std::chrono::seconds reconnect_interval{1};

struct BridgeOptions {
    NodeTarget node;
    std::string broker;
    std::filesystem::path cursor;
    std::string topic = "emberline";
    std::optional<LogIndex> from;
    bool commands = false;
    std::optional<std::string> user;
    std::optional<std::filesystem::path> password_file;
    std::optional<std::filesystem::path> ca_file;
};

Broker broker_of(const BridgeOptions& options) {
    const std::optional<HostPort> place =
        parse_host_port(options.broker, options.ca_file ? tls_port : plain_port);
    if (!place) {
        throw InputError(
            fmt::format("{} is not a broker's address such as 127.0.0.1:1883", in_quotes(options.broker)));
    }
    Broker broker{.place = *place, .user = options.user, .authorities = options.ca_file};
    if (options.password_file) {
        broker.password =
            boost::trim_right_copy_if(read_small_file(*options.password_file), boost::is_any_of("\r\n"));
    }
    return broker;
}

BridgePlan plan_of(const BridgeOptions& options, const Broker& broker, const CursorFile& file) {
    const nlohmann::json status = options.node.ask("GET", "/v1/status");
    const std::string mesh = status.at("mesh");
    const LogIndex first = status.at("first_index");
    if (options.commands && status.at("role") != "console") {
        throw InputError("only a console takes commands, and this node is a relay");
    }
    if (file.cursor() && file.cursor()->mesh != mesh) {
        throw InputError(fmt::format("{} is for mesh {}, and this node is in mesh {}; give another --cursor",
                                     options.cursor.string(), printable(file.cursor()->mesh), mesh));
    }
    // A retry key holds at one console, so two bridges must never take commands from one topic.
    return {.node = options.node.address(),
            .broker = broker,
            .topic = fmt::format("{}/{}", options.topic, status.at("node").dump()),
            .cursor = file.cursor().value_or(Cursor{mesh, options.from.value_or(first) - 1}),
            .first_index = std::max(first, options.from.value_or(1)),
            .takes_commands = options.commands};
}

[[noreturn]] void run_bridge(const BridgeOptions& options, Output& output) {
    if (options.topic.empty() || options.topic.find_first_of("+#$") != std::string::npos) {
        throw InputError("--topic must be a name without +, # or $");
    }
    if (options.from == 0) {
        throw InputError("--from is 1 at least");
    }
    std::signal(SIGPIPE, SIG_IGN);
    const Broker broker = broker_of(options);
    CursorFile file{options.cursor};
    for (std::string told;;) {
        try {
            const BridgePlan plan = plan_of(options, broker, file);
            BridgeSession{
                plan, file,
                [&](const Cursor& cursor) {
                    told.clear();
                    output.result(
                        {{"topic", plan.topic},
                         {"from", cursor.index + 1},
                         {"commands", plan.takes_commands}},
                        fmt::format("Publishing the log to {0}/log, from index {1}.{2}",
                                    printable(plan.topic), cursor.index + 1,
                                    plan.takes_commands ? fmt::format(" Taking commands from {}/commands.",
                                                                      printable(plan.topic))
                                                        : ""));
                }}
                .run();
        } catch (const CommandFailure& failure) {
            if (failure.code() != ExitCode::unreachable) {
                throw;
            }
            if (std::exchange(told, failure.what()) != failure.what()) {
                output.note(printable(told) + "; trying again");
            }
            std::this_thread::sleep_for(reconnect_interval);
        }
    }
}

}  // namespace

void add_bridge_command(Command program) {
    Command command =
        program.subcommand({"bridge", "Publish the log to an MQTT broker, and take commands from it.",
                            "emberline bridge 127.0.0.1:1883 --cursor bridge.json --data data/1"});
    auto& options = command.state<BridgeOptions>();
    command.option("BROKER", options.broker, "HOST or HOST:PORT; it must speak MQTT 5").required();
    command.option("--cursor", options.cursor, "Where to keep the last index published").required();
    command.option("--topic", options.topic, "Topics are TOPIC/NODE/log and so on");
    command.option("--from", options.from, "Where a new cursor begins").value_name("INDEX");
    command.flag("--commands", options.commands, "Submit what is published to TOPIC/NODE/commands");
    const Option user = command.option("--user", options.user, "The name to give the broker");
    command.option("--password-file", options.password_file, "A file that holds its password").needs(user);
    command.option("--ca-file", options.ca_file, "Use TLS, and trust the authorities in this PEM file");
    options.node.add_options(command);
    command.on_run([&options](Output& output) -> ExitCode { run_bridge(options, output); });
}

}  // namespace emberline
