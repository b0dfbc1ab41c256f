#pragma once

#include "core/base/random.h"
#include "core/link/key_feed.h"
#include "core/replica/order/order_feed.h"
#include "core/wire/frame_cipher.h"
#include "core/wire/history_call.h"

namespace emberline {

// A label does not say whose it is. So a node that cannot open one from another history calls out, and only
// its own mesh can read the call. Neighbours take turns, at a rate that no label can raise.
//
// The views of a drill's history look like the mesh's. There a node whose key is on trial calls first, and
// one whose order works calls back.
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
    [[nodiscard]] bool is_worth_calling(Instant now, const Origin& stranger) const;
    void hear_call(Instant now, Slot mesh_time, const HistoryCall& call);
    [[nodiscard]] bool has_reason(Instant now) const;
    void wait(Instant now);

    const NodeConfig& config_;
    const OrderFeed& order_;
    KeyFeed& keys_;
    Random random_;
    std::optional<Stranger> stranger_;  // the latest
    std::map<NodeId, Instant>
        seekers_;  // when they called, under keys that no answer of this node would replace
    Instant due_;
};

}  // namespace emberline
