#pragma once

#include <vector>

#include "core/base/random.h"
#include "core/transport/collect/routes.h"
#include "core/transport/mac/piggyback.h"
#include "core/transport/transport.h"
#include "core/wire/receipt_frame.h"

namespace emberline {

// Hands receipts on towards their consoles where the air is too busy for unicasts, many to a frame and in the
// node's own slots. Of those nearer that hear a holder, the first to have a slot takes over, and the rest
// drop their copies as they learn of that. Such acknowledgements ride on data frames.
//
// No load of receipts can feed itself: tries and frames are rationed, and a receipt leaves the air at a time
// that it carries.
class ReceiptForwarder final : public Piggyback {
public:
    ReceiptForwarder(const TransportContext& context, Routes& routes, Seed seed)
        : order_(context.order),
          notices_(context.notices),
          routes_(routes),
          self_(context.config.id),
          random_(seed) {}

    void tend(Slot slot, bool is_air_heavy);
    // False if there is no way to that console, or no room.
    [[nodiscard]] bool start(NodeId console, const TargetReceipt& receipt, Slot slot);

    // When it next needs one of this node's slots.
    [[nodiscard]] std::optional<Slot> next_slot() const { return first_due(false); }
    // When it needs any other, since those seem to be jammed.
    [[nodiscard]] std::optional<Slot> borrows_at() const { return first_due(true); }
    // `deafened` has a bit for each neighbour that hears another sender in this slot. False if it is empty.
    [[nodiscard]] bool write_list(Slot slot, std::uint64_t deafened, std::size_t bytes_max, BitWriter& out);
    void on_send_skipped();
    void hear_list(Incoming& frame);

    // The acknowledgements on a data frame.
    void write(Slot slot, std::size_t items_max, BitWriter& out) const override {
        write_acks(out, acks_at(choose_acks(slot, items_max)));
    }
    void on_ridden(Slot slot, std::size_t items_max) override { note_acked(choose_acks(slot, items_max)); }
    void hear(Incoming& frame) override;

private:
    struct Record {
        NodeId console{};
        TargetReceipt receipt;
        Slot end = 0;
        Level reached = level_max;  // the lowest at which anyone is known to have sent it
        std::optional<Slot> due;    // while this node holds it
        int tries = 0;
        Slot tried = -1;
        std::optional<Slot> ack_due;  // while a holder that is behind waits to hear of it
        int rides = 0;                // that its acknowledgement has yet to take
        Slot rides_until = 0;

        void hold(Slot from);
        void offer_rides(Slot slot);
        void note_level(Level level, Slot slot);
    };
    using Places = boost::container::static_vector<std::size_t, receipt_items_max>;  // in `records_`

    [[nodiscard]] Record* find_or_add(NodeId console, const TargetReceipt& receipt, Slot end);
    void hear_item(const Incoming& frame, const ReceiptItem& item);
    [[nodiscard]] std::optional<Slot> first_due(bool is_borrowed) const;
    [[nodiscard]] std::optional<ReceiptItem> next_try(const Record& record, std::uint64_t deafened);
    [[nodiscard]] Places choose_acks(Slot slot, std::size_t count_max) const;
    [[nodiscard]] ReceiptAcks acks_at(const Places& places) const;
    void note_acked(const Places& places);

    const OrderFeed& order_;
    NoticeFeed& notices_;
    Routes& routes_;
    NodeId self_;
    Random random_;
    std::vector<Record> records_;  // oldest first
    Slot first_end_ = 0;
    Slot price_ = 0;  // of a frame
    Slot paid_until_ = 0;
    Slot last_sent_ = 0;
};

}  // namespace emberline
