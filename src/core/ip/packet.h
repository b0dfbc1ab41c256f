// What the two ends of an IP link send each other. docs/maintainers/ip-links.md has the layout.
#pragma once

#include <map>

#include "core/clock/clock_name.h"
#include "core/entry/target_receipt.h"
#include "core/port/mesh_keys.h"
#include "core/replica/gossip_store.h"
#include "core/transport/sync/fork_watch.h"

namespace emberline::ip {

inline constexpr std::size_t packet_bytes_max = std::size_t{128} * 1024;
inline constexpr std::size_t inventory_max = 4096;
inline constexpr LogIndex wanted_entries_max = 4096;
inline constexpr std::size_t receipts_max = 256;
inline constexpr std::size_t riders_max = 4;
inline constexpr unsigned way_frames_max = 120;

// The clock `ahead` reads at least `ticks` more than `behind`.
struct ClockLead {
    ClockName ahead{};
    ClockName behind{};
    Stamp ticks = 0;
};

// What changes slowly. It is in a stream's first packet, and then comes once a second.
struct Report {
    BootId boot{};
    Badge badge{0};
    ForkWatch::Claim claim;
    ClockName clock{};
    std::optional<ClockLead> lead;    // of the receiver's clock, by its last report
    std::map<NodeId, unsigned> ways;  // to consoles, in frames, with this link
};

// A part of the answer to a want.
struct Entries {
    LogIndex first = 0;
    std::vector<Bytes> packed;
    bool is_last = false;
};

// On the clock that the sender's machine has, which means nothing to the receiver.
struct Timing {
    Instant sent;
    std::optional<Instant> echo;    // the receiver's last `sent`, plus the time since it came
    std::uint64_t bytes_heard = 0;  // of the receiver's packets
};

struct Packet {
    Timing timing;
    Stamp time = 0;
    KeyNumber key = 0;  // in use
    ViewNumber view = 0;
    std::uint32_t digest = 0;  // of its notices
    int worst_backlog = 0;
    bool lacks_a_message = false;
    bool wants_checkpoint = false;
    Tally commit_point;
    Tally holding;
    std::map<SourceIndex, Watermark> watermarks;  // those that have changed
    std::map<VoterIndex, Stamp> held;             // likewise

    std::optional<Report> report;
    std::vector<Message> messages;
    std::vector<Notice> notices;
    std::optional<std::vector<std::uint64_t>> inventory;  // the fingerprints of its notices
    Bytes checkpoint;
    std::optional<IndexRange> want;
    std::optional<Entries> entries;
    std::vector<std::pair<NodeId, TargetReceipt>> receipts;  // each with its console
    std::vector<Bytes> riders;                               // of the hellos that it has said

    // There is more than its head.
    [[nodiscard]] bool has_records() const {
        return wants_checkpoint || report || !messages.empty() || !notices.empty() || inventory ||
               !checkpoint.empty() || want || entries || !receipts.empty() || !riders.empty();
    }
};

[[nodiscard]] Bytes encode_packet(const Packet& packet);
// Nothing if any of it is malformed.
[[nodiscard]] std::optional<Packet> decode_packet(ByteView bytes);

}  // namespace emberline::ip
