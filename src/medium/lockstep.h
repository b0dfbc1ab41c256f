// Mesh time. It moves only as far as the answers so far allow, so a slow host or a lost datagram costs wall
// time and changes nothing on the air. No I/O and no wall clock here.
//
// A node that is given a turn at t cannot start a frame before t + radio_turnaround. So the air may run on
// to there, and give other nodes their turns, before it needs that node's answer.
#pragma once

#include <set>

#include "airlink/link/messages.h"
#include "medium/trace.h"
#include "radio/medium.h"
#include "radio/script.h"

namespace emberline::airlink {

// The scenario's stations, and after them the runners.
using Party = std::uint32_t;

// A runner's clients hear of a delivery within about this much mesh time.
inline constexpr Duration runner_lookahead = std::chrono::milliseconds{5};

class LockstepHost {
public:
    virtual ~LockstepHost() = default;
    // The host fills in the session and the number.
    virtual void give_turn(Party party, Turn turn) = 0;
    // The scenario or a runner ended the node's process.
    virtual void on_powered_off(Party party) = 0;
    // Neither of them keeps the node out any longer.
    virtual void on_unbarred(Party party) = 0;
    virtual void record(const trace::Row& row) = 0;
};

class Lockstep final : private MediumListener {
public:
    Lockstep(const Scenario& scenario, std::size_t runners, bool record_receivers, LockstepHost& host);

    [[nodiscard]] TrueTime now() const { return medium_.now(); }
    [[nodiscard]] bool is_present(Party party) const { return parties_[party].present; }
    [[nodiscard]] bool is_barred(Party party) const;
    [[nodiscard]] bool owes_answer(Party party) const { return parties_[party].limit.has_value(); }
    [[nodiscard]] bool is_waiting() const { return !limits_.empty(); }
    [[nodiscard]] const AirTotals& totals() const { return totals_; }
    [[nodiscard]] std::uint64_t sends_refused() const { return sends_refused_; }
    // When advance_to() next has something to do.
    [[nodiscard]] TrueTime next_due() const;

    // Before the first advance_to(): takes up a run where an earlier medium left it.
    void resume_at(TrueTime time);
    // Goes as far towards `time` as it can.
    void advance_to(TrueTime time);

    // A party that is not barred takes part from now on: afresh, or as it was before it was lost.
    void admit(Party party, bool new_process);
    // It counts as paused until it is admitted again.
    void lose(Party party);
    void take_answer(Party party, Answer answer);
    void offer_turn(Party party);

private:
    struct PartyState {
        bool present = false;
        bool down = false;  // these three by the scenario
        bool paused = false;
        Duration sync_time{};
        bool ordered_off = false;
        std::optional<TrueTime> limit;  // while it owes an answer, time may not pass this
        TrueTime wake = forever;
        std::optional<WakeGrid> grid;
        std::vector<RadioEvent> events;
        std::size_t event_bytes = 0;
    };
    using Moment = std::pair<TrueTime, Party>;

    void on_frame(Station station, Instant now, const Reception& reception) override;
    void on_noise(Station station, Instant now, Noise noise) override;
    void on_send_skipped(Station station, Instant now) override;
    void on_transmitted(const AirRecord& record) override;

    [[nodiscard]] bool is_runner(Party party) const { return party >= ids_.size(); }
    void keep(Station station, Instant now, RadioEvent event);
    void wake_by(Party party, TrueTime time);
    void begin_turn(Party party);
    void end_turn(Party party);
    void catch_up(Station station);
    [[nodiscard]] TrueTime grid_time_from(Station station, Instant from) const;
    void withdraw(Party party);
    void play_script();
    void set_bar(Station station, bool PartyState::*bar, bool raised);
    void obey(const Orders& orders);

    LockstepHost& host_;
    Medium medium_;
    std::vector<NodeId> ids_;
    bool record_receivers_;
    std::vector<Action> script_;
    std::size_t next_action_ = 0;
    std::vector<PartyState> parties_;
    std::set<Moment> wakes_;
    std::set<Moment> limits_;
    Orders orders_;
    RunShape shape_;
    AirTotals totals_;
    std::uint64_t sends_refused_ = 0;
};

}  // namespace emberline::airlink
