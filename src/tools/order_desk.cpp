#include "tools/order_desk.h"

#include <fmt/format.h>

#include <thread>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/service/admin/key_wrap.h"
#include "field/provision.h"

namespace emberline {

namespace {

constexpr std::chrono::milliseconds poll_interval{200};

// A second register that signs on from an earlier order would leave its change out of force for good.
void require_current_register(const AdminHistory& history, std::size_t count, const std::string& last) {
    if (count > history.orders.size() ||
        (count > 0 && last != key_to_hex(name_of_admin_record(history.orders[count - 1])))) {
        throw InputError(
            fmt::format("the mesh's order {} is not in this register, which is an old copy: use the {} that "
                        "signed it, or if that is lost, run `revoke --update-register`",
                        count, register_file));
    }
}

}  // namespace

void OrderDeskOptions::add_options(Command& command) {
    command.option("--register", folder, "The mesh's folder, which `provision` wrote");
    timeout.add_option(command);
    node.add_options(command);
}

OrderDesk::OrderDesk(const OrderDeskOptions& options) : options_(options) {
    const std::string folder = printable(options.folder.string());
    if (!holds_mesh(options.folder)) {
        throw InputError(
            fmt::format("{} has no {}: give the mesh's folder as --register", folder, register_file));
    }
    known_ = read_register(options.folder);
    status_ = options.node.ask("GET", "/v1/status");
    timeout_s_ = options.timeout.seconds(slowdown_in(status_));
    if (status_.at("mesh") != hex_name(known_.mesh.config.mesh)) {
        throw InputError(fmt::format("node {} is not of the mesh in {}", status_.at("node").dump(), folder));
    }
}

ApiReply OrderDesk::post(const Bytes& signed_order, std::string_view query) const {
    return call_node(options_.node.address(), {.method = "POST",
                                               .target = fmt::format("/v1/orders{}", query),
                                               .body = {signed_order.begin(), signed_order.end()},
                                               .patience = answer_patience});
}

void OrderDesk::hand_over(const Bytes& signed_order) {
    if (const ApiReply reply = post(signed_order); !reply.ok()) {
        fail_with(reply);
    }
}

History OrderDesk::draft_history() const {
    const Bytes fields =
        bytes_from_hex(options_.node.ask("GET", "/v1/next-history").at("draft").get<std::string>());
    BitReader in{fields};
    History draft = read_history(in);
    if (!in.ok()) {
        throw InputError("that node's answer is no draft of a history");
    }
    return draft;
}

std::optional<std::string> OrderDesk::begin_history(const History& history, std::span<const Bytes> enclosed) {
    for (const Bytes& record : enclosed) {
        if (const ApiReply reply = post(record, "?enclose"); !reply.ok()) {
            fail_with(reply);
        }
    }
    const ApiReply reply = post(history.signed_record);
    if (!reply.ok() && !reply.is_refusal("order_refused")) {
        fail_with(reply);
    }
    return reply.ok() ? std::nullopt : std::optional{reply.problem()};
}

void OrderDesk::renew_evidence() const {
    std::ignore = options_.node.ask("POST", "/v1/renew-evidence");
}

std::chrono::duration<double> OrderDesk::time_left() const {
    const std::chrono::duration<double> waited = std::chrono::steady_clock::now() - began_;
    return std::chrono::duration<double>{std::max(timeout_s_ - waited.count(), 0.0)};
}

bool OrderDesk::wait_until(const std::function<bool()>& step, Output& output) {
    while (!step()) {
        const double left_s = time_left().count();
        if (left_s == 0) {
            return false;
        }
        output.progress(1 - left_s / timeout_s_, printable(status_.value("summary", "")));
        std::this_thread::sleep_for(poll_interval);
        status_ = options_.node.ask("GET", "/v1/status");
    }
    return true;
}

void OrderDesk::require_carrier(std::span<const NodeId> leaving) const {
    const auto carrier = status_.at("node").get<NodeId>();
    if (status_.at("role") != "console") {
        throw InputError(fmt::format("node {} is a relay, and only a console can carry an order",
                                     fmt::underlying(carrier)));
    }
    if (status_.at("signing_off") == true) {
        throw InputError(
            fmt::format("console {} has signed off, and sends nothing: use another, or `sign-off --undo`",
                        fmt::underlying(carrier)));
    }
    if (std::ranges::count(leaving, carrier) > 0 || status_.at("orders").at("revoked") == true) {
        throw InputError(
            fmt::format("console {} cannot carry its own revocation or retirement: use another console",
                        fmt::underlying(carrier)));
    }
}

// After `go-on`, a key of that number or a greater one may be of an order that was given up.
bool OrderDesk::uses_newest_key(const AdminHistory& history) const {
    const nlohmann::json& orders = status_.at("orders");
    return orders.at("key") == newest_key(history) &&
           (history.keys.empty() ||
            orders.at("key_name") == key_to_hex(name_of_key(history.keys.rbegin()->second)));
}

MeshRecords OrderDesk::records() const {
    const nlohmann::json listing = options_.node.ask("GET", "/v1/orders");
    MeshRecords records{.founding_revision = listing.at("founding_revision")};
    const auto take = [&records](const nlohmann::json& record) {
        return records.in_force[record.at("index").get<LogIndex>()] =
                   bytes_from_hex(record.at("signed").get<std::string>());
    };
    for (const nlohmann::json& order : listing.at("orders")) {
        records.orders.push_back(take(order));
    }
    for (const nlohmann::json& enrolment : listing.at("enrolments")) {
        take(enrolment);
    }
    records.is_whole = listing.at("whole");
    return records;
}

void OrderDesk::inform(Register& known, const MeshRecords& records) const {
    if (!records.orders.empty()) {
        require_current_register(known.history, records.orders.size(),
                                 key_to_hex(name_of_admin_record(records.orders.back())));
    }
    if (records.orders == known.history.orders && uses_newest_key(known.history)) {
        confirm_orders(known.history);
    }
    learn(records, known);
}

MeshRecords OrderDesk::update_register() const {
    const RegisterLock lock{options_.folder};
    MeshRecords told = records();
    Register known = lock.read();
    inform(known, told);
    lock.write(known);
    return told;
}

bool OrderDesk::see_through(AdminHistory& history, bool with_key, Output& output) {
    std::vector<Bytes> handed_over;
    const auto has_taken_effect = [&] {
        AdminHistory present = read_register(options_.folder).history;
        if (std::ranges::mismatch(history.orders, present.orders).in1 != history.orders.end()) {
            throw InputError("the register was replaced meanwhile, and has lost this order: run this again");
        }
        history = std::move(present);
        const nlohmann::json& orders = status_.at("orders");
        const auto count = orders.at("count").get<AdminNumber>();
        require_current_register(history, count, count > 0 ? orders.at("last").get<std::string>() : "");
        if (count == history.orders.size() && (!with_key || uses_newest_key(history))) {
            return true;
        }
        history.confirmed = std::min(history.confirmed, count);
        std::vector<Bytes> open = open_orders(history);
        open.resize(open.size() - (with_key ? 0 : history.pages.size()));
        // A console forgets them when it restarts.
        if (std::exchange(handed_over, open) != open ||
            (orders.at("carrying") == false && orders.at("next_key").is_null())) {
            std::ranges::for_each(open, [&](const Bytes& order) { hand_over(order); });
        }
        return false;
    };
    return wait_until(has_taken_effect, output);
}

}  // namespace emberline
