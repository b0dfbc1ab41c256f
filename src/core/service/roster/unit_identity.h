#pragma once

#include <functional>
#include <limits>

#include "core/base/bits.h"
#include "core/port/installation_nonce.h"

namespace emberline {

// Which unit speaks under an id.
struct UnitIdentity {
    std::uint32_t generation = 0;  // of its bundle; each replacement has a higher one
    InstallationNonce installation{};
    bool operator==(const UnitIdentity&) const = default;
};

inline void write_identity(BitWriter& out, UnitIdentity identity) {
    out.number(identity.generation);
    out.bits(static_cast<std::uint64_t>(identity.installation), installation_nonce_bits);
}

inline UnitIdentity read_identity(BitReader& in) {
    return {static_cast<std::uint32_t>(in.number_up_to(std::numeric_limits<std::uint32_t>::max())),
            static_cast<InstallationNonce>(in.bits(installation_nonce_bits))};
}

// The generation that holds an id, by this node's roster. Nothing if the id is retired.
using GenerationOf = std::function<std::optional<std::uint32_t>(NodeId)>;

}  // namespace emberline
