#include "core/service/console/admissions.h"

#include "core/service/command/command_body.h"
#include "core/service/console/command_record.h"

namespace emberline {

Admissions::Admissions(const Records& records, bool is_damaged, const OwnLog& log, WriteQueue& writes)
    : log_(log), writes_(writes), unknown_through_(log.inherited) {
    if (const auto record = records.find(last_id_key); record != records.end()) {
        BitReader in{record->second};
        const CommandId last = read_command_id(in, console_stamp_order);
        last_ = in.ok() ? std::optional{last} : std::nullopt;
    }
    if (const auto record = records.find(hole_key); record != records.end()) {
        unknown_through_ = BitReader{record->second}.number_up_to(log_index_max);
    }
    if (is_damaged) {
        doubt_through(log_index_max);  // until an admission says where the log ends
    }
}

void Admissions::doubt_through(LogIndex index) {
    unknown_through_ = index;
    BitWriter out;
    out.number(index);
    writes_.put(hole_key, std::move(out).take());
}

void Admissions::on_accepted(const CommandId& id) {
    last_ = id;
    BitWriter out;
    write_command_id(out, id, console_stamp_order);
    writes_.put(last_id_key, std::move(out).take());
}

bool Admissions::on_admitted(std::optional<CommandId> last) {
    is_admitted_ = true;
    ++count_;
    tip_ = log_.state.tip.index;
    first_clock_.reset();
    if ((last && last != last_) || unknown_through_ > tip_) {
        doubt_through(last ? tip_ : log_.inherited);
    }
    if (last == last_) {
        return true;
    }
    has_lost_accepted_ = has_lost_accepted_ || (last_ && (!last || last->stamp < last_->stamp));
    if (last) {
        on_accepted(*last);
        others_seen_in_ = count_;
    }
    return !last;
}

void Admissions::on_clock(Stamp clock, Stamp stable) {
    first_clock_ = first_clock_.value_or(clock);
    clock_ = clock;
    stable_ = stable;
}

bool Admissions::has_read_log_since(Moment moment) const {
    return is_admitted_ && first_clock_ && stable_ > std::max(*first_clock_, moment.clock) &&
           log_.state.judged.index >= log_.state.tip.index;
}

}  // namespace emberline
