#include "core/proof/verifier.h"

#include <fmt/format.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/log/command_body.h"
#include "core/log/command_pack.h"
#include "core/proof/crypto.h"
#include "core/proof/proof.h"
#include "core/revocation/signed_order.h"

namespace emberline {

namespace {

constexpr std::string_view first_proven_prefix = "proof/first/";

// A proof covers the fields as a reader sees them, so a body must not hold anything else.
std::optional<Entry> open_exactly(LogIndex index, const StoredEntry& stored) {
    Entry entry = open_entry(index, stored);
    const Draft again = seal(entry);
    return again.kind == stored.kind && again.body == stored.body ? std::optional{std::move(entry)}
                                                                  : std::nullopt;
}

// The entries that one proof covers together with `entry`: none if they are no sound message, and nothing
// while one of them is missing.
std::optional<std::vector<Entry>> message_around(const Entry& entry, Log& log, LogIndex floor) {
    const auto is_alongside = [&](const StoredEntry& other) {
        return other.stamp == entry.stamp && other.console == entry.console;
    };
    LogIndex first = entry.index;
    for (;
         first - 1 > floor && entry.proof.kind != ProofKind::macs && entry.index - first < pack_commands_max;
         --first) {
        const std::optional<StoredEntry> before = log.entry_store().read(first - 1);
        if (!before) {
            return std::nullopt;
        }
        if (!is_alongside(*before) || proof_kind_of(*before) != ProofKind::in_pack) {
            break;
        }
    }
    std::vector<Entry> message;
    // The log takes a message whole, so none goes on past the tip.
    for (LogIndex index = first; index <= log.tip().index && message.size() < pack_commands_max; ++index) {
        const std::optional<StoredEntry> stored = log.entry_store().read(index);
        if (!stored) {
            return std::nullopt;
        }
        std::optional<Entry> next = is_alongside(*stored) ? open_exactly(index, *stored) : std::nullopt;
        if (!next) {
            break;
        }
        if (message.emplace_back(std::move(*next)).proof.kind != ProofKind::in_pack) {
            return message;
        }
    }
    return std::vector<Entry>{};
}

}  // namespace

Verifier::Verifier(const NodeConfig& config, const Trust& trust, const Records& records, WriteQueue& writes)
    : config_(config), trust_(trust), writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, first_proven_prefix)) {
        BitReader in{bytes};
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        first_proven_[console] = in.number_up_to(log_index_max);
    }
}

void Verifier::on_entry(LogIndex index, const StoredEntry& entry) {
    const bool began_with_proofs = config_.credentials && !config_.credentials->policy.added_later;
    if (began_with_proofs || index <= config_.inheritance.entries ||
        proof_kind_of(entry) == ProofKind::none) {
        return;
    }
    if (const auto known = first_proven_.find(entry.console);
        known == first_proven_.end() || index < known->second) {
        first_proven_[entry.console] = index;
        BitWriter out;
        out.bits(static_cast<std::uint64_t>(entry.console), node_bits);
        out.number(index);
        writes_.put(fmt::format("{}{}", first_proven_prefix, fmt::underlying(entry.console)),
                    std::move(out).take());
    }
}

bool Verifier::predates_proofs(const Entry& entry) const {
    const auto first = first_proven_.find(entry.console);
    return config_.credentials.value().policy.added_later && entry.proof.kind == ProofKind::none &&
           (first == first_proven_.end() || entry.index < first->second);
}

bool Verifier::is_strong_enough(const Entry& entry) const {
    const ProofKind kind = entry.proof.kind;
    if (kind == ProofKind::signature || kind == ProofKind::in_pack) {
        return true;
    }
    return kind == weakest_proof(entry) &&
           (kind == ProofKind::macs || !config_.credentials.value().policy.demands_proof);
}

std::optional<ProofCheck> Verifier::check_of(const Entry& entry, Log& log) const {
    if (has_order_mark(entry.payload)) {
        return Finding::order;
    }
    if (!config_.credentials || entry.index <= config_.inheritance.entries) {
        return Finding::unproven;
    }
    const std::optional<PublicKey> console = trust_.console_key(entry.console, entry.index);
    if (console && predates_proofs(entry)) {
        return Finding::unproven;
    }
    if (!console || !is_strong_enough(entry)) {
        return Finding::forged;
    }
    const auto place = std::ranges::find(entry.targets, config_.id);
    const bool has_macs = entry.proof.kind == ProofKind::macs;
    if (entry.proof.kind == ProofKind::none ||
        (has_macs && (place == entry.targets.end() || !trust_.has_own_key_at(entry.index)))) {
        return Finding::unproven;
    }
    const std::optional<std::vector<Entry>> message =
        message_around(entry, log, std::max(log.first_index() - 1, config_.inheritance.entries));
    if (!message) {
        return std::nullopt;
    }
    if (message->empty() ||
        message->back().proof.kind != (has_macs ? ProofKind::macs : ProofKind::signature)) {
        return Finding::forged;
    }
    Bytes text = proven_text(config_.mesh, *message);
    const Bytes& proof = message->back().proof.bytes;
    if (!has_macs) {
        return SignatureCheck{*console, std::move(text), proof};
    }
    const ByteView mac = ByteView{proof}.subspan((place - entry.targets.begin()) * mac_bytes, mac_bytes);
    return MacCheck{
        pair_key_of(config_.credentials->own, *console), std::move(text), {mac.begin(), mac.end()}};
}

}  // namespace emberline
