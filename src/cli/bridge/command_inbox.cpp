#include "cli/bridge/command_inbox.h"

#include "bundle/secrets.h"

namespace emberline {
namespace {

using Retain = MqttClient::Retain;
using std::chrono::milliseconds;

constexpr int mark_patience_ticks = 5;  // a broker drops what its queue has no room for
// With 1,000 packets unsent, by default, Mosquitto leaves messages out, and sends them at the next
// connection.
constexpr std::uint64_t between_marks_max = 500;
// The loop stands while the console awaits a condition's index, and must still keep the connection alive.
constexpr std::chrono::seconds index_wait_max{10};

}  // namespace

CommandInbox::CommandInbox(boost::asio::io_context& loop, const BridgePlan& plan, CursorFile& file,
                           Handlers handlers)
    : plan_(plan),
      file_(file),
      handlers_(std::move(handlers)),
      mqtt_(loop, plan.broker,
            {.client_id = plan.topics.client_id(""),
             .lasts = true,
             .on_connected = std::bind_front(&CommandInbox::on_connected, this),
             .on_message = [this](const MqttClient::Message& message) {
                 silent_ticks_ = 0;
                 message.topic == plan_.topics["commands"] ? take_command(message)
                                                           : take_mark(message.payload);
             }}) {}

CommandInbox::Moment CommandInbox::now() const {
    return {.boot_ms = boot_time_ms(), .taken = taken_};
}

void CommandInbox::start(const Mark& held, const RetainedCursor& published) {
    mark_ = {.boot = this_boot(), .refusals = held.refusals, .retell_from = held.retell_from};
    published_ = published;
    is_suspect_ = held.refusals != file_.cursor().value().refusals;
    order_.missed = plan_.broker_missed;
    order_.name = static_cast<std::uint32_t>(fresh_number());
    if (held.boot == this_boot() && held.drained_ms >= 0 && held.drained_ms <= began_.boot_ms) {
        note_drain(held.drained_ms.value());
        order_.name = held.giver.value_or(order_.name);
    }
    mqtt_.start();
}

void CommandInbox::on_connected(bool resumed) {
    if (!resumed) {
        advance_to(began_);
    }
    mqtt_.publish(plan_.topics["clock"], clock_reading(), Retain::yes);  // only this one shows a refusal
    mqtt_.subscribe(plan_.topics["commands"], Retain::no);
    mqtt_.subscribe(plan_.topics["cursor"], Retain::no);
    send_mark();
}

void CommandInbox::take_command(const MqttClient::Message& message) {
    ++taken_;
    const WallTime came = WallClock::now();
    const Provenance provenance{.is_suspect = is_suspect_,
                                .is_retained = message.retained,
                                .came_after = mark_.drained_ms ? order_.came_after : std::nullopt,
                                .may_await_index = came >= awaits_no_index_until_ &&
                                                   condition_patience * plan_.slowdown <= index_wait_max};
    const Answer answer = submit_message(plan_.node, message.payload, provenance, order_);
    if (answer.is_nodes_refusal) {
        // All messages wait while the console awaits a condition's index, so such waits must not add up.
        if (const auto patience = condition_patience * plan_.slowdown;
            WallClock::now() - came > patience / 2) {
            awaits_no_index_until_ = WallClock::now() + 2 * patience;
        }
        // Until the broker has a mark with the new count, it may bring this message again.
        if (OwnCursor own = file_.cursor().value(); own.refusals == mark_.refusals) {
            ++own.refusals;
            file_.save(own);
        }
        mark_refusals();
    }
    if (is_flooded() && mark_.giver) {
        send_mark();  // long before a message is left out, which would then come after later ones
    }
    handlers_.on_answer(answer);
}

void CommandInbox::tick(const RetainedCursor& published, Ticket retell_from) {
    published_ = published;
    mark_.retell_from = retell_from;
    if (!last_) {
        return;
    }
    mqtt_.retain_unqueued(plan_.topics["clock"], clock_reading());
    const bool is_lost = !on_their_way_.empty() && ++silent_ticks_ >= mark_patience_ticks;
    if (is_lost && notice_flood()) {
        return;
    }
    if (is_lost || taken_ != last_->moment.taken || published.taken != last_->cursor.taken ||
        published.event != last_->cursor.event || retell_from != last_->cursor.mark.value().retell_from) {
        send_mark();
    } else if (on_their_way_.empty()) {
        probe();
    }
}

// It follows the acknowledgements of all commands so far, so a broker that has it no longer has them.
void CommandInbox::send_mark() {
    const Moment moment = now();
    silent_ticks_ = 0;
    mark_.sent_ms = moment.boot_ms;
    mark_.giver = is_flooded() ? std::nullopt : std::optional{order_.name};
    if (!is_suspect_) {
        mark_.refusals = file_.cursor().value().refusals;
    }
    published_.mark = mark_;
    last_ = on_their_way_.emplace_back(SentMark{published_, moment});
    mqtt_.publish(plan_.topics["cursor"], to_text(last_->cursor), Retain::yes);
}

// At once: if the session ended first, the next would take the broker for one that has crashed.
void CommandInbox::mark_refusals() {
    if (!is_suspect_ && mark_.refusals != file_.cursor().value().refusals) {
        send_mark();
    }
}

void CommandInbox::take_mark(const std::string& text) {
    const auto found = std::ranges::find(on_their_way_, parse_retained_cursor(text), &SentMark::cursor);
    if (found == on_their_way_.end() || notice_flood()) {
        return;
    }
    const Moment moment = found->moment;
    on_their_way_.erase(on_their_way_.begin(), std::next(found));
    advance_to(moment);
    mark_refusals();
    if (const auto on_drained = std::exchange(handlers_.on_drained, {})) {
        on_drained();
    }
}

bool CommandInbox::is_flooded() const {
    return taken_ - taken_at_drain_ > between_marks_max;
}

bool CommandInbox::notice_flood() {
    if (!is_flooded()) {
        return false;
    }
    if (const auto on_flooded = std::exchange(handlers_.on_flooded, {})) {
        on_flooded();
    }
    return true;
}

// The last mark has come back, and nothing since. So the broker holds nothing back, and would send a command
// before its answer.
void CommandInbox::probe() {
    mqtt_.unsubscribe(plan_.topics["status"], [this, asked = now()] {
        if (taken_ == asked.taken) {
            advance_to(asked);
            redate_mark(asked);
        }
    });
}

// So the next session knows that what waits for it came later, however long this one was idle.
void CommandInbox::redate_mark(const Moment& drained) {
    if (on_their_way_.empty() && drained.boot_ms > last_.value().moment.boot_ms) {
        RetainedCursor cursor = last_.value().cursor;
        cursor.mark.value().sent_ms = drained.boot_ms;
        cursor.mark.value().drained_ms = drained.boot_ms;
        mqtt_.retain_unqueued(plan_.topics["cursor"], to_text(cursor));
    }
}

void CommandInbox::note_drain(std::int64_t boot_ms) {
    mark_.drained_ms = boot_ms;
    order_.came_after = std::max(order_.came_after, std::optional{WallTime{milliseconds{boot_ms}}});
}

void CommandInbox::advance_to(const Moment& moment) {
    note_drain(moment.boot_ms);
    taken_at_drain_ = moment.taken;
    is_suspect_ = false;
}

}  // namespace emberline
