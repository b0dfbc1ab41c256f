#pragma once

#include "core/transport/collect/routes.h"
#include "core/transport/mac/saved_schedule.h"
#include "core/transport/plan/plan_keeper.h"
#include "core/transport/send/frame_writer.h"
#include "core/transport/send/sender.h"
#include "core/transport/sync/fork_watch.h"

namespace emberline {

// Hello frames: this node's schedule and links, with its routes, its log's tip and live news riding on them.
class HelloSender final : public Sender {
public:
    HelloSender(const TransportContext& context, FrameWriter& frames, Presence& presence,
                SavedSchedule& saved_schedule, Live& live, Routes& routes, ForkWatch& forks, PlanKeeper& plan,
                Seed seed);

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;
    void on_send_skipped(Instant now) override { presence_.on_carrier_busy(now); }

    // A hello at a random time in its slot, which makes it less likely to meet the owner's frame head on.
    [[nodiscard]] Send stray(const Turn& turn);
    // Reads up to the live news. False if it is malformed.
    [[nodiscard]] bool hear(Instant now, Incoming& frame);
    bool hear_rider(Instant now, const Incoming& frame, ByteView rider);
    void on_discord(Instant now, Discord discord);

private:
    [[nodiscard]] Send write_alone(const Turn& turn, unsigned delay_steps, ByteView rider);
    [[nodiscard]] Send write(const Turn& turn, unsigned delay_steps);

    ForkWatch& forks_;
    PlanKeeper& plan_keeper_;
    HelloFeed& riders_;
    FrameWriter& frames_;
    Neighbours& neighbours_;
    Presence& presence_;
    SavedSchedule& saved_schedule_;
    Live& live_;
    Routes& routes_;
    Random random_;
    bool has_heard_ = false;
    int hails_ = 0;
    Instant next_hail_ = Instant::min();
};

}  // namespace emberline
