// What proves a receipt to one console. It covers the hash of an entry, and so the whole log up to there: a
// receipt of a log that has forked fails like a forged one.
#pragma once

#include <functional>

#include "core/port/credentials.h"
#include "core/service/receipt/receipt_sheet.h"

namespace emberline {

// The key that this node shares with the present holder of an id, if it has one.
using PairKeys = std::function<std::optional<PairKey>(NodeId)>;

// `key` is that of the console and the target's present incarnation.
[[nodiscard]] ReceiptMac mac_of(const PairKey& key, LogHash at_index, const TargetReceipt& receipt);
[[nodiscard]] ReceiptMac mac_of(NodeId console, const PairKey& key, LogHash at_through,
                                const ReceiptSheet& sheet);

[[nodiscard]] bool is_proven_to(NodeId console, const std::optional<PairKey>& key,
                                std::optional<LogHash> at_through, const ReceiptSheet& sheet);

}  // namespace emberline
