#include "core/log/entry.h"
#include "support/open_bug.h"

namespace emberline {
namespace {

TEST(SubmittedStamp, OpenBugAStampsLeadDoesNotMakeACommandYounger) {
    constexpr int slowdown = 16;
    constexpr Stamp mesh_time = 10'000;
    constexpr std::uint32_t lead = 250;  // as just after a change of view
    const Entry entry{.stamp = mesh_time + lead, .lead = lead};
    expect_open_bug([&] { EXPECT_LE(submitted_stamp(entry, slowdown), mesh_time); });
}

}  // namespace
}  // namespace emberline
