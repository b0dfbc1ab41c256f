#pragma once

#include "core/transport/frame_writer.h"
#include "core/transport/mac/presence.h"
#include "core/transport/sender.h"
#include "core/wire/key_answer.h"

namespace emberline {

// Brings a node that missed a change of key back. Its hellos show the old number, and a neighbour answers
// with its wrap. All that it goes by is in the clear, so whatever it sends is held to a falling rate.
class KeyAnswerer final : public Sender {
public:
    KeyAnswerer(const TransportContext& context, FrameWriter& frames, Presence& presence);

    void hear_unopened(Instant now, ByteView frame);
    void hear_opened(Instant now, NodeId sender);

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;

private:
    // Lets something happen at once, and then ever more rarely.
    class Pace {
    public:
        [[nodiscard]] Instant next() const { return next_; }
        void spend(Instant now);

    private:
        Instant next_ = Instant::min();
        int times_ = 0;
    };

    struct Asker {
        Instant heard;
        std::optional<Instant> answer_at;
        Pace pace;
        Pace pace_of_calls;
    };

    void hear_older(Instant now, NodeId sender);
    void hear_call(Instant now, const HistoryCall& call);
    void hear_answer(Instant now, const KeyAnswer& answer);
    [[nodiscard]] bool is_owed(Instant now, const std::pair<const NodeId, Asker>& asker) const;
    [[nodiscard]] Send answer(const Turn& turn);
    [[nodiscard]] std::optional<Instant> call_due(Instant now) const;
    [[nodiscard]] Send call(const Turn& turn);

    const NodeConfig& config_;
    NodeId self_;
    FrameWriter& frames_;
    LinkLayer& link_;
    KeyFeed& keys_;
    Presence& presence_;
    Random random_;
    std::map<NodeId, Asker> askers_;
    Instant next_answer_ = Instant::min();
    Pace asking_;
    Instant opened_;
    std::optional<Instant> calls_until_;
    Pace calling_;
};

}  // namespace emberline
