#include "core/transport/sync/fork_watch.h"

#include <xxhash.h>

#include "core/replica/view/pulse.h"
#include "core/replica/view/view.h"

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr Duration stray_memory = 5min;  // eight of its hellos
constexpr Duration stamp_lead_max = (ordering::usual_lead_max + ordering::head_start) * stamp_tick;
// An idle order moves with each pulse. This long without a move, it stands.
constexpr Duration standstill_min = 2 * ordering::pulse_gap;
constexpr Duration pulse_wait = ordering::pulse_gap + 20s;
// Two sides find each other within this time.
constexpr Duration meeting_time = 10s;
constexpr Duration usual_meeting_time = 2s;
// An order that works has answered a boot with a pulse by then.
constexpr Duration first_pulse_time = 4s;
constexpr Duration checkpoint_wait = 30s;
constexpr unsigned voters_hash_bits = 16;
constexpr unsigned index_order = 12;
constexpr unsigned seconds_order = 6;
constexpr unsigned founding_bits = 8;
constexpr unsigned tip_hash_bits = hash_bits - founding_bits - sitting_name_bits;

void write_position(BitWriter& out, LogPosition position, unsigned width) {
    out.number(position.index, index_order);
    out.bits(position.hash, width);
}

LogPosition read_position(BitReader& in, unsigned width) {
    return {in.number(index_order), in.bits(width)};
}

std::uint16_t hash_of_voters(const Membership& view) {
    std::uint64_t sum = 0;
    for (const NodeId voter : view.voter_indexes) {
        sum += XXH3_64bits_withSeed(nullptr, 0, static_cast<std::uint64_t>(voter));
    }
    return static_cast<std::uint16_t>(sum | 1U);
}

}  // namespace

// The first move may be to an old commit point, from a neighbour's disk. One that passes the time of that
// first move took a majority of the voters, running now.
void ForkWatch::follow_order(Instant now, Stamp mesh_time) {
    started_ = started_.value_or(now);
    const Membership& view = order_.membership();
    set_yielding(yields_ && view.number == present_.view && !order_works(now));
    former_ = view.number == present_.view ? former_ : present_;
    present_ = {view.number, view.lineage, order_.watermarks().commit_point.messages, log_.doubts()};
    const Tally before = std::exchange(commit_point_, order_.watermarks().commit_point);
    ordered_ = before.messages < commit_point_.messages ? now : ordered_;
    if (const Stamp commit_point = commit_point_.through; before.through < commit_point) {
        first_moved_ = first_moved_.value_or(now);
        if (const Instant stamped = now - std::max<Stamp>(mesh_time - commit_point, 0) * stamp_tick;
            stamped > *first_moved_ + stamp_lead_max) {
            const auto awaits_move = [&](const auto& stray) {
                const std::optional<Instant> since = stray.second.near_since;
                const auto passes = [&](Instant time) { return worked_ <= time && stamped > time; };
                return since && (!order_works(now) || passes(*since + usual_meeting_time) ||
                                 passes(*since + meeting_time));
            };
            has_news_ = has_news_ || std::ranges::any_of(strays_, awaits_move);
            worked_ = stamped;
        }
    }
    for (auto& [node, stray] : strays_) {
        watch(now, node, stray);
    }
}

bool ForkWatch::wants_pulse(Instant now) const {
    return std::ranges::any_of(strays_, [&](const auto& one) {
        const NodeId node = one.first;
        const Stray& stray = one.second;
        return stray.near_since && stray.has_same_voters && !stray.differs_at &&
               peer(node).view < present_.view && now > *stray.near_since + usual_meeting_time &&
               worked_ <= *stray.near_since + meeting_time;
    });
}

// If the other's order works, most of this node's voters vote there, so no pulse of its own is to be awaited.
// Only copies of their cards could do both, and those would have ordered something.
bool ForkWatch::has_lost_voters_to(Instant now, const Stray& stray) const {
    return stray.has_same_voters && (!ordered_ || now - *ordered_ > standstill_min) &&
           now - started_.value_or(now) >= first_pulse_time + 4 * order_.stretch();
}

// A node that has just started, or come back, has seen no order work, and that does not show that its own
// stands. While it watches, the other's must move, and its own must miss a pulse.
void ForkWatch::watch(Instant now, NodeId node, Stray& stray) {
    if (now - stray.heard > stray_memory) {
        stray.near_since.reset();
    }
    const bool prevails = now < stray.prevails_until && !order_works(now);
    if (!prevails || !stray.near_since || stray.prevails_until <= *stray.near_since + standstill_min) {
        return;
    }
    const bool has_missed_pulse =
        now - std::max(*stray.near_since, first_moved_.value_or(Instant::min())) >= pulse_wait;
    if (stray.has_other_sitting && !stray.has_other_founding && !stray.differs_at &&
        stray.tip >= log_.tip().index && peer(node).view > present_.view) {
        if (stray.agrees_through >= log_.tip().index &&
            (has_missed_pulse || has_lost_voters_to(now, stray))) {
            set_yielding(true);
            stray.prevails_until.reset();
        }
    } else if (has_missed_pulse) {
        log_.halt_for(node, stray.differs_at.value_or(log_.tip().index));
        stray.prevails_until.reset();
    }
}

Duration ForkWatch::works_for(Instant now) const {
    return worked_ ? std::max(*worked_ + standstill_min - now, Duration{}) : Duration{};
}

bool ForkWatch::may_have_mesh_near(Instant now) const {
    const Duration running = now - started_.value_or(now);
    return order_works(now) ||
           (latest_heard_ ? *latest_heard_ > order_.membership().number && running < checkpoint_wait
                          : running < meeting_time);
}

bool ForkWatch::has_stray_near() const {
    return std::ranges::any_of(strays_, [](const auto& one) { return one.second.near_since.has_value(); });
}

bool ForkWatch::has_lost_every_stray(Instant now) const {
    return !has_stray_near() && now - started_.value_or(now) > stray_memory;
}

void ForkWatch::set_yielding(bool yields) {
    if (std::exchange(yields_, yields) != yields) {
        order_.set_yielding(yields);
        has_news_ = true;
    }
}

ForkWatch::Peer ForkWatch::peer(NodeId node) const {
    const auto found = peers_.find(node);
    return found == peers_.end() ? Peer{} : found->second;
}

ForkWatch::Stray ForkWatch::known(NodeId node) const {
    const auto found = strays_.find(node);
    return found == strays_.end() ? Stray{} : found->second;
}

void ForkWatch::update(Instant now, NodeId node, Stray stray) {
    if (!stray.has_other_founding && !stray.has_other_sitting && !stray.has_other_view && !stray.differs_at) {
        strays_.erase(node);
        return;
    }
    has_news_ = has_news_ || !stray.near_since;
    stray.heard = now;
    stray.near_since = stray.near_since.value_or(now);
    strays_.insert_or_assign(node, stray);
    peers_[node] = {.view = peer(node).view};
}

bool ForkWatch::shares_view(const Origin& origin) const {
    const Membership& view = order_.membership();
    if (origin.view != view.number) {
        return false;
    }
    if (origin.badge) {
        return origin.badge->is_of(view.lineage);
    }
    return peer(origin.node).of_view == origin.boot;
}

// A node in view 0 has no history yet.
bool ForkWatch::vouches_for(const Origin& origin) const {
    const Peer sender = peer(origin.node);
    return !shuns(origin.node) &&
           (sender.of_view == origin.boot || sender.of_sitting == origin.boot || origin.view == 0);
}

bool ForkWatch::leads_here(const Origin& origin, std::uint64_t committed_messages) const {
    return origin.view == former_.view && origin.badge == Badge::bound_to(former_.lineage) &&
           committed_messages <= former_.messages && order_.membership().number == former_.view + 1 &&
           log_.doubts() == former_.doubts;
}

void ForkWatch::hear_label(Instant now, const Origin& origin) {
    const Membership& view = order_.membership();
    latest_heard_ = std::max(latest_heard_.value_or(0), origin.view);
    Stray stray = known(origin.node);
    if (origin.badge && shares_view(origin)) {
        peers_[origin.node].of_view = origin.boot;
        // One byte of the view's name does not outweigh what more have shown.
        stray.has_other_view = stray.has_other_view && !origin.badge->is_bound();
        stray.has_other_sitting = stray.has_other_sitting && !origin.badge->is_bound();
        stray.has_other_founding = false;
    } else if (origin.badge && origin.view == view.number) {
        stray.has_other_view = true;
        stray.boot = origin.boot;
    } else if (origin.badge && are_two_foundings(origin.badge->founding(), view.lineage.founding)) {
        stray.has_other_founding = true;
    }
    update(now, origin.node, stray);
}

Match ForkWatch::compare(NodeId node, LogPosition theirs) const {
    const std::optional<LogHash> ours = inquiry_.hash_at(node, theirs.index);
    if (!ours) {
        return Match::unknown;
    }
    return *ours == theirs.hash ? Match::same : Match::different;
}

// It asks the mesh only about a tip that stands, so a stray costs one question.
Match ForkWatch::compare_objection(NodeId node, const Claim& claim) {
    if (!claim.objection) {
        return Match::unknown;
    }
    const LogPosition disputed = claim.objection->position;
    const Match match = compare(node, disputed);
    if (match == Match::unknown && claim.objection->works_for == Duration{} &&
        disputed.index == claim.tip.index && disputed.index < log_.tip().index) {
        inquiry_.ask(node, disputed.index);
    }
    return match;
}

bool ForkWatch::shares_sitting(const Origin& origin, const Claim& claim) const {
    return claim.sitting != SittingName::unknown &&
           claim.sitting == sitting_at(order_.membership().sittings, origin.view);
}

// Only the later view knows both sittings, so the earlier learns of a difference from its objection.
void ForkWatch::compare_sittings(const Origin& origin, const Claim& claim, Stray& stray) {
    const Membership& view = order_.membership();
    const auto differs = [&](ViewNumber at, SittingName sitting) {
        return at <= view.number && are_two_sittings(sitting, sitting_at(view.sittings, at));
    };
    const bool is_moot = shares_sitting(origin, claim) || yields_ || claim.sitting == SittingName::unknown ||
                         shares_view(origin);
    if (!is_moot && (differs(origin.view, claim.sitting) ||
                     (claim.objection && differs(claim.objection->view, claim.objection->sitting)))) {
        stray.has_other_sitting = true;
        stray.boot = origin.boot;
    } else if (is_moot || (origin.boot != stray.boot && !claim.objection)) {
        stray.has_other_sitting = false;
    }
}

void ForkWatch::compare_logs(Instant now, const Origin& origin, const Claim& claim, Stray& stray) {
    const LogHash unsaid = log_.hash_at(claim.tip.index).value_or(0) >> tip_hash_bits << tip_hash_bits;
    const Match tips =
        log_.hear_tip(origin.node, {claim.tip.index, unsaid | lowest_bits(claim.tip.hash, tip_hash_bits)});
    const LogPosition disputed = claim.objection.value_or(Objection{}).position;
    const Match dispute = compare_objection(origin.node, claim);
    if (tips == Match::different || dispute == Match::different) {
        stray.differs_at = tips == Match::different ? claim.tip.index : disputed.index;
        stray.boot = origin.boot;
        return;
    }
    const bool is_behind = origin.view < order_.membership().number;
    const bool has_answered = dispute == Match::same && disputed.index >= stray.differs_at.value_or(0);
    // It may have been emptied, so it is no worse than a node that was never heard.
    const bool is_new = origin.boot != stray.boot && !claim.objection;
    if (tips == Match::same || has_answered || is_new || (origin.badge && shares_view(origin))) {
        stray.differs_at.reset();
    }
    // Views may part where logs have not. The earlier then leads into the later, unless its own order works.
    if (origin.view != order_.membership().number &&
        (is_new ||
         (is_behind ? tips == Match::same : (tips == Match::same || has_answered) && !order_works(now)))) {
        stray.has_other_view = false;
    }
    if (tips == Match::same || has_answered) {
        stray.agrees_through = tips == Match::same ? claim.tip.index : disputed.index;
    }
    if (dispute == Match::same && is_behind) {
        owed_answers_[origin.node] = disputed;
    }
    // Halted voters do not vote, so an order that needs them cannot work first. With the other side gone,
    // they are as if they had never met it.
    if (tips == Match::same && (order_works(now) || has_lost_every_stray(now))) {
        log_.stand_by(claim.tip.index);
    }
}

void ForkWatch::hear_claim(Instant now, const Origin& origin, const Claim& claim) {
    Stray stray = known(origin.node);
    peers_[origin.node].view = origin.view;
    if (shares_sitting(origin, claim) && order_.membership().number > 0) {
        peers_[origin.node].of_sitting = origin.boot;
    }
    stray.tip = claim.tip.index;
    stray.has_same_voters = claim.objection && claim.objection->voters == hash_of_voters(order_.membership());
    stray.has_other_founding = are_two_foundings(claim.founding, order_.membership().lineage.founding);
    compare_logs(now, origin, claim, stray);
    compare_sittings(origin, claim, stray);
    const Duration theirs_works_for = claim.objection.value_or(Objection{}).works_for;
    stray.prevails_until = now + theirs_works_for;
    update(now, origin.node, stray);
    if (shuns(origin.node) && theirs_works_for > Duration{} && !order_works(now) && order_.start_over(now)) {
        strays_.clear();
        peers_.clear();
        first_moved_.reset();
        has_news_ = true;
    }
}

std::optional<LogPosition> ForkWatch::objection_to(NodeId node) {
    if (const auto answer = owed_answers_.extract(node);
        answer && compare(node, answer.mapped()) == Match::same) {
        return answer.mapped();
    }
    const Stray stray = known(node);
    if (!stray.near_since) {
        return std::nullopt;
    }
    const std::optional<LogIndex> index = stray.differs_at;
    const std::optional<LogHash> hash = index ? inquiry_.hash_at(node, *index) : std::nullopt;
    return index && hash ? LogPosition{*index, *hash} : log_.tip();
}

ForkWatch::Claim ForkWatch::claim(Instant now) {
    if (!owed_answers_.empty()) {
        const Claim answer = claim_to(now, owed_answers_.begin()->first);
        owed_answers_.clear();  // the others will object again
        return answer;
    }
    if (const std::vector<NodeId> near = shunned(); !near.empty()) {
        const auto next = std::ranges::upper_bound(near, objected_to_);
        objected_to_ = next == near.end() ? near.front() : *next;
    }
    return claim_to(now, objected_to_);
}

// A node that has leapt has the mesh's tip whatever lies before its gap, so it shows what is in dispute.
ForkWatch::Claim ForkWatch::claim_to(Instant now, NodeId node) {
    const Membership& view = order_.membership();
    Claim claim{.tip = log_.contradicted().value_or(log_.tip()),
                .founding = view.lineage.founding,
                .sitting = yields_ ? SittingName::unknown : sitting_at(view.sittings, view.number)};
    if (const std::optional<LogPosition> position = objection_to(node)) {
        const ViewNumber earlier = std::min(peer(node).view, view.number);
        claim.objection = {*position, log_.is_halted() ? Duration{} : works_for(now), earlier,
                           sitting_at(view.sittings, earlier), hash_of_voters(view)};
    }
    return claim;
}

std::vector<NodeId> ForkWatch::shunned() const {
    std::vector<NodeId> nodes;
    for (const auto& [node, stray] : strays_) {
        if (stray.near_since) {
            nodes.push_back(node);
        }
    }
    return nodes;
}

void write_claim(BitWriter& out, const ForkWatch::Claim& claim) {
    write_position(out, claim.tip, tip_hash_bits);
    out.bits(claim.founding, founding_bits);
    out.bits(static_cast<std::uint64_t>(claim.sitting), sitting_name_bits);
    out.flag(claim.objection.has_value());
    if (claim.objection) {
        write_position(out, claim.objection->position, hash_bits);
        out.number(claim.objection->works_for / 1s, seconds_order);
        out.number(claim.objection->view);
        out.bits(static_cast<std::uint64_t>(claim.objection->sitting), sitting_name_bits);
        out.bits(claim.objection->voters, voters_hash_bits);
    }
}

ForkWatch::Claim read_claim(BitReader& in) {
    ForkWatch::Claim claim{read_position(in, tip_hash_bits)};
    claim.founding = static_cast<std::uint8_t>(in.bits(founding_bits));
    claim.sitting = static_cast<SittingName>(in.bits(sitting_name_bits));
    if (in.flag()) {
        claim.objection =
            ForkWatch::Objection{read_position(in, hash_bits),
                                 std::chrono::seconds{in.number_up_to(standstill_min / 1s, seconds_order)},
                                 static_cast<ViewNumber>(in.number_up_to(~ViewNumber{0})),
                                 static_cast<SittingName>(in.bits(sitting_name_bits)),
                                 static_cast<std::uint16_t>(in.bits(voters_hash_bits))};
    }
    return claim;
}

}  // namespace emberline
