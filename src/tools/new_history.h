// The part of `go-on` that declares a new history at one node.
#pragma once

#include "tools/order_desk.h"

namespace emberline {

// A node forgets an order to go on if it restarts.
inline constexpr std::chrono::seconds resend_gap{2};

struct HistoryWish {
    bool abandons = false;                // it outweighs the history that the node has met, whoever answers
    std::function<void()> check = [] {};  // throws if the desk's status shows that none is needed after all
    // Of the unheard_spares(), those that were switched on, and those that were not.
    std::vector<NodeId> swapped;
    std::vector<NodeId> not_swapped;
};

// A slowed mesh takes longer.
[[nodiscard]] std::chrono::duration<double> real_time(std::chrono::seconds time,
                                                      const nlohmann::json& status);
// The order to go on from the view that the desk's node is in.
[[nodiscard]] Bytes sign_for_view(const OrderDesk& desk, std::vector<NodeId> gone);
[[nodiscard]] nlohmann::json outcome_of(bool done, const nlohmann::json& status);
// The ids with a replacement that only the lost voters may have seen come on. To the survivors, such a swap
// looks just like a spare in its drawer.
[[nodiscard]] std::vector<NodeId> unheard_spares(const OrderDesk& desk);
[[nodiscard]] std::string ask_about_spares(const std::vector<NodeId>& ids);
// Which side halts if the node's present history still works elsewhere, and meets a new one of few units.
[[nodiscard]] std::string foretell_meeting(const nlohmann::json& status);
// Throws InputError if that node can never begin a history, or the wish leaves a spare in doubt.
void require_fit_to_begin(const OrderDesk& desk, const HistoryWish& wish);

[[nodiscard]] ExitCode declare_history(const OrderDeskOptions& options, OrderDesk& desk,
                                       const HistoryWish& wish, Output& output);

}  // namespace emberline
