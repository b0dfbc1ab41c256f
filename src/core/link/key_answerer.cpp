#include "core/link/key_answerer.h"

#include "core/base/backoff.h"
#include "core/base/deadline.h"
#include "core/base/formats.h"
#include "core/wire/frame_cipher.h"
#include "core/wire/hello.h"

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
// In an idle mesh a minute can pass before a label shows it that it hears again, so it calls meanwhile.
constexpr Backoff unprompted_gap{.first = 1500ms};

constexpr Backoff pace_gap{.first = 500ms, .longest = 64s, .tries_per_doubling = 4};
constexpr Duration pace_memory = 5min;

}  // namespace

void KeyAnswerer::Pace::spend(Instant now) {
    times_ = now > next_ + pace_memory ? 0 : times_ + 1;
    next_ = now + pace_gap.least_after(times_);
}

KeyAnswerer::KeyAnswerer(Instant now, const NodeConfig& config, BootId boot, KeyFeed& keys)
    : config_(config), keys_(keys), random_(Seed{static_cast<std::uint64_t>(boot)}), opened_(now) {}

void KeyAnswerer::hear_opened(Instant now, NodeId sender) {
    askers_.erase(sender);
    opened_ = now;
    calls_until_.reset();
}

KeyAnswerer::News KeyAnswerer::hear_unopened(Instant now, ByteView frame) {
    // A key belongs to its history, so none passes to another.
    const std::uint16_t own = short_name(keys_.history());
    const std::optional<Label> label = read_label(frame);
    if (!label) {
        if (const std::optional<KeyAnswer> answer = read_key_answer(frame);
            answer && answer->history == own) {
            return hear_answer(now, *answer);
        }
        if (const std::optional<KeyCall> call = read_key_call(config_.mesh, frame);
            call && call->history == own) {
            hear_call(now, *call);
        }
        return News::none;
    }
    if (label->form != LabelForm::full || label->version != wire_format_version ||
        label->origin.history != own) {
        return News::none;
    }
    if (label->origin.key < keys_.number()) {
        hear_older(now, label->origin.node, label->origin.view);
    } else if (label->origin.key > keys_.number()) {
        keys_.hear_of_later_key(now);
        if (now > opened_ + deafness) {
            calls_until_ = now + ask_lifetime;
        }
        if (now >= asking_.next()) {
            asking_.spend(now);
            return News::missed_a_key;
        }
    }
    return News::none;
}

void KeyAnswerer::hear_older(Instant now, NodeId sender, ViewNumber view) {
    if (askers_.size() == neighbours_max && !askers_.contains(sender)) {
        askers_.erase(
            std::ranges::min_element(askers_, {}, [](const auto& one) { return one.second.heard; }));
    }
    Asker& asker = askers_[sender];
    asker.heard = now;
    asker.view = view;
    if (!asker.answer_at && now >= asker.pace.next()) {
        asker.answer_at = now + random_.between(0ms, answer_delay_max);
    }
}

// Unlike a hello, a call is from this mesh. One that counts on is no replay either.
void KeyAnswerer::hear_call(Instant now, const KeyCall& call) {
    const auto asker = askers_.find(call.node);
    if (asker == askers_.end() || call.key >= keys_.number()) {
        return;
    }
    const bool is_new = call.unprompted > asker->second.unprompted;
    if (is_new || now >= asker->second.pace_of_calls.next()) {
        if (is_new) {
            asker->second.unprompted = call.unprompted;
        } else {
            asker->second.pace_of_calls.spend(now);
        }
        asker->second.heard = now;
        asker->second.view = call.view;
        asker->second.answer_at = now + random_.between(0ms, answer_delay_max);
    }
}

KeyAnswerer::News KeyAnswerer::hear_answer(Instant now, const KeyAnswer& answer) {
    News news = News::none;
    for (const auto& [node, offered] : answer.wraps) {
        if (const KeyNumber before = keys_.number(); node == config_.id) {
            keys_.hear_answer(now, answer);
            if (keys_.number() > before) {
                news = News::rejoined;
                asking_ = {};
                calling_ = {};
                calls_until_.reset();
            }
        } else if (const auto asker = askers_.find(node);
                   asker != askers_.end() && answer.number == keys_.number() && asker->second.answer_at &&
                   keys_.wrap_for(node) == offered.wrap) {
            asker->second.answer_at.reset();
            asker->second.pace.spend(now);
        }
    }
    return news;
}

bool KeyAnswerer::is_owed(Instant now, const std::pair<const NodeId, Asker>& asker) const {
    return asker.second.answer_at && now < asker.second.heard + ask_lifetime && keys_.wrap_for(asker.first);
}

std::optional<Instant> KeyAnswerer::call_due(Instant now) const {
    if (!calls_until_) {
        return std::max(opened_ + deafness, next_unprompted_);
    }
    return now < calls_until_ ? std::optional{std::max(now, calling_.next())} : std::nullopt;
}

std::optional<Instant> KeyAnswerer::answer_due(Instant now) const {
    std::optional<Instant> due;
    for (const auto& asker : askers_) {
        due = earliest({due, is_owed(now, asker) ? asker.second.answer_at : std::nullopt});
    }
    return due;
}

Bytes KeyAnswerer::call(Instant now, ViewNumber view) {
    KeyCall call{config_.id, view, keys_.number(), short_name(keys_.history())};
    if (calls_until_) {
        calling_.spend(now);
    } else {
        call.unprompted = ++unprompted_;
        next_unprompted_ = now + unprompted_gap.after(0, random_);
    }
    return write_key_call(config_.mesh, call);
}

Bytes KeyAnswerer::answer(Instant now, ViewNumber view, const OrderFeed& order) {
    KeyAnswer answer{.number = keys_.number(),
                     .view = view,
                     .order_works = keys_.order_works(),
                     .history = short_name(keys_.history())};
    for (auto& asker : askers_) {
        if (answer.wraps.size() < key_answer_wraps_max && is_owed(now, asker)) {
            answer.wraps[asker.first] = {keys_.wrap_for(asker.first).value(),
                                         sitting_at(order.membership().sittings, asker.second.view)};
            answer.wraps[asker.first] = tagged_wrap(keys_.keys().at(answer.number), answer, asker.first);
            asker.second.pace.spend(now);
            const Instant again = asker.second.pace.next();
            asker.second.answer_at =
                again < asker.second.heard + repeat_time ? std::optional{again} : std::nullopt;
        }
    }
    next_answer_ = now + answer_gap;
    return write_key_answer(answer);
}

}  // namespace emberline
