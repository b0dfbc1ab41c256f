#pragma once

#include "core/health/pulse_request.h"
#include "core/service/command/judged_log.h"
#include "core/time/timekeeper.h"

namespace emberline {

// Whether this node has all that any node had delivered when it booted. No disk can show that it is the
// newest, so a boot needs proof that the order it knows of was still the order after it began.
class CatchUpProof {
public:
    // The references outlive it.
    CatchUpProof(NodeId self, const Order& order, const Log& log, const Timekeeper& time,
                 GossipStore& gossip);

    void look(Instant now, Stamp mesh_time);
    // An idle order gives no proof unasked.
    void ask(Instant now, Stamp mesh_time, PulseRequest& pulses);
    void hear(Stamp mesh_time, const Notice& notice);

    void enter_history() { owed_.reset(); }

    // The log's tip when it got that proof. Nothing until then.
    [[nodiscard]] std::optional<LogIndex> owed() const { return owed_; }
    [[nodiscard]] bool is_caught_up() const {
        return owed_ && log_.delivered() >= *owed_ && !order_.is_halted();
    }

private:
    struct Answered {
        Stamp call = 0;
        ViewNumber view = 0;
        ClockName clock{};
        bool operator==(const Answered&) const = default;
    };

    [[nodiscard]] bool has_no_source() const { return order_.membership().source_indexes.empty(); }
    [[nodiscard]] bool have_voters_answered(Instant now, Stamp mesh_time) const;
    void answer_call(Stamp mesh_time);
    void follow_view();

    NodeId self_;
    const Order& order_;
    const Log& log_;
    const Timekeeper& time_;
    GossipStore& gossip_;
    PulseRequest calls_;  // to the voters of a view with no source
    Answered answered_;
    ViewNumber view_ = 0;
    std::vector<NodeId> voters_;  // of that view
    std::optional<Instant> asks_from_;
    std::optional<LogIndex> owed_;
};

}  // namespace emberline
