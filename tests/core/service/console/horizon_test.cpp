// What a console cannot know of the past, it does not take for nothing.
#include <gmock/gmock.h>

#include "core/service/console/addressing.h"
#include "core/support/console_rig.h"

namespace emberline {
namespace {

constexpr NodeId gate{7};

TEST(Horizon, AConsoleThatStartedLateCannotCallARetryNew) {
    for (const bool is_first : {false, true}) {
        ConsoleRig rig;
        rig.deliver({.console = NodeId{2}, .stamp = 1, .body = bytes_of("hello")});
        rig.log.base.index = 1;
        rig.source.stamp = 10;
        rig.admit();
        Submission open = lasting("open", {gate});
        open.retry_key = "9f1c2d3e-aaaa-4bbb-8ccc-000000000001";
        open.first_try = is_first;
        const Ticket ticket = rig.submit(open);
        const StoredEntry entry = rig.stamp_entry();
        rig.queue().on_accepted(rig.now, rig.source.stamp);
        rig.deliver(entry);
        for (int boot = 0; boot < 2; ++boot, rig.boot()) {
            EXPECT_EQ(rig.state(ticket), CommandState::accepted);
            EXPECT_EQ(rig.progress(ticket).index, 2U);
            EXPECT_EQ(rig.progress(ticket).may_be_repeat, !is_first);
        }
    }
}

TEST(Horizon, AConditionCannotStartBeforeItsTargetsZonesAreKnown) {
    FoundingRoster founding{.ids = {gate}, .inherited = 5};
    founding.former.known_after = 5;
    const RosterLog roster{founding};
    const auto fault_from = [&](LogIndex index, std::string subject = "") {
        Submission open = lasting("open", {gate});
        open.if_quiet_since = index;
        open.subject = std::move(subject);
        return complete_address(open, roster).value_or("");
    };
    EXPECT_THAT(fault_from(4), testing::HasSubstr("before index 5"));
    EXPECT_EQ(fault_from(5), "");
    EXPECT_EQ(fault_from(4, "sector-3"), "");
}

}  // namespace
}  // namespace emberline
