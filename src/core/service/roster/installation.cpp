#include "core/service/roster/installation.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "core/base/bits.h"
#include "core/replica/log/log_records.h"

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

// The order may have made the leap at any time since the commit point, while this node was off or cut off.
void Installation::follow_clock(Instant now, Stamp mesh_time, Stamp commit_point) {
    const std::optional<Reading> last = std::exchange(reading_, Reading{now, mesh_time, commit_point});
    if (!last || !stamp_) {
        return;
    }
    if (const Stamp leap = mesh_time - last->mesh_time - (now - last->at) / stamp_tick;
        leap > time_leap_min) {
        note_leap(std::min(last->commit_point, last->mesh_time), leap, mesh_time);
    }
}

void Installation::note_leap(Stamp earliest, Stamp length, Stamp present) {
    const Leap last = leaps_.empty() ? Leap{.landing = stamp_.value()} : leaps_.back();
    const Stamp left = std::max(earliest, last.landing);
    if (present <= left) {
        return;
    }
    if (leaps_.size() == leaps_max) {
        leaps_[0].landing += leaps_[1].landing - leaps_[1].left;  // as if it had come at once
        leaps_.erase(leaps_.begin() + 1);
    }
    leaps_.push_back({left, std::min(left + length, present), last.age + left - last.landing});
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
