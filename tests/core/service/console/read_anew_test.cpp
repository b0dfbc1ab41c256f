// A retry whose client has read its condition anew is no second command.
#include <gtest/gtest.h>

#include "core/service/console/tagging.h"
#include "core/support/console_rig.h"

namespace emberline {
namespace {

Submission open_if_quiet_since(LogIndex index) {
    Submission open = lasting("open", {NodeId{7}});
    open.retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001";
    open.if_quiet_since = index;
    return open;
}

class ReadAnew : public testing::Test {
protected:
    ReadAnew() {
        near.admit();
        far.admit();
        near.submit(lasting("hello"));
        const StoredEntry hello = near.stamp_entry();
        near.deliver(hello);
        far.deliver(hello);
    }

    ConsoleRig near{1, NodeId{1}};
    ConsoleRig far{2, NodeId{2}};
};

TEST_F(ReadAnew, AConsoleThatKnowsTheFirstTryRefusesIt) {
    near.submit(open_if_quiet_since(0));
    EXPECT_EQ(near.offer(open_if_quiet_since(1)).refusal, Refusal::key_reused);
    far.deliver(near.stamp_entry());
    EXPECT_EQ(far.offer(open_if_quiet_since(2)).refusal, Refusal::key_reused);
    EXPECT_TRUE(far.offer(open_if_quiet_since(0)).repeated);
}

TEST_F(ReadAnew, TheLogCallsItARepeatIfItsConsoleDidNotKnow) {
    near.submit(open_if_quiet_since(0));
    const Ticket retry = far.submit(open_if_quiet_since(1));
    const StoredEntry second = far.stamp_entry();
    far.deliver(near.stamp_entry());
    EXPECT_EQ(far.deliver(second).verdict, Verdict::repeat);
    far.sync();
    EXPECT_EQ(far.progress(retry).index, 2U);
}

TEST_F(ReadAnew, TheRetryIsSentIfTheFirstTryHasExpired) {
    Submission first = open_if_quiet_since(0);
    first.expiry = expiry_default;
    near.submit(first);
    near.now += expiry_default;
    near.submit(open_if_quiet_since(1));
    EXPECT_EQ(near.deliver(near.stamp_entry()).verdict, Verdict::applies);
}

TEST_F(ReadAnew, ATryOfTheLastReleaseStillAnswersItsRetry) {
    Entry first = entry_of(open_if_quiet_since(1));
    first.retry_tag = packed(tag_of_format_4(open_if_quiet_since(1), NodeId{1}, 0));
    Draft draft = seal(first);
    far.deliver({.console = NodeId{1}, .stamp = 9, .kind = draft.kind, .body = std::move(draft.body)});
    EXPECT_EQ(far.progress(far.submit(open_if_quiet_since(1))).index, 2U);
}

TEST_F(ReadAnew, AnIndexThatNoLogCanHaveIsInvalid) {
    for (const LogIndex index : {(LogIndex{1} << 63U) - 1, LogIndex{1} << 63U, ~LogIndex{}}) {
        EXPECT_EQ(near.offer(open_if_quiet_since(index)).refusal, Refusal::invalid);
    }
}

}  // namespace
}  // namespace emberline
