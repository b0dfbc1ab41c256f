// Any list of receipts is refused, or has only parcels that can travel on.
#include "core/base/require.h"
#include "core/wire/receipt_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    constexpr FrameContext context{100'000, 500};
    constexpr std::size_t consoles = 12;
    BitReader in{{data, size}};
    const std::vector<Parcel> parcels = read_parcels(in, context, consoles);
    const ReceiptAcks acks = read_acks(in);
    if (in.ok()) {
        BitWriter out;
        write_parcels(out, parcels, context, consoles);
        write_acks(out, acks);
        BitReader again{out.bytes()};
        require(read_parcels(again, context, consoles) == parcels && read_acks(again) == acks && again.ok(),
                "a list comes back as it was written");
    }
    return 0;
}
