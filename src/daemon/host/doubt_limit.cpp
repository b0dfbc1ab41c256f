#include "daemon/host/doubt_limit.h"

#include <algorithm>

namespace emberline {

void DoubtLimit::on_delivered(Instant now, LogIndex last) {
    age_deliveries(now);
    recent_.push_back({now, last});
}

bool DoubtLimit::allows(Instant now, LogIndex index) {
    age_deliveries(now);
    const LogIndex held = now < booted_ + patience_after_boot ? std::max(index, at_boot_) : index;
    if ((recent_.empty() ? overdue_ : recent_.back().last) <= held) {
        return true;
    }
    spell_ = Spell{spell_ ? spell_->began : now, now};
    return overdue_ <= held || now < spell_->began + patience;
}

void DoubtLimit::age_deliveries(Instant now) {
    for (; !recent_.empty() && now >= recent_.front().at + patience; recent_.pop_front()) {
        overdue_ = recent_.front().last;
    }
}

}  // namespace emberline
