#pragma once

#include <map>
#include <set>

#include "core/service/receipt/receipt_sheet.h"

namespace emberline {

// Holds back the "done" of a unit that may be a copy of a used card, while its twin may yet show. Twins
// answer a command at about the same time, so the first receipt of a boot waits for another's, and two boots
// wait for the mesh to ask which are running.
class DoneHold {
public:
    // A sheet on no entry from `first_live` on may have been kept by the mesh for any time.
    void hear(Instant now, NodeId target, const ReceiptSheet& sheet, LogIndex first_live,
              Duration stretch = {});
    [[nodiscard]] bool has_heard(NodeId target) const { return last_.contains(target); }
    // False if it counts at once.
    [[nodiscard]] bool hold(NodeId target, LogIndex index);
    [[nodiscard]] std::optional<Instant> next_deadline() const;
    // What has waited long enough, or comes from known twins, for each target.
    [[nodiscard]] std::vector<std::pair<NodeId, ReceiptSheet>> release(Instant now,
                                                                       std::span<const NodeId> twins);

private:
    struct Heard {
        BootTag boot{};
        LogIndex through = 0;
        Instant at;
    };
    struct Held {
        Instant until;
        std::set<LogIndex> done;
    };

    std::map<NodeId, Heard> last_;
    // By target, and the last entry that is held. What one hold lets go, another may take.
    std::map<std::pair<NodeId, LogIndex>, Held> held_;
};

}  // namespace emberline
