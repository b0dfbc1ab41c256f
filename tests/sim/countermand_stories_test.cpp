// A cut-off console takes an "open" and then an urgent "close". The "open" is later retried at another
// console.
#include "sim/zone_story.h"

namespace emberline {
namespace {

class CountermandStory : public ZoneStory {
protected:
    void cut_off_and_submit(Submission first) {
        mesh.cut(FaultKind::partition, {console});
        restart(console);
        first.first_try = true;
        mesh.submit(console, std::move(first));
        mesh.run_for(5s);
        mesh.submit(console, close);
        mesh.run_for(5s);
    }

    // Its client sends the "close" again, to the empty disk.
    void lose_disk_and_heal() {
        restart_empty(console);
        mesh.heal();
        ASSERT_TRUE(settle(mesh.submit(console, close)).accepted_at);
    }

    // How many commands the gate has then had to carry out.
    std::size_t acts_after_retry() {
        mesh.run_for(30s);
        mesh.submit(other_console, open);
        mesh.run_for(30s);
        return binding(gate).size();
    }

    Submission open{.payload = {'o'},
                    .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001",
                    .expiry = std::nullopt,
                    .targets = {gate}};
    const Submission close{.payload = {'c'},
                           .retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000002",
                           .expiry = std::nullopt,
                           .urgent = true,
                           .targets = {gate}};
};

TEST_F(CountermandStory, TheUrgentEntryStopsTheRetry) {
    cut_off_and_submit(open);
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

// No surviving byte says that the console had it. Its first try might as well have been lost on its way
// there.
TEST_F(CountermandStory, ARetryIsNewOnceTheOnlyDiskThatKnewItIsLost) {
    cut_off_and_submit(open);
    lose_disk_and_heal();
    EXPECT_EQ(acts_after_retry(), 2U);
}

TEST_F(CountermandStory, AConditionStopsTheRetryEvenThen) {
    open.if_quiet_since = mesh.delivered_count(console);
    cut_off_and_submit(open);
    lose_disk_and_heal();
    EXPECT_EQ(acts_after_retry(), 1U);
}

TEST_F(CountermandStory, ARetryIsNewIfItsFirstTryHadExpiredBeforeTheUrgentOne) {
    open.expiry = 2s;
    cut_off_and_submit(open);
    mesh.heal();
    EXPECT_EQ(acts_after_retry(), 2U);
}

}  // namespace
}  // namespace emberline
