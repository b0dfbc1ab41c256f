#pragma once

#include "core/transport/frame_writer.h"
#include "core/transport/sender.h"

namespace emberline {

// Unicast frames, which make a hop in any slot, whoever owns it.
class UnicastSender final : public Sender {
public:
    UnicastSender(FrameWriter& frames, Convergecast& convergecast)
        : frames_(frames), convergecast_(convergecast) {}

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;
    void on_send_skipped(Instant now) override;

private:
    [[nodiscard]] Send write(Slot slot, const AnypathForwarder::Turn& hop);

    FrameWriter& frames_;
    Convergecast& convergecast_;
};

}  // namespace emberline
