#pragma once

#include "core/order/order_host.h"
#include "core/order/view.h"

namespace emberline::ordering {

// How far the order has been settled. It changes with every delivery, so it is small.
struct Frontier {
    struct LaneEnd {
        std::uint64_t count = 0;
        Stamp last_command = 0;  // 0 if this source has none in the log
    };

    Tally tally;

    std::vector<LaneEnd> lanes;
};

struct LastCommand {
    NodeId console{};
    CommandId id;
};

// All that the order so far means for its future. It is the same at every node that has come this far,
// so a node can take another's and go on without the log.
struct Ledger {
    View view;                           // the one in which the frontier lies
    std::vector<LastCommand> past_last;  // of sources that have been dropped
    Frontier frontier;

    void count(const Parcel& parcel);
    // The frontier must be at the start of `next`.
    void enter(View next);
    [[nodiscard]] std::optional<CommandId> last_command(NodeId console) const;
    [[nodiscard]] bool is_consistent() const;
};

struct Checkpoint {
    Ledger ledger;
    LogPosition position;
    std::optional<Decision> decision;  // if the ledger's view is known to have ended
};

void write(BitWriter& out, const Frontier::LaneEnd& end);
void write(BitWriter& out, const Frontier& frontier);
void write(BitWriter& out, const LastCommand& last);
void write(BitWriter& out, const Checkpoint& checkpoint);
void read(BitReader& in, Frontier::LaneEnd& end);
void read(BitReader& in, Frontier& frontier);
void read(BitReader& in, LastCommand& last);
void read(BitReader& in, Checkpoint& checkpoint);

}  // namespace emberline::ordering
