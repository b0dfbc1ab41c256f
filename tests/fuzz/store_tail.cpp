#include "core/base/bits.h"
#include "core/base/require.h"
#include "store/checksum.h"
#include "store/tail.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    Tail tail;
    std::ignore = tail.take({data, size}, 1);
    // With a true checksum, and twice, so that a value can begin like an earlier one.
    for (const std::uint64_t commit : {2U, 3U}) {
        BitWriter frame;
        frame.blob(with_checksum({data, size}, commit));
        Tail before = tail;
        const std::optional<WriteBatch> batch = tail.take(frame.bytes(), commit);
        if (const std::optional<Bytes> again = batch ? before.frame_of(*batch, commit) : std::nullopt) {
            const WriteBatch read = before.take(*again, commit).value();
            require(read.records == batch->records && read.entries == batch->entries, "a batch reads back");
        }
    }
    return 0;
}
