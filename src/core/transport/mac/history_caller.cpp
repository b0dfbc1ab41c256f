#include "core/transport/mac/history_caller.h"

#include "core/base/formats.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// By then a unit that has only missed a change of key has mostly been answered.
constexpr Duration call_gap_min = 6s;
constexpr Duration call_gap_max = 14s;
constexpr Duration stranger_remembered = 2min;  // three of its hellos

}  // namespace

HistoryCaller::HistoryCaller(const TransportContext& context, FrameWriter& frames)
    : config_(context.config),
      order_(context.order),
      link_(frames.link()),
      random_(Seed{~static_cast<std::uint64_t>(context.boot)}) {}

bool HistoryCaller::is_apart_from(ViewNumber view) const {
    return are_of_two_histories(view, order_.membership().number);
}

bool HistoryCaller::has_reason(Instant now) const {
    return stranger_ && now < stranger_->heard + stranger_remembered && is_apart_from(stranger_->origin.view);
}

void HistoryCaller::wait(Instant now) {
    due_ = now + random_.between(call_gap_min, call_gap_max);
}

void HistoryCaller::hear_unopened(Instant now, ByteView frame) {
    if (const std::optional<Label> label = read_label(frame)) {
        if (label->form == LabelForm::full && label->version == wire_format_version &&
            is_apart_from(label->origin.view)) {
            if (!has_reason(now)) {
                wait(now);
            }
            stranger_ = {label->origin, now};
        }
    } else if (const std::optional<HistoryCall> heard = read_history_call(config_.mesh, frame)) {
        is_apart_from(heard->view) ? link_.keys().hear_call(now, *heard) : wait(now);
    }
}

void HistoryCaller::hear_opened(NodeId sender) {
    if (stranger_ && stranger_->origin.node == sender) {
        stranger_.reset();
    }
}

std::optional<Slot> HistoryCaller::borrows_at(Instant now, Slot /*first*/) const {
    return has_reason(now) ? std::optional{link_.clock().slot_at(due_) + cycle_slots + 2} : std::nullopt;
}

// Another's slot does only for a node that has waited a whole cycle for one of its own.
std::optional<Bid> HistoryCaller::offer(const Turn& turn) {
    if (!has_reason(turn.now) || turn.now < due_ + (turn.is_own() ? 0 : cycle_slots) * stamp_tick) {
        return std::nullopt;
    }
    return Bid{priority::hello, [this, &turn] { return call(turn); }};
}

Send HistoryCaller::call(const Turn& turn) {
    wait(turn.now);
    const HistoryCall call{config_.id, config_.orders.own_since, order_.membership().number,
                           link_.keys().number(), link_.keys().knows_of_split()};
    return sensing({link_.in_the_clear(turn.slot, write_history_call(config_.mesh, call)), Purpose::hello},
                   !turn.is_own());
}

}  // namespace emberline
