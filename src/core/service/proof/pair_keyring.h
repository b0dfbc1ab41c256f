#pragma once

#include "core/service/roster/roster_log.h"

namespace emberline {

// The keys that a console shares with each unit. Those of founding units are in its bundle. With an enrolled
// unit it agrees on one, from the public keys that the log has, so it needs no new bundle for that.
class PairKeyring {
public:
    explicit PairKeyring(const NodeConfig& config);

    // At a console.
    [[nodiscard]] std::optional<PairKey> toward(NodeId target, const Holder& holder) const;
    // The same key at the other end. Nothing if `own_holder` is another enrolled unit.
    [[nodiscard]] std::optional<PairKey> with(const PublicKey& console, const Holder& own_holder) const;

private:
    [[nodiscard]] std::optional<PairKey> agreed_with(const PublicKey& other) const;

    const Credentials& credentials_;
    std::optional<PublicKey> own_key_;
    mutable std::map<PublicKey, std::optional<PairKey>> agreed_;  // bounded by what the authority has signed
};

}  // namespace emberline
