#include <fmt/format.h>

#include "bundle/secrets.h"
#include "cli/frame/wording.h"
#include "core/service/admin/key_wrap.h"
#include "field/provision.h"
#include "field/unfinished_note.h"
#include "table/text.h"
#include "tools/commands.h"
#include "tools/field_check.h"

namespace emberline {
namespace {

struct RevokeOptions {
    std::vector<std::string> units;
    bool new_key = false;
    bool update_register = false;
    bool despite_gap = false;
    // A thousand units take two minutes to answer the census, and may be called twice.
    OrderDeskOptions desk{.timeout_s = 600};
};

// A second register that signs on from an earlier order would leave its change out of force for good.
void require_current_register(const AdminHistory& history, const nlohmann::json& orders) {
    const auto count = orders.at("count").get<std::size_t>();
    if (count > history.orders.size() ||
        (count > 0 && orders.at("last") != key_to_hex(name_of_admin_record(history.orders[count - 1])))) {
        throw InputError(
            fmt::format("the mesh's order {} is not in this register, which is an old copy: use the {} that "
                        "signed it, or if that is lost, --update-register",
                        count, register_file));
    }
}

std::vector<NodeId> ids_of(const RevokeOptions& options, const Register& known,
                           const nlohmann::json& status) {
    const bool may_have_old_names = known.is_copy || known.may_lack_revisions ||
                                    status.value("roster_revision", 0U) > known.names.revision;
    std::vector<NodeId> ids;
    for (const std::string& unit : options.units) {
        const std::optional<std::uint16_t> id = parse_number<std::uint16_t>(unit);
        if (!id && may_have_old_names) {
            throw InputError(
                fmt::format("this register may be an old copy, in which {} is another unit: give an id",
                            in_quotes(unit)));
        }
        const std::vector<NodeId> meant = id ? std::vector{NodeId{*id}} : known.names.called(unit);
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

void require_carrier(const std::vector<NodeId>& nodes, const Register& known, const nlohmann::json& status) {
    const auto carrier = status.at("node").get<NodeId>();
    if (status.at("role") != "console") {
        throw InputError(fmt::format("node {} is a relay, and only a console can carry an order",
                                     fmt::underlying(carrier)));
    }
    if (status.at("signing_off") == true) {
        throw InputError(
            fmt::format("console {} has signed off, and sends nothing: use another, or `sign-off --undo`",
                        fmt::underlying(carrier)));
    }
    if (std::ranges::count(nodes, carrier) > 0 || known.history.revoked.contains(carrier)) {
        throw InputError(fmt::format("console {} cannot carry its own revocation: use another console",
                                     fmt::underlying(carrier)));
    }
}

bool has_order(const AdminHistory& history, const std::string& name) {
    return std::ranges::any_of(
        history.orders, [&](const Bytes& order) { return key_to_hex(name_of_admin_record(order)) == name; });
}

// After `go-on`, a key of that number or a greater one may be of an order that was given up.
bool uses_newest_key(const AdminHistory& history, const nlohmann::json& orders) {
    if (orders.at("key") != newest_key(history)) {
        return false;
    }
    return history.keys.empty() ||
           orders.at("key_name") == key_to_hex(name_of_key(history.keys.rbegin()->second));
}

// Nodes take only a key with a greater number than theirs.
bool is_newest_key_too_low(const AdminHistory& history, const nlohmann::json& orders) {
    return orders.at("key") >= newest_key(history) && !uses_newest_key(history, orders);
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
    const nlohmann::json& orders = desk.status().at("orders");
    require_current_register(known.history, orders);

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
                     is_newest_key_too_low(known.history, orders);
    if (change.new_key || !change.revoked.empty()) {
        order_change(change, known.authority, known.roles, known.history);
        while (is_newest_key_too_low(known.history, orders)) {
            order_change({.new_key = true, .salt = fresh_number()}, known.authority, known.roles,
                         known.history);
        }
        std::erase_if(known.may_be_replaced,
                      [&](NodeId node) { return std::ranges::count(nodes, node) > 0; });
        // It counts only once the register has its order.
        unfinished.write({{"order", key_to_hex(name_of_admin_record(known.history.orders.back()))},
                          {"units", begun},
                          {"new_key_for", options.new_key || has_begun_key ? known.roles.size() : 0}});
        lock.write(known);
    }
    return known;
}

std::string describe_done(const RevokeOptions& options, const AdminHistory& history) {
    if (history.orders.empty()) {
        return "Nothing to do: no unit has been revoked. Name the ids of those to take out.";
    }
    const std::vector<NodeId> revoked(history.revoked.begin(), history.revoked.end());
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

std::string describe_update(const AdminHistory& history) {
    std::string words = fmt::format(
        "The register has the mesh's {}.\n"
        "Run `provision --rename` with the whole roster, and install the bundles that it adds or changes.",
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

ExitCode update_register(const RevokeOptions& options, Output& output) {
    const OrderDesk desk{options.desk};
    std::optional<FieldCensus> census;
    if (desk.status().at("role") == "console" && desk.status().at("caught_up") == true) {
        census = take_census(options.desk, desk, output);
    }
    const RegisterLock lock{options.desk.folder};
    Register known = lock.read();
    note_strangers(census.value_or(FieldCensus{}), known);
    const nlohmann::json listing = options.desk.node.ask("GET", "/v1/orders");
    std::vector<Bytes> orders;
    for (const nlohmann::json& order : listing.at("orders")) {
        orders.push_back(bytes_from_hex(order.at("signed").get<std::string>()));
    }
    const auto key = desk.status().at("orders").at("key").get<KeyNumber>();
    if (desk.status().at("caught_up") == false || orders.size() < key) {
        throw InputError(
            "that node may not have all the orders yet: wait until it has caught up, or ask another");
    }
    const auto count = static_cast<AdminNumber>(orders.size());
    std::string words;
    if (std::ranges::mismatch(orders, known.history.orders).in1 != orders.end()) {
        const bool had_untaken =
            std::ranges::mismatch(orders, known.history.orders).in2 != known.history.orders.end();
        restore_orders(std::move(orders), key, known.authority, known.roles, known.history, fresh_number());
        words = had_untaken ? "\nConsoles that got their bundles from this copy need new ones, from "
                              "`provision --replace`."
                            : "";
    }
    for (const std::filesystem::path& moved : set_untaken_bundles_aside(known, options.desk.folder)) {
        words += fmt::format(
            "\nMoved to {}: a bundle whose order the mesh has not taken. Start no unit that has it. If the "
            "unit that it was to replace is lost, run `provision --replace` again.",
            printable(moved.string()));
    }
    if (!census) {
        words += "\nWith no census, that is every relay's. To spare most, run this at a console first.";
    }
    known.may_lack_revisions = true;
    known.revision_in_field = desk.status().value("roster_revision", 0U);
    known.may_have_moved = relays_in_doubt(census.value_or(FieldCensus{}), known);
    const std::set<NodeId> still_in = voided_after(known.history, count);
    known.may_be_replaced = known.history.revoked;
    std::erase_if(known.may_be_replaced, [&](NodeId node) {
        return still_in.contains(node) || known.roles.at(node) != Role::relay;
    });
    // A new unit must get the key that the mesh has, though `go-on` has given up a later one.
    known.history.confirmed = std::min(known.history.confirmed, count);
    recall_key(key, known.authority, known.history);
    lock.write(known);
    // A new console may have brought it more.
    known.history.confirmed = count;
    output.result({{"orders", known.history.confirmed}, {"revoked", known.history.revoked}},
                  describe_update(known.history) + words);
    return ExitCode::ok;
}

// Hands the open orders over until the mesh has them all, and if `with_key`, their pages until it has the
// key. Others may sign more meanwhile, and `history` follows those.
bool see_through(const RevokeOptions& options, OrderDesk& desk, AdminHistory& history, bool with_key,
                 Output& output) {
    std::vector<Bytes> handed_over;
    const auto has_taken_effect = [&] {
        AdminHistory present = read_register(options.desk.folder).history;
        if (std::ranges::mismatch(history.orders, present.orders).in1 != history.orders.end()) {
            throw InputError("the register was replaced meanwhile, and has lost this order: run this again");
        }
        history = std::move(present);
        const nlohmann::json& orders = desk.status().at("orders");
        require_current_register(history, orders);
        if (orders.at("count") == history.orders.size() && (!with_key || uses_newest_key(history, orders))) {
            return true;
        }
        history.confirmed = std::min(history.confirmed, orders.at("count").get<AdminNumber>());
        std::vector<Bytes> open = open_orders(history);
        open.resize(open.size() - (with_key ? 0 : history.pages.size()));
        // A console forgets them when it restarts.
        if (std::exchange(handed_over, open) != open ||
            (orders.at("carrying") == false && orders.at("next_key").is_null())) {
            std::ranges::for_each(open, [&](const Bytes& order) { desk.hand_over(order); });
        }
        return false;
    };
    return desk.wait_until(has_taken_effect, output);
}

// The change of key silences whoever has no wrap, and takes their copies of the log with them. Gives what is
// in its way, in words, or nothing.
std::string prepare_key(const RevokeOptions& options, OrderDesk& desk, Output& output) {
    const std::optional<FieldCensus> census = take_census(options.desk, desk, output);
    if (!census) {
        return "The census of the units has not ended, and needs a longer --timeout.";
    }
    Register known;
    {
        const RegisterLock lock{options.desk.folder};
        known = lock.read();
        if (const std::vector<NodeId> strangers = note_strangers(*census, known); !strangers.empty()) {
            order_change({.new_key = true, .salt = fresh_number()}, known.authority, known.roles,
                         known.history);
            lock.write(known);
            output.note(
                fmt::format("This register is an old copy, which lacks {}. They get the new key too. "
                            "Afterwards, run `revoke --update-register`.",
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
    return {};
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

ExitCode revoke(const RevokeOptions& options, Output& output) {
    OrderDesk desk{options.desk};
    const std::vector<NodeId> nodes = ids_of(options, desk.known(), desk.status());
    require_carrier(nodes, desk.known(), desk.status());
    if (!nodes.empty() && !options.despite_gap) {
        await_whole_log(desk, output);
    }
    const Register at_signing = sign(options, desk, nodes);
    AdminHistory history = at_signing.history;
    std::set<NodeId> others = voided_after(history, desk.status().at("orders").at("count"));
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(nodes, node) > 0; });
    if (!nodes.empty() && !others.empty()) {
        output.note(fmt::format("Orders count in sequence, so this also ends the old bundles of {}.",
                                listed(std::vector<NodeId>{others.begin(), others.end()})));
    }
    bool is_through = see_through(options, desk, history, false, output);
    std::string obstacle;
    if (is_through && !uses_newest_key(history, desk.status().at("orders"))) {
        obstacle = prepare_key(options, desk, output);
        is_through = obstacle.empty() && see_through(options, desk, history, true, output);
    }
    // Nobody can tell whether these are named for the old unit's sake, or the new one's.
    std::vector<NodeId> reissued = nodes;
    std::erase_if(reissued, [&](NodeId node) { return at_signing.history.revoked.contains(node); });
    const bool done = is_through && reissued.empty();

    const RegisterLock lock{options.desk.folder};
    Register known = lock.read();
    if (is_through && known.history.orders == history.orders) {
        confirm_orders(known.history);
        lock.write(known);
    }
    const std::string words = done ? describe_done(options, history) : describe_reissued(reissued);
    output.result({{"done", done},
                   {"revoked", history.revoked},
                   {"orders", history.orders.size()},
                   {"orders_in_force", desk.status().at("orders").at("count")},
                   {"key", desk.status().at("orders").at("key")}},
                  is_through ? words : describe_unfinished(history, desk.status(), obstacle));
    if (!is_through) {
        return ExitCode::undecided;
    }
    if (const UnfinishedNote unfinished{options.desk.folder, "revoke"};
        has_order(history, unfinished.read().value("order", ""))) {
        unfinished.remove();
    }
    return done ? ExitCode::ok : ExitCode::negative;
}

}  // namespace

void add_revoke_command(Command program) {
    Command command = program.subcommand(
        {"revoke", "Shut lost or stolen units out over the air, and change the mesh's key.",
         "emberline revoke 214 --register bundles --data data/3"});
    auto& options = command.state<RevokeOptions>();
    const Option ids = command.option("UNIT", options.units,
                                      "Ids or names; with none, it sends the orders that are still open");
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
