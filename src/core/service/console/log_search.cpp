#include "core/service/console/log_search.h"

#include <utility>

#include "core/service/command/command_body.h"
#include "core/service/console/command_record.h"

namespace emberline {

namespace {
// The hole that damage leaves, until an admission says where it ends.
constexpr LogIndex end_unknown = log_index_max;
}  // namespace

LogSearch::LogSearch(const Records& records, bool damaged, const LogState& log, WriteQueue& writes,
                     LogIndex inherited)
    : log_(log), writes_(writes), inherited_(inherited), base_(log.base.index) {
    if (const auto record = records.find(last_id_key); record != records.end()) {
        BitReader in{record->second};
        const CommandId last = read_command_id(in, console_stamp_order);
        last_ = in.ok() ? std::optional{last} : std::nullopt;
    }
    if (const auto record = records.find(hole_key); record != records.end()) {
        hole_end_ = BitReader{record->second}.number_up_to(log_index_max);
    }
    if (const auto record = records.find(known_base_key); record != records.end()) {
        known_base_ = BitReader{record->second}.number_up_to(base_);
    }
    if (damaged) {
        open_hole(end_unknown);
    } else if (!hole_end_ && log.judged.index < inherited) {
        open_hole(inherited);
    }
}

void LogSearch::set_known_base(LogIndex base) {
    known_base_ = base;
    BitWriter out;
    out.number(base);
    writes_.put(known_base_key, std::move(out).take());
}

void LogSearch::open_hole(LogIndex end, LogIndex known_through) {
    if (known_through < known_base_) {
        set_known_base(0);
    }
    hole_end_ = end;
    BitWriter out;
    out.number(end);
    writes_.put(hole_key, std::move(out).take());
}

void LogSearch::on_accepted(const CommandId& id) {
    last_ = id;
    BitWriter out;
    write_command_id(out, id, console_stamp_order);
    writes_.put(last_id_key, std::move(out).take());
}

// A damaged disk may know the last command, and have lost earlier ones.
bool LogSearch::on_admitted(std::optional<CommandId> last, LogIndex newest_own) {
    if (last == last_ && hole_end_ != end_unknown) {
        return true;
    }
    has_lost_accepted_ = has_lost_accepted_ || (last_ && (!last || last->stamp < last_->stamp));
    if (last) {
        on_accepted(*last);
    }
    open_hole(last ? log_.tip.index : inherited_, newest_own);
    return !last;
}

bool LogSearch::on_log_changed() {
    if (const LogIndex before = std::exchange(base_, log_.base.index);
        before != base_ && before == known_base_ && !has_hole()) {
        set_known_base(base_);
    }
    if (!hole_end_ || log_.judged.index < *hole_end_) {
        return false;
    }
    hole_end_.reset();
    writes_.erase(hole_key);
    return true;
}

}  // namespace emberline
