#pragma once

#include <functional>

#include "core/entry/proof_check.h"
#include "core/entry/try_tag.h"
#include "core/replica/log/log_records.h"
#include "core/replica/log/stored_entry.h"
#include "core/service/command/try_index.h"

namespace emberline {

// What the log before an entry shows of that entry's command.
struct EarlierTry {
    enum class Kind : std::uint8_t {
        none,
        logged,     // at `index`
        cancelled,  // an urgent entry of an earlier release has named it
        unknown,    // this node has given up entries, or cannot check a proof
        not_yet,    // an entry that decides it is being refilled
    };
    Kind kind = Kind::none;
    LogIndex index = 0;
};

// Judges whether an entry is a retry. That depends only on the entries before it, so every node that has them
// agrees, whichever console or disk each try came from.
class Repeats {
public:
    // Also gives what the disk still has of the entries that were given up.
    using Reader = std::function<std::optional<StoredEntry>(LogIndex)>;
    // Nothing while another entry of its pack is missing.
    using ProofJudge = std::function<std::optional<ProofCheck>(const Entry&)>;
    // Whether a unit that the entry names had lost that name, or its place, by then. False if that is not
    // known.
    using NameJudge = std::function<bool(const Entry&)>;
    // Whether a change of the roster may have given the two a common target. Nothing if that is not known.
    using TargetJudge = std::function<std::optional<bool>(const Entry& urgent, const Entry& later)>;

    Repeats(const LogState& log, Reader read, TryIndex index);

    void judge_proofs_with(ProofJudge judge) { judge_proof_ = std::move(judge); }
    void judge_names_with(NameJudge judge) { has_stale_name_ = std::move(judge); }
    void judge_targets_with(TargetJudge judge) { share_a_target_ = std::move(judge); }
    // Takes each entry in order. False if it cannot judge this one yet.
    [[nodiscard]] bool judge_next(const Entry& entry, StoredEntry& stored);
    // Notes in `stored` whether it is a repeat. Alone, it is for an entry that lost that note to damage.
    [[nodiscard]] bool judge(const Entry& entry, StoredEntry& stored) const;
    // Of an entry that is in no log yet. It is `none` only if the whole log, to its tip, has no other try.
    [[nodiscard]] EarlierTry before_sending(Entry entry) const;
    [[nodiscard]] TryIndex& index() { return index_; }

    // The steps of that, which former_verdicts.cpp takes too.
    using Weigher = std::function<EarlierTry::Kind(const Entry&)>;
    // The first candidate of which `weigh` says anything but `none`.
    [[nodiscard]] EarlierTry search(TryMark mark, LogIndex end, const Weigher& weigh) const;
    // `kind`, unless that entry is forged or may be.
    [[nodiscard]] EarlierTry::Kind if_sound(const Entry& entry, EarlierTry::Kind kind) const;
    [[nodiscard]] bool may_be_repeat(
        const Entry& entry) const;  // its first try may be among the entries given up

private:
    [[nodiscard]] EarlierTry earlier_try(const Entry& entry) const;
    [[nodiscard]] bool has_no_skipped_try(const Entry& entry) const;
    [[nodiscard]] EarlierTry first_of(const Entry& entry, const TryTag& tag) const;

    const LogState& log_;
    Reader read_;
    ProofJudge judge_proof_ = [](const Entry&) { return Finding::unproven; };
    NameJudge has_stale_name_ = [](const Entry&) { return false; };
    TargetJudge share_a_target_ = [](const Entry&, const Entry&) { return false; };
    TryIndex index_;
};

}  // namespace emberline
