#include "tools/order_desk.h"

#include <fmt/format.h>

#include <thread>

#include "core/base/names.h"
#include "field/provision.h"

namespace emberline {

namespace {
constexpr std::chrono::milliseconds poll_interval{200};
}  // namespace

void OrderDeskOptions::add_options(Command& command) {
    command.option("--register", folder, "The mesh's folder, which `provision` wrote");
    command.option("--timeout", timeout_s, "The longest wait").value_name("SECONDS");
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
    if (status_.at("mesh") != hex_name(known_.mesh.config.mesh)) {
        throw InputError(fmt::format("node {} is not of the mesh in {}", status_.at("node").dump(), folder));
    }
}

void OrderDesk::hand_over(const Bytes& signed_order) {
    const ApiReply reply =
        call_node(options_.node.address(), {.method = "POST",
                                            .target = "/v1/orders",
                                            .body = {signed_order.begin(), signed_order.end()},
                                            .patience = answer_patience});
    if (!reply.ok()) {
        fail_with(reply);
    }
}

std::chrono::duration<double> OrderDesk::time_left() const {
    const std::chrono::duration<double> waited = std::chrono::steady_clock::now() - began_;
    return std::chrono::duration<double>{std::max(options_.timeout_s - waited.count(), 0.0)};
}

bool OrderDesk::wait_until(const std::function<bool()>& step, Output& output) {
    while (!step()) {
        const double left_s = time_left().count();
        if (left_s == 0) {
            return false;
        }
        output.progress(1 - left_s / options_.timeout_s, printable(status_.value("summary", "")));
        std::this_thread::sleep_for(poll_interval);
        status_ = options_.node.ask("GET", "/v1/status");
    }
    return true;
}

}  // namespace emberline
