#pragma once

#include "core/link/history_caller.h"
#include "core/link/key_answerer.h"
#include "core/transport/mac/link_layer.h"
#include "core/transport/mac/presence.h"
#include "core/transport/send/sender.h"

namespace emberline {

// Finds slots for the frames that go in the clear, to nodes that have another key or history.
class KeySender final : public Sender {
public:
    KeySender(const TransportContext& context, LinkLayer& link, Presence& presence);

    void hear_unopened(Instant now, ByteView frame);
    void hear_opened(Instant now, NodeId sender) { answerer_.hear_opened(now, sender); }

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;

private:
    [[nodiscard]] Bid bid(const Turn& turn, bool senses, std::function<Bytes()> frame);
    [[nodiscard]] std::optional<Instant> history_call_due(Instant now) const {
        return histories_ != nullptr ? histories_->call_due(now) : std::nullopt;
    }

    const OrderFeed& order_;
    LinkLayer& link_;
    Presence& presence_;
    KeyAnswerer answerer_;
    HistoryCaller* histories_;
};

}  // namespace emberline
