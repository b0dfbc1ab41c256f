#include <gtest/gtest.h>

#include "core/service/command/entry.h"

namespace emberline {
namespace {

TEST(SubmittedStamp, AStampsLeadDoesNotMakeACommandYounger) {
    constexpr int slowdown = 16;
    constexpr Stamp mesh_time = 10'000;
    constexpr std::uint32_t lead = 250;  // as just after a change of view
    const Entry entry{.stamp = mesh_time + lead, .lead = lead};
    EXPECT_LE(submitted_stamp(entry, slowdown), mesh_time);
}

}  // namespace
}  // namespace emberline
