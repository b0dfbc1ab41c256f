#include "core/log/installation.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "core/base/bits.h"
#include "core/log/log_records.h"

namespace emberline {

namespace {
constexpr const char* installed_key = "installed";  // empty until it is dated
constexpr std::size_t leaps_max = 8;

Stamp read_stamp(BitReader& in) {
    return static_cast<Stamp>(in.number_up_to(std::numeric_limits<Stamp>::max()));
}
}  // namespace

Installation::Installation(const Records& records, WriteQueue& writes)
    : writes_(writes), is_rejoining_(records.contains(rejoining_key)) {
    if (const auto record = records.find(installed_key); record != records.end()) {
        BitReader in{record->second};
        const Stamp stamp = read_stamp(in);
        stamp_ = in.ok() ? std::optional{stamp} : std::nullopt;
        while (leaps_.size() < leaps_max) {
            const Leap leap{read_stamp(in), read_stamp(in), read_stamp(in)};
            if (!in.ok()) {
                break;
            }
            leaps_.push_back(leap);
        }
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
    save();
}

void Installation::follow_time(Stamp left, Stamp landing) {
    const Leap last = leaps_.empty() ? Leap{.landing = stamp_.value_or(landing)} : leaps_.back();
    if (landing <= last.landing) {
        return;
    }
    if (leaps_.size() == leaps_max) {
        leaps_.erase(leaps_.begin());
    }
    left = std::min(left, landing);
    leaps_.push_back({left, landing, last.age + std::max<Stamp>(left - last.landing, 0)});
    save();
}

// A wait is counted back from the stamp, as if mesh time had not leapt. So what a command had waited before a
// leap is held against the folder's age.
bool Installation::is_after(const Entry& entry, int slowdown) const {
    const Stamp submitted = submitted_stamp(entry, slowdown);
    return submitted <= stamp_.value_or(submitted) || std::ranges::any_of(leaps_, [&](const Leap& leap) {
               return entry.stamp > leap.left && std::min(entry.stamp, leap.landing) - submitted > leap.age;
           });
}

void Installation::save() {
    BitWriter out;
    out.number(static_cast<std::uint64_t>(stamp_.value()));
    for (const Leap& leap : leaps_) {
        for (const Stamp stamp : {leap.left, leap.landing, leap.age}) {
            out.number(static_cast<std::uint64_t>(stamp));
        }
    }
    writes_.put(installed_key, std::move(out).take());
}

}  // namespace emberline
