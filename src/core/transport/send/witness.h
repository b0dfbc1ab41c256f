#pragma once

#include "core/transport/live/inquiry.h"
#include "core/transport/send/frame_writer.h"
#include "core/transport/send/sender.h"

namespace emberline {

// Notices that a console in range has fallen silent while the order waits for its clock. It then opens an
// inquiry, and reports the console if nobody answers. Further off, a fade would look just like a death.
class Witness final : public Sender {
public:
    Witness(OrderFeed& order, FrameWriter& frames, const Live& live, Seed seed);

    // Once in each of this node's own slots. Unless it `may_judge`, it only answers.
    void tend(Instant now, Slot slot, bool may_judge);
    // The hub's call for that source's clock has passed here.
    void hear_call(SourceIndex source_index, Slot slot);
    // False if the repair frame holds another kind of packet, which is then left unread.
    [[nodiscard]] bool hear(Instant now, const Incoming& frame);

    [[nodiscard]] std::optional<Slot> borrows_at(Instant now, Slot first) const override;
    [[nodiscard]] std::optional<Bid> offer(const Turn& turn) override;
    void on_send_skipped(Instant now) override;

private:
    struct Watch {
        std::optional<Slot> awaited_since;  // a message here is past its clock
        std::optional<Slot> called_at;
        Inquiry inquiry;
        int answers_owed = 0;
        Slot challenged_at = 0;

        [[nodiscard]] bool owes_answer(Slot slot) const {
            return answers_owed > 0 && slot <= challenged_at + cycle_slots;
        }
    };

    void follow_view();
    [[nodiscard]] NodeId console_at(SourceIndex source_index) const {
        return order_.membership().source_indexes[source_index];
    }
    [[nodiscard]] const Neighbour* console_in_range(SourceIndex source_index) const;
    [[nodiscard]] bool is_at_post(SourceIndex source_index) const;
    // On top of the usual patience.
    [[nodiscard]] Slot caution(Slot slot, SourceIndex source_index) const;
    void gather_signs(Instant now, Slot slot, SourceIndex source_index);
    void suspect(Instant now, Slot slot, SourceIndex source_index, Slot patience);
    void pursue(Instant now, Slot slot, SourceIndex source_index);
    void hear_challenge(Instant now, const Origin& origin, SourceIndex source_index);
    [[nodiscard]] Send write(const Turn& turn, SourceIndex source_index);

    OrderFeed& order_;
    FrameWriter& frames_;
    const Neighbours& neighbours_;
    const Live& live_;
    Random random_;
    Instant tended_;
    bool may_judge_ = false;
    Slot busy_until_ = 0;  // it looks at every slot until then
    Slot cautious_until_ = 0;
    std::optional<ViewNumber> view_;
    std::vector<Watch> watches_;  // by source index
    std::optional<std::pair<SourceIndex, Watch>> before_send_;
};

}  // namespace emberline
