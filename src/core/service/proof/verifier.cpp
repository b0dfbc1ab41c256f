#include "core/service/proof/verifier.h"

#include <fmt/format.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"
#include "core/entry/command_pack.h"
#include "core/port/crypto.h"
#include "core/service/command/migrate/former_verdicts.h"
#include "core/service/proof/proof.h"

namespace emberline {

namespace {

constexpr std::string_view first_proven_prefix = "proof/first/";
constexpr std::string_view takeover_prefix = "proof/takeover/";
constexpr const char* look_key = "proof/look-from";
constexpr const char* unchecked_key = "proof/unchecked";  // empty if the node ran without keys

std::string takeover_record(NodeId console, const Holder& holder) {
    return fmt::format("{}{}/{}{}", takeover_prefix, holder.own_since, fmt::underlying(console),
                       holder.is_enrolled ? fmt::format("/{}", holder.incarnation.generation) : "");
}

// A proof covers the fields as a reader sees them, so a body must not hold anything else.
std::optional<Entry> open_exactly(LogIndex index, const StoredEntry& stored) {
    Entry entry = open_entry(index, stored);
    const Draft again = seal(entry);
    return again.kind == stored.kind && again.body == stored.body ? std::optional{std::move(entry)}
                                                                  : std::nullopt;
}

bool is_alongside(const Entry& entry, const StoredEntry& other) {
    return other.stamp == entry.stamp && other.console == entry.console;
}

struct MessageStart {
    LogIndex index = 0;
    bool is_sure = true;  // or the entry before is missing
};

MessageStart start_of_message(const Entry& entry, Log& log, LogIndex floor) {
    LogIndex first = entry.index;
    for (;
         first - 1 > floor && entry.proof.kind != ProofKind::macs && entry.index - first < pack_commands_max;
         --first) {
        const std::optional<StoredEntry> before = log.entry_store().read(first - 1);
        if (!before || !is_alongside(entry, *before) || proof_kind_of(*before) != ProofKind::in_pack) {
            return {first, before.has_value()};
        }
    }
    return {first};
}

// The entries that one proof covers together with `entry`: none if they are no sound message, and nothing
// while one of them is missing.
std::optional<std::vector<Entry>> message_around(const Entry& entry, Log& log, LogIndex first) {
    std::vector<Entry> message;
    // The log takes a message whole, so none goes on past the tip.
    for (LogIndex index = first; index <= log.tip().index && message.size() < pack_commands_max; ++index) {
        const std::optional<StoredEntry> stored = log.entry_store().read(index);
        if (!stored) {
            return std::nullopt;
        }
        std::optional<Entry> next =
            is_alongside(entry, *stored) ? open_exactly(index, *stored) : std::nullopt;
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
    : config_(config), trust_(trust), writes_(writes), late_proofs_(config, trust, records, writes) {
    for (const auto& [key, bytes] : records_under(records, first_proven_prefix)) {
        BitReader in{bytes};
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        first_proven_[console] = in.number_up_to(log_index_max);
    }
    for (const auto& [key, bytes] : records_under(records, takeover_prefix)) {
        BitReader in{bytes};
        in.number();  // of the record that named the console
        const auto console = static_cast<NodeId>(in.bits(node_bits));
        takeovers_.emplace(console, in.number_up_to(log_index_max));
    }
    if (config.credentials.signing) {
        own_key_ = public_key_of(*config.credentials.signing);
    }
}

void Verifier::start(const Records& records, Log& log, AdminChain& orders) {
    looks_from_ = number_at(records, look_key, log_index_max);
    is_look_saved_ = is_looking();
    look_on(log);
    if (const std::optional<LogIndex> saved = number_at(records, unchecked_key, log_index_max)) {
        unchecked_ = *saved;
        return;
    }
    if (!config_.credentials.policy.added_later) {
        return;
    }
    const LogIndex last = log.state().judged.index;
    for (LogIndex index = std::max(log.first_index(), config_.inheritance.entries + 1); index <= last;
         ++index) {
        if (const std::optional<StoredEntry> stored = log.entry_store().peek(index)) {
            orders.on_entry(index, *stored);
            on_prefix(index, *stored, log);
        }
    }
    unchecked_ = records.contains(unchecked_key) ? last : 0;
    writes_.put(unchecked_key, number_record(unchecked_));
}

void Verifier::on_entry(LogIndex index, const StoredEntry& entry) {
    if (!config_.credentials.policy.added_later || index <= config_.inheritance.entries ||
        proof_kind_of(entry) == ProofKind::none) {
        return;
    }
    note_proof(entry.console, index);
    if (may_hold_admin_record(entry.body) && open_entry(index, entry).payload == introduction()) {
        note_proof(no_node, index);
    }
}

void Verifier::note_proof(NodeId console, LogIndex index) {
    if (const auto known = first_proven_.find(console);
        known == first_proven_.end() || index < known->second) {
        first_proven_[console] = index;
        BitWriter out;
        out.bits(static_cast<std::uint64_t>(console), node_bits);
        out.number(index);
        writes_.put(fmt::format("{}{}", first_proven_prefix, fmt::underlying(console)),
                    std::move(out).take());
    }
}

void Verifier::on_prefix(LogIndex index, const StoredEntry& entry, Log& log) {
    if (looks_from_) {
        looks_from_ = std::min(*looks_from_, index);  // they count only in their order
    } else {
        take(index, entry, log);
    }
}

void Verifier::take(LogIndex index, const StoredEntry& entry, Log& log) {
    late_proofs_.on_prefix(index, entry);
    const ProofKind kind = awaits_takeover(entry.console, index) ? proof_kind_of(entry) : ProofKind::none;
    if (kind != ProofKind::signature && kind != ProofKind::in_pack) {
        return;
    }
    const Holder holder = trust_.holder(entry.console, index);
    const std::optional<ProofCheck> check = check_under(holder.key.value(), open_entry(index, entry), log);
    if (check && run_check(*check) == Finding::authentic) {
        takeovers_.emplace(entry.console, index);
        BitWriter out;
        out.number(holder.own_since);
        out.bits(static_cast<std::uint64_t>(entry.console), node_bits);
        out.number(index);
        writes_.put(takeover_record(entry.console, holder), std::move(out).take());
    }
}

void Verifier::look_again(LogIndex order, Log& log) {
    const bool was_looking = is_looking();
    looks_from_ = std::min(looks_from_.value_or(end_of_log), order + 1);
    if (!was_looking) {
        look_on(log);
    }
    if (looks_from_) {  // a restart begins here again
        writes_.put(look_key, number_record(*looks_from_));
        is_look_saved_ = true;
    }
}

void Verifier::look_on(Log& log) {
    if (!looks_from_) {
        return;
    }
    LogIndex index = std::max(*looks_from_, log.first_index());
    for (std::size_t reads = 0; index <= log.state().judged.index && reads < config_.caps.judging_work;
         ++index, ++reads) {
        if (const std::optional<StoredEntry> stored = log.entry_store().peek(index)) {
            take(index, *stored, log);
        }
    }
    looks_from_ = index <= log.state().judged.index ? std::optional{index} : std::nullopt;
    if (!looks_from_ && std::exchange(is_look_saved_, false)) {
        writes_.erase(look_key);  // this also wakes the readers
    }
}

bool Verifier::awaits_takeover(NodeId console, LogIndex index) const {
    const Holder holder = trust_.holder(console, index);
    return holder.signs_first &&
           takeovers_.upper_bound({console, holder.since}) == takeovers_.upper_bound({console, index});
}

bool Verifier::has_taken_over() const {
    return !may_follow_another(config_) ||
           (trust_.holder(config_.id).key == own_key_ && !awaits_takeover(config_.id, end_of_log));
}

bool Verifier::needs_check(LogIndex index, bool is_stamped_here) const {
    if (index <= config_.inheritance.entries) {
        return std::ranges::binary_search(config_.inherited_forged, index);
    }
    return lacks_key_at(index, is_stamped_here) || is_shut_out_at(index) ||
           awaits_takeover(config_.id, index);
}

bool Verifier::is_shut_out_at(LogIndex index) const {
    return has_ended(trust_.standing_at(index));
}

bool Verifier::lacks_key_at(LogIndex index, bool is_stamped_here) const {
    const std::optional<PublicKey> key = trust_.console_key(config_.id, index);
    return !key || (is_stamped_here && key != own_key_);
}

// A node that started after the replacement has not seen whether that has signed since.
bool Verifier::is_of_replaced_unit(const Entry& entry, const Log& log) const {
    return (entry.proof.kind == ProofKind::none || entry.proof.kind == ProofKind::macs) &&
           awaits_takeover(entry.console, entry.index) &&
           trust_.holder(entry.console, entry.index).since >= log.first_index();
}

// An id that is no console now may have been one, but not since the first console got its keys.
bool Verifier::predates_proofs(const Entry& entry, bool is_console) const {
    const auto came_first = [&](const auto& first) {
        return (first.first == entry.console || first.first == no_node || !is_console) &&
               first.second <= entry.index;
    };
    return config_.credentials.policy.added_later && entry.proof.kind == ProofKind::none &&
           std::ranges::none_of(first_proven_, came_first);
}

bool Verifier::is_strong_enough(const Entry& entry) const {
    const ProofKind kind = entry.proof.kind;
    if (kind == ProofKind::signature || kind == ProofKind::in_pack) {
        return true;
    }
    return kind == weakest_proof(entry) && !is_lone_countermand(entry.payload) &&
           (kind == ProofKind::macs || !config_.credentials.policy.demands_proof);
}

std::optional<ProofCheck> Verifier::check_of(const Entry& entry, Log& log) const {
    if (has_admin_mark(entry.payload) && !is_lone_countermand(entry.payload)) {
        return Finding::order;
    }
    if (!entry.compressed.empty() && entry.payload.empty()) {
        return Finding::forged;  // a console unpacks what it has compressed, before it sends it
    }
    if (entry.index <= config_.inheritance.entries) {
        return std::ranges::binary_search(config_.inherited_forged, entry.index) ? Finding::forged
                                                                                 : Finding::unproven;
    }
    if (config_.credentials.empty()) {
        return Finding::unproven;  // the export of a folder that has not been upgraded
    }
    const std::optional<PublicKey> console = trust_.console_key(entry.console, entry.index);
    if (trust_.lacks_orders() || (!console && trust_.may_lack_orders())) {
        return Finding::unknown;
    }
    if (looks_from_ &&
        (is_of_replaced_unit(entry, log) || late_proofs_.mac_of(entry) >= LateProofs::Mac::awaited)) {
        return std::nullopt;
    }
    if (is_of_replaced_unit(entry, log)) {
        return Finding::forged;
    }
    if (predates_proofs(entry, console.has_value())) {
        return Finding::unproven;
    }
    if (!console || !is_strong_enough(entry)) {
        return Finding::forged;
    }
    return entry.index <= unchecked_ ? Finding::unproven : check_under(*console, entry, log);
}

// A try from before this unit's time counts, as it does at every node that it does not name. A later one
// may be a forged copy, which must not pass for the true command.
std::optional<ProofCheck> Verifier::check_as_try(const Entry& entry, Log& log) const {
    std::optional<ProofCheck> check = check_of(entry, log);
    const bool is_doubtful = check && late_proofs_.mac_of(entry) >= LateProofs::Mac::awaited &&
                             trust_.standing_at(entry.index) == Standing::holder &&
                             run_check(*check) == Finding::unproven;
    return is_doubtful ? Finding::unknown : check;
}

std::optional<ProofCheck> Verifier::check_under(const PublicKey& console, const Entry& entry,
                                                Log& log) const {
    const bool has_macs = entry.proof.kind == ProofKind::macs;
    if (entry.proof.kind == ProofKind::none || (has_macs && !has_mac_for(entry, config_.id))) {
        return Finding::unproven;
    }
    const MessageStart start =
        start_of_message(entry, log, std::max(log.first_index() - 1, config_.inheritance.entries));
    const std::optional<std::vector<Entry>> message = message_around(entry, log, start.index);
    if (!message) {
        return std::nullopt;
    }
    if (message->empty() ||
        message->back().proof.kind != (has_macs ? ProofKind::macs : ProofKind::signature)) {
        return start.is_sure ? std::optional<ProofCheck>{Finding::forged} : std::nullopt;
    }
    Bytes text = proven_text(config_.mesh, *message);
    const Bytes& proof = message->back().proof.bytes;
    const Finding otherwise = trust_.may_lack_orders() ? Finding::unknown : Finding::forged;
    if (!has_macs) {
        ProofCheck check = SignatureCheck{console, std::move(text), proof, otherwise};
        // A signature that holds shows that the missing entry was no part of its message.
        return start.is_sure || run_check(check) == Finding::authentic ? std::optional{std::move(check)}
                                                                       : std::nullopt;
    }
    const LateProofs::Mac mac = late_proofs_.mac_of(message->back());
    if (mac == LateProofs::Mac::signed_late) {
        return Finding::authentic;
    }
    const std::optional<PairKey> key = trust_.key_with(entry.console, entry.index);
    if (!key) {
        return Finding::unproven;
    }
    const bool may_be_for_another =
        (mac != LateProofs::Mac::own || is_shut_out_at(entry.index)) && otherwise == Finding::forged;
    return MacCheck{*key, std::move(text), mac_for(entry, config_.id),
                    may_be_for_another ? Finding::unproven : otherwise};
}

}  // namespace emberline
