#pragma once

#include "core/entry/entry.h"
#include "core/replica/order_host.h"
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
    // Cuts its tag short, and then leaves out the giver of one that can supersede nothing, where either would
    // cost it a second frame. A token tells tries apart too, so its tag is always short. Call it once the
    // entry has its stamp and is compressed.
    void fit_to_frame(Entry& command, bool is_demanded) const;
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
