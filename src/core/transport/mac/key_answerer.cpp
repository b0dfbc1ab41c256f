#include "core/transport/mac/key_answerer.h"

#include "core/base/deadline.h"
#include "core/base/formats.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

// Every neighbour hears the hello, and all but the first to answer should overhear that answer.
constexpr Duration answer_delay_max = 400ms;
constexpr Duration answer_gap = 500ms;
// An answer may be lost, and in an idle mesh the next hello is long in coming.
constexpr Duration repeat_time = 2s;
// A node that has just rejoined is asked before it has the others' wraps.
constexpr Duration ask_lifetime = 30s;

// Its hellos have by then used up its neighbours' answers.
constexpr Duration deafness = 40s;

constexpr Duration pace_gap = 500ms;
constexpr int times_per_doubling = 4;
constexpr int doublings_max = 7;
constexpr Duration pace_memory = 5min;

}  // namespace

void KeyAnswerer::Pace::spend(Instant now) {
    times_ = now > next_ + pace_memory ? 0 : std::min(times_ + 1, times_per_doubling * doublings_max);
    next_ = now + pace_gap * (1 << (times_ / times_per_doubling));
}

KeyAnswerer::KeyAnswerer(const TransportContext& context, FrameWriter& frames, Presence& presence)
    : config_(context.config),
      self_(context.config.id),
      frames_(frames),
      link_(frames.link()),
      keys_(link_.keys()),
      presence_(presence),
      random_(Seed{static_cast<std::uint64_t>(context.boot)}),
      opened_(context.now) {}

void KeyAnswerer::hear_opened(Instant now, NodeId sender) {
    askers_.erase(sender);
    opened_ = now;
    calls_until_.reset();
}

void KeyAnswerer::hear_unopened(Instant now, ByteView frame) {
    const std::optional<Label> label = read_label(frame);
    if (!label) {
        if (const std::optional<KeyAnswer> answer = read_key_answer(frame)) {
            hear_answer(now, *answer);
        } else if (const std::optional<HistoryCall> call = read_history_call(config_.mesh, frame)) {
            hear_call(now, *call);
        }
        return;
    }
    if (label->form != LabelForm::full || label->version != wire_format_version) {
        return;
    }
    if (label->origin.key < keys_.number()) {
        hear_older(now, label->origin.node);
    } else if (label->origin.key > keys_.number() && !keys_.doubts_keys_of(now, label->origin.view)) {
        keys_.hear_of_later_key(now);
        if (now > opened_ + deafness) {
            calls_until_ = now + ask_lifetime;
        }
        if (now >= asking_.next()) {
            asking_.spend(now);
            presence_.hurry_hello(now);
        }
    }
}

void KeyAnswerer::hear_older(Instant now, NodeId sender) {
    if (askers_.size() == neighbours_max && !askers_.contains(sender)) {
        askers_.erase(
            std::ranges::min_element(askers_, {}, [](const auto& one) { return one.second.heard; }));
    }
    Asker& asker = askers_[sender];
    asker.heard = now;
    if (!asker.answer_at && now >= asker.pace.next()) {
        asker.answer_at = now + random_.between(0ms, answer_delay_max);
    }
}

// Unlike a hello, a call shows that its sender hears again.
void KeyAnswerer::hear_call(Instant now, const HistoryCall& call) {
    const auto asker = askers_.find(call.node);
    if (asker != askers_.end() && call.key < keys_.number() && now >= asker->second.pace_of_calls.next()) {
        asker->second.pace_of_calls.spend(now);
        asker->second.heard = now;
        asker->second.answer_at = now + random_.between(0ms, answer_delay_max);
    }
}

void KeyAnswerer::hear_answer(Instant now, const KeyAnswer& answer) {
    if (keys_.doubts_keys_of(now, answer.view)) {
        return;
    }
    for (const auto& [node, wrap] : answer.wraps) {
        if (const KeyNumber before = keys_.number(); node == self_) {
            keys_.hear_wrap(now, answer.number, wrap);
            if (keys_.number() > before) {
                // Those under the new key must learn its boot, and those under the old one that there is
                // news.
                presence_.on_discord(now, Discord::leap);
                presence_.hurry_hello(now);
                asking_ = {};
                calling_ = {};
                calls_until_.reset();
            }
        } else if (const auto asker = askers_.find(node);
                   asker != askers_.end() && answer.number == keys_.number() && asker->second.answer_at &&
                   keys_.wrap_for(node) == wrap) {
            asker->second.answer_at.reset();
            asker->second.pace.spend(now);
        }
    }
}

bool KeyAnswerer::is_owed(Instant now, const std::pair<const NodeId, Asker>& asker) const {
    return asker.second.answer_at && now < asker.second.heard + ask_lifetime && keys_.wrap_for(asker.first);
}

std::optional<Instant> KeyAnswerer::call_due(Instant now) const {
    return now < calls_until_ ? std::optional{std::max(now, calling_.next())} : std::nullopt;
}

std::optional<Slot> KeyAnswerer::borrows_at(Instant now, Slot /*first*/) const {
    std::optional<Instant> due = call_due(now);
    for (const auto& asker : askers_) {
        due = earliest({due, is_owed(now, asker) ? asker.second.answer_at : std::nullopt});
    }
    return due ? std::optional{link_.clock().slot_at(std::max(*due, next_answer_)) + 2} : std::nullopt;
}

std::optional<Bid> KeyAnswerer::offer(const Turn& turn) {
    if (is_due(turn.now, call_due(turn.now))) {
        return Bid{priority::hello, [this, &turn] { return call(turn); }};
    }
    const auto is_ripe = [&](const auto& asker) {
        return is_due(turn.now, asker.second.answer_at) && is_owed(turn.now, asker);
    };
    // Another's slot does only for a node that has waited a whole cycle for one of its own.
    const auto has_waited = [&](const auto& asker) {
        return is_ripe(asker) && turn.now > *asker.second.answer_at + cycle_slots * stamp_tick;
    };
    if (turn.now < next_answer_ ||
        !(turn.is_own() ? std::ranges::any_of(askers_, is_ripe) : std::ranges::any_of(askers_, has_waited))) {
        return std::nullopt;
    }
    return Bid{priority::hello, [this, &turn] { return answer(turn); }};
}

Send KeyAnswerer::call(const Turn& turn) {
    calling_.spend(turn.now);
    const HistoryCall call{self_, config_.orders.own_since, frames_.origin_at(turn.slot).view,
                           keys_.number()};
    return sensing({link_.in_the_clear(turn.slot, write_history_call(config_.mesh, call)), Purpose::hello});
}

Send KeyAnswerer::answer(const Turn& turn) {
    KeyAnswer answer{.number = keys_.number(), .view = frames_.origin_at(turn.slot).view};
    for (auto& asker : askers_) {
        if (answer.wraps.size() < key_answer_wraps_max && is_owed(turn.now, asker)) {
            answer.wraps[asker.first] = keys_.wrap_for(asker.first).value();
            asker.second.pace.spend(turn.now);
            const Instant again = asker.second.pace.next();
            asker.second.answer_at =
                again < asker.second.heard + repeat_time ? std::optional{again} : std::nullopt;
        }
    }
    next_answer_ = turn.now + answer_gap;
    Send send{link_.in_the_clear(turn.slot, write_key_answer(answer)), Purpose::hello};
    send.transmission.only_if_clear = !turn.is_own();
    return send;
}

}  // namespace emberline
