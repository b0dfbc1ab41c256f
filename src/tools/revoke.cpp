#include <fmt/format.h>

#include "bundle/names_file.h"
#include "bundle/secrets.h"
#include "cli/frame/wording.h"
#include "table/text.h"
#include "tools/commands.h"
#include "tools/order_desk.h"

namespace emberline {
namespace {

struct RevokeOptions {
    std::vector<std::string> units;
    bool new_key = false;
    bool update_register = false;
    OrderDeskOptions desk;
};

// A second register that signs on from an earlier order would leave its change out of force for good.
void require_current_register(const OrderHistory& history, const nlohmann::json& orders) {
    const auto count = orders.at("count").get<std::size_t>();
    if (count > history.orders.size() ||
        (count > 0 && orders.at("last") != key_to_hex(name_of_order(history.orders[count - 1])))) {
        throw InputError(
            fmt::format("the mesh's order {} is not in this register, which is an old copy: use the {} that "
                        "signed it, or if that is lost, --update-register",
                        count, register_file));
    }
}

std::vector<NodeId> ids_of(const RevokeOptions& options, const Register& known) {
    const Directory directory = read_names(options.desk.folder, known.mesh.config.mesh);
    std::vector<NodeId> ids;
    for (const std::string& unit : options.units) {
        const std::optional<std::uint16_t> id = parse_number<std::uint16_t>(unit);
        const std::vector<NodeId> meant = id ? std::vector{NodeId{*id}} : directory.called(unit);
        if (meant.size() > 1) {
            throw InputError(
                fmt::format("nodes {} are all called {}: give an id", listed(meant), in_quotes(unit)));
        }
        if (meant.empty() || !known.roles.contains(meant.front())) {
            throw InputError(fmt::format("this mesh has no node {}", printable(unit)));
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
    if (std::ranges::count(nodes, carrier) > 0 || known.history.revoked.contains(carrier)) {
        throw InputError(fmt::format("console {} cannot carry its own revocation: use another console",
                                     fmt::underlying(carrier)));
    }
}

// `provision` may have written the register meanwhile.
void confirm_in_register(const std::filesystem::path& folder, const OrderHistory& done) {
    if (Register known = read_register(folder); known.history.orders == done.orders) {
        confirm_orders(known.history);
        write_register(folder, known);
    }
}

std::string describe_done(const RevokeOptions& options, const OrderHistory& history) {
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

std::string describe_unfinished(const OrderHistory& history, const nlohmann::json& status) {
    const bool is_in_force = status.at("orders").at("count") == history.orders.size();
    return fmt::format(
        "{} {}\nThis console goes on with it. Run this again to see it through, here or at any other "
        "console.",
        is_in_force ? "The revoked can no longer command, but the key has not changed yet."
                    : "The order is signed, but not yet in force.",
        printable(status.value("summary", "")));
}

ExitCode update_register(const RevokeOptions& options, Output& output) {
    OrderDesk desk{options.desk};
    Register& known = desk.known();
    const nlohmann::json listing = options.desk.node.ask("GET", "/v1/orders");
    std::vector<Bytes> orders;
    for (const nlohmann::json& order : listing.at("orders")) {
        orders.push_back(bytes_from_hex(order.at("signed").get<std::string>()));
    }
    const auto key = desk.status().at("orders").at("key").get<KeyNumber>();
    if (desk.status().at("caught_up") == false || orders.size() < std::max(key, known.history.confirmed)) {
        throw InputError(
            "that node may not have all the orders yet: wait until it has caught up, or ask another");
    }
    if (orders.size() <= known.history.orders.size() &&
        std::ranges::equal(orders, std::span{known.history.orders}.first(orders.size()))) {
        throw InputError("this register has all the mesh's orders already");
    }
    restore_orders(std::move(orders), key, known.authority.value(), known.roles, known.history);
    write_register(options.desk.folder, known);
    const std::vector<NodeId> revoked(known.history.revoked.begin(), known.history.revoked.end());
    const std::string words = fmt::format(
        "The register has the mesh's {} again. They do not show relays that got their bundles since this "
        "copy was made.\n"
        "Run `provision` with the whole roster{}, or the next key leaves those out. The bundles need not be "
        "installed again.{}",
        counted(known.history.confirmed, "order"),
        revoked.empty()
            ? ""
            : fmt::format(", and --replace for any of {} that is back in the field", listed(revoked)),
        known.history.pages.empty()
            ? ""
            : "\nThen run `revoke --new-key`: the last change of key was not finished.");
    output.result({{"orders", known.history.confirmed}, {"revoked", revoked}}, words);
    return ExitCode::ok;
}

ExitCode revoke(const RevokeOptions& options, Output& output) {
    OrderDesk desk{options.desk};
    Register& known = desk.known();
    const OrderHistory& history = known.history;
    const std::vector<NodeId> nodes = ids_of(options, known);
    require_carrier(nodes, known, desk.status());
    require_current_register(history, desk.status().at("orders"));
    // Saved before it is sent, so that a second run sends the same order.
    order_change({.revoked = nodes, .new_key = options.new_key}, known.authority.value(), known.roles,
                 known.history);
    write_register(options.desk.folder, known);

    bool has_handed_over = false;
    const auto has_taken_effect = [&] {
        const nlohmann::json& orders = desk.status().at("orders");
        require_current_register(history, orders);
        if (orders.at("count") == history.orders.size() && orders.at("key") >= newest_key(history)) {
            return true;
        }
        // A console forgets them when it restarts.
        if (!std::exchange(has_handed_over, true) ||
            (orders.at("carrying") == false && orders.at("next_key").is_null())) {
            std::ranges::for_each(open_orders(history), [&](const Bytes& order) { desk.hand_over(order); });
        }
        return false;
    };
    const bool done = desk.wait_until(has_taken_effect, output);
    if (done) {
        confirm_in_register(options.desk.folder, history);
    }
    output.result({{"done", done},
                   {"revoked", history.revoked},
                   {"orders", history.orders.size()},
                   {"orders_in_force", desk.status().at("orders").at("count")},
                   {"key", desk.status().at("orders").at("key")}},
                  done ? describe_done(options, history) : describe_unfinished(history, desk.status()));
    return done ? ExitCode::ok : ExitCode::undecided;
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
    options.desk.add_options(command);
    command.on_run([&options](Output& output) {
        return options.update_register ? update_register(options, output) : revoke(options, output);
    });
}

}  // namespace emberline
