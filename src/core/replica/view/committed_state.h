#pragma once

#include "core/clock/clock_ledger.h"
#include "core/replica/order_host.h"
#include "core/replica/view/view.h"

namespace emberline::ordering {

// How far the order has been settled. It changes with every delivery, so it is small.
struct CommitPoint {
    struct SourceEnd {
        std::uint64_t count = 0;
        Stamp last_command = 0;  // 0 if this source has none in the log
    };

    Tally tally;

    std::vector<SourceEnd> source_indexes;
    ClockLedger clocks;  // code() leaves it out, since the stored views of every format have none
};

struct LastCommand {
    NodeId console{};
    CommandId id;
};

// All that the order so far means for its future. It is the same at every node that has come this far,
// so a node can take another's and go on without the log.
struct CommittedState {
    View view;                           // the one in which the commit point lies
    std::vector<LastCommand> past_last;  // of sources that have been dropped
    CommitPoint commit_point;

    void count(const Message& message);
    // The commit point must be at the start of `next`.
    void enter(View next);
    [[nodiscard]] std::optional<CommandId> last_command(NodeId console) const;
    // False if the log of that state, which lies in a later view, cannot begin with ours.
    [[nodiscard]] bool may_precede(const CommittedState& later) const;
    [[nodiscard]] bool is_consistent() const;
};

struct Checkpoint {
    CommittedState committed_state;
    LogPosition position;
    std::optional<Decision> decision;  // if the committed state's view is known to have ended
    bool is_halted = false;            // only on air: its sender is, so no node that delivers may take it
};

// A checkpoint on air. A brief one only names its view, and is of use to nodes whose commit point lies there.
[[nodiscard]] Bytes pack(const Checkpoint& checkpoint, bool brief);
[[nodiscard]] std::optional<Checkpoint> unpack_checkpoint(ByteView packed, const CommittedState& ours);

}  // namespace emberline::ordering
