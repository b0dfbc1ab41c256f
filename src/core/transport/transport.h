// The seam between ordering and the air. Neither side knows how the other works.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "core/base/random.h"
#include "core/entry/target_receipt.h"
#include "core/link/key_feed.h"
#include "core/port/config.h"
#include "core/port/radio.h"
#include "core/replica/gossip_store.h"
#include "core/replica/log/log_feed.h"
#include "core/replica/order_feed.h"
#include "core/wire/plan_summary.h"
#include "core/wire/survey.h"

namespace emberline {

class NoticeFeed {
public:
    virtual ~NoticeFeed() = default;
    [[nodiscard]] virtual const GossipStore& gossip_store() const = 0;
    // Hands a notice, from a node in any view, to its topic's owner, who posts it unless it is outdated.
    virtual void hear_notice(Instant now, const Notice& notice) = 0;
    // One that was sent to this console.
    virtual void hear_receipt(const TargetReceipt& /*receipt*/) {}
};

// `is_vouched`: its sender is shown to be of this node's history, as ForkWatch::vouches_for() tells.
[[nodiscard]] inline bool may_take(const Notice& notice, bool is_vouched) {
    return is_vouched || notice.key.topic == Topic::view;
}

// What the node above the transport tells its neighbours. It rides on every hello, and the transport does not
// read it. This one has nothing to tell.
class HelloFeed {
public:
    virtual ~HelloFeed() = default;
    // 50 bytes at most, and 184 more during a census. A long one goes in a frame of its own.
    [[nodiscard]] virtual Bytes rider(Instant /*now*/, Stamp /*mesh_time*/) { return {}; }
    // Only from a hello that is not from the past, once mesh time has followed it.
    virtual void hear_rider(Instant /*now*/, Stamp /*mesh_time*/, NodeId /*sender*/, BootId /*boot*/,
                            ByteView /*rider*/) {}
    // When it wants a hello said. on_change() comes by then.
    [[nodiscard]] virtual std::optional<Instant> hello_due() const { return std::nullopt; }

    // It wants one in the node's next own slot, which disturbs nobody.
    [[nodiscard]] virtual bool wants_own_slot(Instant /*now*/) const { return false; }

    [[nodiscard]] static HelloFeed& none() {
        static HelloFeed feed;
        return feed;
    }
};

// The census of links, which the node above the transport takes.
class SurveyFeed {
public:
    virtual ~SurveyFeed() = default;
    // This node calls one as soon as the air is free of other censuses, unless another node does so first.
    virtual void want_survey() = 0;
    [[nodiscard]] virtual bool is_surveying(Instant now, Stamp mesh_time) const = 0;  // for any caller
    // The answers to its own call, once.
    [[nodiscard]] virtual std::vector<SurveyedNode> take_survey() = 0;
};

// A gateway's ways to consoles over its IP links.
class GatewayFeed {
public:
    virtual ~GatewayFeed() = default;
    // In frames, as ways by radio are. Nothing if no link leads there.
    [[nodiscard]] virtual std::optional<float> distance_to(NodeId console) const = 0;
    virtual void send_receipt(NodeId console, const TargetReceipt& receipt) = 0;
};

class ForkWatch;
class HistoryCaller;
class PlanningHost;
class ProxyFetcher;

// The references outlive the transport.
struct TransportContext {
    const NodeConfig& config;
    BootId boot;
    Seed seed;
    Instant now;
    OrderFeed& order;
    LogFeed& log;
    NoticeFeed& notices;
    ForkWatch& forks;
    // A transport may leave one small record for its next boot. It is a hint: it may be lost, or old.
    ByteView kept{};  // valid only while the transport is being made
    std::function<void(Bytes)> keep = [](const Bytes&) {};
    HelloFeed& hellos = HelloFeed::none();
    Stamp time_at_boot = 0;              // mesh time starts just past it
    KeyFeed* keys = nullptr;             // null: only the bundle's
    GatewayFeed* gateway = nullptr;      // null at a node that has no IP links
    PlanningHost* planning = nullptr;    // null: this node follows plans, and makes none
    HistoryCaller* histories = nullptr;  // null: it meets no other
    SurveyFeed* surveys = nullptr;       // null: it makes no plans
};

// Why a frame was sent: for accounts of airtime only.
enum class Purpose : std::uint8_t { data, watermarks, hello, notice, refill, request, unicast };
inline constexpr std::array<std::string_view, 7> purpose_names{"data",   "marks",   "hello", "notice",
                                                               "refill", "request", "errand"};

struct Send {
    Transmission transmission;
    Purpose purpose = Purpose::data;
};

struct TransportStatus {
    std::size_t neighbours = 0;         // heard lately
    std::optional<Instant> last_heard;  // any good frame
    std::uint64_t frames_received = 0;
    std::uint64_t frames_rejected = 0;      // malformed, replayed, or not under our key
    std::uint64_t frames_other_format = 0;  // under our key, and of another wire version
    std::uint64_t frames_foreign = 0;       // those rejected that are surely not under our key
    std::optional<Duration> lateness;       // of the neighbours' frames lately, on the node's clock
    bool forwarder = false;
    std::vector<NodeId> late;     // neighbours whose frames keep missing their slots
    std::vector<NodeId> shunned;  // neighbours and linked peers with another history
    std::optional<PlanSummary> plan;
    Duration stretch{};  // as OrderFeed::stretch()
    int width_hops = 0;  // 0 in a field of the usual width
};

struct AirLoad {
    int worst_backlog = 0;  // in the mesh, as admission gauges it
    bool is_full = false;   // there is no room here for a second copy of a message
};

class Transport {
public:
    virtual ~Transport() = default;

    virtual void on_frame(Instant now, const Reception& reception) = 0;
    virtual void on_noise(Instant now, Noise noise) = 0;
    // The last send was only_if_clear, and the carrier was busy.
    virtual void on_send_skipped(Instant now) = 0;
    // Something changed above the transport: a submit, a finished write, one of ordering's timers.
    virtual void on_change(Instant now) = 0;
    // Takes a receipt to its console, though it may be lost on the way. False if no way is known.
    [[nodiscard]] virtual bool unicast(Instant /*now*/, NodeId /*console*/,
                                       const TargetReceipt& /*receipt*/) {
        return false;
    }
    // The next message that this console stamps is urgent.
    virtual void hurry() {}
    // May come late. Only this call sends.
    [[nodiscard]] virtual std::optional<Send> on_timer(Instant now) = 0;

    [[nodiscard]] virtual std::optional<Instant> next_deadline() const = 0;
    [[nodiscard]] virtual RadioSettings radio_settings() const = 0;
    [[nodiscard]] virtual Stamp mesh_time(Instant now) const = 0;
    [[nodiscard]] virtual TransportStatus status(Instant now) const = 0;
    // Neighbours that few or none of the others hear.
    [[nodiscard]] virtual std::vector<NodeId> necks(Instant /*now*/) const { return {}; }
    [[nodiscard]] virtual SurveyedNode own_links(Instant /*now*/) const { return {}; }

    // Only a gateway's IP links call the rest, and on_change() follows.
    virtual void skip_time(Instant /*now*/, Stamp /*ticks*/) {}
    // Floods a message of the present view that came by link, unless the radio has brought it. False if there
    // is no slot for it yet.
    [[nodiscard]] virtual bool carry(Instant /*now*/, const Message& /*message*/, Duration /*waited*/) {
        return true;
    }
    // A peer has spoken, and gauged the worst backlog so at that mesh time.
    virtual void hear_peer(Stamp /*at*/, int /*worst_backlog*/) {}
    // What the node fetches for others, by either carrier. It is valid until the next event.
    [[nodiscard]] virtual ProxyFetcher* errands(Instant /*now*/) { return nullptr; }
    [[nodiscard]] virtual AirLoad load(Instant /*now*/) const { return {}; }
    // In frames, by radio or by link.
    [[nodiscard]] virtual std::optional<float> distance_to(NodeId /*console*/) const { return std::nullopt; }
};

using TransportFactory = std::function<std::unique_ptr<Transport>(const TransportContext&)>;

// The transport that the shipped node uses.
[[nodiscard]] std::unique_ptr<Transport> make_transport(const TransportContext& context);

}  // namespace emberline
