#include "core/health/catch_up.h"

#include <utility>

namespace emberline {

namespace {

constexpr NoticeKey call_key{.topic = Topic::pulse, .detail = 1};
// Repair may yet bring a commit point that makes asking needless.
constexpr Duration asking_delay = std::chrono::seconds{2};

constexpr NoticeKey answer_key(NodeId voter) {
    return {Topic::pulse, voter};
}

}  // namespace

CatchUpProof::CatchUpProof(NodeId self, const Order& order, const Log& log, const Timekeeper& time,
                           GossipStore& gossip)
    : self_(self), order_(order), log_(log), time_(time), gossip_(gossip), calls_(gossip, call_key) {}

void CatchUpProof::look(Instant now, Stamp mesh_time) {
    follow_view();
    answer_call(mesh_time);
    // A reader that waits for this should then be told expiries too.
    if (owed_ || !time_.is_settled() || !order_.has_reached_view()) {
        return;
    }
    if (!asks_from_ && time_.in_step_since()) {
        asks_from_ = now + asking_delay;
    }
    const OrderRoles roles = order_.roles();
    if (roles.source || roles.voter || time_.has_order_passed_boot(now, mesh_time) ||
        have_voters_answered(now, mesh_time)) {
        owed_ = log_.tip().index;
    }
}

void CatchUpProof::ask(Instant now, Stamp mesh_time, PulseRequest& pulses) {
    if (!owed_ && asks_from_ && now >= *asks_from_) {
        (has_no_source() ? calls_ : pulses).ask(mesh_time, time_.boot_stamp(now, mesh_time) + 1);
    }
}

void CatchUpProof::follow_view() {
    const Membership& view = order_.membership();
    if (std::exchange(view_, view.number) != view.number) {
        for (const NodeId voter : std::exchange(voters_, view.voter_indexes)) {
            gossip_.retire(answer_key(voter));
        }
    }
}

// With no source, nothing in the order says by which clock the voters move the commit point. So each says
// for itself that it still votes in this view, and when. No entry can follow until a majority has stopped.
void CatchUpProof::answer_call(Stamp mesh_time) {
    const Answered answer{calls_.asked(), view_, time_.clock_name()};
    if (answer.call == 0 || answer == answered_ || !has_no_source() || !time_.is_settled() ||
        !order_.roles().confirms) {
        return;
    }
    answered_ = answer;
    BitWriter out;
    write_name(out, answer.clock);
    out.number(answer.view);
    hear(mesh_time, {answer_key(self_), static_cast<std::uint64_t>(mesh_time), std::move(out).take()});
}

void CatchUpProof::hear(Stamp mesh_time, const Notice& notice) {
    calls_.hear(mesh_time, notice);
    follow_view();
    BitReader in{notice.body};
    read_name(in);
    // Its author's time has reached this node along with it, so one from the future is malformed.
    if (notice.key == answer_key(notice.key.author) && std::ranges::count(voters_, notice.key.author) > 0 &&
        std::cmp_less_equal(notice.version, mesh_time) && in.number() == view_ && in.ok()) {
        gossip_.post(notice);
    }
}

bool CatchUpProof::have_voters_answered(Instant now, Stamp mesh_time) const {
    const auto answers = std::ranges::count_if(voters_, [&](NodeId voter) {
        const auto found = gossip_.notices().find(answer_key(voter));
        if (found == gossip_.notices().end()) {
            return false;
        }
        BitReader in{found->second.body};
        return time_.is_after_boot(now, mesh_time, read_name(in), static_cast<Stamp>(found->second.version));
    });
    return has_no_source() && 2 * answers > std::ssize(voters_);
}

}  // namespace emberline
