#pragma once

#include "core/entry/proof_check.h"
#include "core/service/command/judged_log.h"
#include "core/service/proof/late_proofs.h"
#include "core/service/proof/trust.h"

namespace emberline {

// Works out what would prove a delivered entry to this node, and so is the only judge of what is forged. It
// leaves the slow arithmetic to its caller, but for the few signatures around a console's replacement.
class Verifier {
public:
    Verifier(const NodeConfig& config, const Trust& trust, const Records& records, WriteQueue& writes);

    // Call it once. The first boot with an authority key reads the orders that the log has already.
    void start(const Records& records, Log& log, AdminChain& orders);
    // Takes every entry that the log stores, in any order.
    void on_entry(LogIndex index, const StoredEntry& entry);
    // Takes each entry again as it joins the gapless prefix, after any order in it.
    void on_prefix(LogIndex index, const StoredEntry& entry, Log& log);
    // Call it when the chain has gained an order at that index, which the prefix may have passed.
    void look_again(LogIndex order, Log& log);
    // In a long log that takes more turns. It then checks no entry whose proof the rest could change.
    [[nodiscard]] bool is_looking() const { return looks_from_.has_value(); }
    void look_on(Log& log);

    // Nothing while another entry of its pack is missing.
    [[nodiscard]] std::optional<ProofCheck> check_of(const Entry& entry, Log& log) const;
    // The same, for whether it counts as a try of a later entry's command.
    [[nodiscard]] std::optional<ProofCheck> check_as_try(const Entry& entry, Log& log) const;
    [[nodiscard]] const LateProofs& late_proofs() const { return late_proofs_; }
    // False if orders alone show that a console's entry under this node's own id is sound.
    [[nodiscard]] bool needs_check(LogIndex index, bool is_stamped_here) const;
    // The orders give this id no key there, or for an entry of this unit's, another than its own.
    [[nodiscard]] bool lacks_key_at(LogIndex index, bool is_stamped_here) const;
    // An earlier entry has ended this unit for good.
    [[nodiscard]] bool is_shut_out_at(LogIndex index) const;
    // False at a console that replaces another, until the log has a signature of its own.
    [[nodiscard]] bool has_taken_over() const;
    // The mesh began without an authority, and its log does not yet say that every command needs a proof.
    [[nodiscard]] bool awaits_introduction() const {
        return config_.credentials.policy.added_later && !first_proven_.contains(no_node);
    }

private:
    void take(LogIndex index, const StoredEntry& entry, Log& log);
    void note_proof(NodeId console, LogIndex index);
    [[nodiscard]] bool predates_proofs(const Entry& entry, bool is_console) const;
    [[nodiscard]] bool is_strong_enough(const Entry& entry) const;
    [[nodiscard]] bool awaits_takeover(NodeId console, LogIndex index) const;
    [[nodiscard]] bool is_of_replaced_unit(const Entry& entry, const Log& log) const;
    [[nodiscard]] std::optional<ProofCheck> check_under(const PublicKey& console, const Entry& entry,
                                                        Log& log) const;

    const NodeConfig& config_;
    const Trust& trust_;
    WriteQueue& writes_;
    LateProofs late_proofs_;
    std::optional<PublicKey> own_key_;
    // In a mesh that began without an authority, each console's first entry with a proof. Earlier releases
    // gave consoles their keys one by one. Under no_node is the first introduction. Bounded by the number of
    // node ids.
    std::map<NodeId, LogIndex> first_proven_;
    // Each replacement's first signed entry. Until then, the unit before it may have had commands on their
    // way.
    std::set<std::pair<NodeId, LogIndex>> takeovers_;
    // So many were handed over before this node had keys. Applications have passed them over for good.
    LogIndex unchecked_ = 0;
    std::optional<LogIndex> looks_from_;
    bool is_look_saved_ = false;
};

}  // namespace emberline
