#pragma once

#include "core/service/admin/admin_watch.h"
#include "core/service/proof/verifier.h"
#include "core/service/read/transfer.h"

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
    AdminChain orders_;
    AdminWatch watch_;
    Trust trust_;
    Verifier verifier_;
};

}  // namespace emberline
