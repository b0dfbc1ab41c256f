#include "core/time/saved_time.h"

#include "core/disk/records.h"
#include "core/replica/order/order.h"
#include "core/replica/view/view.h"

namespace emberline {

namespace {
constexpr const char* time_key = "time";
}  // namespace

// Saved stamps may lie seconds past the time of their write. A boot that began there would step the mesh.
Stamp time_at_boot(const Records& records, const Order& order) {
    const Stamp newest =
        std::max({order.watermarks().holding.through, order.membership().start, order.newest_stamp()});
    return std::min(newest, saved_time(records).value_or(newest));
}

std::optional<Stamp> saved_time(const Records& records) {
    return number_at(records, time_key, ordering::stamp_max);
}

void save_time(Stamp mesh_time, WriteQueue& writes) {
    writes.put(time_key, number_record(static_cast<std::uint64_t>(mesh_time)));
}

}  // namespace emberline
