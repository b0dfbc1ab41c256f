#include "core/service/proof/late_proofs.h"

#include <fmt/format.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/entry/command_body.h"
#include "core/service/proof/proof.h"

namespace emberline {

namespace {
constexpr std::string_view signature_prefix = "proof/late/";
constexpr std::string_view held_prefix = "proof/held/";
}  // namespace

LateProofs::LateProofs(const NodeConfig& config, const Trust& trust, const Records& records,
                       WriteQueue& writes)
    : config_(config), trust_(trust), writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, signature_prefix)) {
        BitReader in{bytes};
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        take(console, read_late_signature(in.rest()).value_or(LateSignature{}));
    }
    for (const auto& [key, bytes] : records_under(records, held_prefix)) {
        BitReader in{bytes};
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        first_held_[console] = in.number_up_to(log_index_max);
    }
}

void LateProofs::take(NodeId console, const LateSignature& late) {
    signed_through_[console] = std::max(signed_through_[console], late.through);
    for (const TextDigest& digest : late.digests) {
        signed_.emplace(console, digest);
    }
}

// The old unit keeps signatures too, since its folder may be given the new bundle.
void LateProofs::on_prefix(LogIndex index, const StoredEntry& stored) {
    const bool has_macs = may_follow_another(config_) && proof_kind_of(stored) == ProofKind::macs;
    if (index <= config_.inheritance.entries || (!has_macs && !may_hold_admin_record(stored.body))) {
        return;
    }
    const Entry entry = open_entry(index, stored);
    BitWriter out;
    out.bits(static_cast<std::uint64_t>(entry.console), node_bits);
    if (const auto late = read_late_signature(entry.payload); late && late->unit == config_.id) {
        const std::optional<PublicKey> key = trust_.console_key(entry.console, index);
        if (late->through > signed_through_[entry.console] && late->through < index && key &&
            is_late_signature_of(*key, config_.mesh, entry.payload)) {
            take(entry.console, *late);
            out.raw(entry.payload);
            writes_.put(fmt::format("{}{}", signature_prefix, index), std::move(out).take());
        }
    } else if (has_macs && has_mac_for(entry, config_.id) && trust_.standing_at(index) == Standing::holder &&
               first_held_[entry.console] <= trust_.holder(config_.id, index).since && holds(entry)) {
        first_held_[entry.console] = index;
        out.number(index);
        writes_.put(fmt::format("{}{}", held_prefix, fmt::underlying(entry.console)), std::move(out).take());
    }
}

bool LateProofs::holds(const Entry& entry) const {
    const std::optional<PairKey> key = trust_.key_with(entry.console, entry.index);
    return key && has_mac_under(*key, config_.mesh, entry, config_.id);
}

// A console makes MACs for the unit that had this id before, until it has the record that ends that one.
LateProofs::Mac LateProofs::mac_of(const Entry& entry) const {
    if (!may_follow_another(config_) || !has_mac_for(entry, config_.id) ||
        entry.index <= config_.inheritance.entries || has_ended(trust_.standing_at(entry.index)) ||
        holds(entry)) {
        return Mac::own;
    }
    if (signed_.contains({entry.console, digest_of(config_.mesh, entry)})) {
        return Mac::signed_late;
    }
    const auto of_its_console = [&](const std::map<NodeId, LogIndex>& indexes) {
        const auto found = indexes.find(entry.console);
        return found == indexes.end() ? 0 : found->second;
    };
    if (const LogIndex held = of_its_console(first_held_);
        trust_.standing_at(entry.index) == Standing::holder &&
        trust_.holder(config_.id, entry.index).since < held && held < entry.index) {
        return Mac::own;
    }
    const std::optional<PublicKey> key = trust_.console_key(entry.console, entry.index);
    const bool may_sign = key && key == trust_.console_key(entry.console, end_of_log) &&
                          entry.index > of_its_console(signed_through_);
    return may_sign ? Mac::awaited : Mac::abandoned;
}

}  // namespace emberline
