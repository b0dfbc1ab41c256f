// Any introductions, disputes and records of them are used or refused, and the notices stay bounded.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/require.h"
#include "core/service/roster/introduction.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    FuzzedDataProvider input{data, size};
    const auto some_bytes = [&] {
        return input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 12));
    };
    const Records records{{introduced_key, some_bytes()},
                          {std::string{identities_key_prefix} + "7", some_bytes()}};
    GossipStore gossip;
    WriteQueue writes;
    Disputes disputes{[](NodeId) { return 0; }, gossip, records, &writes};
    Introduction introduction{
        NodeId{7}, input.ConsumeBool() ? Role::console : Role::relay, disputes, gossip, records, writes,
        Seed{1}};
    for (Stamp time = 1; input.remaining_bytes() > 0; time += input.ConsumeIntegral<std::uint16_t>()) {
        const Notice notice{
            {Topic::twin, NodeId{input.ConsumeIntegral<std::uint16_t>()},
             input.ConsumeIntegral<std::uint8_t>()},
            input.ConsumeBool() ? input.ConsumeIntegral<std::uint64_t>() : static_cast<std::uint64_t>(time),
            some_bytes()};
        disputes.hear(notice);
        introduction.hear(time, notice);
        std::ignore = introduction.look(
            Instant{time * stamp_tick}, time,
            {UnitIdentity{}, input.ConsumeBool(), false, input.ConsumeIntegral<std::uint32_t>()});
        require(gossip.notices().size() <= Disputes::notices_max + Introduction::places,
                "notices are bounded");
    }
    return 0;
}
