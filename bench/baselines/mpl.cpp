#include "baselines/mpl.h"

#include <utility>
#include <variant>

#include "baselines/frame_cipher.h"
#include "baselines/packet_set.h"
#include "baselines/stamp_codec.h"
#include "baselines/watermark_riders.h"
#include "core/base/deadline.h"
#include "core/transport/sync/repair.h"

namespace emberline::baseline {

namespace {

using namespace std::chrono_literals;

// About half a frame: long enough to part the nodes that one busy carrier held back.
constexpr Duration backoff_max = 4ms;
// The mean gaps between a node's repair frames. A whole region may refill at once, and carrier sense
// collapses under much more than three full frames a node a second.
constexpr Duration pressing_gap = 80ms;
constexpr Duration background_gap = 400ms;
constexpr Duration repair_jitter_max = 30ms;
// Lets a console's stamps show in the backlog before it makes more.
constexpr Duration stamp_gap_min = 20ms;
constexpr Duration neighbour_lifetime = 60s;

constexpr unsigned kind_bits = 2;
constexpr unsigned time_order = 16;
constexpr unsigned commit_point_order = 10;
constexpr unsigned digest_bits = 8;

struct Summary {};
struct RepairPacket {
    Bytes bytes;
    Purpose purpose{};
};
// A frame's kind on air is its index here.
using Cargo = std::variant<PacketId, Summary, RepairPacket>;
enum class Kind : std::uint8_t { packet, summary, repair };

class Mpl final : public Transport {
public:
    Mpl(const TransportContext& context, const MplSettings& settings)
        : settings_(settings),
          order_(context.order),
          random_(Random(context.seed).split()),
          frame_cipher_(context.config, random_.split()),
          packets_(context.order, settings.data, random_.split()),
          riders_(context.order),
          repair_(context),
          control_(settings.control),
          time_origin_(context.now),
          radio_free_at_(context.now),
          repaired_at_(context.now),
          stamped_at_(context.now) {
        control_.reset(context.now, random_);
    }

    void on_frame(Instant now, const Reception& reception) override {
        const std::optional<NodeId> sender = frame_cipher_.open(reception.frame, body_);
        if (sender && hear(now, *sender, reception.started)) {
            ++status_.frames_received;
            status_.last_heard = neighbours_[*sender] = now;
        } else {
            ++(FrameCipher::is_other_format(reception.frame) ? status_.frames_other_format
                                                             : status_.frames_rejected);
        }
        on_change(now);
    }

    void on_noise(Instant /*now*/, Noise /*noise*/) override {}

    void on_send_skipped(Instant now) override {
        if (const auto* id = std::get_if<PacketId>(&last_cargo_)) {
            packets_.requeue(*id);
        } else if (auto* packet = std::get_if<RepairPacket>(&last_cargo_)) {
            repair_retry_ = std::move(*packet);
        } else {
            summary_queued_ = true;
        }
        radio_free_at_ = now;
        contend(now);
    }

    void on_change(Instant now) override {
        keep_time_with(now, order_.watermarks().holding.through);
        order_.settle(now, mesh_time(now));
        if (is_due(now, admission_time())) {
            order_.stamp_one(now);
            stamped_at_ = now;
        }
        if (packets_.refresh(now)) {
            control_.reset(now, random_);
        }
        plan_repair(now);
        contend(now);
    }

    std::optional<Send> on_timer(Instant now) override {
        packets_.advance(now);
        summary_queued_ |= control_.advance(now, random_);
        on_change(now);
        if (!is_due(now, sense_at_)) {
            return std::nullopt;
        }
        sense_at_.reset();
        std::optional<Send> send;
        if (std::optional<Cargo> cargo = take_cargo(now)) {
            last_cargo_ = std::move(*cargo);
            send = compose(now + radio_turnaround);
            radio_free_at_ = now + air_time(send->transmission.frame.size()) + 2 * radio_turnaround;
        }
        on_change(now);
        return send;
    }

    [[nodiscard]] std::optional<Instant> next_deadline() const override {
        return earliest({sense_at_ ? sense_at_ : repair_at_, packets_.deadline(), control_.deadline(),
                         repair_.next_deadline(), admission_time()});
    }

    [[nodiscard]] RadioSettings radio_settings() const override { return {}; }
    [[nodiscard]] Stamp mesh_time(Instant now) const override { return (now - time_origin_) / stamp_tick; }

    [[nodiscard]] TransportStatus status(Instant now) const override {
        TransportStatus status = status_;
        status.neighbours = static_cast<std::size_t>(std::ranges::count_if(
            neighbours_, [&](const auto& heard) { return now - heard.second < neighbour_lifetime; }));
        status.forwarder = true;
        return status;
    }

private:
    // Mesh time jumps to any time heard ahead of it.
    void keep_time_with(Instant at, Stamp time) {
        time_origin_ = std::min(time_origin_, at - time * stamp_tick);
    }

    [[nodiscard]] std::optional<Instant> admission_time() const {
        if (!order_.can_stamp()) {
            return std::nullopt;
        }
        const std::uint64_t excess =
            order_.backlog() - std::min<std::uint64_t>(order_.backlog(), settings_.admission_window);
        return stamped_at_ + stamp_gap_min + settings_.admission_pace * static_cast<Duration::rep>(excess);
    }

    void plan_repair(Instant now) {
        const Urgency urgency = repair_.poll(now);
        if (urgency == Urgency::none) {
            repair_at_.reset();
        } else if (!repair_at_ || urgency != urgency_) {
            const Duration gap = urgency == Urgency::pressing ? pressing_gap : background_gap;
            repair_at_ = std::max(repaired_at_ + random_.between(gap / 2, gap * 3 / 2),
                                  now + random_.between({}, repair_jitter_max));
        }
        urgency_ = urgency;
    }

    void contend(Instant now) {
        if (!sense_at_ &&
            (packets_.has_queued() || summary_queued_ || repair_retry_ || is_due(now, repair_at_))) {
            sense_at_ = std::max(now, radio_free_at_) + random_.between({}, backoff_max);
        }
    }

    std::optional<Cargo> take_cargo(Instant now) {
        if (repair_retry_) {
            return *std::exchange(repair_retry_, std::nullopt);
        }
        if (is_due(now, repair_at_)) {
            repair_at_.reset();
            repaired_at_ = now;
            BitWriter packet;
            const Purpose purpose = repair_.compose(now, packet);
            return RepairPacket{std::move(packet).take(), purpose};
        }
        if (std::exchange(summary_queued_, false) && !control_.is_suppressed()) {
            return Summary{};
        }
        return packets_.take_queued();
    }

    Send compose(Instant at) {
        const Stamp time = mesh_time(at);
        const PeerSummary summary = repair_.summary();
        BitWriter out;
        out.bits(last_cargo_.index(), kind_bits);
        out.number(static_cast<std::uint64_t>(time), time_order);
        out.number(summary.view);
        out.number(summary.committed_messages, commit_point_order);
        out.bits(summary.notices, digest_bits);

        Purpose purpose = Purpose::watermarks;
        if (const auto* id = std::get_if<PacketId>(&last_cargo_)) {
            packets_.write_packet(out, *id, time);
            purpose = Purpose::data;
        } else if (const auto* packet = std::get_if<RepairPacket>(&last_cargo_)) {
            out.raw(packet->bytes);
            purpose = packet->purpose;
        } else {
            packets_.write_summary(out, time);
        }
        if (!std::holds_alternative<RepairPacket>(last_cargo_)) {
            riders_.write(out, time, FrameCipher::body_bytes_max * 8 - out.bit_count());
        }
        return {{at, frame_cipher_.seal(out.bytes()), true}, purpose};
    }

    bool hear(Instant now, NodeId sender, Instant started) {
        BitReader in(body_);
        const auto kind = static_cast<Kind>(in.bits(kind_bits));
        const auto time = static_cast<Stamp>(in.number_up_to(stamp_max, time_order));
        const PeerSummary theirs{
            static_cast<ViewNumber>(in.number_up_to(std::numeric_limits<ViewNumber>::max())),
            in.number(commit_point_order), static_cast<std::uint8_t>(in.bits(digest_bits))};
        if (!in.ok() || kind > Kind::repair) {
            return false;
        }
        keep_time_with(started, time);
        repair_.hear_summary(now, sender, theirs);
        if (kind == Kind::repair) {
            BitReader packet(in.rest());
            return repair_.hear(now, sender, packet);
        }
        if (theirs.view != order_.membership().number) {
            return true;
        }
        if (kind == Kind::packet) {
            hear_packet(now, in, time);
        } else {
            hear_summary(now, in, time, theirs);
        }
        return in.ok();
    }

    void hear_packet(Instant now, BitReader& in, Stamp time) {
        if (packets_.hear_packet(now, in, time)) {
            control_.reset(now, random_);
            repair_.checkpoints().on_live_progress(now);
        }
        riders_.hear(in, time, packets_.newest());
    }

    void hear_summary(Instant now, BitReader& in, Stamp time, const PeerSummary& theirs) {
        const bool packets_differ = packets_.hear_summary(now, in, time);
        const bool watermarks_differ = riders_.hear(in, time, packets_.newest());
        const bool settled =
            order_.backlog() == 0 && theirs.committed_messages == order_.watermarks().commit_point.messages;
        if (!packets_differ && (settled || !watermarks_differ)) {
            control_.hear_agreement();
        }
        // Watermarks have no packet of their own, so summaries stay frequent while anyone waits for them.
        if (packets_differ || !settled) {
            control_.reset(now, random_);
        }
    }

    MplSettings settings_;
    OrderFeed& order_;
    Random random_;
    FrameCipher frame_cipher_;
    PacketSet packets_;
    WatermarkRiders riders_;
    Repair repair_;
    Trickle control_;

    Instant time_origin_;
    Instant radio_free_at_;
    Instant repaired_at_;
    Instant stamped_at_;
    std::optional<Instant> sense_at_;
    std::optional<Instant> repair_at_;
    Urgency urgency_ = Urgency::none;
    bool summary_queued_ = false;
    std::optional<RepairPacket> repair_retry_;
    Cargo last_cargo_;

    Bytes body_;
    std::map<NodeId, Instant> neighbours_;
    TransportStatus status_;
};

}  // namespace

std::unique_ptr<Transport> make_mpl(const TransportContext& context, const MplSettings& settings) {
    return std::make_unique<Mpl>(context, settings);
}

}  // namespace emberline::baseline
