#include "core/service/roster/installation.h"

#include <gtest/gtest.h>

#include "core/disk/records.h"
#include "core/replica/log/log_records.h"
#include "core/support/memory_disk.h"

namespace emberline {
namespace {

TEST(Installation, IsDatedAnewForAnotherGeneration) {
    MemoryDisk disk;
    disk.records[log_state_key] = {};  // so it is as old as its mesh
    WriteQueue writes;
    const auto is_dated_under = [&](UnitGeneration generation) {
        const Installation installation{disk.records, writes, Pace{}, clock_offset_max, generation};
        disk.sync(writes);
        return installation.stamp().has_value();
    };
    EXPECT_TRUE(is_dated_under(1));
    EXPECT_TRUE(is_dated_under(1));
    EXPECT_FALSE(is_dated_under(3));
    EXPECT_FALSE(is_dated_under(3));
}

}  // namespace
}  // namespace emberline
