#pragma once

#include <map>
#include <set>

#include "baselines/trickle.h"
#include "core/base/bits.h"
#include "core/order/order_feed.h"

namespace emberline::baseline {

// One MPL data message is one piece of a parcel.
struct MessageId {
    Stamp stamp = 0;
    Lane lane = 0;
    std::uint8_t piece = 0;
    auto operator<=>(const MessageId&) const = default;
};

// RFC 7731's Buffered Message Set: recent messages, each with its own Trickle timer.
class MessageSet {
public:
    MessageSet(OrderFeed& order, const TrickleSettings& trickle, Seed seed);

    // Follows ordering: takes released parcels, and drops those that a new view voided. True on news.
    bool refresh(Instant now);
    // The stamp of the newest message ever buffered.
    [[nodiscard]] Stamp newest() const { return newest_; }

    // Runs the timers, and queues the messages that they release.
    void advance(Instant now);
    [[nodiscard]] std::optional<Instant> deadline() const;
    // The oldest queued message that has not been suppressed since.
    [[nodiscard]] std::optional<MessageId> take_queued();
    void requeue(MessageId id) { queued_.insert(id); }
    [[nodiscard]] bool has_queued() const { return !queued_.empty(); }

    void write_message(BitWriter& out, MessageId id, Stamp frame_time) const;
    // True if it is new.
    bool hear_message(Instant now, BitReader& in, Stamp frame_time);

    // The control message: we have everything through a stamp, and these messages after it.
    void write_summary(BitWriter& out, Stamp frame_time) const;
    // Restarts the timers of messages that the neighbour lacks. True if either of us lacks any.
    bool hear_summary(Instant now, BitReader& in, Stamp frame_time);

private:
    struct Message {
        std::uint16_t place = 0;
        ParcelKind kind = ParcelKind::plain;
        std::uint8_t pieces = 1;
        Bytes bytes;
        Trickle trickle;
    };

    void add(Instant now, MessageId id, Message message);
    void restart(Instant now, MessageId id, Message& message);
    void hand_over_if_whole(MessageId id);

    OrderFeed& order_;
    TrickleSettings trickle_;
    Random random_;
    ViewNumber view_;
    Stamp newest_ = 0;
    std::map<MessageId, Message> messages_;
    std::set<MessageId> running_;
    std::set<MessageId> queued_;
};

}  // namespace emberline::baseline
