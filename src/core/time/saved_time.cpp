#include "core/time/saved_time.h"

#include "core/base/bits.h"
#include "core/replica/order/view.h"

namespace emberline {

namespace {
constexpr const char* time_key = "time";
}  // namespace

std::optional<SavedTime> read_saved_time(const Records& records) {
    const auto record = records.find(time_key);
    if (record == records.end()) {
        return std::nullopt;
    }
    BitReader in{record->second};
    const SavedTime time{.mesh_time = static_cast<Stamp>(in.number_up_to(ordering::stamp_max)),
                         .last_break = static_cast<Stamp>(in.number_up_to(ordering::stamp_max)),
                         .last_landing = static_cast<Stamp>(in.number_up_to(ordering::stamp_max))};
    return in.ok() ? std::optional{time} : std::nullopt;
}

void save_time(const SavedTime& time, WriteQueue& writes) {
    BitWriter out;
    out.number(static_cast<std::uint64_t>(time.mesh_time));
    out.number(static_cast<std::uint64_t>(time.last_break));
    out.number(static_cast<std::uint64_t>(time.last_landing));
    writes.put(time_key, std::move(out).take());
}

}  // namespace emberline
