#pragma once

#include <vector>

#include "core/transport/collect/routes.h"
#include "core/transport/mac/piggyback.h"
#include "core/transport/transport.h"
#include "core/wire/receipt_frame.h"

namespace emberline {

// Takes receipts to their consoles where the air is too busy to borrow. They ride on the data frames that are
// leaving anyway, in a flood that only runs downhill: a forwarder takes on what it hears from further away.
// One that hears of no progress sends it in a frame of its own, and claims to be ever further away. Such
// frames are rationed, and a receipt leaves the air at a time that it carries, so no load of them can feed
// itself.
class ReceiptForwarder final : public Piggyback {
public:
    ReceiptForwarder(const TransportContext& context, const Routes& routes)
        : order_(context.order), notices_(context.notices), routes_(routes), self_(context.config.id) {}

    struct Role {
        bool forwarder = false;
        bool sends_data = false;  // so often that a receipt may wait for a ride
        bool is_heavy = false;    // every slot and every bit is needed
    };
    void set_role(Role role) { role_ = role; }
    // False if there is no way to that console, or no room.
    [[nodiscard]] bool start(NodeId console, const TargetReceipt& receipt, Slot slot);
    void hear(Incoming& frame) override;

    void write(Slot slot, std::size_t items_max, BitWriter& out) const override {
        write_some(slot, choose(slot, std::min(items_max, riders_max())), out);
    }
    void on_ridden(Slot slot, std::size_t items_max) override {
        note_sent(slot, choose(slot, std::min(items_max, riders_max())));
    }
    // Whether one has waited long enough to need a frame of its own.
    [[nodiscard]] bool is_due(Slot slot) const;
    void compose(Slot slot, std::size_t bytes_max, BitWriter& out);

private:
    struct Record {
        NodeId console{};
        TargetReceipt receipt;
        Slot end = 0;
        int distance = 0;  // that this node's copies claim
        NodeId taker{};    // the first to be heard with it from nearer; this node, once it has taken it back
        int sent = 0;
        bool is_own = false;
        bool is_held = false;
        bool answers = false;      // another holder waits to hear it
        bool has_gone_on = false;  // it has been heard from nearer
        Slot ready = 0;
        Slot due = 0;
    };

    [[nodiscard]] std::size_t riders_max() const { return role_.is_heavy ? 1 : items_in_a_frame_max; }

    void hand_over(NodeId console, const TargetReceipt& receipt);
    void hear_item(const Origin& origin, const ReceiptItem& item);
    [[nodiscard]] bool lies_on_its_way(int distance, int senders_distance) const;
    [[nodiscard]] Record* find_or_add(NodeId console, const TargetReceipt& receipt, Slot slot, Slot end);
    [[nodiscard]] int distance_to(NodeId console) const;
    void hold(Record& record, Slot ready) const;
    [[nodiscard]] bool is_ready(const Record& record, Slot slot) const;
    using Places = boost::container::static_vector<std::size_t, receipt_items_max>;  // in `records_`
    [[nodiscard]] Places choose(Slot slot, std::size_t count_max) const;
    void write_some(Slot slot, const Places& places, BitWriter& out) const;
    void note_sent(Slot slot, const Places& places);

    const OrderFeed& order_;
    NoticeFeed& notices_;
    const Routes& routes_;
    NodeId self_;
    Role role_;
    std::vector<Record> records_;  // oldest first
    Slot busy_until_ = 0;          // no record is held from this on
    Slot paid_until_ = 0;          // for its own frames
};

}  // namespace emberline
