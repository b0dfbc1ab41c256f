#include <fmt/format.h>

#include "cli/frame/wording.h"
#include "core/replica/order/watermarks.h"
#include "tools/commands.h"
#include "tools/roster_change.h"

namespace emberline {
namespace {

// A node forgets the order if it restarts.
constexpr std::chrono::seconds resend_gap{2};
// Longer than a working order goes without a pulse.
constexpr std::chrono::seconds doubt_time{60};
// Voters that run have been heard in a new view by then.
constexpr std::chrono::seconds settling_time{15};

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

// The voters that are silent, or that answer without their history. The node that is asked is never one.
std::vector<NodeId> missing_voters(const nlohmann::json& status) {
    std::vector<NodeId> missing = status.at("view") == 0 ? nodes_in(status.at("pause"), "waiting_for")
                                                         : nodes_in(status, "voters_missing");
    std::erase(missing, status.at("node").get<NodeId>());
    return missing;
}

// Whether the voters that are left, and have their disks, may fail to meet another quorum.
bool can_fork(const std::vector<NodeId>& gone, const nlohmann::json& status) {
    const std::vector<NodeId> voters = nodes_in(status, "voters");
    const std::vector<NodeId> missing = nodes_in(status, "voters_missing");
    const auto counts = [&](NodeId voter) {
        return std::ranges::count(gone, voter) + std::ranges::count(missing, voter) == 0;
    };
    return status.at("view") == 0 || 2 * std::ranges::count_if(voters, counts) <= std::ssize(voters);
}

bool waits_for_voters(const nlohmann::json& status) {
    const nlohmann::json& cause = status.at("pause").at("cause");
    return cause == "voters" || cause == "view_change";
}

ExitCode advise(const GoOnOptions& options, const nlohmann::json& status, Output& output) {
    const std::vector<NodeId> voters = nodes_in(status, "voters");
    const std::vector<NodeId> gone =
        options.gone.empty() ? missing_voters(status) : gone_voters(options, status);
    const bool is_unknown = options.gone.empty() && !waits_for_voters(status) && !can_fork(gone, status);
    const bool is_risky = is_unknown || can_fork(gone, status);
    const std::string step = fmt::format(
        "{}\nSwitch on every unit that can be, and check that no other part of the field is delivering. Then "
        "add: --view {}{}",
        is_risky
            ? "If the missing are only out of reach, or this node has lost its disk, going on splits the "
              "log in two. A command that only the missing knew of is lost, even if it was accepted."
            : "Going on without a minority is safe unless another voter's disk is an old copy.",
        status.at("view").dump(), gone.empty() ? "" : " --gone " + joined(gone, ","));
    output.result(
        {{"done", false},
         {"view", status.at("view")},
         {"voters", voters},
         {"gone", gone},
         {"can_fork", is_risky}},
        fmt::format("Nothing was sent. {}\nView {} has the voters {}.\n{}",
                    printable(status.value("summary", "")), status.at("view").dump(), listed(voters),
                    is_unknown ? "This node cannot tell yet which voters are missing. Switch a console "
                                 "on within reach of the others, and ask there in a minute."
                               : step));
    return ExitCode::negative;
}

Bytes sign_for_view(const GoOnOptions& options, const Authority& authority, const nlohmann::json& status) {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    // The order that stands may have been signed by a clock that is ahead of this one.
    const std::uint64_t serial =
        std::max(static_cast<std::uint64_t>(now / std::chrono::milliseconds{1}) % go_on_serial_max,
                 status.at("go_on_serial").get<std::uint64_t>() + 1);
    return sign_admin_record(authority.signing_key(), GoOnRecord{.view = status.at("view"),
                                                                 .view_name = status.at("view_name"),
                                                                 .serial = serial,
                                                                 .gone = gone_voters(options, status),
                                                                 .stand_in = status.at("node")});
}

// A slowed mesh takes longer.
double real_seconds(std::chrono::seconds time, const nlohmann::json& status) {
    return status.at("stamp_s").get<double>() * static_cast<double>(time / stamp_tick);
}

bool do_most_voters_answer(const nlohmann::json& status) {
    return waits_for_voters(status) && !can_fork({}, status);
}

// Whether the node knows of no working order. One that has just started, or is fetching, shows a pause too.
bool knows_order_is_stopped(const nlohmann::json& status) {
    if (waits_for_voters(status)) {
        return true;
    }
    const nlohmann::json& evidence_age = status.at("evidence_age_s");
    return (evidence_age.is_null() ? status.at("pause").at("for_s") : evidence_age) >=
           real_seconds(doubt_time, status);
}

void require_pause(const nlohmann::json& status) {
    if (status.at("pause").is_null()) {
        throw InputError("this node's mesh is not paused, and needs no order to go on");
    }
    if (status.at("halted") == true) {
        throw InputError(
            "this node has halted, so its log and its voters may not be the mesh's, and no order to go on "
            "mends that: ask a node that has not halted");
    }
    if (status.at("started_at_present") == true &&
        std::ranges::count(nodes_in(status, "voters"), status.at("node").get<NodeId>()) > 0) {
        throw InputError(
            "this voter started at the present, so it cannot vote for an order to go on: ask a node that has "
            "the whole log, and name this one too");
    }
}

void check_choice(const GoOnOptions& options, const nlohmann::json& status) {
    require_pause(status);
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
    if (gone_voters(options, status).size() == voters.size() && status.at("started_at_present") == true) {
        throw InputError(
            "this node would become the only voter, and cannot, since it started at the present: "
            "ask a node that has the whole log");
    }
    if (status.at("view") == 0 && status.at("newest_index") > status.at("inherited")) {
        throw InputError(fmt::format(
            "this node has lost its records, so going on would give up its {} entries: ask a node that has "
            "kept its disk. If none is left, stop this one, and start a successor from its log",
            status.at("newest_index").dump()));
    }
    if (can_fork(options.gone, status) && do_most_voters_answer(status)) {
        const std::vector<NodeId> missing = missing_voters(status);
        throw InputError(fmt::format(
            "most voters still answer, and going on without them could split the log; {}. Voters that "
            "were lost just now take a minute to show as missing",
            missing.empty() ? "none is missing" : "name only the missing: --gone " + joined(missing, ",")));
    }
}

ExitCode go_on(const GoOnOptions& options, Output& output) {
    OrderDesk desk{options.desk};
    require_pause(desk.status());
    if (!options.view) {
        return advise(options, desk.status(), output);
    }
    const auto may_sign = [&] {
        check_choice(options, desk.status());
        return !can_fork(options.gone, desk.status()) || knows_order_is_stopped(desk.status());
    };
    if (!desk.wait_until(may_sign, output)) {
        throw InputError("this node cannot tell that the voters are missing, so nothing was sent. " +
                         printable(desk.status().value("summary", "")));
    }
    std::map<ViewNumber, Bytes> orders;
    std::chrono::steady_clock::time_point resend_at;
    std::map<ViewNumber, std::chrono::steady_clock::time_point> seen_at;
    const auto has_settled = [&](ViewNumber view, const nlohmann::json& status) {
        const auto now = std::chrono::steady_clock::now();
        const std::chrono::duration<double> stood = now - seen_at.try_emplace(view, now).first->second;
        return stood.count() >= real_seconds(settling_time, status);
    };
    // The survivors may have had to finish an earlier change first, which keeps the gone in the next view.
    // But a later view may also be the work of those very voters, so it must prove as stuck as the first.
    const auto may_sign_again = [&](ViewNumber view, const nlohmann::json& status) {
        return !can_fork(options.gone, status) ||
               (has_settled(view, status) && !status.at("pause").is_null() &&
                knows_order_is_stopped(status) && !do_most_voters_answer(status));
    };
    const auto has_gone_on = [&] {
        const nlohmann::json& status = desk.status();
        const auto view = status.at("view").get<ViewNumber>();
        if (view > options.view && gone_voters(options, status).empty()) {
            return true;
        }
        // The order has taken effect, and has kept those of the named that returned in time to be needed.
        if (is_left_behind(*options.view, view) && status.at("pause").is_null()) {
            return has_settled(view, status);
        }
        if (view != options.view && !orders.contains(view) && !may_sign_again(view, status)) {
            return false;
        }
        if (const auto now = std::chrono::steady_clock::now(); now >= resend_at) {
            resend_at = now + resend_gap;
            desk.hand_over(orders.try_emplace(view, sign_for_view(options, desk.known().authority, status))
                               .first->second);
        }
        return false;
    };
    const bool done = desk.wait_until(has_gone_on, output);
    const std::string left = done ? restore_roster(desk, output) : "";
    const nlohmann::json& status = desk.status();
    const std::string undone =
        orders.contains(status.at("view").get<ViewNumber>())
            ? "The order stands, but needs every other voter to answer. "
            : "The order has lapsed: the mesh is in a later view, and its voters may be running. ";
    output.result(
        {{"done", done},
         {"lacks_orders", !left.empty()},
         {"view", status.at("view")},
         {"voters", status.at("voters")}},
        done ? fmt::format("The mesh goes on, in view {}, with the voters {}. Other nodes fill the empty "
                           "seats.\nA unit that was lost with the missing voters raises an alarm when it "
                           "returns, if its "
                           "log went further. Then export that log, and empty its data folder.{}",
                           status.at("view").dump(), listed(nodes_in(status, "voters")),
                           left.empty() ? "" : "\nThe mesh goes on, but " + left)
             : undone + printable(status.value("summary", "")));
    return done && left.empty() ? ExitCode::ok : ExitCode::undecided;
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
