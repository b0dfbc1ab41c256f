#pragma once

#include "core/service/command/judged_log.h"
#include "core/service/read/incidents.h"
#include "core/service/receipt/receipt_board.h"
#include "core/service/roster/node_roster.h"

namespace emberline {

// A unit that has started at the present may hold a timed command, which a skipped one has called off. Its
// sheet says where its log begins. Any console then asks for the receipt of each topic's newest skipped
// command, and of the record that ended their incident, and so the unit learns of those.
class LateStarters {
public:
    using Reader = std::function<std::optional<Entry>(LogIndex)>;  // with its verdict and where it stands

    void hear(NodeId unit, const ReceiptSheet& sheet);
    // Each boot of a unit is told once.
    [[nodiscard]] ReceiptRequest take_request(Log& log, const NodeRoster& roster, const Incidents& incidents,
                                              const Reader& read);

private:
    struct Start {
        LogIndex first = 0;
        BootTag boot{};
        bool is_told = false;
    };

    std::map<NodeId, Start> starts_;
};

}  // namespace emberline
