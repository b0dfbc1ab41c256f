#pragma once

#include "core/transport/collect/anypath_forwarder.h"
#include "core/transport/send/frame_writer.h"
#include "core/transport/send/sender.h"

namespace emberline {

// Repair frames: notices, checkpoints and refill, and the requests for them.
class RepairSender final : public Sender {
public:
    // What a frame holds besides a brief label, the longest head and the tag.
    static constexpr std::size_t packet_bytes_max = 238;

    RepairSender(FrameWriter& frames, Repair& repair, AnypathForwarder& unicasts, Seed seed)
        : frames_(frames), repair_(repair), unicasts_(unicasts), random_(seed) {}

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;
    void on_send_skipped(Instant now) override { repair_.on_send_skipped(now); }

    void set_room(Room room);

private:
    [[nodiscard]] Send write(const Turn& turn);
    [[nodiscard]] Send write_hurried(const Turn& turn);
    [[nodiscard]] Send write_request(const Turn& turn);

    FrameWriter& frames_;
    Repair& repair_;
    AnypathForwarder& unicasts_;
    Random random_;
    Room room_ = Room::little;
};

}  // namespace emberline
