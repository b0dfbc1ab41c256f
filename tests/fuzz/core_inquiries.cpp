// Any questions and answers about hashes are used or refused, and none outweighs the node's own log.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/require.h"
#include "core/support/log_rig.h"
#include "core/transport/sync/fake_node.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    constexpr NodeId stray{9};
    FuzzedDataProvider input{data, size};
    LogRig own;
    own.grow_to(3);
    emberline::testing::FakeNode node{NodeId{1}};
    HashInquiry inquiry{node, *own.log, node.notices};
    while (input.remaining_bytes() > 0) {
        inquiry.hear({{Topic::log_hash, stray, input.ConsumeIntegralInRange<std::uint64_t>(0, 2)},
                      input.ConsumeIntegral<std::uint64_t>() >> input.ConsumeIntegralInRange(0U, 63U),
                      input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 26))});
        inquiry.ask(stray, input.ConsumeIntegralInRange<LogIndex>(0, 5));
        require(node.notices.notices().size() <= 1, "a stray has one notice");
        require(inquiry.hash_at(stray, 3) == own.log->tip().hash, "a node's own log comes first");
    }
    return 0;
}
