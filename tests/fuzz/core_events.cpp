// Any bulletin or appeal is refused, or has only events that can travel on.
#include "core/base/require.h"
#include "core/service/event/event.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    for (const UnitEvent& event : events_in({data, size})) {
        require_event_text(event.text);
        BitWriter out;
        write_event(out, event);
        BitReader in{out.bytes()};
        const UnitEvent again = read_event(in);
        require(in.ok() && again.is(event) && again.text == event.text && again.age == event.age,
                "an event comes back as it was written");
    }
    const std::vector<TargetReceipt> sealed = read_appeal({data, size});
    require(read_appeal(write_appeal(sealed)) == sealed, "an appeal comes back as it was written");
    return 0;
}
