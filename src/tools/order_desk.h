// Where the register meets the running mesh: through the API of one console.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>

#include "cli/operate/node_target.h"
#include "field/roster_records.h"

namespace emberline {

struct OrderDeskOptions {
    std::filesystem::path folder = "bundles";
    NodeTarget node;
    Timeout timeout{std::chrono::minutes{2}};

    void add_options(Command& command);
};

class OrderDesk {
public:
    // Throws InputError unless the register has an authority, and the node is of its mesh.
    explicit OrderDesk(const OrderDeskOptions& options);

    // As it was at the start.
    [[nodiscard]] const Register& known() const { return known_; }
    // The node's, as last seen.
    [[nodiscard]] const nlohmann::json& status() const { return status_; }
    void hand_over(const Bytes& signed_order);
    // The history that the node would begin now, to be completed and signed.
    [[nodiscard]] History draft_history() const;
    // Gives the node's reason if it refuses.
    [[nodiscard]] std::optional<std::string> begin_history(const History& history,
                                                           std::span<const Bytes> enclosed);
    // Makes an idle order move, so that a later status shows whether it works.
    void renew_evidence() const;
    // Of the timeout, which all waits share.
    [[nodiscard]] std::chrono::duration<double> time_left() const;
    // Calls `step` a few times a second with a fresh status, until it gives true. False if time runs out.
    bool wait_until(const std::function<bool()>& step, Output& output);

    // Throws InputError unless the node is a console that can carry an order against these.
    void require_carrier(std::span<const NodeId> leaving) const;
    [[nodiscard]] bool uses_newest_key(const AdminHistory& history) const;
    [[nodiscard]] MeshRecords records() const;
    // Tells the register what the mesh has taken. Throws InputError if it lacks one of the mesh's orders.
    void inform(Register& known, const MeshRecords& records) const;
    // The same to the register in its folder. Gives the records that it was told.
    MeshRecords update_register() const;
    // Hands the open orders over until the mesh has them all, and if `with_key`, their pages until it has the
    // key. Others may sign more meanwhile, and `history` follows those. False if time runs out.
    bool see_through(AdminHistory& history, bool with_key, Output& output);

private:
    [[nodiscard]] ApiReply post(const Bytes& signed_order, std::string_view query = "") const;

    const OrderDeskOptions& options_;
    std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
    Register known_;
    nlohmann::json status_;
    double timeout_s_ = 0;
};

}  // namespace emberline
