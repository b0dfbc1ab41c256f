#include <gtest/gtest.h>

#include "store/faulty_disk.h"
#include "store/store.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

// A founder's right to vote is written only into a blank folder.
TEST(FirstWrite, AFolderStaysBlankWhicheverSyncFailsBeforeItHasARecord) {
    for (int syncs_before = 0;; ++syncs_before) {
        const ScratchFolder root;
        FaultyDisk disk;
        const auto open = [&] {
            return Store{root / "data", MeshId{1}, NodeId{7}, std::chrono::milliseconds{}};
        };
        try {
            Store store = open();
            disk.fault = FaultyDisk::Fault{FaultyDisk::Call::sync, syncs_before, true};
            store.write({.records = {{"boots", Bytes{1}}}});
            EXPECT_GT(syncs_before, 2);
            return;
        } catch (const std::runtime_error&) {
            disk.fault.reset();
        }
        const Store store = open();
        ASSERT_EQ(store.is_blank(), store.recover().records.empty()) << syncs_before;
    }
}

}  // namespace
}  // namespace emberline
