// Two consoles stamp two urgent commands at once, and one of the consoles has both.
#include <gtest/gtest.h>

#include "core/support/console_rig.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

class Yielding : public testing::Test {
protected:
    void give(ConsoleRig& console, const std::string& digit, Duration waited = {}, bool first_try = false) {
        near.now = far.now += 10s;
        Submission submission = urgent(digit, {NodeId{11}});
        submission.retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-00000000000" + digit;
        submission.waited = waited;
        submission.first_try = first_try;
        console.submit(submission);
    }

    Verdict verdict_of_near_behind_far() {
        for (ConsoleRig* console : {&near, &far}) {
            console->source.stamp = console->now.time_since_epoch() / stamp_tick;
            console->queue().set_mesh_time(console->now, console->source.stamp, console->source.stamp);
            console->admit();
            console->be_heard();
        }
        const StoredEntry own = near.stamp_entry();
        EXPECT_EQ(near.deliver(far.stamp_entry()).verdict, Verdict::applies);
        return near.deliver(own).verdict;
    }

    ConsoleRig near{1, NodeId{1}};
    ConsoleRig far{2, NodeId{2}};
};

TEST_F(Yielding, TheOlderIsVoidBehindTheNewer) {
    give(near, "1");
    give(near, "2");
    give(far, "2");
    EXPECT_EQ(verdict_of_near_behind_far(), Verdict::repeat);
}

TEST_F(Yielding, ThoughTheNewersRetryOverstatesItsWait) {
    give(near, "1");
    give(near, "2", 0s, true);
    give(far, "2", 60s);
    EXPECT_EQ(verdict_of_near_behind_far(), Verdict::repeat);
}

TEST_F(Yielding, TheNewerCountsBehindAnOlderOneThatWasRetriedAfterIt) {
    give(far, "1");
    give(near, "2");
    give(near, "1");
    EXPECT_EQ(verdict_of_near_behind_far(), Verdict::applies);
}

}  // namespace
}  // namespace emberline
