// What passes between the medium and its peers. docs/maintainers/cluster.md describes the exchange.
#pragma once

#include <variant>

#include "core/transport/transport.h"

namespace emberline::airlink {

using TrueTime = Duration;  // the scenario's, which no node ever sees

// A node's id, or from first_runner_peer up, the runner of one machine's share of a scenario.
using PeerId = std::uint32_t;
inline constexpr PeerId first_runner_peer = 65536;

using SessionId = std::uint64_t;   // drawn by the peer for each attempt to join
using JoinTicket = std::uint64_t;  // drawn by the medium, and good for one join
// Within one era, true time has skipped nothing. A medium that cannot be sure of that draws a new one.
using Era = std::uint64_t;
using ProcessId = std::uint32_t;  // on the peer's machine

// These three keep every message within one datagram.
inline constexpr std::size_t turn_event_bytes_max = 1300;
inline constexpr std::size_t answer_sends_max = 4;
inline constexpr std::size_t cluster_nodes_max = 4000;

struct HeardFrame {
    Instant started;
    float signal_db = 0;
    Bytes frame;
};
struct SkippedSend {};
using RadioEvent = std::variant<HeardFrame, Noise, SkippedSend>;

// No less than the event takes in a Turn.
[[nodiscard]] std::size_t event_bytes(const RadioEvent& event);

// Running totals since the medium started, for display.
struct AirTotals {
    std::uint64_t frames = 0;
    Duration heard{};  // air time, summed over the nodes that each frame reached
    std::uint32_t nodes_present = 0;
};

// Lets a runner see that it was started for another run than the medium.
struct RunShape {
    std::uint64_t scenario = 0;  // its fingerprint
    std::size_t runners = 0;
    bool operator==(const RunShape&) const = default;
};

// How long some media have run, one after another. Two readings of one count are exactly that far apart.
struct TimeCount {
    std::uint64_t id = 0;
    Duration run{};
};

// The medium lets a peer act at one instant, and waits for its Answer.
struct Turn {
    SessionId session = 0;
    std::uint64_t number = 0;  // rises from 1 in each session
    Instant clock;             // a node's own; for a runner, the true time
    // Only so that a restarted medium and the peer's clock can carry on. It never reaches the protocol.
    TrueTime true_time{};
    std::vector<RadioEvent> events;
    Duration sync_time{};  // the least that a write takes, while the scenario slows this node's disk
    float speed_max = 1;   // the most mesh seconds to a second on the wall
    Era era = 0;
    TimeCount count;
    std::optional<AirTotals> totals;  // these two for a runner
    std::optional<RunShape> shape;
};

// The medium does not know this session.
struct Challenge {
    SessionId session = 0;
    JoinTicket ticket = 0;
};

// The medium still knows this session.
struct Pulse {
    SessionId session = 0;
};

using MediumMessage = std::variant<Turn, Challenge, Pulse>;

// A runner's standing orders, with one flag for each of the scenario's nodes. Empty means all false.
struct Orders {
    std::vector<bool> off;
    std::vector<bool> cut_off;  // partitioned from the rest
    bool operator==(const Orders&) const = default;
};

// What a peer did in a turn, and when it wants the next.
struct Answer {
    std::vector<Send> sends;
    std::optional<Instant> deadline;
    RadioSettings settings;
    std::optional<Orders> orders;
};

struct Join {
    JoinTicket ticket = 0;
    std::optional<TrueTime> last_turn;  // from an earlier session
    std::optional<Era> awake_in;        // that turn's era, unless this peer has been frozen since
    ProcessId process = 0;
};

// A peer's only message. It states all that the medium needs, so any repeat makes up for a lost one.
struct PeerMessage {
    PeerId peer = 0;
    SessionId session = 0;
    std::uint64_t count = 0;   // rises with each datagram, so that a replayed one is ignored
    std::optional<Join> join;  // until the session's first turn
    std::uint64_t answered = 0;
    Answer answer;  // to turn number `answered`
    bool wants_turn = false;
    bool wants_pulse = false;
};

[[nodiscard]] Bytes encode(const MediumMessage& message);
[[nodiscard]] Bytes encode(const PeerMessage& message);
[[nodiscard]] std::optional<MediumMessage> decode_medium_message(ByteView bytes);
[[nodiscard]] std::optional<PeerMessage> decode_peer_message(ByteView bytes);

}  // namespace emberline::airlink
