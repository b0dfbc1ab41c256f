#include "core/proof/order_count.h"

#include "core/base/bits.h"
#include "core/log/command_body.h"

namespace emberline {

void OrderCount::note_possible_order(LogIndex index) {
    if (!knows_all_through(index)) {
        passed_over_ = index;
    }
}

LogIndex OrderCount::last_unread() const {
    const bool has_read_all = watch_.is_abreast() && log_.state().judged.index >= passed_over_;
    return has_read_all ? 0 : std::max({log_.first_live() - 1, log_.state().base.index, passed_over_});
}

// No refill will bring what it skipped, so it goes by the count. That says nothing of an old register.
bool OrderCount::may_have_skipped_some() const {
    return watch_.may_lack_some() && (config_.credentials || config_.orders.is_keyless_addition ||
                                      log_.state().base.index > none_through_);
}

bool OrderCount::knows_all_through(LogIndex index) const {
    const LogIndex unread = std::min(last_unread(), index);
    return (unread <= log_.state().judged.index && !may_have_skipped_some()) ||
           (unread <= counted_through_ && count_ <= orders_.count());
}

// An answer has a body, so it displaces its question.
void OrderCount::ask() {
    gossip_store_.post({key, last_unread()});
}

void OrderCount::hear(const Notice& notice) {
    BitReader in{notice.body};
    const auto count = static_cast<OrderNumber>(notice.body.empty() ? 0 : in.number_up_to(~OrderNumber{0}));
    const bool is_of_use = !notice.body.empty() && (!in.flag() || config_.credentials);
    if (!in.ok() || notice.version > log_index_max || !gossip_store_.post(notice)) {
        return;
    }
    if (!notice.body.empty() && count == 0) {
        none_through_ = notice.version;
    }
    if (is_of_use) {
        counted_through_ = notice.version;
        count_ = count;
    }
}

void OrderCount::answer(bool has_seen_proofs) {
    const auto held = gossip_store_.notices().find(key);
    if (held == gossip_store_.notices().end() || !held->second.body.empty()) {
        return;
    }
    const LogIndex through = held->second.version;
    if (log_.first_index() > 1 || log_.is_halted() || log_.state().judged.index < through ||
        (has_seen_proofs && !config_.credentials)) {
        return;
    }
    BitWriter out;
    out.number(static_cast<std::uint64_t>(std::ranges::count_if(
        orders_.links(), [&](const OrderChain::Link& link) { return link.index <= through; })));
    out.flag(has_seen_proofs || (config_.credentials && !config_.credentials->policy.added_later));
    hear({key, through, std::move(out).take()});
}

}  // namespace emberline
