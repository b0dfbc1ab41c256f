#include "core/service/roster/installation.h"

#include <utility>

#include "core/disk/records.h"
#include "core/replica/log/log_records.h"
#include "core/replica/log/recovery.h"

namespace emberline {

namespace {
constexpr const char* installed_key = "installed";  // empty until it is dated
constexpr const char* generation_key = "installed/generation";
}  // namespace

Installation::Installation(const Records& records, WriteQueue& writes, Pace pace, Stamp commit_point,
                           std::optional<UnitGeneration> generation)
    : writes_(writes), pace_(pace), is_rejoining_(records.contains(rejoining_key)) {
    const auto served = number_at(records, generation_key, std::numeric_limits<UnitGeneration>::max());
    if (generation && served != generation) {
        writes_.put(generation_key, number_record(*generation));
        if (served) {  // another unit has had its id meanwhile
            is_first_boot_ = true;
            writes_.put(installed_key, Bytes{});
            return;
        }
    }
    if (const auto record = records.find(installed_key); record != records.end()) {
        age_ = FolderAge::read(record->second, commit_point, pace);
        return;
    }
    if (records.contains(log_state_key)) {
        // A folder of format 1 is as old as its mesh.
        age_ = FolderAge::read(number_record(0), commit_point, pace);
    }
    is_first_boot_ = !age_;
    writes_.put(installed_key, age_ ? age_->record() : Bytes{});
}

std::optional<Stamp> Installation::stamp() const {
    return age_ ? std::optional{age_->installed()} : std::nullopt;
}

bool Installation::is_surely_younger_than(Instant now, Duration age) const {
    return began_ && surely_passed(pace_.on_clock(age) / stamp_tick) > (now - *began_) / stamp_tick;
}

void Installation::look(Instant now, Stamp mesh_time, const Timekeeper& time, bool is_current) {
    if (is_first_boot_) {
        began_ = now - time.uptime(now);
    }
    if (is_current && std::exchange(is_rejoining_, false)) {
        writes_.erase(rejoining_key);
    }
    const bool is_new = is_current && !age_;
    if (is_new) {
        age_.emplace(time.last_stamp_before_boot(now, mesh_time));
    }
    if (!age_) {
        return;
    }
    const bool has_changed = age_->follow(time.eras(now, mesh_time));
    if (age_->note_uptime(time.uptime(now)) || has_changed || is_new) {
        writes_.put(installed_key, age_->record());
    }
}

}  // namespace emberline
