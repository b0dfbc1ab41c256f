#pragma once

#include "core/base/random.h"
#include "core/link/key_feed.h"
#include "core/replica/order/order_feed.h"
#include "core/wire/frame_cipher.h"
#include "core/wire/history_call.h"

namespace emberline {

// A label does not say whose it is. So a node that cannot open one from another history calls out, and only
// its own mesh can read the call. Neighbours take turns, at a rate that no label can raise.
class HistoryCaller {
public:
    HistoryCaller(const NodeConfig& config, BootId boot, const OrderFeed& order, KeyFeed& keys);

    void hear_unopened(Instant now, Slot mesh_time, ByteView frame);
    void hear_opened(NodeId sender);

    [[nodiscard]] std::optional<Instant> call_due(Instant now) const;
    [[nodiscard]] Bytes call(Instant now);

private:
    struct Stranger {
        Origin origin;
        Instant heard;
    };

    [[nodiscard]] bool is_apart_from(ViewNumber view) const;
    [[nodiscard]] bool has_reason(Instant now) const;
    void wait(Instant now);

    const NodeConfig& config_;
    const OrderFeed& order_;
    KeyFeed& keys_;
    Random random_;
    std::optional<Stranger> stranger_;  // the latest
    Instant due_;
};

}  // namespace emberline
