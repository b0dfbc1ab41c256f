#include "core/console/log_search.h"

#include "core/console/command_record.h"
#include "core/log/command_body.h"

namespace emberline {

LogSearch::LogSearch(const Records& records, bool damaged, const LogState& log, WriteQueue& writes)
    : log_(log), writes_(writes) {
    if (damaged) {
        // The records that it would vouch for may be missing, or older than it.
        writes_.erase(last_id_key);
    } else if (const auto record = records.find(last_id_key); record != records.end()) {
        BitReader in{record->second};
        const CommandId last = read_command_id(in, console_stamp_order);
        last_ = in.ok() ? std::optional{last} : std::nullopt;
    }
    if (const auto record = records.find(hole_key); record != records.end()) {
        hole_end_ = BitReader{record->second}.number_up_to(log_index_max);
    }
}

void LogSearch::on_accepted(const CommandId& id) {
    last_ = id;
    BitWriter out;
    write_command_id(out, id, console_stamp_order);
    writes_.put(last_id_key, std::move(out).take());
}

bool LogSearch::on_admitted(std::optional<CommandId> last) {
    if (last == last_) {
        return true;
    }
    if (last) {
        on_accepted(*last);
    }
    hole_end_ = log_.tip.index;
    BitWriter out;
    out.number(*hole_end_);
    writes_.put(hole_key, std::move(out).take());
    return false;
}

bool LogSearch::on_log_changed() {
    if (!hole_end_ || log_.judged.index < *hole_end_) {
        return false;
    }
    hole_end_.reset();
    writes_.erase(hole_key);
    return true;
}

}  // namespace emberline
