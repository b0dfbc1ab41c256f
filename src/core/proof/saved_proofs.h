#pragma once

#include "core/log/transfer.h"
#include "core/proof/order_watch.h"
#include "core/proof/verifier.h"

namespace emberline {

// Works out what would prove the entries of a stopped node's log, as that node would.
class SavedProofs {
public:
    SavedProofs(const NodeConfig& config, const Records& records, SavedLog& log);

    // Throws InputError if the entry, or another that its proof covers, is damaged.
    [[nodiscard]] UncheckedEntry with_check(LogIndex index);

private:
    SavedLog& log_;
    WriteQueue unsaved_;
    GossipStore gossip_store_;
    OrderChain orders_;
    OrderWatch watch_;
    Trust trust_;
    Verifier verifier_;
};

}  // namespace emberline
