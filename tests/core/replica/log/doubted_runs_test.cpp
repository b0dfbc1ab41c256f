// Logs that have leapt hold their earlier runs in doubt, and no whole log is left.
#include <gtest/gtest.h>

#include <deque>

#include "core/base/random.h"
#include "core/support/log_rig.h"
#include "core/transport/sync/proxy_fetcher.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

struct Holder : LogRig {
    ProxyFetcher fetcher{*log, Caps{}};
};

void exchange_entries(std::deque<Holder>& holders, const LogRig& truth) {
    for (Instant now; now < Instant{15min}; now += 1s) {
        for (Holder& taker : holders) {
            taker.fetcher.step(now);
            for (const Holder& giver : holders) {
                const std::optional<IndexRange> gap = taker.fetcher.first_gap();
                if (const auto entry = gap ? giver.log->packed_entry(gap->first) : std::nullopt) {
                    ASSERT_EQ(entry, truth.log->packed_entry(gap->first));
                    taker.fetcher.hear_entry(gap.value().first, *entry);
                }
            }
            taker.sync();
        }
    }
}

TEST(DoubtedRuns, LogsThatHoldEveryEntryBetweenThemAllBecomeWholeAndAStrayServesNothingOfItsOwn) {
    for (std::uint64_t seed = 1; seed <= 40; ++seed) {
        SCOPED_TRACE(seed);
        Random random{Seed{seed}};
        LogRig truth;
        const std::size_t sound = 2 + random.below(3);
        std::deque<Holder> holders(sound + 1);
        holders.back().grow_to(2, "drill");
        for (LogIndex end = 3; end <= 30; end += 3) {
            truth.grow_to(end);
            const std::size_t witness = random.below(sound);
            for (std::size_t place = 0; place < holders.size(); ++place) {
                if (place == witness || (end > 3 && random.chance(0.2))) {
                    holders[place].grow_to(end);
                } else {
                    holders[place].log->doubt_past();
                    holders[place].log->jump_to(truth.log->tip());
                }
            }
        }
        exchange_entries(holders, truth);
        for (std::size_t place = 0; place < sound; ++place) {
            ASSERT_EQ(holders[place].log->delivered(), 30U);
        }
        EXPECT_FALSE(holders.back().log->has_entry(2));
    }
}

}  // namespace
}  // namespace emberline
