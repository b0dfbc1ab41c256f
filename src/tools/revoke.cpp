#include "tools/revoke.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>

#include "bundle/secrets.h"
#include "cli/frame/wording.h"
#include "core/service/roster/open_change.h"
#include "field/provision.h"
#include "field/unfinished_note.h"
#include "table/text.h"
#include "tools/commands.h"
#include "tools/field_check.h"
#include "tools/incident_reader.h"

namespace emberline {
namespace {

struct RevokeOptions {
    std::vector<std::string> units;
    bool new_key = false;
    bool update_register = false;
    bool despite_gap = false;
    // A thousand units take two minutes to answer the census, and may be called twice.
    OrderDeskOptions desk{.timeout = {std::chrono::minutes{10}}};
};

std::vector<NodeId> ids_of(const RevokeOptions& options, const Register& known, const MeshRecords& records) {
    std::vector<NodeId> ids;
    for (const std::string& unit : options.units) {
        const std::optional<std::uint16_t> id = parse_number<std::uint16_t>(unit);
        if (!id && lacks_earlier_names(records, known)) {
            throw InputError(
                fmt::format("this register may be an old copy, in which {} is another unit: give an id",
                            in_quotes(unit)));
        }
        if (const std::optional<std::string> fault = minus_sign_fault(unit)) {
            throw InputError("cannot revoke " + *fault);
        }
        if (!id && is_name_moving(unit, records, known)) {
            throw InputError(
                fmt::format("a change that is not yet in force at this console takes the name {} from its "
                            "unit: give an id",
                            in_quotes(unit)));
        }
        const std::vector<NodeId> meant = id ? std::vector{NodeId{*id}} : known.called(unit);
        if (meant.size() > 1) {
            throw InputError(
                fmt::format("nodes {} are all called {}: give an id", listed(meant), in_quotes(unit)));
        }
        if (meant.empty() || !known.roles.contains(meant.front())) {
            throw InputError(
                fmt::format("this mesh has no node {}. If the register is an old copy, run `provision` with "
                            "the whole roster first",
                            printable(unit)));
        }
        ids.push_back(meant.front());
    }
    return ids;
}

bool has_order(const AdminHistory& history, const std::string& name) {
    return std::ranges::any_of(
        history.orders, [&](const Bytes& order) { return key_to_hex(name_of_admin_record(order)) == name; });
}

// Nodes take only a key with a greater number than theirs.
bool is_newest_key_too_low(const AdminHistory& history, const OrderDesk& desk) {
    return desk.status().at("orders").at("key") >= newest_key(history) && !desk.uses_newest_key(history);
}

// As after `go-on` without the only nodes that had it. Its pages are gone, so it takes a new key.
bool has_lost_key(const AdminHistory& history, const nlohmann::json& status) {
    const nlohmann::json& orders = status.at("orders");
    return history.pages.empty() && status.at("caught_up") == true && orders.at("next_key").is_null() &&
           orders.at("key") < newest_key(history);
}

// Signs what is asked for, unless a run that did not see it through has. Gives the register as it was saved.
Register sign(const RevokeOptions& options, const OrderDesk& desk, const std::vector<NodeId>& nodes) {
    const RegisterLock lock{options.desk.folder};
    Register known = lock.read();
    desk.inform(known, desk.records());

    const UnfinishedNote unfinished{options.desk.folder, "revoke"};
    const nlohmann::json note = unfinished.read();
    const bool is_repeat = has_order(known.history, note.value("order", ""));
    std::set<NodeId> begun = is_repeat ? note.at("units").get<std::set<NodeId>>() : std::set<NodeId>{};
    // The original folder may have given those new bundles.
    if (unfinished.is_copy()) {
        std::erase_if(begun, [&](NodeId node) { return known.history.revoked.contains(node); });
    }
    UnitChange change{.salt = fresh_number()};
    std::ranges::copy_if(nodes, std::back_inserter(change.revoked),
                         [&](NodeId node) { return begun.insert(node).second; });
    // A key that was begun before more units were registered has no wraps for those.
    const bool has_begun_key = is_repeat && note.value("new_key_for", std::size_t{0}) == known.roles.size();
    change.new_key = (options.new_key && !has_begun_key) || has_lost_key(known.history, desk.status()) ||
                     is_newest_key_too_low(known.history, desk) || !known.history.displaced.empty() ||
                     (known.history.pages.empty() && !desk.status().at("orders").at("displaced").empty());
    if (change.new_key || !change.revoked.empty()) {
        order_change(change, known.authority, known.roles, known.history);
        while (is_newest_key_too_low(known.history, desk)) {
            order_change({.new_key = true, .salt = fresh_number()}, known.authority, known.roles,
                         known.history);
        }
        // It counts only once the register has its order.
        unfinished.write({{"order", key_to_hex(name_of_admin_record(known.history.orders.back()))},
                          {"units", begun},
                          {"new_key_for", options.new_key || has_begun_key ? known.roles.size() : 0}});
        lock.write(known);
    }
    return known;
}

// Without the ids that are only retired.
std::vector<NodeId> revoked_ids(const AdminHistory& history) {
    std::vector<NodeId> ids;
    std::ranges::set_intersection(history.revoked, revoked_after(history, 0), std::back_inserter(ids));
    return ids;
}

std::string describe_done(const RevokeOptions& options, const AdminHistory& history) {
    if (history.keys.empty()) {
        return "Nothing to do: no unit has been revoked. Name the ids of those to take out.";
    }
    const std::vector<NodeId> revoked = revoked_ids(history);
    return fmt::format(
        "{}The mesh has taken {}, and uses key {}. Units that are off or out of reach follow when they "
        "return.\n"
        "Back up {} again.",
        revoked.empty()
            ? ""
            : fmt::format("Revoked: {}. To use an id again, write its bundle with `provision --replace`.\n",
                          listed(revoked)),
        counted(history.orders.size(), "order"), newest_key(history),
        printable((options.desk.folder / register_file).string()));
}

std::string describe_unfinished(const AdminHistory& history, const nlohmann::json& status,
                                const std::string& obstacle) {
    const bool is_in_force = status.at("orders").at("count") == history.orders.size();
    return fmt::format("{} {}\nRun this again to see it through, here or at any other console.",
                       is_in_force ? "The revoked can no longer command, but the key has not changed yet."
                                   : "The order is signed, but not yet in force.",
                       obstacle.empty() ? printable(status.value("summary", "")) : obstacle);
}

std::string describe_reissued(const std::vector<NodeId>& nodes) {
    return fmt::format(
        "The revocation that was begun earlier is finished. But {} has had a new bundle since, WHICH STILL "
        "WORKS.\n"
        "If the unit with the new bundle is lost too, run this again. If not, nothing is left to do.",
        listed(nodes));
}

std::string describe_still_in(const std::vector<NodeId>& nodes) {
    return fmt::format(
        "No order is left open. But the replacement of node {} has not been on the air, so the old one is "
        "STILL IN.\n"
        "If that is lost, name it here, and then run `provision --replace` again. If not, nothing is left to "
        "do.",
        listed(nodes));
}

std::string describe_update(const AdminHistory& history) {
    std::string words = fmt::format(
        "The register has the mesh's {}, and all units and names that the log has.\n"
        "It LACKS any unit or spare that only the lost register knew, and that has not been on yet. Run this "
        "again once such a unit is on, or give it a new bundle.",
        counted(history.confirmed, "order"));
    if (const std::set<NodeId> again = voided_after(history, history.confirmed); !again.empty()) {
        words += fmt::format(
            "\nThe mesh lacks this register's order against {}, so those are STILL IN. Run `revoke` with "
            "no id "
            "to shut them out.",
            listed(std::vector<NodeId>{again.begin(), again.end()}));
    } else if (!history.pages.empty()) {
        words += "\nThen run `revoke` with no id: the last change of key is not finished.";
    }
    return words;
}

// Until the console has every record that the mesh had at `since`. Its `caught_up` speaks only of its start,
// and a cut takes a while to show as a pause. False if time runs out.
bool await_records(std::chrono::steady_clock::time_point since, OrderDesk& desk, Output& output) {
    auto asked = since;  // the next status is no older
    const auto has_them = [&] {
        const std::chrono::duration<double> passed =
            std::exchange(asked, std::chrono::steady_clock::now()) - since;
        desk.renew_evidence();
        const nlohmann::json& age = desk.status().at("evidence_age_s");
        return desk.status().at("caught_up") == true && !age.is_null() &&
               age.get<double>() < passed.count() && desk.records().is_whole;
    };
    return desk.wait_until(has_them, output);
}

ExitCode update_register(const RevokeOptions& options, Output& output) {
    const auto began = std::chrono::steady_clock::now();
    OrderDesk desk{options.desk};
    const bool is_fresh = desk.status().at("caught_up") == true && await_records(began, desk, output);
    const RegisterLock lock{options.desk.folder};
    Register known = lock.read();
    const MeshRecords records = desk.records();
    const std::vector<Bytes>& orders = records.orders;
    const auto key = desk.status().at("orders").at("key").get<KeyNumber>();
    if (desk.status().at("caught_up") == false || !records.is_whole || orders.size() < key) {
        throw InputError(
            "that node may not have all the orders yet: wait until it has caught up, or ask another");
    }
    const auto count = static_cast<AdminNumber>(orders.size());
    std::string words;
    if (std::ranges::mismatch(orders, known.history.orders).in1 != orders.end()) {
        const bool had_untaken =
            std::ranges::mismatch(orders, known.history.orders).in2 != known.history.orders.end();
        restore_orders(orders, key, known.authority, known.roles, known.history, fresh_number());
        words = had_untaken ? "\nThe mesh never took this copy's last orders. Repeat any --rename or "
                              "--retire that did not end well."
                            : "";
    }
    if (ends_in_half_a_change(known.history.orders)) {
        words += "\nThe last --rename was cut short, and none of it is in force. Run it again.";
    }
    desk.inform(known, records);
    for (const std::filesystem::path& moved : set_untaken_bundles_aside(known, options.desk.folder)) {
        words += fmt::format(
            "\nMoved to {}: a bundle whose order the mesh has not taken. Start no unit that has it. If the "
            "unit that it was to replace is lost, run `provision --replace` again.",
            printable(moved.string()));
    }
    // A new unit must get the key that the mesh has, though `go-on` has given up a later one.
    known.history.confirmed = std::min(known.history.confirmed, count);
    recall_key(key, known.authority, known.history);
    lock.write(known);
    if (!is_fresh) {
        throw CommandFailure(
            ExitCode::undecided,
            fmt::format(
                "The register has what this node knows, but MAY LACK later orders, since the node has had no "
                "fresh word from the mesh.{}\nRun this again with a longer --timeout, or at another node",
                words));
    }
    // A new console may have brought it more.
    known.history.confirmed = count;
    output.result({{"orders", known.history.confirmed}, {"revoked", revoked_ids(known.history)}},
                  describe_update(known.history) + words);
    return ExitCode::ok;
}

// A seat may still be the replaced unit's, which the new key silences. Its replacement takes it only while
// on.
std::string obstacle_of_seats(const OrderDesk& desk, const std::set<NodeId>& answering) {
    const auto voters = desk.status().at("voters").get<std::vector<NodeId>>();
    const auto missing = desk.status().at("voters_missing").get<std::set<NodeId>>();
    auto absent = desk.status().at("orders").at("displaced").get<std::set<NodeId>>();
    std::erase_if(absent,
                  [&](NodeId id) { return std::ranges::count(voters, id) == 0 || answering.contains(id); });
    const auto stays = [&](NodeId id) { return !missing.contains(id) && !absent.contains(id); };
    if (absent.empty() || 2 * std::ranges::count_if(voters, stays) > std::ssize(voters)) {
        return {};
    }
    return fmt::format(
        "A new key would stop the order, since the replacements of {} do not answer. Switch them on, and "
        "keep "
        "them on until each is a voter.",
        listed(std::vector<NodeId>{absent.begin(), absent.end()}));
}

// The change of key silences whoever has no wrap, and takes their copies of the log with them. Gives what is
// in its way, in words, or nothing.
std::string prepare_key(const RevokeOptions& options, OrderDesk& desk, Output& output) {
    // A replacement that has just started can miss a call.
    constexpr int calls_max = 3;
    std::set<NodeId> answering;
    for (int call = 0; call == 0 || (call < calls_max && !obstacle_of_seats(desk, answering).empty());
         ++call) {
        std::optional<std::set<NodeId>> answered = call_roll(options.desk, desk, output);
        if (!answered) {
            return "The census of the units has not ended, and needs a longer --timeout.";
        }
        answering.merge(*answered);
    }
    std::set<NodeId> units = listed_units(options.desk, desk);
    for (const nlohmann::json& row : options.desk.node.ask_lines("/v1/nodes?stale=true")) {
        if (!row.at("heard_age_s").is_null()) {
            units.insert(row.at("node").get<NodeId>());
        }
    }
    Register known;
    {
        const RegisterLock lock{options.desk.folder};
        known = lock.read();
        if (const std::vector<NodeId> strangers = note_strangers(units, known); !strangers.empty()) {
            order_change({.new_key = true, .salt = fresh_number()}, known.authority, known.roles,
                         known.history);
            lock.write(known);
            output.note(fmt::format("This register is an old copy, which lacks {}. They get the new key too.",
                                    listed(strangers)));
        }
    }
    if (!options.despite_gap && !voided_after(known.history, desk.status().at("orders").at("key")).empty() &&
        !read_whole_log(options.desk, desk, output)) {
        if (desk.status().at("entries_missing") == 0) {
            return "Reading this console's log needs a longer --timeout, or --despite-gap.";
        }
        return "This console lacks some of the log's entries, and those that only the revoked hold would be "
               "lost. Use another console, or add --despite-gap.";
    }
    return obstacle_of_seats(desk, answering);
}

// While the console has the whole log, shutting others out cannot take the last copy of an entry.
void await_whole_log(OrderDesk& desk, Output& output) {
    const auto is_whole = [&desk] { return desk.status().at("entries_missing") == 0; };
    if (!is_whole()) {
        output.note(
            "Waiting for this console to fill a gap in its log. If there is no time, add --despite-gap.");
    }
    if (!desk.wait_until(is_whole, output)) {
        throw CommandFailure(ExitCode::undecided,
                             fmt::format("Nothing was signed. This console lacks {} of the log's entries, "
                                         "and those that only the revoked "
                                         "hold would be lost. Use another console, or add --despite-gap",
                                         desk.status().at("entries_missing").dump()));
    }
}

// Sees the history's orders through, and its key. False if time runs out, and `obstacle` may then say why.
bool carry_out(const RevokeOptions& options, OrderDesk& desk, AdminHistory& history, std::string& obstacle,
               Output& output) {
    if (!desk.see_through(history, false, output)) {
        return false;
    }
    if (desk.uses_newest_key(history)) {
        return true;
    }
    obstacle = prepare_key(options, desk, output);
    if (obstacle.empty() && desk.see_through(history, true, output)) {
        return true;
    }
    if (desk.status().at("voters").size() == 2 && !desk.status().at("orders").at("displaced").empty()) {
        obstacle += (obstacle.empty() ? "" : " ");
        obstacle +=
            "In a mesh of two, a replaced voter keeps its seat: switch it off, and run `emberline go-on`.";
    }
    return false;
}

void confirm(const AdminHistory& carried_out, const RegisterLock& lock) {
    if (Register known = lock.read(); known.history.orders == carried_out.orders) {
        confirm_orders(known.history);
        lock.write(known);
    }
}

void forget_begun(const AdminHistory& carried_out, const std::filesystem::path& folder) {
    if (const UnfinishedNote unfinished{folder, "revoke"};
        has_order(carried_out, unfinished.read().value("order", ""))) {
        unfinished.remove();
    }
}

// A thief may have given any of these before the revocation. Adds them to `result`, and gives them in words.
std::string list_legacy(const RevokeOptions& options, const Register& known, const std::vector<NodeId>& nodes,
                        nlohmann::json& result, Output& output) {
    constexpr std::size_t lines_max = 20;
    std::set<NodeId> consoles{nodes.begin(), nodes.end()};
    std::erase_if(consoles, [&](NodeId id) { return known.roles.at(id) != Role::console; });
    if (consoles.empty()) {
        return {};
    }
    const std::string doubt =
        "\nThis console cannot list all that the revoked have left in force: look at `nodes` and `sector "
        "list`.";
    try {
        IncidentReader reader{options.desk.node, output};
        reader.read_on(output);
        InForce in_force = reader.in_force();
        in_force.narrow_to(std::move(consoles));
        result["left_in_force"] = in_force.document();
        const std::string lines = boost::trim_right_copy(in_force.in_words(lines_max));
        return (lines.empty() ? ""
                              : "\nThe revoked gave these, which are STILL IN FORCE, but for timed commands "
                                "that are not safe. Check each:\n" +
                                    lines) +
               (reader.is_whole() ? "" : doubt);
    } catch (const CommandFailure& failure) {
        return fmt::format("{} {}", doubt, printable(failure.what()));
    }
}

ExitCode revoke(const RevokeOptions& options, Output& output) {
    const auto began = std::chrono::steady_clock::now();
    OrderDesk desk{options.desk};
    const MeshRecords records = desk.records();
    Register informed = desk.known();
    desk.inform(informed, records);
    const std::vector<NodeId> nodes = ids_of(options, informed, records);
    desk.require_carrier(nodes);
    if (!nodes.empty() && !options.despite_gap) {
        await_whole_log(desk, output);
    }
    Register at_signing = sign(options, desk, nodes);
    AdminHistory history = at_signing.history;
    std::set<NodeId> others = voided_after(history, desk.status().at("orders").at("count"));
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(nodes, node) > 0; });
    if (!nodes.empty() && !others.empty()) {
        output.note(fmt::format("Orders count in sequence, so this also ends the old bundles of {}.",
                                listed(std::vector<NodeId>{others.begin(), others.end()})));
    }
    std::string obstacle;
    bool is_through = carry_out(options, desk, history, obstacle, output);
    // Only the mesh's records tell who has been replaced, and this console may have lacked some.
    if (is_through && nodes.empty()) {
        if (!await_records(began, desk, output)) {
            throw CommandFailure(ExitCode::undecided,
                                 "This console may lack the mesh's latest records, so a replaced unit may be "
                                 "STILL IN. Run this again with a longer --timeout, or at another console");
        }
        at_signing = sign(options, desk, nodes);
        history = at_signing.history;
        is_through = carry_out(options, desk, history, obstacle, output);
    }
    const bool has_stopped =
        is_through && !history.keys.empty() && !await_records(std::chrono::steady_clock::now(), desk, output);
    // Nobody can tell whether these are named for the old unit's sake, or the new one's.
    std::vector<NodeId> reissued = nodes;
    std::erase_if(reissued, [&](NodeId node) { return at_signing.history.revoked.contains(node); });
    // Nor whether a unit with a spare is in use, or stolen.
    const std::vector<NodeId> still_in = nodes.empty() && !options.new_key
                                             ? units_with_spares(desk.records(), at_signing)
                                             : std::vector<NodeId>{};
    const bool done = is_through && !has_stopped && reissued.empty() && still_in.empty();

    nlohmann::json result{{"done", done},
                          {"revoked", revoked_ids(history)},
                          {"orders", history.orders.size()},
                          {"orders_in_force", desk.status().at("orders").at("count")},
                          {"key", desk.status().at("orders").at("key")}};
    const std::string legacy = is_through ? list_legacy(options, at_signing, nodes, result, output) : "";

    const RegisterLock lock{options.desk.folder};
    if (is_through) {
        confirm(history, lock);
    }
    const std::string doubt = reissued.empty() ? describe_still_in(still_in) : describe_reissued(reissued);
    const std::string stop = "The key has changed, but the order has not been seen to work since. " +
                             printable(desk.status().value("summary", ""));
    const std::string fault = has_stopped ? stop : doubt;
    const std::string words = done ? describe_done(options, history) : fault;
    output.result(result,
                  is_through ? words + legacy : describe_unfinished(history, desk.status(), obstacle));
    if (!is_through || has_stopped) {
        return ExitCode::undecided;
    }
    forget_begun(history, options.desk.folder);
    return done ? ExitCode::ok : ExitCode::negative;
}

}  // namespace

std::string shut_out_former_units(const OrderDeskOptions& options, OrderDesk& desk, Output& output) {
    const RevokeOptions of_nobody{.desk = options};
    AdminHistory history = sign(of_nobody, desk, {}).history;
    std::string obstacle;
    if (!carry_out(of_nobody, desk, history, obstacle, output)) {
        return obstacle.empty() ? "That needs a longer --timeout." : obstacle;
    }
    const RegisterLock lock{options.folder};
    confirm(history, lock);
    forget_begun(history, options.folder);
    return {};
}

void add_revoke_command(Command program) {
    Command command = program.subcommand(
        {"revoke", "Shut lost or stolen units out over the air, and change the mesh's key.",
         "emberline revoke 214 --register bundles --data data/3"});
    auto& options = command.state<RevokeOptions>();
    const Option ids = command.option(
        "UNIT", options.units,
        "Ids or names; with none, it shuts out replaced and retired units, and sends open orders");
    const Option new_key =
        command.flag("--new-key", options.new_key, "Change the key even if nobody is revoked");
    command
        .flag("--update-register", options.update_register,
              "Only bring an old copy of the register up to the mesh's orders")
        .excludes(ids)
        .excludes(new_key);
    command.flag("--despite-gap", options.despite_gap, "Do not make sure that the console has the whole log");
    options.desk.add_options(command);
    command.on_run([&options](Output& output) {
        return options.update_register ? update_register(options, output) : revoke(options, output);
    });
}

}  // namespace emberline
