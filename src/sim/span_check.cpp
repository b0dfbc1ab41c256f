#include "sim/span_check.h"

#include <fmt/core.h>

#include <ranges>

#include "core/base/require.h"
#include "core/service/command/standing.h"

namespace emberline {

// Every try with one token is right about it.
void SpanCheck::given(const Giver& giver, const Try& attempt, bool is_taken) {
    Truth& truth = given_[{giver.name, giver.count}];
    truth.from = std::max(truth.from, attempt.from);
    truth.until = std::min(truth.until, attempt.until);
    if (is_taken) {
        truth.tries.push_back(attempt);
    }
}

void SpanCheck::check(const Entry& entry, TrueTime now) {
    const auto truth = entry.giver ? given_.find({entry.giver->name, entry.giver->count}) : given_.end();
    if (truth == given_.end()) {
        return;
    }
    Logged logged{entry.index, entry.stamp, entry.span.value(), truth->second, now};
    const auto first = std::ranges::find(logged.truth.tries, entry.console, &Try::console);
    if (first != logged.truth.tries.end() && first->boot == boots_[entry.console] && can_supersede(entry)) {
        logged.attempt = *first;
    }
    for (const Logged& earlier : log_ | std::views::reverse) {
        if (earlier.at < logged.truth.from && earlier.stamp < logged.span.end) {
            break;
        }
        compare(logged, earlier);
        compare(earlier, logged);
    }
    log_.push_back(logged);
}

void SpanCheck::give_up_after(LogIndex last) {
    std::erase_if(log_, [last](const Logged& logged) { return logged.index > last; });
}

void SpanCheck::compare(const Logged& one, const Logged& other) {
    constexpr std::chrono::seconds doubt_max{2};
    // No step of the console's clock lies between two stamps that are so near.
    const bool is_plainly_later = one.index > other.index && one.attempt && other.attempt &&
                                  one.attempt->console == other.attempt->console &&
                                  one.attempt->boot == other.attempt->boot &&
                                  std::abs(one.stamp - other.stamp) <= clock_step_min &&
                                  one.attempt->own_from > other.attempt->came + doubt_max;
    if (ends_before(other.span, one.span) ? one.truth.from < other.truth.until : is_plainly_later) {
        invariant_broken(fmt::format(
            "entry {} starts at {}, and entry {} ends at {}, but they were given at {:.3f} s and at {:.3f} s",
            one.index, one.span.start.value_or(-1), other.index, other.span.end, to_seconds(one.truth.from),
            to_seconds(other.truth.until)));
    }
}

}  // namespace emberline
