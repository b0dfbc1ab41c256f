#include "core/service/proof/saved_proofs.h"

#include <fmt/core.h>

#include "core/base/require.h"

namespace emberline {

SavedProofs::SavedProofs(const NodeConfig& config, const Records& records, SavedLog& log)
    : log_(log),
      orders_(config.credentials, records, unsaved_, gossip_store_),
      watch_(records, unsaved_, *log.log_, orders_),
      trust_(config),
      verifier_(config, trust_, records, unsaved_) {
    watch_.note_key(config.orders.key_number);
    trust_.follow(orders_, &watch_);
    verifier_.start(records, *log.log_, orders_);
}

UncheckedEntry SavedProofs::with_check(LogIndex index) {
    Entry entry = log_.entry(index);
    std::optional<ProofCheck> check = verifier_.check_of(entry, *log_.log_);
    if (!check) {
        throw InputError(fmt::format(
            "an entry beside entry {} is missing or damaged here: use another node's log", index));
    }
    return {std::move(entry), std::move(*check)};
}

}  // namespace emberline
