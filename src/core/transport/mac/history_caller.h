#pragma once

#include "core/transport/frame_writer.h"
#include "core/transport/sender.h"
#include "core/wire/history_call.h"

namespace emberline {

// A label does not say whose it is. So a node that cannot open one from another history calls out, and only
// its own mesh can read the call. Neighbours take turns, at a rate that no label can raise.
class HistoryCaller final : public Sender {
public:
    HistoryCaller(const TransportContext& context, FrameWriter& frames);

    void hear_unopened(Instant now, ByteView frame);
    void hear_opened(NodeId sender);

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;

private:
    struct Stranger {
        Origin origin;
        Instant heard;
    };

    [[nodiscard]] bool is_apart_from(ViewNumber view) const;
    [[nodiscard]] bool has_reason(Instant now) const;
    void wait(Instant now);
    [[nodiscard]] Send call(const Turn& turn);

    const NodeConfig& config_;
    const OrderFeed& order_;
    LinkLayer& link_;
    Random random_;
    std::optional<Stranger> stranger_;  // the latest
    Instant due_;
};

}  // namespace emberline
