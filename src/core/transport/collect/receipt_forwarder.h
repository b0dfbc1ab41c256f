#pragma once

#include "core/transport/collect/progress_memory.h"
#include "core/transport/collect/routes.h"
#include "core/transport/transport.h"
#include "core/wire/receipt_frame.h"

namespace emberline {

// Takes receipts to their consoles by custody transfer, in each holder's own slots, so it works at any load
// and on any links. A frame names up to three next hops, and each lets the better ones have a slot first. A
// holder repeats its copy until it hears of one that has got further, and floods it if none ever does.
class ReceiptForwarder {
public:
    ReceiptForwarder(NoticeFeed& notices, const Neighbours& neighbours, Routes& routes, Seed seed)
        : notices_(notices), neighbours_(neighbours), routes_(routes), random_(seed) {}

    // False if there is no way to that console, or no room.
    [[nodiscard]] bool start(NodeId console, const Notice& notice, Slot slot);
    // False if the frame is malformed.
    [[nodiscard]] bool hear(Slot slot, NeighbourIndex sender, BitReader& in);
    void set_borrowing(bool borrows) { borrows_ = borrows; }
    [[nodiscard]] std::optional<Slot> borrows_at() const;
    void on_send_skipped();
    // Floods what is stuck here. True if anything is left to send in this slot.
    [[nodiscard]] bool poll(Instant now, Slot slot);
    // Follows a poll() that was true.
    void compose(Slot slot, std::size_t bytes_max, BitWriter& out);

private:
    struct Task {
        ReceiptItem item;
        Slot due = 0;
        int tries = 0;
    };

    void hear_item(Slot slot, ReceiptItem item);
    [[nodiscard]] Level level_towards(NodeId console, Level above) const;
    // The slot by which each of these, in turn, has had one of its own.
    [[nodiscard]] Slot after_turns(std::span<const NodeId> nodes, Slot slot) const;

    static constexpr std::size_t remembered_max = 128;
    static constexpr Slot remembered_slots = 3000;

    NoticeFeed& notices_;
    const Neighbours& neighbours_;
    Routes& routes_;
    Random random_;
    std::vector<Task> tasks_;
    std::vector<Task> before_send_;
    bool borrows_ = false;
    ProgressMemory<std::uint32_t> seen_{remembered_max, remembered_slots};
};

}  // namespace emberline
