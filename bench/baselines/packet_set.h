#pragma once

#include <map>
#include <set>

#include "baselines/trickle.h"
#include "core/base/bits.h"
#include "core/replica/order_feed.h"

namespace emberline::baseline {

// One MPL data packet is one fragment of a message.
struct PacketId {
    Stamp stamp = 0;
    SourceIndex source_index = 0;
    std::uint8_t fragment = 0;
    auto operator<=>(const PacketId&) const = default;
};

// RFC 7731's Buffered Packet Set: recent packets, each with its own Trickle timer.
class PacketSet {
public:
    PacketSet(OrderFeed& order, const TrickleSettings& trickle, Seed seed);

    // Follows ordering: takes released messages, and drops those that a new view voided. True on news.
    bool refresh(Instant now);
    // The stamp of the newest packet ever buffered.
    [[nodiscard]] Stamp newest() const { return newest_; }

    // Runs the timers, and queues the packets that they release.
    void advance(Instant now);
    [[nodiscard]] std::optional<Instant> deadline() const;
    // The oldest queued packet that has not been suppressed since.
    [[nodiscard]] std::optional<PacketId> take_queued();
    void requeue(PacketId id) { queued_.insert(id); }
    [[nodiscard]] bool has_queued() const { return !queued_.empty(); }

    void write_packet(BitWriter& out, PacketId id, Stamp frame_time) const;
    // True if it is new.
    bool hear_packet(Instant now, BitReader& in, Stamp frame_time);

    // The control packet: we have everything through a stamp, and these packets after it.
    void write_summary(BitWriter& out, Stamp frame_time) const;
    // Restarts the timers of packets that the neighbour lacks. True if either of us lacks any.
    bool hear_summary(Instant now, BitReader& in, Stamp frame_time);

private:
    struct Packet {
        std::uint16_t place = 0;
        MessageKind kind = MessageKind::plain;
        std::uint8_t fragments = 1;
        Bytes bytes;
        Trickle trickle;
    };

    void add(Instant now, PacketId id, Packet packet);
    void restart(Instant now, PacketId id, Packet& packet);
    void hand_over_if_whole(PacketId id);

    OrderFeed& order_;
    TrickleSettings trickle_;
    Random random_;
    ViewNumber view_;
    Stamp newest_ = 0;
    std::map<PacketId, Packet> packets_;
    std::set<PacketId> running_;
    std::set<PacketId> queued_;
};

}  // namespace emberline::baseline
