// Whatever packets repair hears, it keeps its bounds, and all that it says is well formed.
#include "core/base/require.h"
#include "core/transport/sync/fake_node.h"
#include "core/transport/sync/repair.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    constexpr LogIndex entries = 40;
    BitReader input({data, size});
    Instant now;
    testing::FakeNode node(NodeId{1});
    testing::FakeNode listening_node(NodeId{2});
    for (LogIndex index = 1; index <= entries; index += 3) {
        node.entries[index] = testing::random_bytes(index, index * message_bytes_max / entries);
    }
    node.advance_to(entries);
    listening_node.advance_to(entries);
    Repair repair(node.context(now));
    Repair listener(listening_node.context(now));

    while (input.bits_left() > 0) {
        now += stamp_tick * static_cast<Duration::rep>(input.bits(8));
        const auto neighbour = static_cast<NodeId>(input.bits(7));
        PeerSummary summary = repair.summary();
        if (input.flag()) {
            summary = {static_cast<ViewNumber>(input.bits(32)), input.bits(64),
                       static_cast<std::uint8_t>(input.bits(8))};
        }
        repair.hear_summary(now, neighbour, summary);
        BitReader in(input.raw(input.bits(8)));
        repair.hear(now, neighbour, in);

        if (repair.poll(now) != Urgency::none) {
            BitWriter said;
            repair.compose(now, said);
            BitReader heard(said.bytes());
            listener.hear_summary(now, node.config.id, repair.summary());
            require(listener.hear(now, node.config.id, heard), "repair understands what it says");
        }
        require(repair.next_deadline().value_or(Instant::max()) > now, "a deadline lies ahead");
    }
    return 0;
}
