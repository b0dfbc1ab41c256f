#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "bundle/private_files.h"
#include "cli/bridge/bridge_session.h"
#include "cli/bridge/broker_visit.h"
#include "cli/bridge/cot_feed.h"
#include "cli/commands.h"
#include "cli/operate/node_target.h"
#include "modem/wall_clock.h"
#include "table/text.h"

namespace emberline {
namespace {

constexpr std::uint16_t plain_port = 1883;
constexpr std::uint16_t tls_port = 8883;
constexpr std::chrono::seconds reconnect_interval{1};
constexpr std::chrono::seconds visit_interval{5};  // to the broker, while the node is down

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
    std::optional<std::string> cot;
    std::string interface;
    int cot_interval_s = 10;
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

// A retry key that is no UUID holds at one console, so two bridges must never take commands from one topic.
Topics topics_of(const BridgeOptions& options, std::uint64_t node, const std::string& mesh) {
    return {.root = fmt::format("{}/{}", options.topic, node), .mesh = mesh};
}

BridgePlan plan_of(const BridgeOptions& options, const Broker& broker, const CursorFile& file) {
    const nlohmann::json status = options.node.ask("GET", "/v1/status");
    const std::string mesh = status.at("mesh");
    const LogIndex first = status.at("first_index");
    if (options.commands && status.at("role") != "console") {
        throw InputError("only a console takes commands, and this node is a relay");
    }
    OwnCursor cursor = file.cursor().value_or(OwnCursor{.mesh = mesh});
    if (cursor.mesh != mesh) {
        throw InputError(fmt::format("{} is for mesh {}, and this node is in mesh {}; give another --cursor",
                                     options.cursor.string(), printable(cursor.mesh), mesh));
    }
    const LogIndex from = cursor.has_started_over ? first : options.from.value_or(first);
    // A node that starts at the present learns its first index only as it catches up.
    if (cursor.taken.index == 0) {
        cursor.taken = {.index = from - 1};
    }
    if (cursor.taken.index + 1 < first) {
        throw CommandFailure(ExitCode::negative,
                             fmt::format("this node was started at index {0}, and has no entry {1}; to go on "
                                         "from {0} and leave a gap, "
                                         "remove {2} and give no earlier --from",
                                         first, cursor.taken.index + 1, options.cursor.string()));
    }
    cursor.node = status.at("node");
    return {.node = options.node.address(),
            .broker = broker,
            .topics = topics_of(options, cursor.node, mesh),
            .cursor = cursor,
            .first_index = std::max(first, from),
            .nodes_first_index = first,
            .takes_commands = options.commands,
            .slowdown = slowdown_in(status)};
}

void announce(const BridgePlan& plan, LogIndex from, Output& output) {
    const std::string topic = printable(plan.topics.root);
    try {
        output.result(
            {{"topic", plan.topics.root}, {"from", from}, {"commands", plan.takes_commands}},
            fmt::format("Publishing the log to {}/log, from index {}.{}", topic, from,
                        plan.takes_commands ? fmt::format(" Taking commands from {}/commands.", topic) : ""));
    } catch (const std::system_error& error) {
        output.note(error.what());  // the work goes on, though nobody reads of it
    }
}

// Whatever else is wrong at the broker comes up again once the node is back.
void correct_status(const Broker& broker, const Topics& topics, std::optional<WallTime>& broker_missed) {
    try {
        visit_broker(broker, topics, Visit::correct_status);
    } catch (const BrokerAway&) {
        broker_missed = WallClock::now();
    } catch (const CommandFailure&) {
        return;
    }
}

// False if the node or the broker is out of reach; `trouble` then says which.
bool attempt(const std::function<void()>& work, std::string& trouble) {
    try {
        work();
        return true;
    } catch (const CommandFailure& failure) {
        if (failure.code() != ExitCode::unreachable) {
            throw;
        }
        trouble = failure.what();
        return false;
    }
}

[[noreturn]] void run_cot_feed(const BridgeOptions& options, Output& output) {
    const std::chrono::seconds interval{options.cot_interval_s};
    CotFeed feed{options.cot.value(), options.interface, interval, output};
    for (std::string told;; std::this_thread::sleep_for(told.empty() ? interval : reconnect_interval)) {
        std::string trouble;
        attempt([&] { feed.send_table(options.node); }, trouble);
        if (std::exchange(told, trouble) != trouble && !told.empty()) {
            output.note(printable(told) + "; trying again");
        }
    }
}

[[noreturn]] void run_bridge(const BridgeOptions& options, Output& output) {
    if (options.cot) {
        run_cot_feed(options, output);
    }
    if (options.broker.empty() || options.cursor.empty()) {
        throw InputError(options.broker.empty() ? "BROKER or --cot is required" : "--cursor is required");
    }
    if (options.topic.empty() || options.topic.find_first_of("+#$") != std::string::npos) {
        throw InputError("--topic must be a name without +, # or $");
    }
    if (options.from == 0) {
        throw InputError("--from is 1 at least");
    }
    std::signal(SIGPIPE, SIG_IGN);
    const Broker broker = broker_of(options);
    options.node.require_as_lasting(absolute(options.cursor).parent_path(), "the bridge's cursor");
    BridgeDisk disk{absolute(options.cursor).parent_path(),
                    [&](std::string_view words) { output.note(printable(words)); }};
    CursorFile file{options.cursor, disk};
    if (file.is_damaged()) {
        output.note(printable(options.cursor.string()) + " is damaged, so the log is published again");
    }
    ToldAnswers answers{.open = {open_commands_path(options.cursor), disk}};
    std::optional<WallTime> broker_missed;
    WallTime next_visit = WallClock::now();
    for (std::string told;; std::this_thread::sleep_for(reconnect_interval)) {
        std::string trouble;
        BridgePlan plan;
        if (attempt([&] { plan = plan_of(options, broker, file); }, trouble)) {
            bool was_ready = false;
            const auto on_ready = [&](LogIndex from) {
                was_ready = true;
                told.clear();
                announce(plan, from, output);
            };
            const auto run_session = [&] {
                try {
                    BridgeSession{plan, file, answers, on_ready}.run();
                } catch (const BrokerAway&) {
                    broker_missed = WallClock::now();
                    throw;
                }
            };
            plan.broker_missed = broker_missed;
            attempt(run_session, trouble);
            if (std::string same; !was_ready && plan.takes_commands) {
                attempt([&] { require_own_client_ids(broker, plan.topics); }, same);
            }
        } else if (const auto& cursor = file.cursor();
                   cursor && cursor->node != 0 && WallClock::now() >= next_visit) {
            correct_status(broker, topics_of(options, cursor->node, cursor->mesh), broker_missed);
            next_visit = WallClock::now() + visit_interval;
        }
        if (std::exchange(told, trouble) != trouble) {
            output.note(printable(told) + "; trying again");
        }
    }
}

}  // namespace

void add_bridge_command(Command program) {
    Command command = program.subcommand(
        {"bridge", "Publish the log to an MQTT broker and take commands from it, or show the units in TAK.",
         "emberline bridge 127.0.0.1:1883 --cursor bridge.json --data data/1\n"
         "emberline bridge --cot udp:239.2.3.1:6969 --data data/1"});
    auto& options = command.state<BridgeOptions>();
    const Option broker = command.option("BROKER", options.broker, "HOST or HOST:PORT; it must speak MQTT 5");
    command.option("--cursor", options.cursor, "Where to keep the last index published; a broker needs it");
    command.option("--topic", options.topic, "Topics are TOPIC/NODE/log and so on");
    command.option("--from", options.from, "Where a new cursor begins").value_name("INDEX");
    const Option commands =
        command.flag("--commands", options.commands, "Submit what is published to TOPIC/NODE/commands");
    const Option user = command.option("--user", options.user, "The name to give the broker");
    command.option("--password-file", options.password_file, "A file that holds its password").needs(user);
    command.option("--ca-file", options.ca_file,
                   "Use TLS, and trust the authorities in this PEM file. Needed for another machine");
    const Option cot = command
                           .option("--cot", options.cot,
                                   "In place of a broker: send the units as Cursor-on-Target, unencrypted, "
                                   "to udp:HOST:PORT or -")
                           .value_name("WHERE")
                           .excludes(broker)
                           .excludes(commands);
    command.option("--cot-interval", options.cot_interval_s, "The pause after each table of units")
        .value_name("SECONDS")
        .between(1, 3600)
        .needs(cot);
    command
        .option("--interface", options.interface,
                "The network for --cot; a group needs it if there are several")
        .value_name("NAME")
        .needs(cot);
    options.node.add_options(command);
    command.on_run([&options](Output& output) -> ExitCode { run_bridge(options, output); });
}

}  // namespace emberline
