// Any riders and results, from any neighbour, are used or refused, and what the node then says fits a frame.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/require.h"
#include "core/service/census/census.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    FuzzedDataProvider input{data, size};
    const NodeConfig config{
        .id = NodeId{1}, .role = input.ConsumeBool() ? Role::console : Role::relay, .nodes_at_founding = 9};
    TransportStatus radio{.neighbours = input.ConsumeIntegralInRange<std::size_t>(0, 48),
                          .forwarder = input.ConsumeBool()};
    GossipStore gossip;
    Census census{{config, gossip, [] { return UnitReport{}; }, [&](Instant) { return radio; }}, Seed{1}};
    for (Stamp time = 1; input.remaining_bytes() > 0; time += input.ConsumeIntegral<std::uint8_t>()) {
        const Instant now{time * stamp_tick};
        const auto sender = static_cast<NodeId>(input.ConsumeIntegralInRange(2, 9));
        if (input.ConsumeBool() && config.role == Role::console) {
            input.ConsumeBool() ? census.want_links(now, time) : census.want(now, time, false);
        }
        const Bytes bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
        if (const std::optional<CensusPiggyback> rider = decode_rider(bytes)) {
            require(decode_rider(encode_rider(*rider)) == rider, "a rider comes back");
        }
        census.hear_rider(now, time, sender, {}, bytes);
        census.hear_notice(time, {{.topic = Topic::census}, input.ConsumeIntegral<std::uint8_t>(), bytes});
        census.look(now, time);
        require(census.rider(now, time).size() <= census_rider_bytes_max, "a rider fits");
        std::ignore = census.status_of(sender, time);
        std::ignore = census.links(time);
    }
    return 0;
}
