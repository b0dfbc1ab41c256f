#pragma once

#include <vector>

#include "core/base/random.h"
#include "core/transport/collect/routes.h"
#include "core/transport/mac/piggyback.h"
#include "core/transport/transport.h"
#include "core/wire/receipt_frame.h"

namespace emberline {

// Hands receipts on towards their consoles, many to a frame. A holder names up to three next hops, and keeps
// a receipt until it hears that one has got further. Unlike a unicast's, a next hop may answer in any later
// slot, so this works in busy air too. Acknowledgements ride on data frames.
//
// No load of receipts can feed itself: the level falls at every hop, and tries and frames are both rationed.
class ReceiptForwarder final : public Piggyback {
public:
    ReceiptForwarder(const TransportContext& context, Routes& routes, Seed seed)
        : order_(context.order),
          notices_(context.notices),
          routes_(routes),
          self_(context.config.id),
          random_(seed) {}

    enum class Air : std::uint8_t {
        free,   // it may borrow any slot
        busy,
        heavy,  // every slot is needed
    };
    void set_air(Air air) { air_ = air; }
    // False if there is no way to that console, or no room.
    [[nodiscard]] bool start(NodeId console, const TargetReceipt& receipt, Slot earliest);

    // The acknowledgements on a data frame.
    void write(Slot slot, std::size_t items_max, BitWriter& out) const override;
    void on_ridden(Slot slot, std::size_t items_max) override;
    void hear(Incoming& frame) override;

    // When it next needs a frame of its own.
    [[nodiscard]] std::optional<Slot> next_slot(bool borrowed = false) const;
    void compose(Slot slot, std::uint64_t deafened, std::size_t bytes_max, BitWriter& out);
    void on_send_skipped();
    void hear_list(Incoming& frame);

private:
    struct Record {
        NodeId console{};
        TargetReceipt receipt;
        Slot end = 0;
        Level reached = level_max;  // the lowest at which anyone is known to have sent it
        std::optional<Slot> due;    // while this node holds it
        int tries = 0;
        std::optional<Slot> ack_due;  // while another holder waits for one
        int rides = 0;                // that its acknowledgement has yet to take
        Slot rides_until = 0;
    };

    [[nodiscard]] Record* find_or_add(NodeId console, const TargetReceipt& receipt, Slot slot);
    void hear_item(const Incoming& frame, const ReceiptItem& item);
    void note_level(Record& record, Level level, Slot slot);
    void offer_rides(Record& record, Slot slot);
    [[nodiscard]] std::optional<ReceiptItem> next_try(const Record& record, std::uint64_t deafened);
    using Places = boost::container::static_vector<std::size_t, receipt_items_max>;  // in `records_`
    [[nodiscard]] Places acks_for(Slot slot, std::size_t count_max) const;
    [[nodiscard]] ReceiptAcks acks_at(const Places& places) const;
    void note_acked(const Places& places);

    const OrderFeed& order_;
    NoticeFeed& notices_;
    Routes& routes_;
    NodeId self_;
    Random random_;
    Air air_ = Air::free;
    std::vector<Record> records_;  // oldest first
    Slot paid_until_ = 0;
    Slot quiet_until_ = 0;
    struct Before {
        std::vector<Record> records;
        Slot paid_until = 0;
        Slot slot = 0;
    } before_;
};

}  // namespace emberline
