#include "sim/age_check.h"

#include <fmt/core.h>

#include "core/base/require.h"

namespace emberline {

void AgeCheck::submitted(NodeId console, const Submission& submission, TrueTime now, Pace pace) {
    pace_ = pace;
    const TrueTime given = now - pace.on_clock(std::max(submission.waited, Duration{}));
    const TrueTime deadline = submission.expiry ? given + pace.on_clock(*submission.expiry) : forever;
    const bool has_plain_key = !submission.retry_key.empty() && !submission.giver.value_or(Giver{}).is_token;
    Tries& tries = tries_[{console, digest_of(submission.payload)}];
    const TrueTime given_by = submission.has_unknown_wait
                                  ? given
                                  : now - pace.on_clock(std::max(submission.least_wait, Duration{}));
    tries = {std::min(tries.given_by, given_by), std::min(tries.first_deadline, deadline),
             std::max(tries.last_deadline, deadline), std::min(tries.first_submitted, now),
             tries.may_outstay || submission.urgent || has_plain_key};
}

void AgeCheck::check(const Entry& entry, const Freshness& freshness, TrueTime birth, TrueTime now) const {
    const auto demand = [&](bool holds, std::string_view claim, Duration said, Duration truth) {
        if (!holds) {
            invariant_broken(
                fmt::format("entry {} is said to be {} {:.3f} s old, and is {:.3f} s old (command {:016x}, "
                            "stamp {}, wait {} s)",
                            entry.index, claim, to_seconds(said), to_seconds(truth), digest_of(entry.payload),
                            entry.stamp, entry.waited_s));
        }
    };
    const Duration age = pace_.real(now - birth);
    for (const std::optional<Duration>& most : {freshness.age, freshness.age_max}) {
        demand(most.value_or(age) >= age, "at most", most.value_or(age), age);
    }
    require(freshness.age || freshness.catch_up, "an entry of unknown age is never live");
    const auto found = tries_.find({entry.console, digest_of(entry.payload)});
    if (found == tries_.end()) {
        return;  // the mesh's own
    }
    const Tries& tries = found->second;
    const Duration since_given = pace_.real(now - tries.given_by);
    demand(freshness.age_min <= since_given, "at least", freshness.age_min, since_given);
    // A restart ends every expiry, and a command may then be logged with no time left, so that it
    // stands.
    const auto lost = time_lost_at_.find(entry.console);
    const bool outstayed_a_restart = lost != time_lost_at_.end() && lost->second >= tries.first_submitted &&
                                     tries.may_outstay && !entry.topic.empty() &&
                                     entry.expires_after_s == 0 && entry.waited_s == waited_unknown;
    require(freshness.expiry != Expiry::expired || now >= tries.first_deadline || outstayed_a_restart,
            "a live command is never called expired");
    require(freshness.expiry != Expiry::live || !entry.expires_after_s || now <= tries.last_deadline,
            "an expired command is never called live");
}

}  // namespace emberline
