#pragma once

#include <variant>

#include "core/entry/entry.h"
#include "core/port/credentials.h"

namespace emberline {

enum class Finding : std::uint8_t {
    unproven,  // it needs no proof, or has one that is not for this node to check
    authentic,
    forged,
    order,    // the authority's own signature decides whether it counts
    unknown,  // this node started late, and may lack an order that decides it
};

struct SignatureCheck {
    PublicKey key{};
    Bytes text;
    Bytes signature;
    Finding otherwise = Finding::forged;  // if it does not hold
    auto operator<=>(const SignatureCheck&) const = default;
};

struct MacCheck {
    PairKey key{};
    Bytes text;
    Bytes mac;
    Finding otherwise = Finding::forged;
};

// All that it takes to judge one entry's proof. It refers to nothing, so any thread can do the arithmetic.
using ProofCheck = std::variant<Finding, SignatureCheck, MacCheck>;

[[nodiscard]] Finding run_check(const ProofCheck& check);
// Sets `authenticated`, and the verdict unless it is authentic.
void apply_finding(Finding finding, Entry& entry);

}  // namespace emberline
