#include "core/service/admin/admin_count.h"

#include "core/base/bits.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {
constexpr std::size_t listed_max = notice_bytes_max / sizeof(NodeId) - 8;
}  // namespace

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
    const bool has_proofs = !notice.body.empty() && in.flag();
    bool is_listed = false;
    for (std::uint64_t left = has_proofs ? in.number_up_to(listed_max) : 0; left > 0; --left) {
        is_listed = static_cast<NodeId>(in.bits(node_bits)) == config_.id || is_listed;
    }
    if (!in.ok() || notice.version > log_index_max || !gossip_store_.post(notice) || notice.body.empty()) {
        return;
    }
    if (config_.credentials || !has_proofs || (is_listed && !config_.orders.is_keyless_addition)) {
        counted_through_ = notice.version;
        count_ = config_.credentials ? count : 0;
    }
}

std::vector<NodeId> AdminCount::consoles_that_need_no_keys(LogIndex through) const {
    std::vector<NodeId> consoles;
    const Credentials& credentials = config_.credentials.value();
    for (const auto& [console, first_key] : credentials.consoles) {
        if (credentials.policy.added_later && consoles.size() < listed_max &&
            orders_.console_key(console, through) == first_key) {
            consoles.push_back(console);
        }
    }
    return consoles;
}

void AdminCount::answer(bool has_seen_proofs) {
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
        orders_.links(), [&](const AdminChain::Link& link) { return link.index <= through; })));
    const bool has_proofs =
        has_seen_proofs || (config_.credentials && !config_.credentials->policy.added_later);
    out.flag(has_proofs);
    if (has_proofs) {
        const std::vector<NodeId> consoles = consoles_that_need_no_keys(through);
        out.number(consoles.size());
        for (const NodeId console : consoles) {
            out.bits(static_cast<std::uint64_t>(console), node_bits);
        }
    }
    hear({key, through, std::move(out).take()});
}

}  // namespace emberline
