#include "core/transport/sync/fork_watch.h"

#include "core/replica/order/pulse.h"
#include "core/replica/order/view.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr Duration stray_memory = 5min;  // eight of its hellos
constexpr Duration stamp_lead_max = (ordering::usual_lead_max + ordering::head_start) * stamp_tick;
// An idle order moves with each pulse. This long without a move, it stands.
constexpr Duration standstill_min = 2 * ordering::pulse_gap;
constexpr unsigned index_order = 12;

void write_position(BitWriter& out, LogPosition position) {
    out.number(position.index, index_order);
    out.bits(position.hash, hash_bits);
}

LogPosition read_position(BitReader& in) {
    return {in.number(index_order), in.bits(hash_bits)};
}

}  // namespace

// The first move may be to an old commit point, from a neighbour's disk. One that passes the time of that
// first move took a majority of the voters, running now.
void ForkWatch::follow_order(Instant now, Stamp mesh_time) {
    started_ = started_.value_or(now);
    const Stamp commit_point = order_.watermarks().commit_point.through;
    if (std::exchange(commit_point_, commit_point) < commit_point) {
        first_moved_ = first_moved_.value_or(now);
        if (const Instant stamped = now - std::max<Stamp>(mesh_time - commit_point, 0) * stamp_tick;
            stamped > *first_moved_ + stamp_lead_max) {
            has_news_ = has_news_ || (!strays_.empty() && !order_works(now));
            worked_ = stamped;
        }
    }
    std::erase_if(strays_, [&](const auto& stray) { return now - stray.second.heard > stray_memory; });
}

bool ForkWatch::order_works(Instant now) const {
    return worked_ && now - *worked_ < standstill_min;
}

bool ForkWatch::has_lost_every_stray(Instant now) const {
    return strays_.empty() && now - started_.value_or(now) > stray_memory;
}

ForkWatch::Stray ForkWatch::known(NodeId node) const {
    const auto found = strays_.find(node);
    return found == strays_.end() ? Stray{} : found->second;
}

void ForkWatch::update(Instant now, NodeId node, Stray stray) {
    stray.heard = now;
    if (stray.has_other_lineage || stray.differs_at) {
        has_news_ = strays_.insert_or_assign(node, stray).second || has_news_;
    } else {
        strays_.erase(node);
    }
}

void ForkWatch::hear_label(Instant now, const Origin& origin) {
    Stray stray = known(origin.node);
    if (const std::optional<Lineage> theirs = origin.lineage) {
        const Membership& view = order_.membership();
        stray.has_other_lineage = are_two_foundings(theirs->founding, view.lineage.founding) ||
                                  (origin.view == view.number && theirs->view != view.lineage.view);
    }
    update(now, origin.node, stray);
}

void ForkWatch::compare_logs(Instant now, NodeId node, const Claim& claim, Stray& stray) {
    const Match tips = log_.hear_tip(node, claim.tip);
    if (tips == Match::different) {
        stray.differs_at = claim.tip.index;
    } else if (tips == Match::same || !claim.objection) {
        stray.differs_at.reset();
    } else if (const LogPosition theirs = claim.objection->position;
               log_.hash_at(theirs.index).value_or(theirs.hash) != theirs.hash) {
        stray.differs_at = theirs.index;
    }
    // Halted voters do not vote, so an order that needs them cannot work first. With the other side gone,
    // they are as if they had never met it.
    if (tips == Match::same && (order_works(now) || has_lost_every_stray(now))) {
        log_.stand_by(claim.tip.index);
    }
}

void ForkWatch::hear_claim(Instant now, const Origin& origin, const Claim& claim) {
    Stray stray = known(origin.node);
    // An order to go on says itself which side is the mesh, and whose logs lead there.
    if (are_of_two_histories(origin.view, order_.membership().number)) {
        stray.differs_at.reset();
    } else {
        compare_logs(now, origin.node, claim, stray);
    }
    update(now, origin.node, stray);
    if (shuns(origin.node) && claim.objection && claim.objection->order_works && !order_works(now)) {
        give_way(now, origin, stray);
    }
}

void ForkWatch::give_way(Instant now, const Origin& origin, const Stray& stray) {
    // After an order to go on, even one unit's order works, so that shows no majority of this node's voters.
    const bool has_gone_on_apart =
        are_of_two_histories(origin.view, 0) && are_of_two_histories(origin.view, order_.membership().number);
    if (order_.start_over(now)) {
        strays_.clear();
        first_moved_.reset();
        has_news_ = true;
    } else if (!has_gone_on_apart) {
        log_.halt_for(origin.node, stray.differs_at.value_or(log_.tip().index));
    }
}

ForkWatch::Claim ForkWatch::claim(Instant now) {
    if (strays_.empty()) {
        return {log_.tip()};
    }
    const auto next = strays_.upper_bound(objected_to_);
    const auto& [node, stray] = next == strays_.end() ? *strays_.begin() : *next;
    objected_to_ = node;
    const std::optional<LogHash> hash = stray.differs_at ? log_.hash_at(*stray.differs_at) : std::nullopt;
    return {log_.tip(), Objection{hash ? LogPosition{*stray.differs_at, *hash} : log_.tip(),
                                  order_works(now) && !log_.is_halted()}};
}

std::vector<NodeId> ForkWatch::shunned() const {
    std::vector<NodeId> nodes;
    for (const auto& [node, stray] : strays_) {
        nodes.push_back(node);
    }
    return nodes;
}

void write_claim(BitWriter& out, const ForkWatch::Claim& claim) {
    write_position(out, claim.tip);
    out.flag(claim.objection.has_value());
    if (claim.objection) {
        write_position(out, claim.objection->position);
        out.flag(claim.objection->order_works);
    }
}

ForkWatch::Claim read_claim(BitReader& in) {
    ForkWatch::Claim claim{read_position(in)};
    if (in.flag()) {
        claim.objection = ForkWatch::Objection{read_position(in), in.flag()};
    }
    return claim;
}

}  // namespace emberline
