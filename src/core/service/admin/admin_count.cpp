#include "core/service/admin/admin_count.h"

#include "core/base/bits.h"
#include "core/service/command/command_body.h"

namespace emberline {

void AdminCount::note_possible_order(LogIndex index) {
    if (!knows_all_through(index)) {
        passed_over_ = index;
    }
}

LogIndex AdminCount::last_unread() const {
    const bool has_read_all = watch_.is_abreast() && log_.state().judged.index >= passed_over_;
    return has_read_all ? 0 : std::max({log_.first_live() - 1, log_.state().base.index, passed_over_});
}

bool AdminCount::knows_all_through(LogIndex index) const {
    const LogIndex unread = std::min(last_unread(), index);
    return (unread <= log_.state().judged.index && !watch_.may_lack_some()) ||
           (unread <= counted_through_ && count_ <= orders_.count());
}

// An answer has a body, so it displaces its question.
void AdminCount::ask() {
    gossip_store_.post({key, last_unread()});
}

void AdminCount::hear(const Notice& notice) {
    BitReader in{notice.body};
    const auto count = static_cast<AdminNumber>(notice.body.empty() ? 0 : in.number_up_to(~AdminNumber{0}));
    if (!in.ok() || notice.version > log_index_max || !gossip_store_.post(notice) || notice.body.empty()) {
        return;
    }
    counted_through_ = notice.version;
    count_ = count;
}

void AdminCount::answer() {
    const auto held = gossip_store_.notices().find(key);
    if (held == gossip_store_.notices().end() || !held->second.body.empty()) {
        return;
    }
    const LogIndex through = held->second.version;
    if (log_.first_index() > 1 || log_.is_halted() || log_.state().judged.index < through) {
        return;
    }
    BitWriter out;
    out.number(static_cast<std::uint64_t>(std::ranges::count_if(
        orders_.links(), [&](const AdminChain::Link& link) { return link.index <= through; })));
    hear({key, through, std::move(out).take()});
}

}  // namespace emberline
