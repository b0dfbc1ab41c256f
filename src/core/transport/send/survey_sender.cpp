#include "core/transport/send/survey_sender.h"

#include "core/base/deadline.h"

namespace emberline {

namespace {

constexpr int survey_patience = 8;

}  // namespace

std::optional<Slot> SurveySender::borrows_at(Instant now, Slot first) const {
    const std::optional<Instant> due = surveyor_.due();
    if (!due || !surveyor_.may_borrow()) {
        return std::nullopt;
    }
    return *due <= now ? first : frames_.slot_after(*due);
}

std::optional<Bid> SurveySender::offer(const Turn& turn) {
    if (!is_due(turn.now, surveyor_.due()) || turn.access == Access::claimed ||
        (turn.access == Access::borrowed && !surveyor_.may_borrow())) {
        return std::nullopt;
    }
    return Bid{priority::spare, [this, &turn] { return sensing(write(turn), !turn.is_own()); },
               survey_patience};
}

Send SurveySender::write(const Turn& turn) {
    BitWriter out = frames_.begin({.kind = FrameKind::survey});
    write_survey_frame(out, surveyor_.say(turn.now));
    return {frames_.link().seal(frames_.origin_across_views(turn.slot), 0, out.bytes(), true),
            Purpose::hello};
}

bool SurveySender::hear(Instant now, Incoming& frame) {
    const SurveyFrame said = read_survey_frame(frame.body);
    if (frame.body.ok()) {
        surveyor_.hear(now, frame.origin.slot, frames_.link().neighbours().table()[frame.heard.index], said);
    }
    return frame.body.ok();
}

}  // namespace emberline
