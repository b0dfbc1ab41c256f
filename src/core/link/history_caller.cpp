#include "core/link/history_caller.h"

#include "core/base/formats.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// By then a unit that has only missed a change of key has mostly been answered.
constexpr Duration call_gap_min = 6s;
constexpr Duration call_gap_max = 14s;
constexpr Duration stranger_remembered = 2min;  // three of its hellos
// An older call is a recording, or is for units that have another clock.
constexpr Duration call_life = stranger_remembered + 10s;

}  // namespace

HistoryCaller::HistoryCaller(const NodeConfig& config, BootId boot, const OrderFeed& order, KeyFeed& keys)
    : config_(config), order_(order), keys_(keys), random_(Seed{~static_cast<std::uint64_t>(boot)}) {}

bool HistoryCaller::is_apart_from(ViewNumber view) const {
    return are_of_two_histories(view, order_.membership().number);
}

bool HistoryCaller::is_worth_calling(Instant now, const Origin& stranger) const {
    const auto seeker = seekers_.find(stranger.node);
    return is_apart_from(stranger.view) || (keys_.has_key_on_trial() && stranger.key <= keys_.number()) ||
           (seeker != seekers_.end() && now < seeker->second + stranger_remembered && keys_.order_works());
}

bool HistoryCaller::has_reason(Instant now) const {
    return stranger_ && now < stranger_->heard + stranger_remembered &&
           is_worth_calling(now, stranger_->origin);
}

void HistoryCaller::wait(Instant now) {
    due_ = now + random_.between(call_gap_min, call_gap_max);
}

void HistoryCaller::hear_unopened(Instant now, Slot mesh_time, ByteView frame) {
    if (const std::optional<Label> label = read_label(frame)) {
        if (label->form == LabelForm::full && label->version == wire_format_version &&
            is_worth_calling(now, label->origin)) {
            if (!has_reason(now)) {
                wait(now);
            }
            stranger_ = {label->origin, now};
        }
    } else if (const std::optional<HistoryCall> heard = read_history_call(config_.mesh, frame)) {
        hear_call(now, mesh_time, *heard);
    }
}

void HistoryCaller::hear_call(Instant now, Slot mesh_time, const HistoryCall& call) {
    if (!call.order_works && call.key >= keys_.number()) {
        seekers_[call.node] = now;
    }
    if (call.unprompted > 0) {
        return;
    }
    if (!is_apart_from(call.view) && call.order_works == keys_.order_works()) {
        wait(now);
    } else if (std::abs(mesh_time - call.prompted_at) <= call_life / stamp_tick) {
        keys_.hear_call(now, call);
    }
}

void HistoryCaller::hear_opened(NodeId sender) {
    seekers_.erase(sender);
    if (stranger_ && stranger_->origin.node == sender) {
        stranger_.reset();
    }
}

std::optional<Instant> HistoryCaller::call_due(Instant now) const {
    return has_reason(now) ? std::optional{due_} : std::nullopt;
}

Bytes HistoryCaller::call(Instant now) {
    wait(now);
    return write_history_call(config_.mesh, {config_.id, config_.orders.own_since, order_.membership().number,
                                             keys_.number(), keys_.knows_of_split(), 0,
                                             stranger_ ? stranger_->origin.slot : 0, keys_.order_works()});
}

}  // namespace emberline
