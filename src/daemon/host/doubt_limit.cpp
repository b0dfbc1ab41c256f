#include "daemon/host/doubt_limit.h"

#include <algorithm>

namespace emberline {

namespace {
// A follower that connects again and again must get past in the end.
constexpr Duration shared_spell_max = std::chrono::minutes{1};
}  // namespace

void DoubtLimit::on_delivered(Instant now, LogIndex last) {
    age_deliveries(now);
    recent_.push_back({now, last});
}

bool DoubtLimit::allows(Instant now, LogIndex index, std::optional<Spell>* followers) {
    age_deliveries(now);
    const LogIndex held = now < booted_ + patience_after_boot ? std::max(index, at_boot_) : index;
    if ((recent_.empty() ? overdue_ : recent_.back().last) <= held) {
        return true;
    }
    spell_ = Spell{spell_ ? spell_->began : now, now};
    Instant began = spell_->began;
    if (followers != nullptr && now < began + shared_spell_max) {
        std::optional<Spell>& own = *followers;
        own = Spell{own && own->last >= began ? own->began : now, now};
        began = own->began;
    }
    return overdue_ <= held || now < began + patience;
}

void DoubtLimit::age_deliveries(Instant now) {
    for (; !recent_.empty() && now >= recent_.front().at + patience; recent_.pop_front()) {
        overdue_ = recent_.front().last;
    }
}

}  // namespace emberline
