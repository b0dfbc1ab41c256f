// IP links: a second, small transport beside the radio. docs/maintainers/ip-links.md has the rules.
#pragma once

#include <deque>
#include <memory>

#include "core/health/health.h"
#include "core/health/touch.h"
#include "core/ip/air_queue.h"
#include "core/ip/greeting.h"
#include "core/ip/packet.h"
#include "core/ip/stream.h"

namespace emberline::ip {

// The references outlive the gateway.
struct GatewayContext {
    const NodeConfig& config;
    BootId boot;
    Order& order;
    LogFeed& log;
    NoticeFeed& notices;
    ForkWatch& forks;
    KeyFeed& keys;
    Timekeeper& time;
    Health& health;
};

// A node's end of all its streams. Like the rest of the core it has no I/O: its host moves the packets.
class Gateway final : public GatewayFeed {
public:
    // A gateway lasts for one history. It ends the streams of the one `before`.
    explicit Gateway(const GatewayContext& context, Gateway* before = nullptr);
    ~Gateway() override;
    Gateway(const Gateway&) = delete;
    Gateway& operator=(const Gateway&) = delete;

    // Comes before any event. The radio's transport is made later, since it needs this feed.
    void attach(Transport& radio) { radio_ = &radio; }

    void open(Instant now, StreamId id, const Session& session);
    void close(StreamId id);
    void hear(Instant now, StreamId id, ByteView bytes);
    void hear_part(Instant now, StreamId id);

    // Call it after every event. True if the radio must hear of a change.
    bool step(Instant now);
    [[nodiscard]] StreamEffects take_effects(Instant now);
    [[nodiscard]] std::optional<Instant> next_deadline() const { return deadline_; }

    [[nodiscard]] std::vector<LinkStatus> links() const;
    [[nodiscard]] Touch touch() const;

    [[nodiscard]] std::optional<float> distance_to(NodeId console) const override;
    void send_receipt(NodeId console, const TargetReceipt& receipt) override;

private:
    struct Stream;

    // These are in gateway_hearing.cpp.
    void follow_time(Instant now, Stamp theirs);
    void hear_report(Instant now, Stream& stream, const Origin& origin, const Packet& packet);
    void hear_messages(Instant now, const Packet& packet);
    void hear_receipts(Instant now, const Packet& packet);
    void hear_riders(Instant now, const Stream& stream, const Packet& packet);

    void follow_view();
    bool keep(const Message& message);
    void follow_radio(Instant now);
    void end(StreamId id, Ending ending);
    [[nodiscard]] bool holds_key_of(const Stream& stream) const;
    [[nodiscard]] Stream* way_to(NodeId console) const;
    [[nodiscard]] Report report_for(Instant now, const Stream& stream);
    [[nodiscard]] bool heeds(const Stream& stream) const;
    // One peer at a time is asked for entries.
    [[nodiscard]] std::optional<StreamId> next_to_fetch(Instant now) const;
    [[nodiscard]] std::optional<Packet> compose(Instant now, Stream& stream, bool may_fetch);

    GatewayContext host_;
    Transport* radio_ = nullptr;
    RecentMessages recent_;
    AirQueue air_queue_;
    std::map<StreamId, std::unique_ptr<Stream>> streams_;
    std::deque<std::pair<Instant, TargetReceipt>> passed_on_;  // lately, so that none circles
    StreamEffects effects_;
    std::optional<Instant> last_heard_;  // any peer, on a stream that may have ended
    Instant tended_at_ = Instant::min();
    std::optional<Instant> deadline_;
    bool is_off_air_ = false;
};

}  // namespace emberline::ip
