#include "core/time/saved_time.h"

#include "core/replica/order/order.h"
#include "core/replica/order/view.h"

namespace emberline {

namespace {
constexpr const char* time_key = "time";
}  // namespace

// Saved stamps may lie seconds past the time of their write. A boot that began there would step the mesh.
Stamp time_at_boot(const Records& records, const Order& order) {
    const Stamp newest =
        std::max({order.watermarks().holding.through, order.membership().start, order.newest_stamp()});
    const auto record = records.find(time_key);
    BitReader in{record == records.end() ? ByteView{} : ByteView{record->second}};
    const auto saved = static_cast<Stamp>(in.number_up_to(ordering::stamp_max));
    return in.ok() ? std::min(newest, saved) : newest;
}

void save_time(Stamp mesh_time, WriteQueue& writes) {
    BitWriter out;
    out.number(static_cast<std::uint64_t>(mesh_time));
    writes.put(time_key, std::move(out).take());
}

}  // namespace emberline
