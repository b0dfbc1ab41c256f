#include "core/service/proof/pair_keyring.h"

#include "core/port/crypto.h"

namespace emberline {

PairKeyring::PairKeyring(const NodeConfig& config) : credentials_(config.credentials) {
    if (credentials_.signing) {
        own_key_ = public_key_of(*credentials_.signing);
    }
}

std::optional<PairKey> PairKeyring::toward(NodeId target, const Holder& holder) const {
    if (holder.is_enrolled) {
        return agreed_with(holder.key.value());
    }
    const auto key = credentials_.pair_keys.find(target);
    return key == credentials_.pair_keys.end() || holder.is_retired ? std::nullopt
                                                                    : std::optional{key->second};
}

std::optional<PairKey> PairKeyring::with(const PublicKey& console, const Holder& own_holder) const {
    if (!own_holder.is_enrolled) {
        return pair_key_of(credentials_.own, console);
    }
    return own_holder.key == own_key_ ? agreed_with(console) : std::nullopt;
}

std::optional<PairKey> PairKeyring::agreed_with(const PublicKey& other) const {
    const auto [place, is_new] = agreed_.try_emplace(other);
    if (is_new && credentials_.signing) {
        // The secret is a point, not yet a key.
        if (const std::optional<SharedSecret> secret = shared_secret(*credentials_.signing, other)) {
            place->second = derive_key<PairKey>(hmac_sha256(credentials_.authority, *secret), "agreed pair");
        }
    }
    return place->second;
}

}  // namespace emberline
