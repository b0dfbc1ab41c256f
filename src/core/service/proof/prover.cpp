#include "core/service/proof/prover.h"

#include "core/entry/command_body.h"
#include "core/entry/command_pack.h"
#include "core/port/crypto.h"
#include "core/service/command/standing.h"
#include "core/service/proof/proof.h"

namespace emberline {

std::size_t Prover::pack_proof_bytes() const {
    return can_sign() ? signature_bytes : 0;
}

ProofKind Prover::proof_alone(const Entry& command, bool is_demanded) const {
    const ProofKind weakest = weakest_proof(command);
    const auto is_paired = [this](NodeId target) { return trust_.pair_key(target).has_value(); };
    const bool suffices = !is_demanded && !trust_.signs_all() &&
                          (weakest == ProofKind::none ? !config_.credentials.policy.demands_proof
                                                      : std::ranges::all_of(command.targets, is_paired));
    return suffices ? weakest : ProofKind::signature;
}

void Prover::fit_to_frame(Entry& command, bool is_demanded) const {
    const std::optional<TryTag> tag = try_tag_of(command);
    if (tag && command.giver && command.giver->is_token) {
        command.retry_tag = packed(shortened(*tag));
    }
    const auto fits = [&](Entry alone) {
        choose_proofs({&alone, 1}, is_demanded);
        return seal(alone).body.size() <= fragment_bytes;
    };
    if (fits(command)) {
        return;
    }
    Entry shorter = command;
    if (tag && command.payload.size() >= short_tag_payload_bytes_min) {
        shorter.retry_tag = packed(shortened(*tag));
    }
    // A span that has only just begun is in doubt for little longer without its other clocks.
    constexpr Stamp prompt_max = std::chrono::seconds{2} / stamp_tick;
    if (shorter.span && !fits(shorter) &&
        (shorter.span->start >= command.stamp - prompt_max || !can_supersede(command))) {
        shorter.span->on_clocks.clear();
    }
    if (!fits(shorter) && !can_supersede(command)) {
        shorter.giver.reset();
    }
    if (fits(shorter)) {
        command = std::move(shorter);
    }
}

void Prover::choose_proofs(std::span<Entry> commands, bool is_demanded) const {
    if (!can_sign()) {
        return;
    }
    for (Entry& command : commands) {
        set_blank_proof(command, ProofKind::in_pack);
    }
    Entry& last = commands.back();
    set_blank_proof(last, commands.size() == 1 ? proof_alone(last, is_demanded) : ProofKind::signature);
}

Draft Prover::prove(std::span<Entry> commands, Stamp stamp) const {
    for (Entry& command : commands) {
        command.console = config_.id;
        command.stamp = stamp;
    }
    Entry& last = commands.back();
    if (last.proof.kind == ProofKind::signature) {
        const SigningKey& key = config_.credentials.signing.value();
        std::ranges::copy(sign(key, proven_text(config_.mesh, commands)), last.proof.bytes.begin());
    } else if (last.proof.kind == ProofKind::macs) {
        const Bytes text = proven_text(config_.mesh, commands);
        auto place = last.proof.bytes.begin();
        for (const NodeId target : last.targets) {
            place = std::copy_n(hmac_sha256(trust_.pair_key(target).value(), text).begin(), mac_bytes, place);
        }
    }
    return seal_message(commands);
}

}  // namespace emberline
