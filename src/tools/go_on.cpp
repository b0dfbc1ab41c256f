#include <fmt/format.h>

#include "cli/frame/wording.h"
#include "tools/commands.h"
#include "tools/order_desk.h"

namespace emberline {
namespace {

// A node forgets the order if it restarts.
constexpr std::chrono::seconds resend_gap{2};

struct GoOnOptions {
    std::optional<ViewNumber> view;
    std::vector<NodeId> gone;
    OrderDeskOptions desk;
};

std::vector<NodeId> nodes_in(const nlohmann::json& status, const char* key) {
    return status.at(key).get<std::vector<NodeId>>();
}

std::vector<NodeId> gone_voters(const GoOnOptions& options, const nlohmann::json& status) {
    std::vector<NodeId> voters = nodes_in(status, "voters");
    std::erase_if(voters, [&](NodeId voter) { return std::ranges::count(options.gone, voter) == 0; });
    return voters;
}

ExitCode advise(const GoOnOptions& options, const nlohmann::json& status, Output& output) {
    const std::vector<NodeId> voters = nodes_in(status, "voters");
    std::vector<NodeId> gone = gone_voters(options, status);
    if (options.gone.empty() && status.at("pause").at("cause") != "consoles") {
        gone = nodes_in(status.at("pause"), "waiting_for");
    }
    const bool can_fork = 2 * gone.size() >= voters.size() || status.at("view") == 0;
    output.result(
        {{"done", false},
         {"view", status.at("view")},
         {"voters", voters},
         {"gone", gone},
         {"can_fork", can_fork}},
        fmt::format(
            "Nothing was sent. {}\nView {} has the voters {}.\n{}\n"
            "Switch on every unit that can be, and check that no other part of the field is delivering. Then "
            "add: --view {}{}",
            printable(status.value("summary", "")), status.at("view").dump(), listed(voters),
            can_fork ? "If the missing are only out of reach, or this node has lost its disk, going on "
                       "splits the log in two. "
                       "A command that only the missing knew of is lost, even if it was accepted."
                     : "Going on without a minority is safe if the others' disks are neither old nor wiped.",
            status.at("view").dump(), gone.empty() ? "" : " --gone " + joined(gone, ",")));
    return ExitCode::negative;
}

Bytes sign_for_view(const GoOnOptions& options, const Authority& authority, const nlohmann::json& status) {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    return sign_order(
        authority.signing_key(),
        GoOnOrder{.view = status.at("view"),
                  .view_name = status.at("view_name"),
                  .serial = static_cast<std::uint64_t>(now / std::chrono::milliseconds{1}) % go_on_serial_max,
                  .gone = gone_voters(options, status),
                  .stand_in = status.at("node")});
}

void check_choice(const GoOnOptions& options, const nlohmann::json& status) {
    if (status.at("view") != options.view.value()) {
        throw InputError(fmt::format("this node is in view {} by now: look again, without --view",
                                     status.at("view").dump()));
    }
    const std::vector<NodeId> voters = nodes_in(status, "voters");
    for (const NodeId node : options.gone) {
        if (std::ranges::count(voters, node) == 0 || status.at("node") == node) {
            throw InputError(fmt::format("node {} is not a missing voter; the voters are {}",
                                         fmt::underlying(node), listed(voters)));
        }
    }
}

ExitCode go_on(const GoOnOptions& options, Output& output) {
    OrderDesk desk{options.desk};
    if (desk.status().at("pause").is_null()) {
        throw InputError("this node's mesh is not paused, and needs no order to go on");
    }
    if (!options.view) {
        return advise(options, desk.status(), output);
    }
    check_choice(options, desk.status());
    std::map<ViewNumber, Bytes> orders;
    std::chrono::steady_clock::time_point resend_at;
    const auto has_gone_on = [&] {
        const nlohmann::json& status = desk.status();
        const auto view = status.at("view").get<ViewNumber>();
        if (view > options.view && gone_voters(options, status).empty()) {
            return true;
        }
        // The survivors may have had to finish an earlier change first, which keeps the gone in the next
        // view.
        if (const auto now = std::chrono::steady_clock::now(); now >= resend_at) {
            resend_at = now + resend_gap;
            desk.hand_over(
                orders.try_emplace(view, sign_for_view(options, desk.known().authority.value(), status))
                    .first->second);
        }
        return false;
    };
    const bool done = desk.wait_until(has_gone_on, output);
    const nlohmann::json& status = desk.status();
    output.result(
        {{"done", done}, {"view", status.at("view")}, {"voters", status.at("voters")}},
        done ? fmt::format(
                   "The mesh goes on, in view {}, with the voters {}. Other nodes fill the empty seats.",
                   status.at("view").dump(), listed(nodes_in(status, "voters")))
             : "The order stands, but needs every other voter to answer. " +
                   printable(status.value("summary", "")));
    return done ? ExitCode::ok : ExitCode::undecided;
}

}  // namespace

void add_go_on_command(Command program) {
    Command command = program.subcommand(
        {"go-on", "Order a mesh that has lost its quorum to go on without the voters that are gone.",
         "emberline go-on --register bundles --data data/3\n"
         "emberline go-on --register bundles --data data/3 --view 7 --gone 40,41,52"});
    auto& options = command.state<GoOnOptions>();
    command.option("--view", options.view,
                   "The view that is stuck; without this, it only says what it would do");
    command.option("--gone", options.gone, "The voters that are destroyed");
    options.desk.add_options(command);
    command.on_run([&options](Output& output) { return go_on(options, output); });
}

}  // namespace emberline
