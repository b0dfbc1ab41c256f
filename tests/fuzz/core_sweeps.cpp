// Any bytes as the head of a frame with callees, and of a sweep. What is read must be written and read alike.
#include "core/base/require.h"
#include "core/wire/frame_head.h"
#include "core/wire/sweep.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    BitReader in{{data, size}};
    const FrameHead head = read_head(in, true);
    const SweepHead sweep = read_sweep(in);
    if (in.ok()) {
        BitWriter out;
        write_head(out, head);
        write_sweep(out, sweep);
        BitReader again{out.bytes()};
        require(read_head(again, true) == head && read_sweep(again) == sweep, "a sweep is read as written");
    }
    return 0;
}
