#pragma once

#include "core/base/random.h"
#include "core/transport/collect/receipt_progress.h"
#include "core/transport/collect/routes.h"
#include "core/transport/mac/piggyback.h"
#include "core/transport/transport.h"

namespace emberline {

// Hands receipts on towards their consoles, many to a frame and in the node's own slots. Of those that a
// holder names, the first to send takes over, and the rest drop their copies as they learn of that.
//
// A crowd's receipts travel as a wave. The further a node is from the console, the sooner it has its turn,
// and it then sends all that it has heard from behind. So one frame both answers and acknowledges.
//
// No load of receipts can feed itself: a newer one takes the place of those that it covers, only named nodes
// take a crowd's, tries and frames are rationed, and each leaves the air at a time that it carries.
class ReceiptForwarder final : public Piggyback {
public:
    ReceiptForwarder(const TransportContext& context, const Neighbours& neighbours, Routes& routes, Seed seed)
        : order_(context.order),
          notices_(context.notices),
          neighbours_(neighbours),
          routes_(routes),
          self_(context.config.id),
          random_(seed) {}

    enum class Air : std::uint8_t { free, busy, heavy };
    void tend(Slot slot, Air air);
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
    // The list that it last wrote or heard.
    [[nodiscard]] bool was_for_a_crowd() const { return was_for_a_crowd_; }

    // The acknowledgements on a data frame.
    void write(Slot slot, std::size_t items_max, BitWriter& out) const override {
        write_acks(out, progress_.acks(slot, items_max));
    }
    void on_ridden(Slot slot, std::size_t items_max) override {
        progress_.on_sent(progress_.acks(slot, items_max));
    }
    void hear(Incoming& frame) override;

private:
    struct Held {
        NodeId console{};
        CarriedReceipt carried;   // at the level at which it came, or went
        std::optional<Slot> due;  // none: it is another's task, and goes only if a frame has room
        int tries = 0;
        Slot tried = -1;
    };

    [[nodiscard]] Slot end_of(const CarriedReceipt& carried) const;
    [[nodiscard]] Slot price() const;
    [[nodiscard]] Slot slowed(Slot gap) const;
    void hold(NodeId console, const CarriedReceipt& carried, std::optional<Slot> due);
    [[nodiscard]] bool note_heard(NodeId console, const CarriedReceipt& carried, bool ends_here);
    void hear_parcel(const Incoming& frame, const Parcel& parcel);
    void drop_passed(Slot slot);
    [[nodiscard]] std::optional<Slot> first_due(bool is_borrowed) const;
    [[nodiscard]] std::optional<Parcel> address(const Held& held, std::uint64_t deafened);
    [[nodiscard]] Parcel* find_parcel(std::vector<Parcel>& parcels, Held& held, Slot slot,
                                      std::uint64_t deafened);
    void note_try(Held& held, const Parcel& parcel, Slot slot, double lot);

    const OrderFeed& order_;
    NoticeFeed& notices_;
    const Neighbours& neighbours_;
    Routes& routes_;
    NodeId self_;
    Random random_;
    ReceiptProgress progress_;
    std::vector<Held> held_;
    Air air_ = Air::free;
    bool was_for_a_crowd_ = false;
    Slot paid_until_ = 0;
    Slot last_sent_ = 0;
};

}  // namespace emberline
