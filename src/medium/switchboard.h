// The medium's end of every link: who has joined, who is silent, and what must be repeated. No I/O here.
#pragma once

#include <boost/asio/ip/udp.hpp>

#include "airlink/link/timing.h"
#include "medium/lockstep.h"

namespace emberline::airlink {

using UdpEndpoint = boost::asio::ip::udp::endpoint;

class SwitchboardHost {
public:
    virtual ~SwitchboardHost() = default;
    [[nodiscard]] virtual double speed_max() const { return 1; }
    // Call it for each time that a peer is to learn of.
    virtual TimeCount count_through(TrueTime /*now*/) { return {}; }
    // Whether to wait on for a peer that has been silent for too long.
    [[nodiscard]] virtual bool is_only_held_up(ProcessId /*process*/) const { return false; }
    virtual void send(const UdpEndpoint& to, ByteView message) = 0;
    virtual void record(const trace::Row& row) = 0;
};

class Switchboard final : private LockstepHost {
public:
    // `scenario` and `host` outlive it.
    Switchboard(const Scenario& scenario, std::size_t runners, bool record_receivers, SwitchboardHost& host,
                WallTime wall);

    // Call it before each batch of the calls below.
    void set_wall_time(WallTime wall);
    void on_message(const UdpEndpoint& from, PeerMessage message);
    // Repeats turns and gives up on silent peers. Call it every few milliseconds, with no message unread.
    void look_after_peers();
    // Moves mesh time as far towards `time` as the peers allow.
    void advance_to(TrueTime time);

    // False while the medium is still gathering its peers: mesh time must not be advanced yet.
    [[nodiscard]] bool is_running() const { return running_; }
    // True while mesh time stands, so that peers which were lost together come back together.
    [[nodiscard]] bool is_regrouping() const { return wall_ < regrouping_until_; }
    [[nodiscard]] bool has_resumed() const { return witnessed_.has_value(); }
    [[nodiscard]] const Lockstep& lockstep() const { return lockstep_; }
    [[nodiscard]] std::size_t runners_present() const;

private:
    struct Line {
        JoinTicket ticket = 0;
        std::optional<SessionId> session;
        std::optional<Era> awake_in;  // as it said when it joined
        ProcessId process = 0;
        bool new_process = false;  // the lockstep has not met this session yet
        bool lost = false;         // given up for its silence, and not heard since
        UdpEndpoint address;
        std::uint64_t count = 0;
        WallTime heard;
        std::uint64_t turn_number = 0;
        Bytes turn;  // the latest, encoded
        WallTime repeat_at;
        WallDuration repeat_after{};
    };

    void give_turn(Party party, Turn turn) override;
    void on_powered_off(Party party) override;
    void on_unbarred(Party party) override;
    void record(const trace::Row& row) override { host_.record(row); }

    [[nodiscard]] std::optional<Party> party_of(PeerId peer) const;
    [[nodiscard]] bool misses_every_runner() const;
    bool try_join(Line& line, const PeerMessage& message);
    void await_companions(const Line& returning);
    void take_part(Party party, PeerMessage message);
    void try_to_start();
    [[nodiscard]] std::optional<Era> era_vouched_for() const;

    const Scenario& scenario_;
    SwitchboardHost& host_;
    Lockstep lockstep_;
    std::vector<Line> lines_;
    WallTime wall_;
    WallTime opened_;
    Era era_ = 0;
    WallTime regrouping_until_;
    WallTime runner_heard_;
    WallTime patient_until_;  // nobody is given up before this
    bool running_ = false;
    std::optional<TrueTime> witnessed_;  // the latest turn that any peer had from an earlier medium
};

}  // namespace emberline::airlink
