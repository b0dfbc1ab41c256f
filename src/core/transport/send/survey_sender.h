#pragma once

#include "core/transport/plan/surveyor.h"
#include "core/transport/send/frame_writer.h"
#include "core/transport/send/sender.h"

namespace emberline {

// A survey's frames take the slots that commands leave.
class SurveySender final : public Sender {
public:
    SurveySender(FrameWriter& frames, Surveyor& surveyor) : frames_(frames), surveyor_(surveyor) {}

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;
    // False if the frame is unsound.
    bool hear(Instant now, Incoming& frame);

private:
    [[nodiscard]] Send write(const Turn& turn);

    FrameWriter& frames_;
    Surveyor& surveyor_;
};

}  // namespace emberline
