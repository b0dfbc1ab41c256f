#pragma once

#include "core/transport/send/frame_writer.h"
#include "core/transport/send/sender.h"

namespace emberline {

// Live frames: coded symbols in this node's own slots or its lane. In others' slots go a console's own
// fragments and clock, and at light load NACKs.
class LiveSender final : public Sender {
public:
    LiveSender(FrameWriter& frames, Live& live, const Presence& presence, const Repair& repair, Seed seed);

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;
    void on_send_skipped(Instant now) override;
    // A symbol of those generations, if any, with this node's report.
    [[nodiscard]] Send write(const Turn& turn, std::optional<GenerationRange> generations);

private:
    [[nodiscard]] bool keeps_to_lane(Slot slot) const;
    [[nodiscard]] bool has_right_to(const Turn& turn) const;
    [[nodiscard]] std::optional<Bid> offer_own(const Turn& turn);
    [[nodiscard]] std::optional<Bid> offer_shared(const Turn& turn);
    [[nodiscard]] std::optional<Bid> offer_borrowed(const Turn& turn);
    [[nodiscard]] std::optional<Bid> offer_as_source(const Turn& turn);
    [[nodiscard]] std::optional<Send> write_fragment(const Turn& turn);
    [[nodiscard]] Send write_clock(const Turn& turn);
    [[nodiscard]] Send write_nack(const Turn& turn);

    FrameWriter& frames_;
    Live& live_;
    const Presence& presence_;
    const Repair& repair_;
    Random random_;
    Slot spoke_ = 0;
    enum class Written : std::uint8_t { other, fragment, clock };
    Written written_ = Written::other;  // in this slot
    // Writing a frame makes this node believe it heard. So one that another mesh's carrier kept back goes
    // again.
    std::optional<Live::Intent> last_;  // if it was for a slot of its own
    std::optional<Live::Intent> skipped_;
};

}  // namespace emberline
