#pragma once

#include "core/replica/order/order_host.h"
#include "core/service/command/entry.h"
#include "core/service/proof/trust.h"

namespace emberline {

// Makes a console's messages, with their proofs. Without credentials, they have none.
class Prover {
public:
    Prover(const NodeConfig& config, const Trust& trust) : config_(config), trust_(trust) {}

    [[nodiscard]] bool can_sign() const { return config_.credentials.signing.has_value(); }
    [[nodiscard]] const NodeConfig& config() const { return config_; }
    // What the proof adds to a pack.
    [[nodiscard]] std::size_t pack_proof_bytes() const;
    // Gives the commands of one message blank proofs, so that it has its final length.
    void choose_proofs(std::span<Entry> commands, bool is_demanded) const;
    // Fills those in, and seals the message.
    [[nodiscard]] Draft prove(std::span<Entry> commands, Stamp stamp) const;

private:
    [[nodiscard]] ProofKind proof_alone(const Entry& command, bool is_demanded) const;

    const NodeConfig& config_;
    const Trust& trust_;
};

}  // namespace emberline
