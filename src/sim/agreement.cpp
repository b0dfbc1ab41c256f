#include "sim/agreement.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/base/require.h"
#include "core/entry/admin_record.h"

namespace emberline {
namespace {

std::string describe(const Agreement::Command& command) {
    return fmt::format("console {}'s command at stamp {} (digest {:016x})",
                       static_cast<unsigned>(command.console), command.stamp, command.digest);
}

// The commands of one pack share their place in the order.
std::pair<Stamp, NodeId> place_of(const Agreement::Command& command) {
    return {command.stamp, command.console};
}

}  // namespace

void Agreement::submitted(NodeId console, Digest digest, TrueTime now, const std::string& retry_key) {
    last_submitted_[{console, digest}] = now;
    if (retry_key.empty() || keys_tried_[{console, digest}].insert(retry_key).second) {
        ++uncounted_[{console, digest}];
    }
    ++undelivered_[{console, digest}];
}

bool Agreement::take_submission(NodeId console, Digest digest) {
    const auto found = undelivered_.find({console, digest});
    if (found == undelivered_.end()) {
        return false;
    }
    if (--found->second == 0) {
        undelivered_.erase(found);
    }
    return true;
}

void Agreement::withdrawn(NodeId console, Digest digest) {
    require(take_submission(console, digest) || !is_on_duty_,
            "a command that was delivered is never reported as void");
}

void Agreement::unsent(NodeId console, Digest digest) const {
    require(undelivered_.contains({console, digest}) || copied_.contains(console),
            "a command that was delivered is never reported as unsent");
}

bool Agreement::may_be_void(const Entry& entry, NodeId reader) const {
    const auto bundle = bundles_.find({entry.console, digest_of(entry.payload)});
    const auto sender = voided_.find(entry.console);
    return (entry.proof.kind == ProofKind::macs && voided_.contains(reader)) ||
           (sender != voided_.end() && (bundle == bundles_.end() ? 0 : bundle->second) < sender->second);
}

void Agreement::require_majority(const Command& command) const {
    if (!copies_.has_majority(command.stamp, command.digest)) {
        invariant_broken(
            fmt::format("{} is final, but no majority of voters has saved it", describe(command)));
    }
}

void Agreement::accepted(const Command& command) {
    if (!is_on_duty_ ||
        std::ranges::count(std::ranges::equal_range(log_, place_of(command), {}, place_of), command) > 0) {
        return;
    }
    if (log_.empty() || place_of(log_.back()) <= place_of(command)) {
        require_majority(command);
        awaited_.insert(command);
    } else {
        invariant_broken(fmt::format("{} was accepted, but the order has skipped it", describe(command)));
    }
}

void Agreement::delivered(const Entry& entry, Digest digest, TrueTime now) {
    if (!is_on_duty_) {
        return;
    }
    const Command command{entry.stamp, entry.console, digest};
    require(entry.index >= 1 && entry.index <= log_.size() + 1, "no node delivers past a gap");
    const Verdict judged = entry.verdict;
    if (entry.index > log_.size()) {
        extend(command, entry);
        verdicts_.push_back(judged);
        spans_.check(entry, now);
        return;
    }
    const Command& agreed = log_[entry.index - 1];
    if (command != agreed || entry.hash != hashes_[entry.index - 1]) {
        invariant_broken(fmt::format("the logs fork at index {}: {} here, {} elsewhere", entry.index,
                                     describe(command), describe(agreed)));
    }
    Verdict& verdict = verdicts_[entry.index - 1];
    verdict = verdict == Verdict::unknown ? judged : verdict;
    require(judged == verdict || judged == Verdict::unknown, "nodes judge a condition alike");
}

void Agreement::aged(const Entry& entry, const Freshness& freshness, TrueTime now) const {
    if (is_on_duty_) {
        ages_.check(entry, freshness, births_.at(entry.index - 1), now);
    }
}

void Agreement::extend(const Command& command, const Entry& entry) {
    if (!log_.empty() && place_of(command) < place_of(log_.back())) {
        invariant_broken(fmt::format("{} follows {}", describe(command), describe(log_.back())));
    }
    // A console sends the authority's orders unasked, and a repeat of one does nothing. A forged try uses up
    // no key.
    const std::pair words{command.console, command.digest};
    if (!has_admin_mark(entry.payload) && entry.verdict != Verdict::repeat &&
        (!take_submission(command.console, command.digest) ||
         (--uncounted_[words] < 0 && !voided_.contains(command.console)))) {
        invariant_broken(fmt::format("{} is a repeat, is void or was never submitted", describe(command)));
    }
    if (uncounted_[words] == 0) {
        uncounted_.erase(words);
    }
    awaited_.erase(command);
    if (!awaited_.empty() && place_of(*awaited_.begin()) < place_of(command)) {
        invariant_broken(fmt::format("{} was accepted, but the order skips it", describe(*awaited_.begin())));
    }
    require_majority(command);
    const TrueTime stamped = copies_.first_saved(command.stamp, command.digest);
    const auto submitted = last_submitted_.extract({command.console, command.digest});
    births_.push_back(submitted && !entry.targets.empty() ? std::min(stamped, submitted.mapped()) : stamped);
    copies_.forget_before(command.stamp);
    log_.push_back(command);
    if (has_one_history_) {
        entries_.push_back(entry);
    }
    hashes_.push_back(entry.hash);
}

}  // namespace emberline
