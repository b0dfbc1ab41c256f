#include "core/log/installation.h"

#include <limits>
#include <utility>

#include "core/base/bits.h"
#include "core/log/log_records.h"

namespace emberline {

namespace {
constexpr const char* installed_key = "installed";  // empty until it is dated
}  // namespace

Installation::Installation(const Records& records, WriteQueue& writes)
    : writes_(writes), is_rejoining_(records.contains(rejoining_key)) {
    if (const auto record = records.find(installed_key); record != records.end()) {
        BitReader in{record->second};
        const auto stamp = static_cast<Stamp>(in.number_up_to(std::numeric_limits<Stamp>::max()));
        stamp_ = in.ok() ? std::optional{stamp} : std::nullopt;
    } else if (records.contains(log_state_key)) {
        date(0);  // a folder of format 1
    } else {
        writes_.put(installed_key, {});
    }
}

void Installation::on_order_seen() {
    if (std::exchange(is_rejoining_, false)) {
        writes_.erase(rejoining_key);
    }
}

void Installation::date(Stamp stamp) {
    stamp_ = stamp;
    BitWriter out;
    out.number(static_cast<std::uint64_t>(stamp));
    writes_.put(installed_key, std::move(out).take());
}

}  // namespace emberline
